# Cold jobs that took too many rounds

Figures are single runs in one process. "The logs" are hashed raw logs with 80 rows per feature and a half-life, of which each worker has an equal sample.

## Logistic loss with L1 and L2 on billions of rows

With 4e9 rows on 400 workers and `l1 = l2 = 1/n`, the gap was still the objective in round 9. Outside the cycle, a frequent feature has `rho_j` of 0.1 to 3 times `H_j`,
so its `v_j` is off by that multiple of its weight's step. Those errors grow with the rows, and so does `R` per row, which then falls only about threefold per round.
The cycle has no such term in every third round, and at most `2 * sqrt(l2 / H)` before that.

| Rows; workers | Without the cycle: first gap below the objective; rounds | With it |
|---|---|---|
| 4.2e6; 24 | 6; 10 | 4; 7 |
| 4.2e6; 40, with 60% of the hours each | 6; 11 | |
| 1.7e7; 40, likewise | 7; 12 | |
| 6.7e7; 24, two replaced in each pass | | 4; 7 |
| 1.7e7; 400, 40 replaced in each pass | | 5; 12 |
| 4.2e6; 24, `l2*n` = 0.03 | 9; 14 | 5; 9 |

**Decision:** a job with 2^27 nonzeros has the cycle with any L2. Hourly refreshes of 1e6 rows with those settings took 3 passes instead of 3 or 4.

| Not chosen | Why |
|---|---|
| The cycle for small jobs too | criteo 21 to 17 and frappe 18 to 14, but by advertiser 15 to 26, and with `l1*n` = 4 and `l2*n` = 0.1 from 15 to 21 |
| The cycle without L2 | The logs 20 to 14, Criteo-like rows 15 to 16. Its `rho_scale` falls slowly, and scaled duals need an absolute accuracy of `v_j`. Only the other settings have certified such a job with 4e9 rows |
| A lower limit of `hessian_fraction` that vanishes sooner, or is an eighth as high | 10 to 9 or 8, and the growth with the rows remains |

## Workers with few hours each

Wrong guess: that the penalized constant column of a job without an intercept caused its 77 to 86 rounds. With 500 time-ordered rows on each of 400 workers, such a job took 66 rounds, and 70 with an intercept.
A worker cannot tell its hour from the intercept, so the hours' weights and their sums rotate around the solution, with a period of about 12 rounds. The cycle's momenta made that grow to an objective of 0.83.
Stalls then shrank `hessian_fraction`, which is what damps it. The main job diverged in the same way with 1.7e7 rows on 100 workers that had a quarter of the hours each.

| On 100 workers with 1,000 rows | Rounds |
|---|---|
| Before; without the Newton step; with a stronger one | 47; 47; 47 |
| No momentum of the anchor; less local momentum; the lower limit of `hessian_fraction` | 42; 42; 41 |
| A larger `rho` of the dense block; the anchor's damping of hinge loss | 31; 26 |
| The constants of the other smooth objectives from the start | 13 |
| **Those constants after the first pass that makes the model worse** | 28 |

On 400 workers that gives 27 rounds. Jobs by advertiser with `l2*n` = 1 on 400 workers fell from 35 to 29, and criteo, frappe and book_crossing with L2 did not change.
The rule ignores passes after an omission, because a large job that left the cycle would have the phase above.
