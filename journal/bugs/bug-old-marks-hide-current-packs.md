# An old SQLite store was accepted with old marks, although the packs were current

**Found by** a review, and shown on real processes.

**Symptom.** The store and a server's `marks/` were restored, but its `blobs/` was not. The cluster started without a later dataset.

**Cause.** `verify_history` compared only the mark in `marks/` with the store, and not its copy in `blobs/`.

**Fix.** It compares the newer one. An operator accepts an old store by deleting the marks in both directories.

**Test.** `test_current_packs_refuse_an_old_store_with_old_marks`.

**Cost.** None.
