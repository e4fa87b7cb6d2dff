# An outage shorter than `--retry-timeout` failed an import over a slow link

**Found by** an independent model tester of clients and connectors. A regression of the fix for [failing puts](bug-failing-puts-outlast-the-retry-timeout.md).

**Symptom.** A put had run for 18 s when SYNs were dropped for 12.5 s. The import exited with 4 after 10 s, whatever its timeout.

**Cause.** Two connect timeouts counted as slow transfers. After the third slow attempt, the timeout counted from the start of the healthy first one.

**Fix.** An attempt is slow only if it outlasts a connect timeout or half the retry timeout. After three, the timeout counts from the first failure.

**Test.** `test_connect_timeouts_after_a_slow_transfer_get_the_retry_timeout`.

**Cost.** A put that keeps failing slowly can be retried for the duration of its first attempt longer.
