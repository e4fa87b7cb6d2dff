# After most workers had stopped, a leader that could not call the others kept its lease

**Found by** an independent model tester of the cluster, at 4be802f.

**Symptom.** With two of three workers stopped and the leader's calls to the third blocked, no round committed.

**Cause.** Once most workers sent no heartbeats, the leader counted the others as reachable without a probe, so no
successor reached more.

**Fix.** `coordinator/step_down.py` probes the nodes with heartbeats in that case too.

**Test.** `test_leader_resigns_if_its_calls_fail_after_other_nodes_stopped[worker-2]`.

**Cost.** Up to 16 small calls in each second without a round, as with all workers running.
