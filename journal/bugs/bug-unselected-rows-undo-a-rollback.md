# Rows of another market undid a rollback

**Found by** a model tester, on real processes. Release 0.4.0 has no `--if-newer`.

**Symptom.** A model with `--where market=pl` was rolled back. Late rows of another market were appended to a file, and `promote --if-newer` served the withdrawn model again.

**Cause.** A selected partition keeps the digest of its whole file, which the comparison of rows used.

**Fix.** Selected partitions are compared by their intervals, their sums of labels and weights, their number of nonzeros, their largest value and the sketch of their features.
Without the last two, a model tester showed that a file with corrected categories was not released.

**Test.** `test_unselected_rows_end_no_rollback`.

**Cost.** A correction of selected rows that changes none of these keeps the rollback until the next new rows: `test_corrected_numbers_of_a_selection_end_a_rollback` is expected to fail.
A model tester showed that the sketch also misses a corrected column with few values beside 50,000 ids. The fix stays, because serving a withdrawn model is worse than a later release.
Untried: a sum of the selected rows' hashes, which the scan would have to compute.
