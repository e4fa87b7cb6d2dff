# A preload of unreadable rows blocked the jobs of a worker

**Found by** the simulator, in `test_promises_hold_with_random_preloads_beside_other_faults`.

**Symptom.** After the loss of one server, a job on intact rows loaded nothing for 90 s.

**Cause.** A worker runs one load at a time. A preload of blobs that no running server has, as after a failed import,
waits 60 s for the silent server, and a job's load waited for every such preload.

**Fix.** Preloads are cancelled once the load of a job has taken 1 s.

**Test.** `tests/coordinator/jobs/test_blocked_preloads.py`.

**Cost.** A job reads the rows of a cancelled preload itself, including up to three batches that were in transit.
