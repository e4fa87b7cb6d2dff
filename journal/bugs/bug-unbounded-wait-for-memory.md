# A job waited a day for the memory of dead nodes

**Found by** a review of the certificate fixes, as a suspicion. The test below reproduced it in virtual time.

**Symptom.** A job that needed the memory of a dead worker or server stayed active, and blocked the queue.

**Cause.** Admission and the wait counted every undrained node until the registry forgot it, which takes at least 24
hours.

**Fix.** Admission counts a node for 10 minutes of absence, and a job that lacks memory fails after as long.

**Test.** `test_wait_for_the_memory_of_a_dead_node_is_bounded` in `tests/coordinator/jobs/test_memory_limits.py`.

**Cost.** A longer outage of nodes whose memory a job needs fails that job. A new leader restarts both times. With no
worker at all, a job still waits.
