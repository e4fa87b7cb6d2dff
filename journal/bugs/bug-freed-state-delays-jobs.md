# The state of a finished job stays reserved after the workers have freed it

**Found by** a model tester, by reading, and reproduced in the simulator.

**Symptom.** After a large job, a second small job waits for memory, also when the large dataset is deleted or days have passed.

**Cause.** `JobAdmission._retained` ended only with the term or the next large job.

**Fix.** It also ends after the workers' retention time, and with its datasets.

**Test.** `test_state_that_the_workers_have_freed_delays_no_job` in `tests/coordinator/jobs/test_job_waits.py`.

**Cost.** None.
