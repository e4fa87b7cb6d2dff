# A refused page reserve filled the log of a full SQLite store

**Found by** an independent model tester of storage. 3d6fe31 added the mechanism.

**Symptom.** On a full disk, 16 of 60 imports stored no copy of a root of 6 to 11 KiB. After the loss of the root's server, `declare-lost`
succeeded, but no leader was elected.

**Cause.** The store inserted its reserve of free pages, and rolled that back if the file could not grow. The rolled back pages were still
written to the log, which cannot grow either: 38 frames per import instead of 8.

**Fix.** The store reserves the space before it inserts anything.

**Test.** `test_refused_page_reserve_adds_nothing_to_the_log` in `tests/consensus/test_sqlite_full_disk.py`.

**Cost.** Up to 8 more reserved pages.
