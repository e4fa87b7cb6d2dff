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

**Open.** A copy prunes the backups of 0.4.0, which have no store id, and a cluster that was restored from the newest backup prunes that one and earlier ones.
The location has the same contents as after an upgrade or a replacement, so no rule can tell them apart: `test_copy_retains_the_backup_that_it_appears_to_continue`.
