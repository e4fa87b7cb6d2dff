# The type of an ignored attribute refused an evaluated file

**Found by** a model tester, before the release. The [comparison of values by type](../selected-rows.md#values) caused it.

**Symptom.** `evaluate FILE --group-by` refused the Parquet float `0.5` and the text `08`, if the training files were CSV with `0.5` and `8`.

**Cause.** The reader gave attributes the refusals of features, although no weight depends on their types.

**Fix.** An evaluated file has those types in `attribute_types`. Cells that do not fit one are read as without a type, and then compared by it.

**Test.** `test_type_of_an_ignored_attribute_refuses_no_file`.

**Cost.** Such a column is encoded twice.
