# Up to 6 s of a healthy put counted towards `--retry-timeout`

**Found by** an independent model tester of clients and connectors. A regression of the fix for [short outages](bug-short-outage-fails-a-slow-import.md).

**Symptom.** A put had run for 5 s when connections were refused for 12 s. With a timeout of 15 s, the import exited with 4 after 10 s.

**Cause.** To exclude connect timeouts, no attempt under 6 s counted as a slow transfer.

**Fix.** Two attempts of 1 s or more are exempt again. Only after a third do those under 6 s count.

**Test.** `test_short_transfer_does_not_count_as_an_outage`.

**Remained.** A put that is reset within 6 s and then meets two connect timeouts looks like one that keeps failing slowly, so its first attempt still counts.
With a reset after 5.5 s and the default timeout, the put fails after 10 s of outage, and the command exits with 4.
Durations cannot separate the two cases:
`test_put_that_keeps_failing_slowly_ends_at_its_retry_timeout` requires that three failures of 5 s end the put.

**Second fix.** A failed connection raises `ConnectError`, and so does a put all of whose failures are such. Those attempts no longer count as slow
transfers. `test_connect_timeouts_after_a_short_transfer_get_the_retry_timeout` now takes its timeouts from the TCP transport, with the same durations.
