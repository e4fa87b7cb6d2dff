# An import whose puts kept failing was retried far beyond `--retry-timeout`

**Found by** an independent model tester of clients and connectors. A regression of a5c3ef4.

**Symptom.** At 10 MB/s, writes failed on two of three servers. With `--retry-timeout 5`, the import exited after 125 s instead of 35 s.

**Cause.** To [survive a rolling restart](bug-slow-import-fails-in-a-rolling-restart.md), only the time between attempts counted, whatever their number and errors.

**Fix.** Only two slow attempts are exempt from the timeout, and none if all failed servers answered with an I/O error, now a `DiskFailureError`.

**Failed attempt.** The limit alone still allowed three attempts of about 30 s each.

**Tests.** `test_put_that_keeps_failing_slowly_ends_at_its_retry_timeout` and `test_slow_put_to_failed_disks_is_not_repeated`.

**Cost.** A put that restarts interrupt three times fails. Earlier releases decode the new error as its base class, `UnavailableError`.
A worker still runs a failing import up to four times.
