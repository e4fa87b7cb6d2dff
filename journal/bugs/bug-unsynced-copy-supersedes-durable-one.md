# A copy whose sync had failed could replace the durable one

**Found by** an independent model tester of storage, who read it in the code of f43e12c.

**Symptom.** Reproduced on a simulated disk only: after a failed `fdatasync`, a restart and a power loss, the blob was
gone.

**Cause.** Linux marks the pages clean after a failed sync. They stay readable, and the sync at the next start succeeds
without writing them. The start then preferred that copy, and the older pack was deleted.

**Fix.** The bytes of a failed write are truncated or deleted at once. Since that can fail too, a start keeps both
copies of a duplicate until the blob has been written again.

**Test.** `test_blob_of_a_failed_sync_is_no_replica_after_a_restart`,
`test_duplicate_that_no_sync_makes_durable_does_not_supersede_the_original`.

**Cost.** Duplicates are rewritten once after a start.
