# A failed GCS listing was taken for a missing prefix

**Found by** an independent model tester of clients and connectors.

**Symptom.** If listings got 503 or 403 and metadata requests succeeded, an import reported "No such file or directory" with status 2.
If that happened to one of several workers, `--on-workers --replace` deleted its partitions and exited with 0. f43e12c has this bug.

**Cause.** pyarrow's `get_file_info` detects a GCS directory with a listing, and reports `NotFound` if that fails.

**Fix.** `NotFound` from GCS is confirmed by an explicit listing, which raises its error.

**Test.** `test_failed_gcs_listing_is_not_a_missing_prefix` in `tests/files/test_object_store_reads.py`.

**Cost.** One more request for each absent GCS path, including the four table logs that are checked in each parent directory.
An outage is reported after the retry limit has expired twice.
