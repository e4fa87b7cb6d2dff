# `flock DIR retrain.sh DIR` deadlocked

**Found by** an independent model tester of the fix for [overlapping runs](bug-overlapping-example-runs.md). No release had it.

**Symptom.** A cron line that locked the log directory, which worked with 0.2.0, never ended.

**Cause.** The script waited for a lock on the same directory.

**Fix.** It locks the empty subdirectory `.dualgap-retrain-lock`, or one in `$TMPDIR` if it cannot create that. `pipeline.sh` locks its own
`bids-runs.txt`, and did not have the bug. Both let the shell choose the descriptor, because a caller may hold its own lock on 9.

**Rejected.** A lock file must be opened for writing on NFS, which would start a scheduler that watches the directory again.

**Test.** `test_run_does_not_wait_for_the_lock_of_its_caller`.

**Cost.** One hidden directory. With a read-only log directory, only runs that share `$TMPDIR` wait for each other.
