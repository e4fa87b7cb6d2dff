# Open: a partly connected server delays the start of a job

**Found by** an independent model tester of the core, and reproduced in the simulator.

**Symptom.** One of five servers sends heartbeats, but its messages to and from the other servers, or the workers, do not arrive. A job's first round
commits after 17 or 33 s. The job then certifies.

**Cause.** The server is not absent, so only a timeout reveals it. Before the first round, a transfer's timeout is four initial deadlines of 4 s.

**Why it remains.** No round has been timed yet, so a shorter timeout could abort the first transfers of large jobs. That was not tried.

**Test.** `test_job_starts_promptly_with_a_partly_connected_server` in `tests/node/test_known_limits.py` is expected to fail.
