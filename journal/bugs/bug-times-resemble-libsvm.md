# A TSV file of times was detected as LIBSVM

**Found by** the model that fixed the readers.

**Symptom.** Scoring refused a file without a suffix whose rows were like `1<TAB>12:30`. Training read it as
feature 12 with the value 30.

**Cause.** The line is valid in both formats.

**Fix.** If the model or dataset is a table, a cell that is a time does not count as a LIBSVM entry.
For a new dataset, a sample is ambiguous if its lines have equally many tabs and every colon is in such a cell. A word in
the first line or a table's option then selects TSV, and `--index-base` LIBSVM. Otherwise the file is refused with the
advice to pass `--format`.

**Tests.** `test_table_model_scores_tab_separated_times`, `test_tab_separated_times_need_a_format` and
`test_content_or_options_decide_the_format_of_times`.

**Cost.** A LIBSVM file without a suffix needs `--format` if its first 64 KiB have tabs, equally many entries per row,
indices below 100, and only two-digit values below 60.
