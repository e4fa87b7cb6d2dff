# A protected model with lost weights refuses its repair

**Found by** a model tester.

**Symptom.** `model load` and `promote` exited with 2, and advised to load the model again.

**Cause.** The protection read the label and the loss from the lost weights.

**Fix.** It reads them from the newest certified version that is not lost. If all are, nothing is served that a new version could contradict.

**Tests.** `test_label_is_that_of_the_newest_version_whose_weights_are_not_lost`.
