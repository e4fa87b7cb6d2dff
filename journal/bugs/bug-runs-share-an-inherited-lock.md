# Runs of `retrain.sh` shared their scheduler's lock

**Found by** an independent model tester of imports. It came with b702477; no release had it.

**Symptom.** A scheduler that had the log directory open started two runs. They overlapped, and the older window's model was released last.

**Cause.** Both locked the inherited descriptor, and a lock belongs to the open file description that they shared.

**Fix.** Each run opens [its own](bug-retrain-deadlocks-under-flock.md).

a7fed35 took only one of the two locks. Another tester showed that runs then overlapped if the scheduler released its lock after starting the first.
Every run now also takes the lock in `$TMPDIR`, once that exists.

**Test.** `test_second_run_waits_for_the_first` with an open, a locked and a released descriptor.

**Cost.** An empty directory in `$TMPDIR`, only under a caller's lock. If the caller releases that early, only runs with the same user and `$TMPDIR` wait.
