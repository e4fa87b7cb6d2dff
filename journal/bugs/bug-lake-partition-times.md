# A table's partition columns give other times than directories

**Found by** a model tester.

**Symptom.** The partition `hour=2026013103` was refused, or read as 2034. An Iceberg table that gained the partition column `hour` could not be imported into any dataset with `--time-column dt`. A partition of the type `time` was refused.

**Cause.** A partition column that the reader presents as stored followed the rules for cells. Each file was completed from its own partition values. Arrow cannot cast text to a time.

**Fix.** A column is a partition column whether or not the file has it. A dataset keeps its stored columns, and a first import completes all files from `LakeFile.partition_samples`. A file that precedes the hour column has midnight. Python parses the `time`.

**Cost.** A listing decodes each file's partition values once more. See [time-parts.md](../time-parts.md).

**Tests.** `tests/lake/test_partition_times.py`, `test_file_that_stores_its_hour_partition_has_the_directory_s_time`, `test_stored_columns_are_not_completed_again`.
