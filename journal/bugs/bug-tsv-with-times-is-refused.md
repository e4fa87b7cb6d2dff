# A TSV file of times was refused as possible LIBSVM, which it could not be

**Found by** an independent model tester of imports.

**Symptom.** A file without a suffix and with rows like `1<TAB>5<TAB>12:30` required `--format`. No release has this bug.

**Cause.** The [check for ambiguous times](bug-times-resemble-libsvm.md) excluded LIBSVM only if a cell of the first line
started with an ASCII letter.

**Fix.** A header or a column that is not LIBSVM selects TSV. At first any such line did, which was [a bug](bug-malformed-libsvm-is-read-as-tsv.md).

**Tests.** `test_content_or_options_decide_the_format_of_times`; `test_truncated_libsvm_line_does_not_select_tsv` is the control.

**Cost.** None.
