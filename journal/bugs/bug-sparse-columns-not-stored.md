# The vector, label and weight columns of sparse Parquet were not stored

**Found by** an independent model tester of scoring; the label and weight columns were a documented limitation.

**Symptom.** A model of the vector column `scaled` was applied to `features`, with a log loss of 12.4 instead of 0.42,
and `--replace` kept the other column's rows. A file counted twice if a later import omitted `--weight-column`.

**Cause.** Each command chose these columns anew, and the vector column was not in the content digest.

**Fix.** The feature specification has `vector_column` and `target_columns`. Imports and scoring apply them. Another
vector column is refused, and other targets need an import that replaces all partitions. A dataset without these fields
takes them from its next sparse Parquet import, so that import must still state them.

**Test.** The first three tests of `tests/client/datasets/test_stored_specification.py`.

**Cost.** A model whose vector column is not `features` has file format 3, which older readers refuse. Workers of
f43e12c cannot import into a dataset with these fields. A file with several vector columns is parsed once more at its
next import. Older models still need `--ignore-columns` in scoring.
