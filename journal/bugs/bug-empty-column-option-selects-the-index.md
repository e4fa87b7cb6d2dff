# An empty column option selected the row index of pandas

**Found by** an independent model tester of clients. Release 0.2.0 has it too.

**Symptom.** `train --weight-column ''` on the output of `DataFrame.to_csv()` certified a model with the weights 0, 1, 2 and so on.
`--label-column ''` likewise selected the index.

**Cause.** Tables looked the empty text up as a name, and pandas leaves its index column unnamed.

**Fix.** As for sparse Parquet, the empty text means no weights, or the default label. A position still selects an unnamed column.

**Test.** `tests/formats/test_empty_column_options.py`.

**Cost.** None.
