# Erased former witnesses confirmed a rollback of etcd

**Found by** an independent model tester of the storage fixes. The fix in `bug-added-servers-undo-a-restore.md` caused it.

**Symptom.** Three servers were drained, erased and started again. etcd then started from disks older than the drain. The cluster
accepted that state, and the servers with all blobs exited with the advice to empty their directories.

**Cause.** Witnesses without any mark voted for the record that etcd had, and their votes counted as proof of a restore.

**Fix.** If no majority of a record's witnesses has a mark, a catch-up reads all known servers, and adopts the current history
unless it has diverged from that record (`bug-discarded-servers-restore-etcd.md`). If no server has a mark, it waits. An erased
server that has rejoined also has a mark of the current epoch, which leads to its successors even while they are down.

**Test.** `test_erased_former_witnesses_do_not_confirm_a_rollback`, with and without a rejoin, and with late successors.

**Cost.** Such a catch-up makes one more round of calls, which takes up to 1 s if a server is silent.

**Later fix.** `bug-empty-servers-found-a-new-cluster.md` covers a former witness that returns with a disk from before its replacement,
beside erased ones, while all current servers are down.
