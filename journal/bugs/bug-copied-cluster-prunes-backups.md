# A copy of a cluster pruned the original's backups

**Found by** a model tester, on real processes.

**Symptom.** A test system that was started from copied directories ran the same scheduled `backup --keep-last 1`. It succeeded, and a restore lacked the original's newer rows.

**Cause.** A location was bound only to the cluster id, which a copy keeps.

**Fix.** The manifest also has the store id, by which nodes and clients already tell a copy, and the id of the last restored backup. A pruning stays within one
[history](../backup-retention.md#histories), and `restore` requires `--backup` if there are several. A test system that was restored from an older backup, which a second
model tester showed to prune the original's later ones, is another history too.

**Tests.** `test_each_store_of_a_cluster_prunes_only_its_own_backups`, `test_restored_cluster_prunes_a_predecessor_only_without_later_backups`,
`test_restore_requires_an_id_after_a_rollback_to_an_older_backup` and `test_only_one_of_two_clusters_completes_a_first_backup`.

**Failed attempt.** Refusing a copy [stopped legitimate backups](bug-replaced-store-stops-backups.md).

**Second fix.** A copy still pruned the backups of 0.4.0, which have no store id, and a cluster that was restored from the newest backup pruned that one and earlier ones.
The location then has the same contents as after an upgrade or a replacement, but only until the original's next backup. So a pruning now retains a predecessor's backups for 14 days, which covers a weekly schedule.
The leaders' clocks measure that. A slow one retains them longer, and one that is 14 days ahead prunes as before. The test is `test_copy_retains_the_backup_that_it_appears_to_continue`.

**Cost.** After an upgrade or a restore, `--keep-last` erases the deleted rows of earlier backups 14 days later, unless their manifests are deleted. Three tests that expected the immediate pruning now let that time pass:
`test_restored_cluster_prunes_a_predecessor_only_without_later_backups`, `test_backup_of_format_version_1_is_continued_and_pruned` and `test_restore_requires_an_id_after_a_rollback_to_an_older_backup`.
