# A corrected last row passed for a truncation

**Found by** an independent model tester of imports.

**Symptom.** `--on-workers --replace` exited with 0 and kept the old partition, if the last row of a compressed or unterminated file was corrected.

**Cause.** The [comparison of stored rows](bug-unrecognized-copies-count-twice.md) took any one changed field for a cut-off line.

**Fix.** With equal row counts, a changed label or value is cut off only if its digits start the stored number. A hashed cell does not show
that, so a replacement imports the file, as in release 0.2.0.

**Limit.** A table that is cut within its last row replaces its partition, which loses the end of that row. A correction that only removes
digits or features from the last row of a sparse file still passes for a truncation.

**Tests.** `test_replacement_imports_a_corrected_last_row` in `tests/client/test_changed_logs.py`.
`test_table_that_is_cut_within_its_last_cell_keeps_its_partition` is expected to fail.

**Cost.** None.
