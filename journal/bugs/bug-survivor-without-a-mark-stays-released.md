# A drained server that stored a root but missed its mark could start with any disk

**Found by** a review of 05b297e, and on real processes by an independent model tester of operations.

**Symptom.** With SQLite, only two drained servers remained. One stored an acknowledged root, and only the other stored its mark.
The first was then accepted with an empty disk.

**Cause.** A commit revoked only the releases of the servers with its mark.

**Fix.** Before the swap, it also revokes those of the servers that have acknowledged its records or confirmed its new blobs.

**Test.** `test_drained_survivor_that_misses_the_mark_of_its_root_requires_its_disk`.

**Cost.** If all servers are drained, one store write per such server, also if the swap then fails.
