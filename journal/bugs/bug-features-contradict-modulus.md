# `--features` could contradict a dataset's hash modulus

**Found by** an independent model tester of scoring.

**Symptom.** The model had fewer weights than its modulus, and `predict_row` raised `IndexError` for unseen categories.

**Cause.** Planning compared the option only with the largest index in the rows.

**Fix.** Planning refuses it. For stored models, `predict_row` gives the missing weights the value 0.

**Test.** `test_feature_count_must_equal_the_modulus`, `test_row_is_scored_with_fewer_weights_than_the_modulus`.

**Cost.** Such a command must omit the option.
