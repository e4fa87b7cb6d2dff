# Two stray quotes removed the CSV rows between them

**Found by** an independent model tester of imports.

**Symptom.** Of 2,000 rows, 200 were imported or scored, with status 0.

**Cause.** pyarrow accepts text after a closing quote, and the joined row had the right number of cells.

**Fix.** `formats/stray_quotes.py` refuses a cell of several lines, also in the header, if text follows its closing
quote. A pair such as `"red` and `27"` is valid RFC 4180, so it is refused only if it spans at least 4 lines that are
all complete rows with a numeric label, or 16 without one.

**Test.** `test_stray_quotes_do_not_join_rows`, `test_stray_quote_does_not_join_rows_to_the_header`;
`test_cells_of_several_lines_are_valid` is the control.

**Cost.** One more pass over each chunk that has a quote.

**What remains.** A well-formed pair over fewer lines is read as one cell, as the standard requires.
