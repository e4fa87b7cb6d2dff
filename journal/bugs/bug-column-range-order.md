# A column range gave two files of an import different features

**Found by** an independent model tester of imports.

**Symptom.** With `--numeric-columns I1-I13` and one file sorted by name, the stored rows contradicted the
specification, so the certified model had features that scoring never produces.

**Cause.** Descriptions were rewritten to the union of the numeric columns, but the parser obeyed the option.

**Fix.** The import is refused if an option makes a column categorical in one file while it is numeric in another. The
parser also compares its specification with the planned one before it writes a row.

**Test.** `test_range_that_differs_between_files_is_refused`.

**Rejected.** Resolving the range in the first file. If that is the sorted one, 8 of the 13 columns silently become
categories.

**Cost.** Such files need their columns listed by name.
