# A first row of trained categories was refused as a header

**Found by** an independent model tester of imports.

**Symptom.** With a headerless model of two columns and 18% nonzero weights, `predict --no-label` refused a first row of trained
words that no later row had. No release has this bug.

**Cause.** The [check for headers](bug-ambiguous-first-row.md) accepted such a row only if most cells had weights that hash collisions
explained with a probability below 1%. For this model it is at least 3%. One of the two trained words also had the weight 0.

**Fix.** A second kind of evidence counts: whether each cell has the length and character classes of a cell in its column. If so, weights
for half of the cells suffice, and the limit of 1% applies to the product of both probabilities. A column name is assumed to match a pattern of
`n` characters with the probability `1 / max(n, 5)`. Patterns contribute a factor of at least 0.02, so they never decide without weights.

**Failed attempt.** A constant 0.2 per pattern with a minimum of 0.04 still refused the reported row. The present figures were chosen after that,
and were not measured on real headers.

**Tests.** `test_trained_first_row_is_scored_despite_collisions` and `test_trained_first_row_may_have_a_weight_of_zero`;
`test_header_is_refused_despite_collisions` is the control.

**Cost.** A header is scored if its names match the patterns and half of them have weights through a sufficiently improbable collision.

**Still refused.** If many weights are nonzero, a trained row with other patterns, or above columns with many patterns, needs `--no-header`, as the
error says. A header whose names collide has the same weights, so accepting every row with weights would score 3% of all headers for this model,
and every header for a dense one.
