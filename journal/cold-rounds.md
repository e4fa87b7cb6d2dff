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

**Decision:** a job with 2^27 nonzeros has the cycle unless L1 is 90% of its penalty or more ([below](#the-limit-of-90)), which excludes the last row. Hourly refreshes of 1e6 rows with those settings took 3 passes instead of 3 or 4.

| Not chosen | Why |
|---|---|
| The cycle for small jobs too | criteo 21 to 17 and frappe 18 to 14, but by advertiser 15 to 26, and with `l1*n` = 4 and `l2*n` = 0.1 from 15 to 21 |
| The cycle without L2 | The logs 20 to 14, Criteo-like rows 15 to 16. Its `rho_scale` falls slowly, and scaled duals need an absolute accuracy of `v_j`. Only the other settings have certified such a job with 4e9 rows |
| A lower limit of `hessian_fraction` that vanishes sooner, or is an eighth as high | 10 to 9 or 8, and the growth with the rows remains |

### The limit of 90%

The first fix gave the cycle to a large job with any L2, which made [nearly pure L1 jobs slower](bugs/bug-large-l1-job-with-a-small-l2-is-slow.md).
These are rounds with and without the cycle, on one-hot rows with 32 fields and 3 workers. The smaller jobs had the settings of large ones.

| `l1*n`; `l2*n` | L1's fraction | 1.1e6 rows | 4.2e6 rows |
|---|---|---|---|
| 10; 3 | 0.64 | 5; 10 | |
| 10; 1 | 0.84 | 6; 11 | 6; 11 |
| 1; 0.1 | 0.84 | 11; 18 | |
| 30; 1 | 0.94 | | 8; 10 |
| 10; 0.3 | 0.95 | 7; 11 | 8; 12 |
| 10; 0.1 | 0.98 | 7; 12 | 9; 12, but 17; 11 on real processes |
| 10; 1e-6 | 1.00 | Over 30; 13 | 22; 13 on real processes |

From 0.94 on, the cycle's gap begins to stall near its target, and the length of that stall varies between runs. The limit is below that, although the cycle was often still faster.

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

## The end of a job with only L1

"Revenue" is a lasso with `l1*n` = 3 on 100,000 one-hot rows with lognormal purchases, at a relative gap of 1e-4, and in parentheses at the default gap. Each row adds to the one above.

| Change | Revenue | book_crossing, lasso | goodbooks, lasso | 50,000 weighted rows with 0.1% clicks |
|---|---|---|---|---|
| Before | 79 (over 400) | 30 | 53 | Over 150 |
| The over-relaxation is halved at a row curvature of 20 | 36 (over 150) | 22 | | Over 150 |
| `rho_scale` does not fall while slack is held and `F` exceeds the rest of the target | 94 (over 150) | 22 | | 26 |
| A fourfold `F` with a worse objective is a stall | 51 (148) | 22 | 14 | |
| Stalls move the anchor toward the average | 45 (100) | | | |
| The rule for a large imbalance also applies with such an `F` | 45 | | | 29 |

The last change took four datasets of 20,000 rare clicks from 85 to over 120 rounds to between 62 and 82. The revenue's counts vary much with any change.

| Failed attempt | Result |
|---|---|
| Raising `rho_scale` by a tenth of the imbalance with such an `F` | Those four took about 67, but ag_news with logistic loss 45 instead of 41, and the lasso by hour on 400 workers 43 instead of 39 |
| Less over-relaxation also with 2^27 nonzeros | The lasso on 1.6e7 clicks with `l1*n` = 2.5 stayed at a gap of 1.1e-4 from round 14 to 22, instead of certifying in round 14 |
| All changes but that of the over-relaxation | book_crossing 28, goodbooks 27 |
| A tenth of the imbalance without held slack too | criteo with logistic loss 48 to 53 |
| A later hold; no hold; a smaller ridge of the Newton step | The rare clicks did not improve |
| A curvature that includes the features within their threshold | Revenue 79 to 142 |
| A slower fall of `rho_scale` at a high curvature | book_crossing 30 to 42 |
| No fall of `rho_scale` while the objective is above its minimum | Nothing beyond the earlier stall |

With 30% absent in every round, the lasso by region on 50 workers certified on four seeds, in 36 to 39 rounds. Logistic L1 by advertiser took 27 and 28, where release 0.3.0 had 54.

**Open.** A lasso on 1.6e7 clicks with `l1*n` = 1 and a replaced worker in each pass had a gap of 2.8e-3 in round 42, with less over-relaxation. Its objective is final in round 6, but one constraint is violated
by 80% and falls by 3% per round. Logistic loss with `l1*n` = 1 on another seed of those rows has the same plateau, with either over-relaxation. Revenue with a lognormal sigma of 2 on 12 fields is uncertified after 150 rounds. Hinge loss on ag_news was not examined.
