# An empty `--feature-columns` made every column a feature

**Found by** a model tester.

**Symptom.** With an unset shell variable as its value, the option selected all columns, including any that leak the label.

**Cause.** An empty list was equal to an omitted option.

**Fix.** The command refuses a value without a column.

**Test.** `test_empty_feature_columns_are_refused`.

**Cost.** None.
