# An empty validation dataset name crashed the request handler

**Found by** a model tester.

**Symptom.** `--validation-dataset ""` gave HTTP 500, and exit status 4 after the retries. An empty `--group-by` on a dataset had the same mistake, and reported no groups.

**Cause.** Some code took the empty name for an absent one, and other code looked it up.

**Fix.** `validate_options` checks it like any other name, and an empty `--group-by` is an unknown column.

**Tests.** `test_an_invalid_job_is_refused_with_its_cause` and `test_empty_group_column_is_refused`.

**Cost.** None.
