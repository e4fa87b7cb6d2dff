# A holdout's new column got the weights of other features

**Found by** a model tester.

**Symptom.** A validation dataset had a column without values in training. Its holdout losses differed from the loss of the published model on the holdout's file, because serving skips that column.

**Cause.** Stored entries have no column, so they cannot omit one. `evaluate --dataset` refused such a dataset, but a validation had its own, weaker check.

**Failed attempt.** The refusal alone stopped the example pipeline in the hour in which a column appeared, which is why [it had been removed](../changing-columns.md#holdouts-with-other-columns).

**Fix.** `validate_dataset` has the only check. `examples/pipeline.sh` imports its holdout with the features that have had values in training, so a new column neither stops it nor changes its losses.
Giving the model the holdout's column would also make the losses agree, but it would serve those weights.

**Tests.** `test_pipeline_continues_when_the_holdout_is_the_first_to_have_a_column`, and `test_holdout_that_is_the_first_to_have_a_feature_is_imported_without_it`. The latter replaces `test_penalty_is_selected_on_a_holdout_that_is_the_first_to_have_a_feature`,
which asserted the acceptance, on so few features that no key collided.

**Cost.** A pipeline that imports its holdout with all columns is refused until the training rows have the new one too.
