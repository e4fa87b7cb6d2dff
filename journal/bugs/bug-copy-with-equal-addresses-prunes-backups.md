# A copy of a local etcd cluster pruned the original's backups

**Found by** a model tester, on real processes. Release 0.4.0 has it too.

**Symptom.** A copy of a stopped cluster ran the original's `backup --keep-last 1`, and deleted three backups with later datasets, with status 0.

**Cause.** A history was identified by the cluster and its store. etcd derives its id from the members' addresses, which the copy kept.

**Fix.** The sequences of one history grow with its backups' ids. A backup continues the history of its origin that has the nearest earlier state, or else starts one.
The first fix assigned them from the newest on, so the original adopted its copy's backups and kept its own for good, as a model tester showed.

**Tests.** `test_copy_with_the_same_store_id_retains_backups_of_later_states`.

**Open.** A copy that has made more commits than the original's last backup has looks like its continuation, and so does a cluster some time after a rollback of its directories: `test_busy_copy_with_the_same_store_id_retains_the_original` is expected to fail.
A pruning also deletes the backups that show the fork, so an original's second pruning in a row deletes its idle copy's backup.
Telling them apart needs a record of each backup in the cluster, which a backup does not write.

**Cost.** After a rollback of the data directories, the later backups are another history, and `restore` needs `--backup`.
