# A full SQLite store omitted the root copy at the end of its log

**Found by** an independent model tester of storage, who also proposed the fix. It is the rest of
[the refused page reserve](bug-refused-page-reserve-fills-the-log.md), whose reproduction had passed once and failed on a repetition.

**Symptom.** On a full disk, a commit sometimes had no root copy, even if the root did not grow. The loss of the root's server then ended the cluster.

**Cause.** SQLite checkpoints only after a commit reaches 1,000 frames. A write that crosses the end of the log file fails before that.

**Fix.** `put_value` checkpoints after such a failure, and writes once more.

**Test.** `test_value_is_rewritten_at_the_end_of_a_log_that_cannot_grow` in `tests/consensus/test_sqlite_full_disk.py`.

**Cost.** One checkpoint after a failed write.
