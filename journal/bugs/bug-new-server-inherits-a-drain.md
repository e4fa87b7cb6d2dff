# A new server inherits a forgotten drain

**Found by** a model tester, on real processes.

**Symptom.** A server is drained, stopped and erased, and `status` forgets it after 10 minutes. A new one with its id, which the chart and the default
give it, is `draining` and stores no blob.

**Cause.** `NodeRegistry._remove_node` adds only workers to `expired_workers`, so no other role leaves `Root.drained_nodes`.

**Fix.** The leader drops every drain whose node it does not know, once its term has lasted 10 minutes. Adding the other roles to that set would have kept
the drains that earlier releases left, and those of a leader that failed between the removal and its commit.

**Tests.** `test_drain_ends_when_its_node_expires` and `test_drain_of_a_node_that_an_earlier_leader_removed_expires` in
`tests/coordinator/state/test_node_registry.py`.

**Cost.** A drained server that returns after it was forgotten stores blobs again.
