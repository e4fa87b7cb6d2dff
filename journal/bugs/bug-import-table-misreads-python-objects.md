# import_table trained on other values than predict_table scored

**Found by** a model tester, at 8ed01b67.

**Symptom.** All with a certified model and no warning:

- A Polars column of `UUID` objects was trained as 400 memory addresses instead of 4 users.
- The value under a masked list element, as DuckDB's `df()` returns a null, became an id. `predict_table` refused the same frame.
- `DataFrame.to_dict()` was read as the row index in every column, labels included.
- A column that started with a date lost the time of its later datetimes, and a list of pandas timestamps lost its nanoseconds.

**Cause.** `import_table` had its own conversion: one call to pyarrow or Polars for the whole table, which infers a type from the first cells.

**Fix.** That conversion is deleted. Both functions call `convert_column` in `frame_columns.py`, and an import converts the objects that
remain with the functions that hash them ([design](../frames-and-rows.md)). A masked element is missing everywhere.

**Tests.** `test_cells_have_the_features_of_their_values` and `test_invalid_table_is_refused_under_its_name`. The latter's refused column was `[1, "x"]`, which is now
text, and is `[0.5, "x"]`.

**Cost.** Columns of Python objects convert more slowly; the design has the times.
