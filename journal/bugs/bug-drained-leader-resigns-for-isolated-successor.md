# A drained leader kept resigning for a coordinator that could not lead

**Found by** an independent model tester of the cluster, at 4be802f.

**Symptom.** With the other coordinator cut off from etcd, a drained leader resigned about every 10 s, which stopped
garbage collection. A successor that was cut off from the servers had the same effect.

**Cause.** Any coordinator that answered a call counted as a successor.

**Fix.** A coordinator answers `CountReachableNodes` with 0 unless it reads the lease within 0.5 s. A drained leader
resigns only for one that reports most servers, or as many as the leader reaches.

**Test.** `test_drained_leader_remains_until_its_successor_can_lead`.

**Cost.** One metadata read per request. A handover waits while these reads take more than 0.5 s.
