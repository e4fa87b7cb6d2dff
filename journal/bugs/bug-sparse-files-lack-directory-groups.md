# `evaluate FILE --group-by` refused a Hive directory of sparse Parquet files

**Found by** a model tester.

**Symptom.** The column was unknown on the files, although `--where` and the dataset had it.

**Cause.** The reader looked the column up among the file's own columns.

**Fix.** It uses the schema with the directories, as for attributes.

**Tests.** `test_hive_directory_has_the_value_of_its_digits`.

**Cost.** None.
