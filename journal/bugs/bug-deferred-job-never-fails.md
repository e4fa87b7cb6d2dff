# A job that the workers cannot hold waits forever beside another

**Found by** a model tester, on real processes.

**Symptom.** A job needs both workers, and one is drained. Alone, it fails after 30 s. Beside a small job, it stays queued with "memory: the present
nodes could not hold it".

**Cause.** Only the job's runner enforces the limit, in `WorkerPool._check_errors`. `JobAdmission._resolve_shortage` stops that runner, and its
deferral has no timer.

**Open.** `test_job_fails_if_the_remaining_workers_lack_the_memory` in `tests/coordinator/jobs/test_known_issues.py` is expected to fail. It runs in
the simulator, and passes without the small job.
