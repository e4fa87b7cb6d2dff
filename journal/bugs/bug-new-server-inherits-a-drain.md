# A new server inherits a forgotten drain

**Found by** a model tester, on real processes.

**Symptom.** A server is drained, stopped and erased, and `status` forgets it after 10 minutes. A new one with its id, which the chart and the default
give it, is `draining` and stores no blob.

**Cause.** `NodeRegistry._remove_node` adds only workers to `expired_workers`, so no other role leaves `Root.drained_nodes`.

**Open.** `test_drain_ends_when_its_node_expires` in `tests/coordinator/state/test_known_issues.py` is expected to fail. It runs in the simulator, and
passes for a worker, or if every role is added.
