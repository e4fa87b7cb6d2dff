# An unreachable leader kept its lease, and a healthy one resigned without end

**Found by** independent model testers of the core and of operations, at f43e12c.

**Symptom.** Nothing committed while only the leader's own calls to workers or servers failed, or while a leader that
accepted no connections led an idle cluster. A drained last coordinator, and any leader with a job but no worker, resigned
every 5 s, which stopped garbage collection.

**Cause.** The leader judged only by heartbeats, only among nodes that had sent it one, and took any registered
coordinator for a better successor.

**Fix.** `coordinator/step_down.py` also suspects an outage if no node of a role sends heartbeats, or if most of a sample
of 16 fail three probes in a row. The leader then asks the other coordinators to probe that sample, and resigns if one
reaches more. If one does not answer, or no worker is known, it resigns once, and then at most every 60 s. A drained
leader resigns only for a coordinator that answers.

**Test.** `tests/simulation/test_step_down.py`.

**Cost.** In each second without a round, up to 16 small calls to servers, and with an active job as many to workers. A
resignation takes up to 1 s longer. `CountReachableNodes` is a new request; a coordinator of 0.2.0 counts as not answering.

[partial-partitions.md](../partial-partitions.md) generalizes this fix.
