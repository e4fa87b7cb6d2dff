# A dead learner kept a restarted member out of etcd

**Found by** an independent model tester of operations, at f43e12c.

**Symptom.** The fourth member died as a learner. A restarted one of the first three never rejoined.

**Cause.** etcd admits one learner, and the minimum of three remaining members also applied to the removal of a learner.

**Fix.** A learner has no vote, so a silent one is removed at any cluster size.

**Test.** `test_stopped_learner_is_removed_beside_three_voters`.

**Cost.** None.
