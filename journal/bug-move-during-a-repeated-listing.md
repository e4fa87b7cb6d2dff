# A move during a worker's repeated listing deleted stored rows

**Found by** an independent model tester of clients and connectors. f43e12c has the race in its only walk.

**Symptom.** A log was moved to a directory that the second walk had already read. `--on-workers --replace` deleted its rows until the next import.
On real processes, 4 of 30 replacements did so while a file was moved between two directories every 4 ms.

**Cause.** A walk is no snapshot. The [repetition](bug-rotation-during-a-worker-listing.md) ended without a new name, even if the last walk had missed a file.

**Failed attempt.** Reporting only the removals on which two walks agree failed if both missed the file, or if it had also been renamed before the first.

**Fix.** Before each walk the worker scans the directories until two consecutive scans find the same change times, which gives the inodes of one
instant (`data/snapshots.py`). A walk proves a removal only if it has all of them. Files that arrive later do not matter, so a busy directory still slides.
None of 90 replacements lost the moving file, and all 9 deleted an expired file while 100 files arrived per second.
The snapshot is as exact as the change times, which NFS caches, so the two walks must still agree.

**Open.** An object store has no change time for a prefix, and no atomic listing. Its last walk must now have every object of the previous one, but an
object that is moved during both still appears removed. `test_moved_object_is_no_removal` is expected to fail for that case.

**Tests.** `tests/client/test_rotation_during_listing.py`.

**Cost.** Two more `stat` calls per file and walk, and up to eight walks. If none covers a snapshot, or the directories change during each
of their 32 scans, the expired partitions stay until the next import.
