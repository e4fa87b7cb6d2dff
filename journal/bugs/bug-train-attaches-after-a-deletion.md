# `train` attached to a job on a deleted dataset

**Found by** an independent model tester of the core. It came with the attachment of commands without a job id, after f43e12c.

**Symptom.** While a job on a dataset was active, the dataset was deleted. The same `train --dataset` then exited with 0 and a model of the
deleted rows, instead of with 2.

**Cause.** The comparison of rows omitted every dataset that did not exist. That was meant for the temporary dataset of `train FILE`, whose name
identifies its rows.

**Fix.** It omits only a temporary dataset.

**Test.** `test_training_does_not_attach_after_its_dataset_was_deleted`, for the training and the validation dataset.

**Cost.** None.
