# A corrected last row passed for a truncation

**Found by** an independent model tester of imports.

**Symptom.** `--on-workers --replace` exited with 0 and kept the old partition, if the last row of a compressed or unterminated file was corrected.

**Cause.** The [comparison of stored rows](bug-unrecognized-copies-count-twice.md) took any one changed field for a cut-off line.

**Fix.** With equal row counts, a changed label or value is cut off only if its digits start the stored number. A hashed cell does not show
that, so a replacement imports the file, as in release 0.2.0.

**Limit.** A table that is cut within its last row replaces its partition, which loses the end of that row. A correction that only removes
digits or features from the last row of a sparse file still passes for a truncation, because a cut can leave the same rows. So does a table
of one unterminated row that differs from the stored first row in one hashed cell. In both, the stored rows stay and the file is intact, so
deleting the partition and importing again loses nothing. A value that `%.17g` printed as `0.69999999999999996` is stored as 0.7, so a cut to
`0.6` or `0.69` passes for a correction, and the file counts twice without `--replace`.

**Tests.** `test_replacement_imports_a_corrected_last_row` in `tests/client/test_changed_logs.py`.
`test_table_that_is_cut_within_its_last_cell_keeps_its_partition` is expected to fail, as are cases of `test_replacement_imports_a_shortened_last_row`,
`test_replacement_imports_one_new_unterminated_row` and `test_file_that_is_cut_within_a_value_counts_once`.

**Cost.** None.

Release 0.4.0 replaces this detection: [row-identity.md](../row-identity.md).
