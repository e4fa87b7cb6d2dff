# `--where` omitted another spelling of an ignored CSV number

**Found by** a model tester.

**Symptom.** `--where rate=0.5` selected the files with `0.5`, but not those with `0.50`, and gave no warning. The same held for `8` and `08`.

**Cause.** A text attribute that is no numeric feature has the type string if it has fractions or leading zeros, and strings are compared exactly.

**Fix.** The cells do not tell a rate from a version, in which `17.1` and `17.10` differ. So jobs and both kinds of evaluation refuse a selection if an unlisted value is the same number as a listed one.
The error has both remedies: the full list, or `--string-columns`, which a dataset and its models remember. Numbers are compared as decimals, because long identifiers round to one float.

**Rejected.** Comparing as numbers selects `17.1` for `17.10`. Refusing in every string column stops selections of identifiers such as `007` and of versions beside `17.1.2`, so a column with any value that is no number stays exact.
That includes a column of rates with a word such as `unknown`, which no option reads as numbers either.
It stays **open**, because those cells are also the versions `17.1`, `17.10` and `unknown`: `test_other_spelling_of_a_number_beside_a_word_is_not_omitted` is expected to fail.

**Tried and undone.** Treating a word without digits as a missing number fixed that case, and kept `17.1.2` exact. But it refused `--where key=007` beside `7` and `other`, and `17` beside `17.0` and `x`, which are
categorical features that the model itself tells apart, and which 0.4.0 selects correctly. Three tests of exact strings failed. Limiting it to fractions still refuses the versions above.

**Tests.** `test_other_spelling_of_a_listed_number_is_refused`, which replaces the expected failure `test_ignored_number_of_text_files_has_any_digits`, and `test_long_identifiers_are_not_rounded_to_one_number`.

**Cost.** A job on a column of only two-part versions is refused once `17.10` follows a selected `17.1`, until one import states `--string-columns`. The check runs on distinct values, and only if a number is listed.
