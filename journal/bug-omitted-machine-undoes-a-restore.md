# A restore that omitted one witness and one metadata node was undone

**Found by** an independent model tester of recovery.

**Symptom.** All directories but those of one machine were restored. If its member won etcd's election, the cluster silently served the discarded history.

**Cause.** The check of `bug-omitted-witness-undoes-a-restore.md` ran only if etcd was behind the omitted mark.

**Fix.** It runs whatever etcd has. The cluster waits, and the error gives the steps for either history.

**Test.** `test_restore_that_omits_a_witness_and_the_next_etcd_leader_waits` in `tests/node/test_restored_history.py`.

**Cost.** Old disks on a majority of witnesses need an operator even if etcd is current.

**What remains.** If no witness with a later mark answers, the others adopt etcd's record. Its root is then on no restored server, so the cluster
is unavailable, and the error now advises repeating the restore. With five witnesses, an omitted one that starts after that can supply the root.
`test_restore_that_omits_the_etcd_leader_and_a_late_witness_is_not_undone` is expected to fail.
