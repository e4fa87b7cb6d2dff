# A new leader denied that a running worker exists

**Found by** an independent model tester, as a lead at b5d6df8.

**Symptom.** A worker became ready, the leader was paused, and `node drain` exited 2 with "does not exist".

**Cause.** A leader registers new workers once per second. Its successor knows the others only from their first heartbeat.

**Fix.** In the first 3 s of a term, a drain or undrain of an unknown node waits for that heartbeat. A worker that no leader has registered,
and that takes longer to reach this one, is still unknown, like one that has never joined.

**Test.** `test_new_leader_drains_a_worker_that_has_not_reached_it_yet`.

**Cost.** A new leader takes up to 3 s to refuse a wrong node id.
