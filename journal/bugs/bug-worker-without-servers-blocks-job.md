# A worker whose connections to the servers were rejected blocked its job

**Found by** an independent model tester of the core. f43e12c has it too.

**Symptom.** One of four workers reached the coordinators but no server. If its rows took longer than a round to load elsewhere, the job and
its queue stopped, and the worker stayed available.

**Cause.** A failed transfer counted against a worker only if another worker had reported in the same attempt. A repeated attempt
calls only the owners of unfinished blocks, so there was no other.

**Fix.** It also counts if the attempt left some worker uncalled, unless a shard's server has missed a heartbeat. That includes the only
owner of a small job.

**Test.** The first of `tests/coordinator/jobs/test_partitioned_workers.py`.

**Cost.** Servers that send heartbeats but reject all workers can now get the workers of a repeated attempt evicted, for 1 to 16 deadlines.
