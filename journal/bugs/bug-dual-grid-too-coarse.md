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

## Nanosecond timestamps with squared loss

With values near 1e18 on 50,000 rows, the error bound of the fixed-point products alone exceeded the gap. The table has the best gaps in 60 rounds.

| Approach | 50,000 rows | 400,000 rows |
|---|---|---|
| None | 0.024 | 0.083 |
| As many fraction bits as the limbs hold | 3.8e-4 | 0.083 |
| Duals that are clipped at 16 instead of 2,048 times the labels' range | Certified | 7.5e-4 |
| Tolerances, adopted | Certified in 8 rounds | 7 rounds |

The minimizer's weight of such a column is provably tiny, so a large error of `v_j` costs little (`solver/dense/tolerances.py`).
3,000,000 rows of dates take 7 to 11 rounds, and two timestamps ten minutes apart take 18 on 400,000 rows.
`tests/solver/test_dense_tolerances.py` compares the bounds with a minimizer in rational arithmetic.

The dual bound of a squared loss with dense values above `2^20` is 1% of the target gap lower. Plans, manifests and audit replies have new optional fields.

## Open

Both have expected-failure tests, in `test_dense_columns.py` and `test_ill_conditioned_columns.py`.

**Squared loss on dozens of columns near 1e12, beside sparse columns.** The lattice reduction loses its accuracy between 45 and 60 columns.
A lasso on 100 such columns and 4,000 rows had these gaps after 40 rounds:

| Approach | Gap |
|---|---|
| None | 0.49 |
| An integer repair of 128 columns, to 16 bits | 0.46 |
| Duals that are 128 times finer | 0.12 |
| Tolerances, adopted | Certified in 10 rounds. With 500 sparse columns as well, 0.51 even with their true norm |

**Columns that are dependent up to their float64 rounding**, which 3a6c01a certified. They get no tolerance, because the error of their factor
exceeds its smallest singular value. A start, an end and a duration in nanoseconds had these best gaps within 1,500 rounds:

| Approach | Lasso | Logistic loss with L1 and L2 |
|---|---|---|
| The integer repair | 0.079 | 0.47 |
| That, and a ridge of 2^-60 | 0.081 | 0.49 |
| That, and a repair cutoff of 1e-14 instead | 0.081 | 0.49 |
| All three | 0.081 | 0.49 |
