# Partly open: a TSV file of times was detected as LIBSVM

**Found by** the model that fixed the readers.

**Symptom.** Scoring refused a file without a suffix whose rows were like `1<TAB>12:30`. Training reads it as
feature 12 with the value 30.

**Cause.** The line is valid in both formats.

**Fix.** If the model or dataset is a table, a cell that is a time does not count as a LIBSVM entry.

**Test.** `test_table_model_scores_tab_separated_times`.

**Cost.** None.

**What remains.** For a new dataset nothing tells the formats apart, and a refusal would reject valid LIBSVM.
Use the suffix `.tsv` or `--format csv`. `test_tab_separated_times_are_a_table` is expected to fail.
