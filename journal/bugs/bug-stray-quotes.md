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

**Second fix.** An independent model tester of the readers found that one irregular line between the quotes made the
file valid again: 1,000 of 2,000 rows were lost. A cell is now refused if at least 3 and more than half of its lines are
complete rows with a numeric label, or over 90% of 16 or more lines are complete. More cells of free text are inspected
in Python; that was not timed. The test is `test_stray_quotes_around_an_irregular_line_are_refused`.

**Third fix.** A quote within an unquoted cell shows that the writer does not escape quotes. If the first MiB has one,
a cell is refused from 2 complete rows on, with or without labels. That costs one more regular expression over the
sample. The test is `test_stray_quotes_are_refused_in_a_file_with_unescaped_quotes`.

**Not a bug.** In other files, a well-formed pair over 2 lines, or fewer than 16 without numeric labels, is one cell.
RFC 4180 says so, and Python's `csv.writer` produces exactly those bytes for such a cell. No other quoting of it exists, so a
refusal would have no remedy. `test_cell_of_two_lines_is_valid_in_a_standard_file` replaces the expected failure.
