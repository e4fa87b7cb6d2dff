# A running witness adopted a record that it had refused

**Found by** an independent model tester of storage, on real processes.

**Symptom.** A restore omitted the metadata nodes, and was refused. Once they were restored too, a witness that had kept running stored the
discarded record, and the cluster refused every request.

**Cause.** A catch-up checked the last requested record against the peers' marks, but adopted the newest one.

**Fix.** It checks both. After a conflict it keeps only the last request, as a restarted witness would.

**Test.** `test_running_witnesses_discard_a_refused_record_once_etcd_is_restored`.

**Cost.** None.
