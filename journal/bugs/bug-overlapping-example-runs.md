# Overlapping runs of `pipeline.sh` left the older model released

**Found by** an independent model tester of clients and connectors. f43e12c has it too.

**Symptom.** A run was paused after its job until the next run had ended. Both exited with 0, and the older window's model was served.

**Cause.** The script looked for a later release only at its start, and `retrain.sh` not at all.

**Fix.** Each run holds a `flock`: `pipeline.sh` on `bids-runs.txt`, and `retrain.sh` on its log directory, before it lists the window.

**Rejected.** A second check before the release is not enough: runs share their datasets, so one could train on the other's window.

**Test.** `tests/cli/test_overlapping_example_runs.py`. The tester's scenario, which resumes the first run after the second has ended, can no longer occur.

**Cost.** A paused run delays the next until it ends or is killed. Runs on different machines need a file system that shares these locks.

The lock on the log directory caused [a deadlock](bug-retrain-deadlocks-under-flock.md) under a caller that locks it too.
