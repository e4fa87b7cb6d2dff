# Jobs inherited the wrong sums of release 0.2.0

**Found by** an independent model tester of the solver, together with [their cause](bug-duplicate-preloads.md).

**Symptom.** Once a worker of f43e12c had committed wrong column sums, every warm start continued them, even after a
restart. On a cluster that f43e12c had corrupted, correct workers still failed a warm start, a queued warm start and an
interrupted job.

**Cause.** A warm start updates the sums only for the rows that changed, and a resumed job never computes them again.

**Fix.** A manifest now has `has_verified_sums`, which those of f43e12c lack. A warm start from such a version keeps the
weights and duals, and computes the sums from all rows. An active job does the same from its last round, and forgets its
best dual bound. A worker's report says whether it verified its memory, and the leader commits no round with one that did
not.

Finished versions are not changed, nor are the finished candidates of a penalty selection. `audit` shows whether they are
wrong.

**Tests.** `tests/compatibility/test_corrupted_sums.py`, on a cluster directory that f43e12c corrupted, and
`test_job_commits_nothing_while_a_worker_does_not_verify_its_memory` in `tests/coordinator/jobs/test_failing_workers.py`.

**Cost.** One statistics pass over all rows for each model or active job. In a rolling upgrade, jobs commit nothing from
the upgrade of the leader until that of the last worker, and their status names an old worker.
