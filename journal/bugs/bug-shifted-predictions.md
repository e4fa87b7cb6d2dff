# `predict` wrote more or fewer lines than there were rows

**Found by** independent model testers of commands and of clients.

**Symptom.** With status 0, it omitted the missing cells of a single column, scored the header of a concatenated part,
or dropped a first row such as `0,1,2`. With `PYTHONUNBUFFERED=1` it lost output after a pause or on a full disk.
`--no-label` refused some first rows as headers.

**Cause.** Empty lines were always skipped. Only label validation noticed a repeated header. Header detection applied
the rules of training to a model that was trained without one. The byte count of a partial write was ignored.

**Fix.** Blank rows are scored if the label column is absent or has empty cells, and so are blank lines of LIBSVM
without labels. A single CSV column can have cells of several lines. A row with the header's cells is refused. For a
headerless model, a first row that resembles a header is refused, not skipped, and one cell that resembles its column
makes it data. `write_lines` repeats partial writes.

**Test.** The tests of scoring in `tests/formats/test_row_accounting.py`.

**Cost.** A final blank line of a single-column or LIBSVM file without labels now gets a prediction. A data row that
equals the header can be scored only from Parquet.
