# A partition without offsets raised the default gap

**Found by** an independent model tester of certificates, who also proposed the fix. It was a regression of ad52747.

**Symptom.** Beside a partition with large, accurate offsets, 30 rows with offsets of 0 made the default gap 2 to 12 times its limit.

**Cause.** Such a partition stores no offset bins. It counted as one bin with both classes, which the merge assigned to one class.

**Fix.** It counts as one bin for each class.

**Test.** `test_partition_without_offsets_does_not_raise_the_default_gap`.

**Cost.** None.
