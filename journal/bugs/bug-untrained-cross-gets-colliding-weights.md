# A cross that no training row had got the weights of other features

**Found by** a model tester.

**Symptom.** No training row had both `app` and `page`. Without `--feature-columns`, a served row with both got the weight of a colliding user id.

**Cause.** A model omitted such a cross only with optional columns, because specifications must otherwise list the same crosses.

**Fix.** Every model omits it. A comparison of specifications adds the crosses of `untrained_features` to both sides, and scoring skips them also if `--cross` lists them.

**Test.** `test_cross_of_required_columns_is_omitted`.

**Cost.** `evaluate --dataset` refuses rows with such a cross.
