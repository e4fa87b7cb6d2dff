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

**What remains.** A well-formed pair over 2 lines, or fewer than 16 without numeric labels, is read as one cell. A CSV
writer produces the same bytes for a valid cell, so a refusal would reject correct files.
`test_stray_quotes_over_few_lines_are_invalid[2]` is expected to fail.
