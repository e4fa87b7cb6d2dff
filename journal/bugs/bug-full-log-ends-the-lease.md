# An idle SQLite cluster lost its leader for good when the store's disk filled

**Found by** an independent model tester of operations, on real processes. f43e12c has the bug too.

**Symptom.** If the log had under 1,000 frames, lease renewals failed, and `dataset delete` exited with 4 until a coordinator restarted.

**Cause.** Only `put_value` [checkpointed a log that cannot grow](bug-full-log-omits-a-root-copy.md). The lease uses `swap_value`.

**Fix.** Every write transaction checkpoints after such a failure, and runs once more.

**Test.** `test_every_write_reuses_a_log_that_cannot_grow`.

**Cost.** One checkpoint after a failed write.
