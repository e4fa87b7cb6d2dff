# A job with a validation dataset wrote its inherited selection again

**Found by** a model tester.

**Symptom.** A repeated job with `--where` and `--validation-dataset` made the servers write all the copied rows of its predecessor again.

**Cause.** A commit takes a blob for new unless the previous root references it at no greater distance. Such a job holds its selected datasets, which were one step closer to the root than the previous plan.

**Fix.** `find_new_blobs` gives a job's own datasets the distance of a plan.

**Tests.** `test_rows_that_a_job_dataset_inherits_from_a_plan_are_not_new`.

**Cost.** None. The holdout's own selection is in no plan, so each job still scans it.
