# Squared loss with large offsets never certified

Found by an independent model tester of the solver.

**Symptom.** Prices near 300,000 with an earlier estimate as the offset stayed at a gap of 0.56, with a target of 0.16.

**Cause.** The rounding term of the dual grew with `|label| + |offset|`, although the objective depends only on their difference.

**Fix.** `load_batch` subtracts the offset from the label, and keeps only the exact rounding error of that in the margin. The problem's
`has_residual_labels` selects this, so an audit of an earlier version still reproduces that version's bounds.

**Test.** `test_regression_with_large_offsets_certifies` in `tests/client/test_requested_objective.py`.

**Cost.** Six additions per row with an offset.
