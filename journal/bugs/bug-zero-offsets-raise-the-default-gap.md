# A partition without offsets raised the default gap

**Found by** an independent model tester of certificates, who also proposed the fix. It was a regression of ad52747.

**Symptom.** Beside a partition with large, accurate offsets, 30 rows with offsets of 0 made the default gap 2 to 12 times its limit.

**Cause.** Such a partition stores no offset bins. It counted as one bin with both classes, which the merge assigned to one class.

**First fix.** It counts as one bin for each class. Another model tester showed that a negative sampling rate or click rates still gave a mixed bin.

**Fix.** Binning splits the weight of every row or bin between the smallest and the largest label, which leaves its loss unchanged.
No merge averages labels any more, so the bins give a lower bound of `P0` for any input.

**Tests.** `test_partition_without_offsets_does_not_raise_the_default_gap`, and `test_default_gap_follows_the_rule_for_any_mix_of_partitions` with 160 random datasets.

**Cost.** With offsets, an import bins a row twice if its label is a rate or a regression target. The format is unchanged.
