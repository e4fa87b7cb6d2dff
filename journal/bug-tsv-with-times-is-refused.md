# A TSV file of times was refused as possible LIBSVM, which it could not be

**Found by** an independent model tester of imports.

**Symptom.** A file without a suffix and with rows like `1<TAB>5<TAB>12:30` required `--format`. No release has this bug.

**Cause.** The [check for ambiguous times](bug-times-resemble-libsvm.md) excluded LIBSVM only if a cell of the first line
started with an ASCII letter.

**Fix.** Any sampled line that is not LIBSVM selects TSV. The last of several lines does not count, because a truncated LIBSVM file
would then be read as a table.

**Tests.** `test_content_or_options_decide_the_format_of_times`; `test_truncated_libsvm_line_does_not_select_tsv` is the control.

**Cost.** None.
