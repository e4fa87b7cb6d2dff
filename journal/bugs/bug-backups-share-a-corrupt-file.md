# Later backups shared a corrupt or archived file

**Found by** a model tester, on real processes. The archived object was a lead, reproduced with a mock of S3.

**Symptom.** After one bit of a file changed, or its object moved to GLACIER, every later backup succeeded and none could be restored. `--keep-last` deleted intact backups in favor of such a one.

**Cause.** Reuse and pruning compared only sizes.

**Fix.** A backup reads each file that it reuses, and copies the blob again if that fails. A pruning verifies what the deleted backups lack.

**Tests.** `test_corrupt_file_is_copied_again`, `test_archived_objects_are_copied_again` and `test_corrupt_newest_backup_replaces_no_other`.

**Cost.** Every backup reads all reused bytes: [0.65 s per GB](../backup-retention.md#verification) on a local disk.
