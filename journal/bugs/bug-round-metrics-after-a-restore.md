# After a restore, the round metrics describe the former cluster

**Found by** a model tester, on real processes.

**Symptom.** A cluster with one worker is restored from one with three, and runs a job. `dualgap_round_included_workers` stays 3, until it has made as
many commits as the former cluster.

**Cause.** `remove_cluster_state` resets `round_sequence` in the root's jobs, but not in the archive. The metrics select the job with the largest.

**Fix.** The metrics compare `round_sequence` only among the root's jobs. Without one that has a round, they take the last such job of the archive, which is in the order of the jobs' ends.

**Tried.** A restore that moved the archived jobs into the root, with the number 0, also passed. But a backup of the restored cluster then differed from the restored one, which
`test_backup_and_restore_need_an_operator` noticed. Ignoring numbers above the root's sequence would fail once the new cluster has passed them.

**Test.** `test_round_metrics_describe_the_latest_job`.

**Cost.** A waiting job's last round takes precedence over a later one of a job that has ended.
