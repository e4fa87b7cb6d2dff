# Two drained servers kept an empty etcd from being restored

**Found by** an independent model tester of the storage fixes. The fix in `bug-added-servers-undo-a-restore.md` caused it.

**Symptom.** Two of five servers were drained and kept running. The other three were replaced later. After a loss of etcd, the
cluster waited for those three.

**Cause.** The drained servers' marks named the removed group, and counted as a majority of it.

**Fix.** Only a group's own members show that it has no successors (`bug-discarded-servers-restore-etcd.md`). That costs nothing.

**Test.** `test_drained_witnesses_do_not_block_the_recovery_of_an_empty_store`.
