# A dataset without a selected row refused a half-life

**Found by** a model tester.

**Symptom.** `train --dataset europe --dataset america --where market=de --half-life 72h` claimed that `america` was imported without `--time-column`.

**Cause.** Planning looked for times in the selected rows. `--expected-partitions` had the same mistake: it did not count a partition whose selected rows had all expired.

**Fix.** The first check reads the dataset's specification, and the second counts the stored partitions.

**Tests.** `test_decay_accepts_a_dataset_without_a_selected_row` and `test_partition_without_an_unexpired_selected_row_is_omitted`.

**Cost.** None.
