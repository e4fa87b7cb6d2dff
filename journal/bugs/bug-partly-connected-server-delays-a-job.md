# A partly connected server delayed the start of a job

**Found by** an independent model tester of the core, and reproduced in the simulator.

**Symptom.** One of five servers sends heartbeats, but its messages to and from the other servers, or the workers, do not arrive. A job's first round
commits after 17 or 33 s. The job then certifies.

**Cause.** The server is not absent, so only a timeout reveals it. Before the first round, a transfer's timeout is four initial deadlines of 4 s.

**Fix.** If the first round has run for 1 s, the leader has three workers call each server, and each server call three others. A server that
no worker reaches, or that reaches no other server, within the absence timeout is suspended, and its shards move within the attempt.
Nothing is suspended unless such servers are a minority. On real processes with five servers, a small job took 16.6 and 17.0 s before, and 4.0 and 3.8 s afterwards.

**Rejected.** A shorter timeout could abort the first transfers of large jobs.

**Test.** `tests/coordinator/jobs/test_server_links.py`.

**Cost.** Ten small calls per server, once per job and leader, and only if the first round takes over 1 s. Workers and servers now serve
`CountReachableNodes`, which has a new optional field. Those of release 0.2.0 refuse it, which counts as no answer.
A later cut, or one from only some workers, is still found by the transfer timeout.

[partial-partitions.md](../partial-partitions.md) generalizes this fix.
