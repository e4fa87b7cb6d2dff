# After etcd recovered from empty disks, dead nodes were unlisted and the cluster was healthy

**Found by** an independent model tester of the cluster, at 4be802f.

**Symptom.** A dead coordinator and a dead worker left the status, and the health changed from degraded to healthy.

**Cause.** Only etcd held their registrations.

**Fix.** With etcd, the leader commits their node ids in `Root.coordinators` and `Root.workers`. The next leader lists
those without a registration as absent, with no address, until they return or expire.

**Test.** `tests/simulation/test_absent_nodes.py`.

**Cost.** Two optional fields in version 2 of the root. Every root, and so every round's commit, grows by these ids.
A change of the known nodes adds at most one commit per second. The effect on speed was not measured.
The memory of a worker without a registration is unknown, so in a term's first 10 minutes only the workers check a
job's rows against their memory.
