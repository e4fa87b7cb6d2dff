# A staggered restart failed a job for lack of memory

**Found by** an independent model tester who recorded requests under faults.

**Symptom.** All nodes restarted, and one worker came 8 s before the others. The running job failed, although the
workers together had three times its memory.

**Cause.** The leader gave all rows to the workers that were present, and counted a refusal as a permanent error.
Admission likewise took the present nodes for the whole cluster.

**Fix.** A refusal is transient. The leader halves the batch, and gives the blocks to others once not even one fits.
While all present workers are full, the job waits and its status says why. It fails after 30 s of that only if no known
worker is absent. Admission counts absent nodes unless they are drained.

**Test.** `test_job_waits_for_workers_that_restart_late` and `test_job_fails_if_all_known_workers_lack_the_memory` in
`tests/coordinator/jobs/test_memory_limits.py`.

**Cost.** A job that needs the memory of dead workers waits until they are drained or forgotten, or until its timeout.
