# An empty checkpoint made a Delta Lake table unreadable

**Found by** a model tester, in the first version of [the log's copy](../lake-logs.md). No release has it.

**Symptom.** After a failed write had left a checkpoint of 0 bytes, each import was refused, although all commits were present.

**Cause.** The last checkpoint was chosen by its name alone.

**Fix.** An empty checkpoint file is skipped, as deltalake does, so an earlier checkpoint or the commits are read. A damaged one that is not empty is still refused.

**Test.** `test_empty_checkpoint_is_ignored`.
