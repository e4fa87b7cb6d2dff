# A later job delays the second waiting job

**Found by** a model tester, on real processes.

**Symptom.** Two jobs wait for memory. A later one that fits beside the first, but not beside the second, starts at once. The second then waits until
it ends.

**Cause.** `JobAdmission._admit_jobs` compares a job only with `waiting[:1]`.

**Open.** `test_later_job_delays_no_waiting_job` in `tests/coordinator/jobs/test_known_issues.py` is expected to fail. It runs in the simulator, and
passes with one waiting job, or if all waiting jobs are compared.
