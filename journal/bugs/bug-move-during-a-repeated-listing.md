# A move during a worker's repeated listing deleted stored rows

**Found by** an independent model tester of clients and connectors. f43e12c has the race in its only walk.

**Symptom.** A log was moved to a directory that the second walk had already read. `--on-workers --replace` deleted its rows until the next import.

**Cause.** The [repetition](bug-rotation-during-a-worker-listing.md) ended without a new name, even if the last walk reported a new removal.

**Fix.** Any difference from the previous walk repeats the listing, also a file that only the later one has missed. A worker reports only removals
on which its last two walks agree.

**Failed attempt.** 50c8680 required a walk to cover a snapshot: the inodes between two scans that found equal change times of all directories.
An independent model tester of imports showed three regressions, so it was undone:

- Without a snapshot the worker reported no removal, so the import committed new origins without [marking lost files](bug-withheld-removal-discards-loss-evidence.md).
  The next import deleted the only copy of their rows.
- A hidden file that changed every 5 ms beside 4,000 logs prevented every snapshot, so the window never slid.
- A local import of named files failed if a stored one expired while the others were hashed.

**Open.** A file that is moved during each of two consecutive walks, so that both miss it, still appears removed, until the next import adds
it again. So does one that was renamed before the listing and is moved again during the fifth walk. A walk is no snapshot, so more walks would only raise the number of moves. `test_moves_during_consecutive_walks_are_no_removal` is expected to fail.

**Tests.** `tests/client/test_rotation_during_listing.py`, which also has the last two regressions, and `tests/client/test_withheld_removals.py`.

**Cost.** More walks, still at most five. A file that is removed during the fifth keeps its partition until the next import.

**Closed** by [repeated walks](../repeated-walks.md).
