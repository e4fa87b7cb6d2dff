# A drained server with the only copies could start with any disk

**Found by** an independent model tester of storage, on real processes.

**Symptom.** With SQLite, a drained server received the commits after the other one was declared lost. It then accepted an empty disk and
refused the right one. An old copy of the store was served without it.

**Cause.** Its disk stayed released for as long as the root listed its drain.

**Fix.** If all servers are drained, a commit, before it is acknowledged, revokes the releases of those with its mark, which become awaited. The leader releases them
again only once an undrained server has their blobs. A store whose servers are all released waits for the drained ones at a start.

**Test.** `test_drained_survivor_requires_its_disk_until_it_has_a_successor` and `test_old_store_waits_for_a_drained_survivor`.

**Cost.** One store write per such server. If no undrained server remains, a start needs each registered drained one, or `declare-lost` for
it.

The same fix ends [the failure of every commit on a nearly full drained survivor](bug-full-drained-survivor-stops-commits.md).
