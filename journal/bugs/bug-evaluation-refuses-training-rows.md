# `evaluate --dataset --where` refused the model's own training rows

**Found by** a model tester, on real processes. Release 0.4.0 does not have it.

**Symptom.** The logs have one file per market, and only the US rows have `state`. The German model's evaluation on the German rows was refused for that column. So was an extra label's, if a file had a new column and no labels yet.

**Cause.** A partition does not store a presence table whose groups all have the same features, so it cannot tell that none of its rows is selected. Jobs know that from their scan, but the evaluation checked before its own.

**Fix.** Workers report the blocks that have selected rows, and an evaluation with a selection checks the features of those partitions afterwards.

**Rejected.** Storing those tables would add up to 16 KiB per partition to every dataset with an attribute.

**Test.** `test_partition_without_selected_rows_refuses_no_evaluation`.

**Cost.** Such an evaluation is refused only after its scan. A reply has up to 5 bytes per block more.
