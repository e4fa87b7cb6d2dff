# The duals were too coarse for a column of large values

**Found by** an independent model tester of the solver. The case of values above 1e15 was already in `method.md`.

**Symptom.** With squared loss, 50,000 rows and a column that spreads over 1e12, the model converged but the dual bound stayed near 0.

**Cause.** One unit of a dual changed that column's `v_j` by about 1e3, where `g*` tolerates 3. The repair was rounded to the same grid.

**Fix.** When a repair stops improving, one worker cancels the remaining error with whole units on a few rows, which it finds by
LLL and Babai's rounding. The stored duals change, and the bounds are computed as before. Sizes, dates and partly missing times now
certify in 10 to 18 rounds, up to 1e15 with squared loss and 1e18 with logistic loss. Two microsecond timestamps on 800 rows take at most 21.

Two designs were rejected without a run. A share of the error for each worker need not lie in the lattice of a date column. A bound that
proves a repair without applying it needs a verified Gram matrix in the certificate and in the audit.

**Test.** `tests/solver/test_dense_columns.py`.

**Cost.** One more round after a repair that did not certify. Step parameters, reports and manifests have new optional fields.

**Open**, with expected-failure tests there and in `test_ill_conditioned_columns.py`:

- Squared loss with 1e18 on 50,000 rows. The error bound of the fixed-point products alone exceeds the gap, and it grows at least with
  the square of the rows. Only wider sums, a new format, would help. That was not tried.
- Columns that are dependent up to their float64 rounding, which 3a6c01a certified. The integer repair, a ridge of 2^-50 or 2^-60, and a
  repair cutoff of 1e-14 each left gaps of 0.08 or more.
