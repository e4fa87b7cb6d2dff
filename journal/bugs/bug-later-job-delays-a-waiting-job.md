# A later job delays the second waiting job

**Found by** a model tester, on real processes.

**Symptom.** Two jobs wait for memory. A later one that fits beside the first, but not beside the second, starts at once. The second then waits until
it ends.

**Cause.** `JobAdmission._admit_jobs` compares a job only with `waiting[:1]`.

**Fix.** A job is compared with every waiting one, and then placed beside all of them.

**Test.** `test_later_job_delays_no_waiting_job` in `tests/coordinator/jobs/test_job_waits.py`.

**Cost.** One placement for each waiting job that it passes, of at most 32. The job that last blocked another is tried first, so a queue behind one
large job still costs one for each.
