# `evaluate FILE` corrected the sampling by the wrong label

**Found by** a model tester.

**Symptom.** A conversion model on a log whose non-clicks were sampled at 0.1 had a `calibration_ratio` of 2.05 on the file, and 1.00 on its dataset.

**Cause.** The evaluation of files had its own copy of the correction, which used the model's label. The model did not record the first label.

**Fix.** A model of an extra label records the first one in `stated_roles.first_label_columns`, and files pass through the `RowFilter` of a dataset. A model of release 0.4.0 lacks the field, so it is refused with a sampling rate on files.
A warm start of such a model on sampled files alone had the same mistake, and is refused.

**Tests.** `test_jobs_holdout_losses_and_evaluations_use_the_same_rows` and `test_sampled_files_need_the_first_label`.

**Cost.** The files must have the first label's column. Earlier releases ignore the new field.
