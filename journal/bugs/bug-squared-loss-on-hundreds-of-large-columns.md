# Squared loss can miss its gap on hundreds of large columns, without any small ones

**Found by** an independent model tester of certificates, at f91ff84.

**Symptom.** Three jobs with 258 to 400 columns of 1e9 to 1e12 had not reached a gap of 1e-6 after 300 rounds. No bound was false.
A lasso on 3,001 rows and 400 columns near 5e12, of which 0.5% are nonzero, then had an objective of 0.416 and a dual bound of 7e-7.

**Cause.** The duals' grid leaves an error in each column's `v_j` (`bug-dual-grid-too-coarse.md`). The integer repair covers 64 columns.
The others rely on their tolerances, which together cost 1% of the target gap, and so shrink with that gap and with the number of columns.

**Fix.** With more than 64 dense columns above `2^20`, the plan's `tolerance_share` is 25%. The bounds' proof holds for any share.
These are the jobs without a certificate in 70 rounds, on 3,001 rows with L1 or L2, values of 1e9 to 1e14, and gaps of 1e-4 and 1e-6:

| Columns | Jobs | 1% | 25% |
|---|---|---|---|
| 40 and 70 | 16 | 0 | 0 |
| 130 and 200 | 16 | 7 | 0 |
| 260 and 400 | 48 | 21 | 0 |

On a cluster, six cold and warm jobs on 130 and 400 columns certified, passed their audits, and their bounds enclosed the least-squares optimum.
Duals that are clipped at 16 times the labels' range also certified the lasso above, but would change every job with squared loss.

**Test.** `test_lasso_certifies_with_only_large_columns` in `tests/solver/test_known_issues.py`.

**Cost.** Such jobs took up to 6 more rounds if they certified before. Plans have one more optional field.

**Open.** The fix moves the limit by a factor of 25. That lasso still misses a gap of 1e-8 in 100 rounds, a case of the test that is expected to fail.
