# With SQLite, a server that was upgraded after its coordinator never started

**Found by** an independent model tester of operations, before any release had the bug.

**Symptom.** The server exited at every start with "joined after this metadata store was copied or backed up", and advised emptying
the only copy of the data.

**Cause.** The new leader stored a mark on the server of 0.2.0, which had registered no disk id. A mark without a stored id counted as
proof of a restore.

**Fix.** Only a mark file of version 2 proves that, because only this release registers an id before it stores a mark. The comparison
of a mark with the store also uses only its revision and pointer, because earlier releases drop other fields.

**Test.** `test_sqlite_server_is_upgraded_after_its_coordinator` in `tests/compatibility/test_upgrade_order.py`.

**Cost.** None.
