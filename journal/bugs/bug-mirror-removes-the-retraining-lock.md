# A mirror of the logs removed the lock of `retrain.sh`

**Found by** an independent model tester of clients. It came with cb44fd9; no release had it.

**Symptom.** Logs arrived by `rsync --delete` during a slow run. The next run did not wait, and the older window's model was released last.

**Cause.** The lock was on a subdirectory of the logs, which the mirror unlinked.

**Fix.** It is on the log directory again, and [the deadlock](bug-retrain-deadlocks-under-flock.md) has another fix.

**Test.** `test_second_run_waits_for_the_first` removes hidden entries between the two starts.

**Cost.** None.
