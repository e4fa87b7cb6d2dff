# The audit reported intact data as missing

**Found by** an independent model tester of storage.

**Symptom.** Just after all etcd members had restarted empty, some audits exited with status 1 and "stored data is
missing". The same version passed before and afterwards.

**Cause.** The new leader first knew only some servers. When all of those lacked a blob, the audit took it for lost.

**Fix.** [The root lists the servers](bug-job-fails-for-an-unregistered-server.md), so a leader knows them from its start.
The list that the client or a worker holds can still be outdated. Before it reports missing data, the audit therefore asks
the leader again, and exits with status 4 if the servers differ from those at its start.

**Test.** `test_blob_on_a_server_that_the_audit_did_not_know_is_not_missing` in `tests/client/models/test_audit.py`.

**Cost.** One status request in an audit that misses a blob.
