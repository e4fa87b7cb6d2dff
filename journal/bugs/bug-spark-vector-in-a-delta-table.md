# A Delta Lake table with a Spark ML vector was refused

**Found by** a model tester of file formats, as a lead. It reproduced in 0.4.0, with a schema written by the test and not by Spark.

**Symptom.** "DataType udt is not supported", although the table's Parquet files can be imported.

**Cause.** deltalake cannot parse a user-defined type.

**Fix.** The [copy of the log](../lake-logs.md) gets one more commit, whose schema has the `sqlType` of each such type.

**Test.** `test_spark_vector_is_read_as_its_sql_type` in `tests/lake/test_delta_log.py`.

**Cost.** None.
