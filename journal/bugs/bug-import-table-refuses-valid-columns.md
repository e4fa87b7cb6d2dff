# import_table refused ignored columns, and columns that predict_table scores

**Found by** a model tester, at 8ed01b67.

**Symptom.** "table is invalid", often without a column's name, for an ignored result of `pandas.cut`, an ignored interval, integers among text,
sparse columns and run-end-encoded arrays. `predict_table` raised `NotImplementedError` for pandas columns of `string_view` and `list_view`.

**Cause.** All columns were converted and written to Parquet before any option applied. `predict_table` asked a pandas Arrow dtype for its Python type, which those two lack.

**Fix.** Each column and struct field is converted alone. One that fails is written as nulls with its error in the file's metadata, and the
reader raises that error only if it uses the column. Encodings that Parquet lacks are decoded, and a pandas column of an Arrow dtype is its Arrow array.

**Rejected.** Dropping the columns of `ignore_columns` first shifts positions and ranges, and needs a second copy of the rules for stored roles and `--feature-columns`.

**Tests.** `test_invalid_column_is_refused_only_if_it_is_used` and `test_import_accepts_every_column_that_is_scored`.
