# With SQLite, a server without its disk took the only copy of the root

**Found by** an independent model tester of operations, at f43e12c.

**Symptom.** A server started once while its disk was not mounted. After the disk was mounted, no leader was ever elected:
"no server has Root".

**Cause.** An empty directory could join under any node id. With one replica it received the only copy of the next term's root.

**Fix.** With one replica, each start stores a new disk id among the packs and then in the store
(`node/disk_registration.py`). A server that lacks the stored id exits before it admits a request. That also refuses a copy of
the directory from before its last start. An empty server is refused at the id or address of any registered one, which covers
the first start after an upgrade. `node declare-lost`, or a completed drain, admits an empty disk.

**Tests.** `test_server_without_replicas_needs_the_disk_that_it_last_used` and
`test_operator_lets_a_server_without_replicas_start_empty`.

**Rejected.** A constant id per disk accepts an old copy, and the store of a copied cluster.

**Cost.** One file sync and one store write per start, and one store read per second and per status on the leader. A server
whose disk is really lost needs one command. The store has the new keys `disks/` and `released-disks/`, and `blobs/` an empty
file `disk-ID`.

## A copy from after the last start

A copy of a running server's directory has the current disk id, so it was accepted without the later blobs. Now the leader records in the
store which servers have stored each commit's mark, before it acknowledges the commit (`consensus/mark_revisions.py`). A server with an older
mark exits. A starting server takes the last commit as its mark, so that every copy has one.
`test_server_without_replicas_refuses_a_copy_from_after_its_last_start` shows it.

This costs one more SQLite read and write per commit. Carrying the revisions in the next record would be free, but would miss the last commit.

## Old blobs beside newer, deleted or corrupt marks

The marks are in another directory than the packs, so they did not reveal an old copy of only `blobs`. With SQLite, a server now also stores
each mark in `blobs/mark-0` or `blobs/mark-1` before it answers, and exits if either directory's mark is outdated.
`test_server_without_replicas_refuses_outdated_packs` shows it.

This costs one more `fdatasync` per commit and server. A mark reveals an old directory, and not damage to single files in it, nor the loss of blobs
that a server stored just before it failed to store the mark. Such losses appear as `missing_blobs`.
