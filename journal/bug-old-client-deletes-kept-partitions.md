# A 0.2.0 client deleted the partitions of an emptied disk, which a new client had kept

**Found by** an independent model tester of clients, at aac6888. It came from 158633b, so no release had it.

**Symptom.** After a disk lost its files and a new client imported a later one, an old client's `--on-workers --replace` exited with 0
and deleted the only copy of the lost rows.

**Cause.** An old client takes a remaining file for proof that no file with its `volume_id` was lost. A new client derived that id
from the mount point's inode, which outlasts the content. The releases' ids also differed on an intact disk, so a window stopped
sliding if they alternated.

**Fix.** A new client assigns the id as 0.2.0 does: that of a remaining stored file, or else a new one. It also records the partitions
whose removal is unproven. The leader refuses an old client's replacement that would delete one, and advises an upgrade.

**Tests.** `tests/compatibility/test_old_clients.py`: alternating releases, an emptied disk, and a partial loss.

**Cost.** `ListingHistory` has one identity for each such partition. A refused old client imports nothing until it is upgraded or the
partition is deleted. After a loss that no new client has listed, it still decides by the rule of 0.2.0.

**Open.** In that case it deletes the lost files' partitions if another file of their disk remains. It reads no volume marker, so its
request equals that of an ordinary removal. The same file has an expected-failure test. No fix was attempted.
