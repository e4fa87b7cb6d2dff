# A column without values was refused for its declared nesting

**Found by** a model tester.

**Symptom.** A Parquet column without values should decide nothing. It was refused if it was a struct or list and the stored column was not, or if its maps and structs had the other order.
`import_table` accepted `{}` for a scalar field, and `predict_table` refused it.

**Cause.** Only an empty scalar in the position of a struct was a placeholder.

**Fix.** `TableNesting.find_placeholders` replaces each column or struct that has no value and another nesting by nulls for the stored columns, in files and in `predict_table`.
The fields of a first struct without values give way to a later column of its name.
In rows, frames and Java, a list or object without a value at any depth is missing in every type, so a row is scored like its file.

**Tests.** `test_column_without_values_decides_nothing`, `test_first_struct_without_values_decides_nothing`, `test_later_struct_without_values_decides_nothing` and `test_field_without_values_is_missing_in_every_type`.

**Cost.** Describing a Parquet file with 32 columns took 2.5, 2.3 and 2.4 CPU ms, and 2.2, 2.4 and 2.0 before, in alternating runs.
