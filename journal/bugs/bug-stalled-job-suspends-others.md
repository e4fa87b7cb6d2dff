# A job that cannot commit suspends all lower priorities

**Found by** a model tester, by reading, and reproduced in the simulator.

**Symptom.** A read error hides the last copy of a job's rows. That job waits, as intended, and its `last_error` names the disk. Every job of a lower priority
and every large selection waited as long, on idle workers.

**Cause.** `JobSlots.find_preempting_job` counted any job with a reservation.

**Fix.** A job whose errors recur for 60 s without a commit suspends no other, until it commits again. It keeps its memory. The time since the last commit alone
would also have matched the first load of a large job. Failing the job was rejected: the disk may recover, and `--timeout` already sets a limit.

**Test.** `test_stalled_job_suspends_lower_priorities_only_for_a_limited_time` in `tests/coordinator/jobs/test_job_waits.py`.

**Cost.** The first round after such an outage shares the workers.
