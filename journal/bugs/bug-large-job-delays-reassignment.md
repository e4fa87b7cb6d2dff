# A large job delayed the reassignment of a small one

**Found by** a model tester, on real processes.

**Symptom.** Both workers of a small job lose their links to the servers. Its round deadline is 1 s, but they keep its blocks for about 4 s if a job
with a deadline of 7 s or more is active.

**Cause.** Without a report, the attempt has no deadline, and only `LinkMonitor` evicts the workers. Its probes wait for `absence_seconds`, which is
the longest of all active jobs.

**Fix.** The first probe has the shortest timeout of all jobs, and the monitor records for how long each link has failed. Each job compares that with its own deadline
([evictions](../evictions-in-long-rounds.md)).

**Test.** `test_small_job_leaves_cut_off_workers_within_two_deadlines`, in the simulator. The reproduction on real processes passes too.

**Cost.** Beside a small job, a large one needs a second probe to find a broken link, which adds up to 1.5 s.
