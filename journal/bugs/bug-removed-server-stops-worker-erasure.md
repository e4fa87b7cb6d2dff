# Workers kept deleted rows after a server's removal

**Found by** a model tester of the operator's tools, at 8ed01b67.

**Symptom.** After a server was drained and stopped, workers kept deleted rows until the leader forgot that server, 10 minutes later.

**Cause.** A worker skips its check while all replicas of a segment may be on absent servers, and it counted the drained ones.

**Fix.** It counts only the servers that remain after the drains.

**Test.** `test_workers_erase_deleted_rows_after_the_removal_of_a_drained_server`.

**Cost.** If a draining server is stopped before its blobs have moved, workers drop their copies of the rows that only it has, and load them again when it returns.
