# A dead metadata node appeared nowhere

**Found by** an independent model tester of operations.

**Symptom.** With one of three etcd members killed, the dashboard said "Healthy", and neither `status` nor a metric showed it.

**Cause.** Health came from heartbeats, which metadata nodes do not send.

**Fix.** Each coordinator sends a quorum read to each of its endpoints every second, which also detects a member that runs but is
cut off. The leader's result is `metadata_nodes` in the status, `dualgap_nodes{role="metadata"}`, a cause of "Degraded" and the
alert `DualgapMetadataNodeAbsent`. It is a separate field because earlier clients cannot decode a fourth role. The new rule
`DualgapWorkerAbsent` covers dead workers below the 10% of `DualgapWorkersAbsent`.

**Tests.** `test_a_dead_metadata_node_is_absent`, and `tests/coordinator/web/alert_scenarios.yml`.

**Cost.** One etcd read per coordinator, member and second.
