# Servers that were added after a backup undid its restore

**Found by** an independent model tester of operations, at f43e12c.

**Symptom.** A cluster of three servers was backed up, grew to five, and was restored as documented. When the two added
servers started, the cluster returned to the discarded history, and lost all that it had acknowledged since the restore.

**Cause.** Any mark with a higher revision counted as proof that etcd had rolled back. The leader took it from any server
while the witnesses were still starting, or received it as a vote when it made that server a witness.

**Fix.** A majority of a record's witnesses stores its successor, so the current history can be followed from witness to
witness (`consensus/witness_record_chain.py`). The leader uses no other mark, and makes no server a witness whose mark is beyond the
committed record. An empty store is restored from the oldest group that has not been succeeded. A server that is ahead of
the store, and is none of its witnesses, serves no blobs and sends no heartbeats. It exits once those witnesses confirm the
store, and it repeats that check every 10 s. With SQLite, such a server has no disk id in the restored store.

**Test.** `test_servers_added_after_a_backup_do_not_undo_its_restore`: the added servers start first, last, at the same time,
or after etcd was erased, or were only paused. They are two, or five that had replaced all others.

**Rejected.** A history id that changes at a restore: no node can tell a restore from a restart. A list of earlier terms in
each record: it is unbounded, and does not help before the restored cluster has committed.

**Cost.** If etcd rolls back to a record whose witnesses have all been removed since, the cluster waits, where it used to
recover. Every running node then sees exactly what it would see after a restore whose servers have not started yet. The
error gives the remedy for both cases. `test_mark_survives_the_replacement_of_every_witness` now includes that step.
Each server reads the root record once more every 10 s.

**What remains.** This fix caused three regressions. `bug-discarded-servers-restore-etcd.md` describes the mechanism that
replaced its choice of the oldest group, and the remaining cases.
