# A server that restarted beside a full SQLite store served no blobs

**Found by** an independent model tester of the storage fixes. The disk ids caused it, and no release has it.

**Symptom.** Exports worked while the disk was full, but exited with 4 once the server had restarted.

**Cause.** The server served blobs only after it had written its new disk id and its registration to the store.

**Fix.** The checks need only reads. A server whose disk has the stored id serves reads at once, and accepts blobs once the store
has its new id. A server without a stored id, or with a released disk, still waits.

**Test.** `test_server_that_restarts_while_its_store_refuses_writes_serves_only_reads`.

**Cost.** None.
