# Replicas stayed in one zone after zones were added

**Found by** an independent model tester of storage, at f43e12c.

**Symptom.** The status showed 0 under-replicated blobs, and the loss of the first zone lost the model.

**Cause.** Repair skipped every blob with exactly three replicas.

**Fix.** A blob is also under-replicated while a writable server's zone would increase its number of zones, up to three.
It is copied there, and a later pass deletes the surplus replica.

**Test.** `test_replicas_are_spread_over_zones_that_were_added`.

**Cost.** A second or third zone receives a copy of every blob, also in a cluster that is upgraded.
