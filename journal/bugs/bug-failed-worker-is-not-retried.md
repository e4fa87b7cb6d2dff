# A job failed for lack of the memory of a worker that had recovered

**Found by** a review of the certificate fixes, as a suspicion. The test below reproduced it in virtual time.

**Symptom.** One of two workers failed five loads and then recovered. The job, which needed both, failed with "all
workers lack memory".

**Cause.** A failed worker got blocks again only after a commit or its restart, and no commit was possible without it.

**Fix.** While the others are full, a failed worker is retried after each of its suspensions, and counts as absent for
the timeout.

**Test.** `test_failed_worker_is_retried_if_the_job_needs_its_memory` in `tests/coordinator/jobs/test_memory_limits.py`.

**Cost.** If the worker never recovers, the job fails after 10 minutes instead of 30 s.
