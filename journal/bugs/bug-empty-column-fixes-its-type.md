# A Parquet column without values fixed its type

**Found by** a model tester, at 8ed01b67.

**Symptom.** A new column was deployed as an all-null `int32`. When its strings arrived an hour later, that import and all later ones were refused.

**Cause.** Only columns of the null type and of floats were checked for values.

**Fix.** Every column without a stored type is checked: one read of the first 1,000 rows covers all, and only a column without a value there is scanned.
The first values are also judged like those of a first import. Before, whole floats that followed an empty file became categories without the usual refusal.

**Rejected.** The null counts of the footer are optional, do not show NaN or empty text, and pyarrow aborts the process when it reads corrupt ones.

**Tests.** `test_column_without_values_decides_nothing` and `test_whole_floats_need_a_role_after_a_file_without_values`.

**Cost.** About 15 ms more for a file of 200,000 rows and 32 columns, which takes 230 to 300 ms to parse, and only in a dataset's first import.
