# After a failed sync at a start, intact blobs counted as lost

**Found by** an independent model tester of storage, on real processes. It was a regression of [an earlier fix](bug-unchecked-copy-counts-as-a-replica.md).

**Symptom.** For up to 30 s, `promote` exited with 4, and a repeated import reported intact partitions as restored.

**Cause.** A query with stamps omitted unsynced blobs, which is right for a commit's new blobs. The search for lost blobs sent the same query.

**Fix.** That search sets the new field `includes_unsynced`. Its blobs are referenced, so they are rewritten or repaired anyway.

**Test.** `test_unsynced_blob_is_neither_durable_nor_lost`.

**Cost.** One optional field in `FindBlobs`, which servers of 0.2.0 ignore.
