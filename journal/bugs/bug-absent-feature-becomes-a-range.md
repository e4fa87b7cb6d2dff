# An absent feature becomes a range of columns

**Found by** a model tester.

**Symptom.** A file lacked the stored feature `site-device`. Every column from `site` to `device` became a feature for good, among them an outcome, with status 0.

**Cause.** A reference was tested as a range before it was tested as the name of an absent column.

**Fix.** A known name, present or absent, is never a range.

**Tests.** `test_absent_feature_whose_name_resembles_a_range_selects_no_column`.
