# The backup with the older state became the newest

**Found by** a model tester, on real processes.

**Symptom.** One backup paused after its snapshot while another completed. In half of the runs, its `--keep-last 1` then deleted the other, and a restore returned deleted rows and lacked new ones.

**Cause.** Both got the same number, so their random suffixes ordered them.

**Fix.** Manifests have the root's sequence number, and a backup whose id contradicts a concurrent one's starts again ([decision](../backup-retention.md#order)).

**Tests.** `test_overlapping_backup_leaves_the_newest_state`, the two tests of paused backups in `tests/client/backups/test_pruning.py`, and the random interleavings, which now check the order.

**Cost.** Backup format version 2. An overlapping backup may take another snapshot, but reads no file twice for that.
