# Runs of `retrain.sh` shared their scheduler's lock

**Found by** an independent model tester of imports. It came with b702477; no release had it.

**Symptom.** A scheduler that had the log directory open started two runs. They overlapped, and the older window's model was released last.

**Cause.** Both locked the inherited descriptor, and a lock belongs to the open file description that they shared.

**Fix.** Each run opens [its own](bug-retrain-deadlocks-under-flock.md).

**Test.** `test_second_run_waits_for_the_first` with an open and a locked descriptor.

**Cost.** Under a caller's lock, one user's runs on different log directories also wait for each other.
