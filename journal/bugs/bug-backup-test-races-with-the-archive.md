# A test's backup raced with the archive of jobs

**Found by** the test suite, in one of three runs.

**Symptom.** `test_restored_cluster_continues_with_all_models` copied 7,176 bytes after a restore, instead of none.

**Cause.** The fixture waited until the rounds had left the root, but the jobs leave one commit later. After a backup between the two, the restored cluster writes a new archive. The product is correct.

**Fix.** The fixture also waits until a backup's root has no job. No assertion changed.
