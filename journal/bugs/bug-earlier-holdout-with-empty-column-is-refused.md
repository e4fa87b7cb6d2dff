# A holdout of 0.4.0 with an empty Parquet column is refused (open)

**Found by** a model tester, before the release. The fix of [columns without values](bug-empty-column-fixes-its-type.md) caused it.

**Symptom.** `--validation-dataset` refuses the holdout for a newly imported training dataset in which the column is empty too. The message said that the holdout had features of it.

**Cause.** 0.4.0 stored the declared type of an empty column, and its partitions do not record which columns have entries. The new import stores no type.

**Not fixed.** The holdout's records are the same as if the column had values, and [stored entries have no column](../feature-presence.md).
Accepting both, as 0.4.0 did, gives a holdout with values the weights of colliding features, and so a wrong loss. That was the worse bug.
The message now names the cause. Importing the holdout's files into a new dataset, with the same options, removes the refusal.

`evaluate --dataset` likewise refuses such a holdout for a column that the model skips, as one that is always 0. Accepting it would report metrics that serving does not have whenever the holdout has values.
`import --overwrite` skips an unchanged file, so it adds no record. Making it read every listed file of 0.4.0 again was not tried.

**Tests.** `test_refusal_of_an_earlier_holdout_names_its_cause`, and the expected failures `test_earlier_holdout_may_have_an_empty_column` and `test_earlier_holdout_may_have_a_column_of_zeros`.
