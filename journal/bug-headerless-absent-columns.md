# Headerless files to score could not omit their label or weight correctly

**Found by** an independent model tester of clients.

**Symptom.** `--no-label` checked the neighbouring column for local dates. A file without weights was refused, and the
error's advice shifted every column.

**Cause.** The kinds of the columns were not shifted with their names, and the column count always included the weight.

**Fix.** The layout lists the absent columns, and assigns kinds by name. If one column is absent without `--no-label`,
`predict` takes it for the weight only if the label column has class labels or placeholders.

**Test.** `test_absent_label_does_not_shift_the_check_of_dates`,
`test_headerless_file_is_scored_without_its_weight_column`.

**Cost.** For a headerless model with weights, the column count no longer reveals a file that has its weights but lacks
one other column.
