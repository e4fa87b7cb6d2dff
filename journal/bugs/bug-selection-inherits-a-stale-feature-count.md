# A selection keeps the feature count of a deleted import

**Found by** a model tester, by reading. It repeats on real processes.

**Symptom.** Sparse Parquet is imported with `--features 20` and trained with `--where`. After the dataset is deleted and the file is imported with `--features 50`,
the same model still gets 20 weights.

**Cause.** A job inherits selected partitions from the model's last plan, by a key that covers only their rows. It took the whole record, and replaced only its name and paths.

**Fix.** Only the result of the scan is inherited: the block list, summary, intervals and matched values. All other fields come from the current partition. It has no cost.

**Test.** `test_inherited_selection_has_the_feature_count_of_the_current_import`.
