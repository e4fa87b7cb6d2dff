# A listed value without rows silently narrowed a selection

**Found by** a model tester.

**Symptom.** `--where market=DE,at` trained on `DE` alone. `Congo, Democratic Republic of the` selected the rows of `Congo`.

**Cause.** Only an empty selection was refused, and a value with a comma had no spelling.

**Fix.** A value may be quoted. Scans and evaluations [record which listed values occur](../selected-rows.md#values-without-rows). Another spelling of a stored value is refused, and any other value without rows is named in a warning and in `unmatched_values`.

**Tests.** `test_other_spelling_of_a_stored_value_is_refused`, `test_value_without_rows_is_reported_and_stops_no_refresh` and `test_value_may_be_quoted`.

**Cost.** A plan has one bit for each listed value and partition.
