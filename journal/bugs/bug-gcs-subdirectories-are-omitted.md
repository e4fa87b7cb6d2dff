# Subdirectories of a GCS prefix were silently omitted

**Found by** an independent model tester of clients and connectors.

**Symptom.** Commands read 100 of 600 rows with status 0, `--replace` deleted the other partitions, and a Delta Lake table was not refused. f43e12c has this bug.

**Cause.** Without recursion, pyarrow's GCS listing discards the `prefixes` of the response, so only subdirectories with a marker
object appeared. The project's mock ignored the delimiter.

**Fix.** On GCS, the children of a directory are derived from a recursive listing.

**Tests.** `test_gcs_prefix_is_read_recursively` and `test_unreadable_gcs_layout_is_refused` in `tests/files/test_object_store_reads.py`.
The mock now applies the delimiter.

**Cost.** A GCS object is listed once for each directory above it that is read, even if it is in a hidden subdirectory.
