# Headerless files to score could not omit their label or weight correctly

**Found by** an independent model tester of clients.

**Symptom.** `--no-label` checked the neighbouring column for local dates. A file without weights was refused, and the
error's advice shifted every column.

**Cause.** The kinds of the columns were not shifted with their names, and the column count always included the weight.

**Fix.** The layout assigns kinds by name. A file with too few columns is ambiguous, so it is refused, and the advice for a model
with weights is to keep their column.

A first fix took one absent column for the weight if the label column had class labels. A file that lacked a feature was then scored
wrongly with status 0, where 0.2.0 had refused it, so that was undone. A second check confirmed the refusal: for a model of
`label,site,device,weight`, the row `1,a,2` may lack its weight or its device. f43e12c refuses the same files, and a weight column with
zero, negative or empty cells gives the predictions of the complete rows.

**Test.** `test_absent_label_does_not_shift_the_check_of_dates`,
`test_headerless_file_without_its_weight_or_a_feature_is_refused`.

**Cost.** None.
