# Rows of one cell were split at another delimiter than the stored one

**Found by** an independent model tester of clients, at aac6888. Release 0.2.0 has it too.

**Symptom.** With a model of headerless `LABEL<TAB>CITY` rows, `predict --no-label` refused a list of cities if one had a comma.

**Cause.** A delimiter that does not occur in the file was never a candidate.

**Fix.** If the model expects one cell, the stored delimiter applies. A file is still refused if another delimiter splits every
sampled row, or separates a number in most, because it may have a further column. `--delimiter` decides that case.

**Test.** `test_single_column_has_the_stored_delimiter`.

**Cost.** None.

**The refusal's message** advised `--no-label`, which was already set. For too many columns, it now advises `--delimiter`, or omitting
`--no-label`. `test_error_of_an_ambiguous_single_column_names_both_remedies`. The refusal stays: `Austin, TX` can be one cell, or a
cell and a further column, and the wrong choice would give the intercept's prediction with status 0.
