# A late release let an undrained server start with an empty disk

**Found by** the author of the fix for [late deletions](bug-deposed-leader-deletes-counted-replicas.md), by reading, and reproduced in the simulator.

**Symptom.** With SQLite, a leader's release of a drained disk took effect after the drain had ended. Until a leader's next maintenance step,
the server could start without its disk. That replaces its disk id, so the disk with the only copies of its blobs would be refused.

**Cause.** The release was an unconditional write, and only the maintenance step revoked it.

**Fix.** A leader reads the key, confirms its term and the drain, and then swaps the value that it has read. Each revocation writes a new value.
`undrain` revokes before its commit, which fences earlier leaders, and again before its reply, which fences its own leader.

**Test.** `test_late_release_does_not_admit_an_empty_disk_after_an_undrain` in `tests/coordinator/test_deposed_leader.py`.

**Cost.** Two store writes per `undrain` of a server. A server that was once released keeps its key.
