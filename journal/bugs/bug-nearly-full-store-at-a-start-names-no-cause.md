# A SQLite cluster that starts on a nearly full disk names no cause

**Found by** an independent model tester of storage, on real processes. f43e12c has the bug too.

**Symptom.** With 32 to 36 KiB free for a stopped store, reads exit with 4 and "no reachable server has an intact copy", and changes with "the cluster has no leader".
Freeing space ends it, and nothing is lost.

**Cause.** The `-shm` file fits, so the store opens. Only [a failure to open it](bug-full-store-at-a-start-names-no-cause.md) is reported to clients, and not that of a later write.

**Open.** No fix was tried.

**Test.** `test_error_names_a_full_disk_if_the_store_opens_but_takes_no_write` is expected to fail.

**Closed.** A coordinator that has not joined reports why, which is the error of its registration.
