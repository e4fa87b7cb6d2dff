# Scoring mixed two versions of an object

**Found by** an independent model tester of clients and connectors.

**Symptom.** If an S3 object was replaced during `predict` or `evaluate`, they used rows of both versions and exited with 0. f43e12c has this bug.

**Cause.** pyarrow's range requests are unconditional, and a reader opens an object several times. Only imports compared its revision afterwards.

**Fix.** Scoring reads the revision before it inspects an object and after the last row, and exits with 2 if they differ.
Predictions that were already printed or yielded must be discarded, as after any error.

**Test.** `test_scoring_refuses_an_object_that_is_replaced_meanwhile` in `tests/files/test_object_store_reads.py`, for S3, GCS and Azure.

**Cost.** Each scored object is opened twice more. Imports and local files are unaffected.
