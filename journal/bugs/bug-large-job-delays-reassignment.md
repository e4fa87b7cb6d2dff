# A large job delays the reassignment of a small one

**Found by** a model tester, on real processes.

**Symptom.** Both workers of a small job lose their links to the servers. Its round deadline is 1 s, but they keep its blocks for about 4 s if a job
with a deadline of 7 s or more is active.

**Cause.** Without a report, the attempt has no deadline, and only `LinkMonitor` evicts the workers. Its probes wait for `absence_seconds`, which is
the longest of all active jobs.

**Open.** `test_small_job_leaves_cut_off_workers_within_two_deadlines` in `tests/coordinator/jobs/test_known_issues.py` is expected to fail. It runs
in the simulator, and passes without the large job, or with the small job's `absence_seconds`.
