# Servers of a discarded history restored an empty etcd

**Found by** an independent model tester of the storage fixes. The fix in `bug-added-servers-undo-a-restore.md` caused it.

**Symptom.** Five servers were backed up and drained to three new ones. The backup was restored, and after 80 commits the new
servers rejoined. When etcd then started empty, the discarded history returned, and the current servers exited.

**Cause.** Revisions cannot tell an ancestor from another branch. The rejoined servers kept their marks, and the leader chose the
group of witnesses with the lowest revision.

**Fix.** A record lists its last 32 *epochs*: for each change of the witnesses an id, the revision and the added node ids. That
locates the fork of any two marks. The witnesses of the last common epoch are in the backup, so after its restore none of them
has a mark of the discarded branch. `MarkChain.select_current_record` therefore rejects a branch if one of them is on another, or
if a majority of them knows no successors. Unless exactly one branch remains, the cluster waits and names the groups. A server
that is no witness replaces a mark of another epoch by the current one. A witness of the fork that finds the other branch in etcd
exits, whatever the revisions, so its blobs are not collected.

**Tests.** `tests/consensus/test_history_branches.py`.

**Rejected.** Only replacing the marks of rejoined servers: they may first return after the loss of etcd. Wall-clock times: a
restored cluster that has not committed yet has the older one.

**Cost.** About 30 bytes per epoch in the record, and so in each vote and its request; none until the witnesses first change. Each
other server reads a quorum and syncs once per epoch. A discarded server that was no witness now exits too.

**Later fixes.** `bug-empty-servers-found-a-new-cluster.md` covers a discarded group that starts before every server of the backup, and
`bug-omitted-witness-undoes-a-restore.md` a witness that keeps its newer directory.

A rollback to witnesses that are all down cannot recover by itself: it equals a restore whose servers have not started yet.
