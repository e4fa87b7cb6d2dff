# Rows of another market undid a rollback

**Found by** a model tester, on real processes. Release 0.4.0 has no `--if-newer`.

**Symptom.** A model with `--where market=pl` was rolled back. Late rows of another market were appended to a file, and `promote --if-newer` served the withdrawn model again.

**Cause.** A selected partition keeps the digest of its whole file, which the comparison of rows used.

**Fix.** Selected partitions are compared by their intervals, their sums of labels and weights, and their number of nonzeros.

**Test.** `test_unselected_rows_end_no_rollback`.

**Cost.** A correction of selected rows that changes none of these keeps the rollback until the next new rows.
