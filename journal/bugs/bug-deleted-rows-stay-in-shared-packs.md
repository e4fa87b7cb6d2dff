# Deleted rows stayed in shared packs

**Found by** an independent model tester of storage, at f43e12c.

**Symptom.** The rows of a deleted dataset of small files stayed on disk for as long as another dataset existed.

**Cause.** A pack was rewritten only once half of it was garbage.

**Fix.** Every 30 s, a server rewrites each pack that has any garbage, including the one that receives appends.

**Test.** `test_deleted_blob_leaves_a_pack_that_is_mostly_live`.

**Cost.** Live blobs below 1 MiB that share a pack with garbage are written again, about 4 MiB at most per pack. An idle
server writes nothing.
