# One failing worker of two suspends a healthy server

**Found by** a model tester, by reading, and reproduced in the simulator.

**Symptom.** In a job on two workers, as small jobs are beside others, one worker's failed call suspended the server for all jobs.

**Cause.** A server was blamed if over a third of the job's workers failed on it.

**Fix.** A single failure blames the server only if no other worker has reported.

**Test.** `test_one_failing_worker_of_two_suspends_no_server` in `tests/coordinator/jobs/test_server_links.py`.

**Cost.** None. The probes of links still find a server that one worker cannot reach.
