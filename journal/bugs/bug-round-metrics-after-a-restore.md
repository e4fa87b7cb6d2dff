# After a restore, the round metrics describe the former cluster

**Found by** a model tester, on real processes.

**Symptom.** A cluster with one worker is restored from one with three, and runs a job. `dualgap_round_included_workers` stays 3, until it has made as
many commits as the former cluster.

**Cause.** `remove_cluster_state` resets `round_sequence` in the root's jobs, but not in the archive. The metrics select the job with the largest.

**Open.** `test_round_metrics_describe_the_latest_job` in `tests/coordinator/web/test_known_issues.py` is expected to fail. It passes without the
restore.
