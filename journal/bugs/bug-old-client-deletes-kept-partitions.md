# A 0.2.0 client deleted the partitions of an emptied disk, which a new client had kept

**Found by** an independent model tester of clients, at aac6888. It came from 158633b, so no release had it.

**Symptom.** After a disk lost its files and a new client imported a later one, an old client's `--on-workers --replace` exited with 0
and deleted the only copy of the lost rows.

**Cause.** An old client takes a remaining file for proof that no file with its `volume_id` was lost. A new client derived that id
from the mount point's inode, which outlasts the content. The releases' ids also differed on an intact disk, so a window stopped
sliding if they alternated.

**Fix.** A new client assigns the id as 0.2.0 does: that of a remaining stored file, or else a new one. It also records the partitions
whose removal is unproven. The leader refuses an old client's replacement that would delete one, and advises an upgrade.

For a loss since that listing, the leader asks the workers of the deleted partitions whether their volumes are intact (`coordinator/old_replacements.py`).

**Regression.** The refusal also hit a local `--replace` that skipped a partition from a worker. The added partitions now show who read the files.

**Tests.** `tests/compatibility/test_old_clients.py`: alternating releases, an emptied disk, a partial loss, and a local replacement.

**Cost.** `ListingHistory` has one identity for each such partition, and an old client's replacement calls those workers once more. A refused old client
imports nothing until it is upgraded or the partition is deleted. A local replacement that adds nothing sends the same request as one on workers, and is refused too.

**Open.** A file that no new client has listed has no recorded volume. After its loss, an old client deletes its partition if another file of the
disk remains, as with a 0.2.0 cluster. The same file has an expected-failure test.

**Rejected.** Requiring a marker's proof for such files refuses the first ordinary replacement after the upgrade, and every one on a read-only disk.
A worker could withhold the remaining files if its marker is new, but that has the same two cases, and the next listing would find the marker.

Closed by [protocol-version.md](../protocol-version.md): old programs are refused.
