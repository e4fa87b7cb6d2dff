# Iceberg deletes were assigned by partition, not by their data file

**Found by** an independent model tester of file formats, in 0.4.0.

**Symptom.** A deletion vector in the partition NaN was ignored: 100 rows instead of 60. One vector in a partition of 20 files made the next import parse all 20.

**Cause.** pyiceberg's planner reads no `referenced_data_file`, and finds deletes in a dict of partition tuples, in which NaN differs from itself. Nothing checked that a delete was used.

**Fix.** `lake/iceberg_manifests.py` [plans the scan](../lake-logs.md). Each delete is assigned to the files that it names, and one that names a live file but would not apply to it refuses the snapshot.
So does a position beyond the file's rows, in both formats.

**Test.** `test_delete_applies_in_a_nan_partition_to_its_file_alone` and the other tests of deletes in `tests/lake/test_iceberg_manifests.py`, and `test_position_beyond_the_file_is_refused` in `tests/lake/test_iceberg.py`.

**Cost.** Each import reads the path column of every position delete file whose entry names no single data file. A file that had been assigned another file's deletes is parsed once more.
