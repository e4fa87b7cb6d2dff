# With SQLite, a cluster never started again after the loss of the root's server

**Found by** an independent model tester of operations.

**Symptom.** `node declare-lost` succeeded, but every election ended with "no server has Root", so the other servers' data was
unreachable too. `cluster start` then quoted the error of the previous start, which advised `declare-lost` again.

**Cause.** The root had one replica, like any blob. The test of the procedure first moved the root to another server. The launcher's log
is appended to, and its last line was quoted whatever its age.

**Fix.** Before each swap, the leader also writes the root to SQLite (`consensus/root_copies.py`). A term alternates between two keys of its
own, so neither a failed commit nor a deposed leader overwrites the committed copy. `declare-lost` makes that copy readable, and readers verify its
digest. A failed start quotes only the output of its own launch.

**Tests.** `tests/consensus/test_lost_root.py` and `tests/cli/test_lost_sqlite_root.py`.

**Rejected.** A replica on every live server: there may be only one. Reading the copy without `declare-lost`: a missing root
also keeps an outdated store from collecting the blobs of later commits. [A later fix](bug-corrupt-root-has-no-remedy.md) leaves that to the marks.

**Cost.** With SQLite, one more synced write per commit, concurrent with the write to the server. None with etcd. A root has no copy if
an earlier release committed it, or if SQLite refused that write and accepted the swap; the next commit writes one.
`test_cluster_continues_after_the_loss_of_a_root_that_an_earlier_release_committed` is expected to fail.

**No fix exists for a root without a copy.** The earlier release wrote it only to the lost disk, and the store has only its digest. Another server may
have an older root until its next garbage collection, but continuing from that would undo acknowledged commits.

**Closed** by [one durability protocol](../one-durability-protocol.md).
A root of 0.1.0 or 0.2.0 that is lost before the upgrade remains a [stated limit](../promise_check_0.4.0.md).
