# A node that was paused inside a SQLite write blocked all commits

**Found by** a review; an independent model tester of storage showed it on real processes at f43e12c.

**Symptom.** The leader was stopped with `SIGSTOP` while it renewed its lease. No other coordinator could take the lease, and
imports failed until the pause ended.

**Cause.** Only its holder can release SQLite's write lock, or the lock file around it.

**Fix.** A node no longer holds either. A child process in its own session performs each write from start to end
(`consensus/sqlite_database.py`), so a signal to the node or its process group, a terminal's stop key or a debugger does not
interrupt it. The child exits when its input closes, and is started again if it is killed.

**Tests.** `test_node_that_is_paused_during_a_write_does_not_block_others` and
`test_store_replaces_a_writer_process_that_was_killed`. The first reproduction waits until a paused leader keeps the lock,
which no longer happens.

**Rejected.** Killing or resuming the holder overrides the operator. Sealing the file and continuing in a copy needs no
cooperation from the holder, but moves the data away from the path that backups and running nodes of the previous release use.

**Cost.** One process of 13 MB per server and coordinator, and 35 ms at its first write. The median of 1,000 swaps rose from
0.69 to 0.97 ms, in one run on a busy machine.

**What remains.** Pausing the child itself, as freezing a whole container does, still blocks commits if it is writing. So does
a disk that hangs. Both are an outage of the only copy of the store.

**Two further attempts**, both as prototypes. A small write holds the lock for about 0.07 ms, so a freeze rarely meets it.

| Attempt | Result |
|---|---|
| Break the frozen writer's locks by replacing the lock file and the `-shm` file | A swap succeeded during the freeze. When the writer resumed, it overwrote that swap in the log, and a new connection read the old root |
| A store without locks, in which `link` creates the file of each revision | 0.04 ms per swap, and no writer can block another. But once old revisions are deleted, a writer that resumes can create one again, so each swap needs a second check. It would also replace the file that backups and the recovery procedures use, and need a migration. It was not built |
