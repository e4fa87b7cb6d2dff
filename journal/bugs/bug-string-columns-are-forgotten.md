# `--string-columns` was forgotten for a column without values

**Found by** a model tester.

**Symptom.** `zip` was listed before the logs had it. It later became an integer, and every file with a leading zero was refused.

**Cause.** The option only changed types that its own import inferred.

**Fix.** `StatedRoles.string_columns` stores it, and applies to a column that has no stored type.

**Test.** `test_string_columns_hold_for_a_column_that_appears_later`.

**Cost.** None.
