# An interrupted backup of a predecessor retained deleted rows without a warning

**Found by** a model tester, on real processes. Release 0.4.0 does not have it.

**Symptom.** After a restore, the operator deleted every backup that a pruning's warning listed. The files of deleted rows still stayed for good.

**Cause.** A pruning retains incomplete backups of other origins too, because they may be running, but listed only complete ones.

**Fix.** The warning lists both.

**Test.** `test_warning_lists_an_incomplete_backup_that_retains_files`.

**Cost.** One more listing in each pruning.
