# A column that no training row had got the weights of other features

**Found by** a model tester.

**Symptom.** A certified model multiplied `price` by the weight of a colliding user id. The column had been added by an import that stored no row, or its rows had expired, or only other markets than that of `--where` had it. `evaluate --dataset` did not refuse a holdout with it.

**Cause.** A plan had the column types of its datasets, which describe every file that was ever listed.

**Fix.** Partitions record [which features their rows have](../feature-presence.md), and a plan omits the others. `evaluate --dataset` refuses them only in the evaluated rows.

**Test.** `tests/client/datasets/test_untrained_columns.py` and `tests/rows/test_feature_presence.py`.

**Cost.** [Parsing takes longer](../feature-presence.md#cost). `evaluate --dataset` refuses rows with such a column.

**Second fix.** The losses of `--validation-dataset` still included the colliding weights of such a column. A submission now compares the holdout with the features of the job's rows, as `evaluate --dataset` does.
Stored rows cannot omit a column, so the losses cannot be corrected. `examples/pipeline.sh` recreates its holdout dataset when the window loses a column, and so continues when that column returns.
The tests are `test_holdout_is_refused_for_a_column_that_only_unselected_training_rows_have`, which replaces an expected failure, and `test_holdout_is_refused_until_it_omits_a_column_of_expired_rows`.

**Open.** One test is expected to fail.

- `test_selectors_with_many_combinations_exclude_a_feature`: with over 1,024 combinations in one file, each condition and the window exclude columns only separately. A partition of release 0.4.0 excludes none, except a column that it was read without.
