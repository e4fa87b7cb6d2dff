# A growing root copy stopped all commits to a full SQLite store

**Found by** an independent model tester of storage. It is a regression of f532c73, which added the copies.

**Symptom.** The disk of the SQLite file was full. After a few jobs the cluster had no leader, whereas f43e12c kept training.

**Cause.** SQLite commits to its log, which it reuses after each checkpoint, and so needs no new space. A larger copy of the root was committed
there too, but its pages did not fit in the database file. Every checkpoint then failed, and the log filled up.

**Fix.** If `put_value` adds pages, it allocates them in the database file before it commits, and otherwise rolls back. The leader already
commits without a copy that the store refuses. Swaps reserve nothing: their values are small, and refusing one would stop commits at once.

**Test.** `tests/consensus/test_sqlite_full_disk.py`.

**Cost.** With SQLite, two reads of the page count per `put_value`, and one `posix_fallocate` if the database grows. A root whose copy was
refused cannot be recovered by `declare-lost`.
