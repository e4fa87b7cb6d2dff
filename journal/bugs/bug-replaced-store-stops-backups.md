# A replaced SQLite file stopped all later backups

**Found by** a model tester, on real processes, before the release.

**Symptom.** After the documented restore of directories with `rsync`, or the recovery of a lost SQLite file, every backup was refused as that of another cluster.
So was the original's, after a copy had rehearsed the upgrade and made the first backup of the new format.

**Cause.** The [fix for copies](bug-copied-cluster-prunes-backups.md) refused any other store id than the newest backup's, and that id depends on the file's inode number.

**Fix.** Such a backup is accepted, and starts another [history](../backup-retention.md#histories). A predecessor is accepted after its successor's backup too.

**Tests.** `test_each_store_of_a_cluster_prunes_only_its_own_backups`, which replaces `test_copy_of_the_cluster_is_refused`,
`test_original_continues_after_the_backup_of_an_upgraded_copy` and `test_default_restore_is_refused_until_one_history_remains`.

**Cost.** The former history's backups stay until an operator deletes their manifests, and until then `restore` requires `--backup`. A pruning and a default restore read every manifest once more.
