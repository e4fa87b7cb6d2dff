# A job that the workers cannot hold waits forever beside another

**Found by** a model tester, on real processes.

**Symptom.** A job needs both workers, and one is drained. Alone, it fails after 30 s. Beside a small job, it stays queued with "memory: the present
nodes could not hold it".

**Cause.** Only the job's runner enforces the limit, in `WorkerPool._check_errors`. `JobAdmission._resolve_shortage` stops that runner, and its
deferral has no timer.

**Fix.** The job's slot keeps the time since which the nodes could not hold it alone, and the queue fails a deferred job after the runner's limit. Only a
commit or enough memory resets that time. A timer in the deferral would not do, because the end of any other job ends a deferral.

**Tests.** `test_job_fails_if_the_remaining_workers_lack_the_memory` and `test_short_jobs_do_not_restart_the_wait_for_memory` in
`tests/coordinator/jobs/test_job_waits.py`.

**Cost.** None.
