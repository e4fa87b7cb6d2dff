# A late heartbeat reply could fail a job just after a server was added

**Found by** a model's reading of the fix for [selections](bug-added-server-fails-a-selection.md), and reproduced in the simulator, but not on real processes.

**Symptom.** With one replica, a job failed after 0.4 s with "repeated error on worker-0: no server stores blob ...". Its rows were on a server
of which the worker had not heard, because a heartbeat reply took 0.9 s. A shard's server that lost its replies failed the job in the same way.

**Cause.** Five missing blobs fail a job. A load is repeated within 0.1 s, and a suspension ends at once if most workers are suspended.

**Fix.** Loads, attempts and shard requests also confirm the node's servers with the leader before they report a missing blob.

**Test.** `test_late_heartbeat_replies_do_not_fail_a_job` in `tests/operations/test_stale_server_set.py`.

**Cost.** Each of the five reports of a really missing blob takes up to one heartbeat longer, or two if it comes from a shard.
Each of those requests copies the servers' addresses into a set, which was not measured.
