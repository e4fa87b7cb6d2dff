# `--where` omits another spelling of an ignored CSV number (open)

**Found by** a model tester.

**Symptom.** `--where rate=0.5` selects the files with `0.5`, but not those with `0.50`, and gives no warning. The same holds for `8` and `08`.

**Cause.** A text attribute that is no numeric feature has the type string if it has fractions or leading zeros, and strings are compared exactly.

**Not fixed.** The cells do not tell a rate from a version, in which `17.1` and `17.10` differ. Comparing them as numbers selects too many rows, and a refusal stops selections of such versions. No fix was tried.

**Test.** The expected failure `test_ignored_number_of_text_files_has_any_digits`.
