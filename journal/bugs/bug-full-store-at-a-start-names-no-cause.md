# A SQLite cluster that started on a full disk named no cause

**Found by** an independent model tester of storage, on real processes. f43e12c has the bug too.

**Symptom.** The store's disk filled after a clean stop. After the next start, every command exited with 4 and "has not reached the metadata store yet",
and the logs said only "disk I/O error".

**Cause.** A clean stop deletes the `-wal` and `-shm` files, and SQLite needs space to create them. The refusal omitted the store's error.

**Fix.** The refusal includes that error, which names a full disk and the remedy. The cluster still serves nothing until some space is freed, and then starts by itself.

**Test.** `tests/node/test_full_store_at_start.py`.

**Cost.** None.
