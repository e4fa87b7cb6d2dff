# `predict` scored a header with numbers as a row

**Found by** an independent model tester of the readers.

**Symptom.** For a model of headerless files, the headers `0,1,2,3` and `geo,slot,2024` got a prediction,
which shifted all others.

**Cause.** A first row resembled a header only if no cell was a number.

**Fix.** A first row of column positions is refused if it has 4 or more cells, or a cell that does not fit its
column. Without labels, a majority of names suffices. `--no-header` scores the row.

**Test.** `test_header_with_numbers_is_not_scored`.

**Related.** A title such as `Report,,,` was scored too, because only the row below the titles was checked. It is now
refused if it is in the label column (`test_title_of_a_headerless_file_is_not_scored`). Elsewhere it equals a row with
missing cells.

**Cost.** A data row `0,1,2,3` on the first line needs `--no-header`.
