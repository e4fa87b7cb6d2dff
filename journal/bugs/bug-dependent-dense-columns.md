# A lasso with more dense columns than rows never certified

**Found by** an independent model tester of the clients.

**Symptom.** On 4 rows and 22 columns, the objective rose above the constant model's and stayed there, while `rho` grew without a bound.

**Cause.** Workers multiply rows by `T`, the inverse of the metric's factor. It was computed with a small residual in `R' T = I`, but `T x`
needs one in `T R' = I`. With a singular Gram matrix, one row got a curvature of 294 instead of 0.14, and its dual hardly moved.
The active set, which the report suspected, was accurate to 1e-11.

**Fix.** `compute_whitening_transform` inverts from the other side. The step that audits replay is unchanged. 200 random problems
of 3 to 11 rows and up to 39 columns then all certified within 150 rounds.

**Test.** `test_lasso_with_more_dense_columns_than_rows_certifies` in `tests/solver/test_dense_columns.py`.

**Cost.** None.
