# A job whose shards fit no placement blocked the queue

**Found by** an independent model tester of the certificate fixes.

**Symptom.** Two servers had 70% and 40% of the memory that a job's two shards needed. The job was admitted and never
ended, and the jobs behind it waited.

**Cause.** Admission compared sums, and the placement ignored memory. Since [a refusal became
transient](bug-staggered-restart-fails-a-job.md), nothing ended a job that the servers refused.

**Fix.** Admission and placement count the whole shards that each server can hold. A suspended server keeps shards that
the others cannot hold. A running job without a placement fails after 30 s, or after 10 minutes if a server is absent.

**Test.** `test_job_is_admitted_only_if_whole_shards_fit_the_servers`,
`test_shards_are_placed_on_the_servers_that_have_the_memory` and `test_job_fails_if_all_known_servers_lack_the_memory`
in `tests/coordinator/jobs/test_memory_limits.py`.

**Cost.** Each attempt computes the servers' capacities. Shards are not resized for unequal servers.
