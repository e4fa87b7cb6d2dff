# Nothing cleared the alert for some failed jobs

**Found by** an independent model tester of the clients.

**Symptom.** Each estimator fit left job series, and an uncertified one fired `DualgapJobFailed` until 500 later jobs had ended.
`model delete` refused a model whose job had failed before its first version, so that alert stayed too.

**Cause.** A deletion was inferred from the model's version counter. A temporary model loses it, and a job without versions never advances it.

**Fix.** The end of a job gives its model a record, so it can be deleted. A deletion sets `has_deleted_job` or, for a temporary model,
removes the record. A finished job has series only if its model has a record without that flag.

**Tests.** `test_a_deleted_temporary_model_has_no_series` and `test_deletion_clears_the_failure_of_a_model_without_versions`.

**Cost.** One flag per model in the root. A job that ended under an earlier release, and whose model never had a version, loses its series.
