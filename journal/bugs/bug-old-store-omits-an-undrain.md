# An old SQLite store was accepted if only a server that it lists as drained had the later commits

**Found by** an independent model tester of storage, from the code, and shown in the simulator.

**Symptom.** Server B is undrained while server A is down, and receives commits. The cluster then starts without B, and with a copy of the
store from before the undrain. It serves the old state.

**Cause.** A start waits for no server that the store lists as drained, and A has no later mark.

**Why no start can detect it.** The store and A's disk are the same as if B had been removed after its drain, in which case the cluster must start.

**Fix.** A server that was added or undrained becomes *awaited* only when an awaited server has stored the mark of a later commit, which
refuses every copy of the store from before that change (`coordinator/awaited_servers.py`). The leader commits only while an awaited server
answers, and checks that before and after the swap. A server stops being awaited when it is declared lost, or is drained and has a successor.
The leader commits once when a server joins or is undrained. A first version did not, so in an idle cluster the new server could not take over
(`test_server_suffices_for_commits_as_soon_as_it_is_added_or_undrained`).

**Test.** `test_commit_requires_a_server_that_an_old_store_waits_for` in `tests/consensus/test_outdated_copies.py`. It replaces two tests
that were expected to fail, and whose commits are now refused.

**Cost.** With SQLite, adding or undraining a server does not restore commits while all others are down. The error names a server to start or to
declare lost. Each commit has two more store reads, and one more call if some server is not awaited, all concurrent with the root's write.
The store has the new key `awaited-servers`.

**What remains.** If A runs but stores no mark, as on a read-only disk, commits continue on B, and the old store is accepted.
`test_store_is_not_served_without_the_commits_that_a_read_only_server_has_missed` is expected to fail. A's disk and the old store are then, byte for
byte, a complete backup, whose restore must start without B. Coordinators cannot tell either, because backups omit their directories. So the only
fix is to refuse every commit, including the drain that rescues the only copies from A's failing disk. That would lose more than it protects:
`test_only_server_is_drained_after_its_disk_has_become_read_only` requires that drain.

**Failed attempt.** The root that ends a drain was written only to servers that were undrained before it. The old store was still accepted
if A stored that root but missed its mark.

**Closed** by [one durability protocol](../one-durability-protocol.md).
