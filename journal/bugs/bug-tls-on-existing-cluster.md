# Adding TLS left a local etcd cluster unable to start

**Found by** an independent model tester of operations, at f43e12c.

**Symptom.** `cluster start --tls-directory` on an existing etcd cluster failed after 180 s, and so did every later
start.

**Cause.** The members had stored `http` peer URLs. The option was stored before the launch, and kept after its failure.

**Fix.** Such a cluster's other nodes get TLS, and its etcd stays limited to the user. A failed start of an existing
cluster restores the previous options and workers. Added servers and members remain, because they may have voted.

**Tests.** `test_tls_can_be_added_to_an_etcd_cluster` and `test_failed_start_does_not_store_its_options`.

**Cost.** `cluster.json` has the optional field `has_plaintext_metadata`. A cluster that f43e12c left in this state
needs that field set to `true`.
