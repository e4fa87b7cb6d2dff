# A torn or unsynced copy counted as a replica

**Found by** an independent model tester of the cluster.

**Symptom.** The target of a SQLite drain lost power while it synced four copies. Within 0.3 s of its restart, `under_replicated_blobs`
was 0, and erasing the drained server lost three datasets. So did a SIGKILL during the copies with a power loss 10 s after the drain.
f43e12c has the second case. The first came with the concurrent copies of 33b55f7.

**Cause.** A start indexed a copy by its header alone, and never synced its file.

**Fix.** A start syncs the 32 newest packs and verifies their blobs before it answers a request. A torn copy counts as corrupt, and is repaired.
No older pack can have an incomplete write: the shared pack is replaced after 16 newer ones, and a new pack waits if a pending write
would otherwise leave that range. Verifying all packs would delay each start by a read of the whole disk.

**Test.** `tests/storage/test_unsynced_packs.py`.

**Cost.** Each start syncs and reads up to 32 packs. One stalled write blocks a server's other writes after 30 more packs. No format changes.
A failed sync or read at a start is [a bug of its own](bug-unchecked-copy-counts-as-a-replica.md).
Release 0.2.0 did not limit the age of its shared pack, so the first start after its crash may leave that pack to the scrub.
