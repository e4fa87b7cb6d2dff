# `predict_table` changed cells and refused valid tables

**Found by** independent model testers of clients and scoring.

**Symptom.** In a list, a datetime after a date lost its time, a pandas timestamp its nanoseconds, and a
float32 gained digits, so rows got other keys. An unused column of mixed types and an identifier of 2^63
were refused. Polars categoricals and `pandas.cut` columns raised Arrow's own errors.

**Cause.** Arrow converted the whole table, and cast each list to one inferred type. It cannot decode a
dictionary of string views.

**Fix.** Only used columns are converted. Python objects go through the functions of `predict_row`
(`formats/tables/python_cells.py`), unless Arrow keeps their types exactly. Intervals and periods have their
`str()` as text. Views are cast to plain strings.

**Tests.** `test_cell_is_independent_of_other_cells_and_columns` and those after it in
`tests/formats/test_key_regressions.py`.

**Cost.** Lists of dates, decimals or mixed types are converted cell by cell; that was not timed.
