# A restore that omitted one witness and one metadata node was undone

**Found by** an independent model tester of recovery.

**Symptom.** All directories but those of one machine were restored. If its member won etcd's election, the cluster silently served the discarded history.

**Cause.** The check of `bug-omitted-witness-undoes-a-restore.md` ran only if etcd was behind the omitted mark.

**Fix.** It runs whatever etcd has. The cluster waits, and the error gives the steps for either history.

**Test.** `test_restore_that_omits_a_witness_and_the_next_etcd_leader_waits` in `tests/consensus/test_restored_history.py`.

**Cost.** Old disks on a majority of witnesses need an operator even if etcd is current.

## The omitted witness starts last

If no witness with a later mark answered, the others adopted etcd's record, which erased the evidence of their old disks. With five
witnesses, the omitted one then supplied the discarded root.

A witness that catches up now also compares the marks with the record that it is asked to store (`require_stored_parent`). A majority has stored
that record's parent, so it proves several old disks as a mark does. The record must be from before the peers were read, because commits
continue meanwhile. `tests/consensus/test_late_omitted_witness.py` shows the wait and both remedies. It adds no call.
