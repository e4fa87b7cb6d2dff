# Rows of another market undid a rollback

**Found by** a model tester, on real processes. Release 0.4.0 has no `--if-newer`.

**Symptom.** A model with `--where market=pl` was rolled back. Late rows of another market were appended to a file, and `promote --if-newer` served the withdrawn model again.

**Cause.** A selected partition keeps the digest of its whole file, which the comparison of rows used.

**Fix.** Selected partitions are compared by their intervals, their sums of labels and weights, their number of nonzeros, their largest value and the sketch of their features.
Without the last two, a model tester showed that a file with corrected categories was not released.

**Test.** `test_unselected_rows_end_no_rollback`.

**Cost.** A correction of selected rows that changes none of these, such as one of small numbers, keeps the rollback until the next new rows.
