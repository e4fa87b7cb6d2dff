# A Newton step on the frequent features

## Problem

Lasso, elastic net, L1 and hinge jobs took up to 190 rounds on many workers. Frequent features drift along collinear directions, which needs a small
`rho`, but reconciling the workers needs a large one. The cycle and the descent of `hessian_fraction` alternated between the two, and were unstable
when the workers' rows differed. The step lets the leader do the drift, so `rho` can stay large.

Figures are single runs in one process, on a loaded machine. Fractions interpolate the last two gaps. "By region, 50" is 5,000 generated rows on each of 50 workers.

## Design

| Question | Decision |
|---|---|
| Which features | The 1,024 largest `S_j / M_j` of the job, and the dense block. A quota per shard fails with stripes, because sorted ids put them in one shard. The list is in `SolverState` |
| The Hessian | A sample of up to 65,536 rows, once per leader. A matrix from each of 400 workers would be 800 MB. A diagonal covers what the sample may lack |
| The subproblem | One Cholesky factorization over the nonzero weights, and a path that fixes each weight that reaches 0. ADMM with 40 iterations and an inverse, which can also activate weights, gave the same rounds (geometric mean 28.7 against 28.8), and its inverse took 140 ms |
| Audits | `ShardStep.shift` has the new solutions, so LAPACK is never replayed |
| `rho` | A lower limit of `hessian_fraction` that follows `rho_scale`, and a term that follows `F`. The descent is deleted, and so is the interpolation of the constants by the L1 fraction |
| The cycle | Kept only for logistic loss with mostly L2: without it a job of 5.8 rounds took 7.9 to 9.9 |
| The held slack | Kept, because rare features drift too. Its removal was not tried |

## Each change by itself

| Change | Rounds |
|---|---|
| Half a Newton step, the lower limit, and no cycle | Nine L1 jobs: geometric mean 49 (two uncertified) to 29 |
| Constants from a random search, above all a whole step and a three times higher limit | Six of them: 28.8 to 23.6 |
| The same constants for squared loss with L2 | By region, 30: 52 to 17. criteo 21.6 to 22.9, frappe 6.8 to 7.9, book_crossing 17.9 to 14.8 |
| A third of a step beside the cycle, from pass 5 | Logistic L2: 10.9 to 9.0, 22.0 to 19.0, 16.9 to 15.9, 8.0 to 7.9, and with a constant column 16.8 to 8.9 |
| The same from pass 2, for jobs with 2^27 entries | Tried on seven small jobs: two from 5.9 to 4.9, the others 0.1 to 0.3 fewer |
| Hinge: the step and the limit | Three generated jobs on 30 workers: 75, 82, 66 to 32, 38, 49. criteo 104 to 80 |
| More damping after a step that reverses the last | frappe with hinge on 4 workers: 53 to 22. Its weights alternated with period 2. Seven other jobs did not change |
| Hinge: no limit on few rows | With it, hard inputs took 1.3 to 1.6 times the rounds |
| Hinge: a larger `rho_scale` while `F` exceeds `R` | frappe on 64 workers: 95 to 61; two others equal |
| A ridge while workers are absent | 8,000 rows with 30% absent diverged to `F` = 300 without it. The feedback's estimate is per column, and the step amplifies its error along collinear ones. A ridge 20 times larger took 25 rounds to 42 |
| The first `rho_scale` 1.8 to 0.7 | Six jobs on 32 to 80 workers: 31.4 to 29.8, but three on 20 workers 24.5 to 31.8. So it now falls from 1.8 at 20 threads to 0.7 at 400 |
| Slack held at 0.46 of the target instead of 0.33, and a margin of 0.3 instead of 0.26 | The lasso by advertiser on 400 workers: a gap of 2e-3 in round 70, to 65 rounds. Its slack stayed near 4.5e-5, which no small tuning job showed. That seed thus chose the value. criteo with L1 46 to 40; four others 0 to 4 fewer |
| A low `hessian_fraction` of at most `2 * sqrt(l2 / H)`; no peak if `F` is about to meet the target | No loss in the miniature at a fortieth of that limit. They are for 8.4e9 rows, where 0.04 leaves a column term far above the target |

## Failures and wrong guesses

| Attempt | Result |
|---|---|
| A faster fall of `rho_scale` | `F` freezes: the lasso by advertiser and by region stayed uncertified, or took a third more rounds |
| A cap of 0.3 on the limit; a limit a third as high | By advertiser, 80: 42 to 59; to 57 |
| Hinge with a fixed damping of 4 or 5, or twice the anchor's damping | frappe 95 to 42 or 45, but 10% to 25% more on the others |
| A ridge of three sampled rows, whatever their length | Bug: 500 dense rows with 2,000 columns, of which the sample had 65%, diverged to an objective of 2e7. With a term for the rows' overlap they take 12 rounds, against 39 without the step |
| The first search, with a step size that was too large | Mostly a random walk over 236 pairs of runs. It still found the whole step. That for hinge loss, with 47 pairs, took one job from 48 to 83, and its `bias` and `movement_weight` were reverted |
| `first_gain` 0.7 in a warm start | 4% to 6% less gap after one pass, but up to 3 more rounds with an unscaled counter |

## The term against hinge noise, with large values

6bfffeb4 raises `rho_scale` while `F` exceeds `R`. With it, the job of `test_random_table_with_sentinels_certifies` was uncertified after 3,000 rounds; without it, it takes 693.
In rounds 80 and 120, `F` was 6e-3 and `R` at most 1.2e-8, so the term was at its limit although the weights were not noisy. Such an `F` probably comes from a few misclassified rows with sentinels.
The term is now omitted if `Problem.has_large_values`. That excludes frappe, for which it was added.

| Variants of that job that certify in 3,000 rounds | With the term | Without it |
|---|---|---|
| 11 random row orders | 5 | 7 |
| 10 values of `l2`, 0.1% apart | 4 | 9 |

The row orders alone do not prove a difference, and three of them certify only with the term. **Open:** the job still depends on its row order.
The sample of `benchmarks.hard_inputs` was not measured again.

## Targets that resisted

[convergence.md](../docs/convergence.md) has the figures.

- **Hinge** takes 143 rounds by hour on 400 workers, against a target of 110, and 63 by region on 100, against 60.
- **By advertiser on 400 workers**, the lasso takes 66 against 65, and logistic loss with L1 31 against 25.
- **The lasso on 16M rows** takes 55 and 67 rounds on 11 and 100 workers, against 35 and 45. On 11, from round 22 on, only the most frequent columns exceed `L1`, and their excess falls by 1 per round.
  Neither a smaller lower limit of `hessian_fraction` nor a smaller peak changed that rate. The held slack is the next suspect.
- **Real data, a third fewer rounds.** They fell by 22%, from 789 to 618. Most weights there are rare features, which the step does not reach. criteo with hinge loss stays above 100.
  The lasso on goodbooks takes 30 rounds against 16 in 0.3.0, with a plateau at 6e-4 whose cause was not examined.
- **The gap still lags with L1.** One violated constraint scales all duals, so it stays near the objective until the last third of a job.
- Met: 100 separable rows of pixels take 43 to 49 rounds on four seeds. Not measured again: the wall time against other solvers. Not tried: a longer list.
- Not built: certifying an average of hinge models, and static screening.
