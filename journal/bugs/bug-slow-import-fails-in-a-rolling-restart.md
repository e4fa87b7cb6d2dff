# An import over a slow link failed in a rolling restart

**Found by** an independent model tester of clients and connectors. f43e12c has it too.

**Symptom.** At 1 MB/s, two servers were restarted in turn. The import exited with 4 without any retry, also with `--on-workers`.

**Cause.** The retry timeout ran from the start of a transfer, so it had expired at the first failure.

**Fix.** Until the transfer's own timeout, 120 s for a put, only the time between its attempts counts.

**Rejected.** Counting from the first failure leaves no retry if the third server restarts during the second attempt.

**Test.** `test_slow_put_is_repeated_after_each_restart`.

**Cost.** If servers answer but fail each attempt slowly, the error comes later. Silent servers still end a client's transfer after `--retry-timeout`.
