# `flock DIR retrain.sh DIR` deadlocked

**Found by** an independent model tester of the fix for [overlapping runs](bug-overlapping-example-runs.md). No release had it.

**Symptom.** A cron line that locked the log directory, which worked with 0.2.0, never ended.

**Cause.** The script waited for a lock on the same directory.

**Fix.** If it has inherited a lock on that directory, it locks one in `$TMPDIR`, which that caller's runs share. `pipeline.sh` locks its own
`bids-runs.txt`, and did not have the bug. Both let the shell choose the descriptor, because a caller may hold its own lock on 9.

**Failed attempts.** A lock on a subdirectory [was removed by `rsync --delete`](bug-mirror-removes-the-retraining-lock.md).
A lock through the inherited descriptor [did not exclude the caller's other runs](bug-runs-share-an-inherited-lock.md).

**Rejected.** A lock file must be opened for writing on NFS, which would start a scheduler that watches the directory again. A lock in `/tmp` alone
is not shared by containers that share the logs, so that an older model could be released last.

**Test.** `test_run_does_not_wait_for_the_lock_of_its_caller`.

**Later.** A caller that locked the directory and closed the descriptor, as `flock --close` does, still deadlocked. The script now locks only a file in `$TMPDIR`;
see [event-time.md](../event-time.md#the-examples).

**Cost.** None.
