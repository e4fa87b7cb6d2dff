# One malformed line made a LIBSVM file a table

**Found by** a model's review of [an earlier fix](bug-tsv-with-times-is-refused.md), and then reproduced. No release has this bug.

**Symptom.** A file without a suffix had rows like `0<TAB>12:30<TAB>13:45`, and one line lacked a colon. Its entries were hashed as
categories, without an error. This needs equally many tabs in each line, indices below 100, and only two-digit values below 60.

**Cause.** Any sampled line that was not LIBSVM, except the last, selected TSV.

**Fix.** TSV needs a header, or a column in which most nonempty cells, and at least two, are invalid in LIBSVM. One suffices in a file of
one line. Any other such file is refused with the advice to pass `--format`, and `--format libsvm` then names the malformed line.

**Test.** `test_malformed_libsvm_lines_do_not_select_tsv`.

**Cost.** A headerless TSV file without a suffix, of only labels and times, needs `--format csv` even if some times are words such as `NA`.
