# A failed backup filled its volume for good

**Found by** a model tester, on real processes.

**Symptom.** After one backup failed with ENOSPC, every later one did, even for a small state. No pruning freed the space.

**Cause.** An incomplete backup was deleted only after a later complete one, which needed its space.

**Fix.** A backup that finds its volume full cancels all incomplete backups, including killed ones. Each creates its marker as a temporary file at its start and renames it at its end.
A cancellation deletes that file, so a backup either completes or is cancelled. Other errors keep the files, which the next backup reuses.

The first version reused a cancelled backup's number, so a file that it wrote afterwards could stay above the next cutoff. One random interleaving found that.
A new id now also exceeds those of all blobs' files.

**Tests.** `test_backup_that_fills_its_volume_frees_it`, `test_cancellation_frees_only_the_files_of_incomplete_backups`, and the random interleavings with cancellations.

**Cost.** A concurrent backup starts again. An object store has no atomic rename, so one with a quota is not covered.
