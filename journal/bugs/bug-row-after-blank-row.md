# The valid row after a blank TSV row was skipped

**Found by** an independent model tester of imports.

**Symptom.** With `--max-invalid-rows`, the row after a row of empty quoted cells was reported and dropped.

**Cause.** The parser and the code that maps a row to its line had different definitions of a blank row. They also
differed on no-break spaces.

**Fix.** The parser keeps the indices of the rows that it does not skip, so the mapping needs no definition. Empty
quoted cells are blank.

**Test.** `test_row_after_a_blank_row_is_kept`.

**Cost.** None.
