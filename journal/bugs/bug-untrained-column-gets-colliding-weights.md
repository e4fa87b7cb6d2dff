# A column that no training row had got the weights of other features

**Found by** a model tester.

**Symptom.** A certified model multiplied `price` by the weight of a colliding user id. The column had been added by an import that stored no row, or its rows had expired, or only other markets than that of `--where` had it. `evaluate --dataset` did not refuse a holdout with it.

**Cause.** A plan had the column types of its datasets, which describe every file that was ever listed.

**Fix.** Partitions record [which features their rows have](../feature-presence.md), and a plan omits the others. `evaluate --dataset` refuses them only in the evaluated rows.

**Test.** `tests/client/datasets/test_untrained_columns.py` and `tests/rows/test_feature_presence.py`.

**Cost.** [Parsing takes longer](../feature-presence.md#cost). `evaluate --dataset` refuses rows with such a column.

**Open.** Two tests are expected to fail.

- `test_holdout_loss_omits_a_column_that_only_unselected_training_rows_have`: the losses of `--validation-dataset` include the colliding weights of such a column. The published model skips it.
- `test_selectors_with_many_combinations_exclude_a_feature`: with over 1,024 combinations in one file, each condition and the window exclude columns only separately. A partition of release 0.4.0 excludes none, except a column that it was read without.
