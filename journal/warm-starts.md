# Warm starts for every problem

`controller.md` has the first work, on logistic loss with `l2*n` = 10. Figures are single runs in the simulation, on
seeds below 2,004, after 4 of 96 partitions were replaced. Fractions interpolate the last two gaps. A size is 2M rows on
400 workers, 1M on 200 or 500k on 100. The final table in `docs/convergence.md` used seeds 5001 to 5003, once, at 4a07565.

## Before

2M rows, seeds 1 and 2002. Cold is the first window's job.

| Problem | Cold | Window | Penalties halved |
|---|---|---|---|
| logistic, `l2*n` = 10 | 12, 12 | 5, 5 | 5, 5 |
| `l2*n` = 100 | 11, 10 | 5, 5 | 4, 4 |
| `l2*n` = 1 | 20, 20 | 10, 10 | 9, 9 |
| L1 and L2 | 22, 23 | 8, 9 | 12, 12 |
| counter | 14, 14 | **8, 9** | 8, 8 |
| L1 logistic | 21, 22 | **15, 13** | 19, 24 |
| elastic net | 41, 41 | 14, 14 | 16, 16 |
| lasso | 59, 71 | 27, 34 | 49, 54 |
| hinge | 95, 100 | **74, 58** | 87, 83 |

With the smooth losses, the primal error is below the target by round 6. The other rounds go to the dual bound.

## The counter

From round 5 the gap was the residual of the counter alone. A smaller `rho` for that column did not help, because most of
the residual came from the intercept's repair: `v_0` times the counter's mean. The schedule gave the intercept a large
`rho` in all four steps, which kept `v_0` large.

| Change | Rounds |
|---|---|
| Only two steps have that `rho`; 2M rows | 7.3, 8.2 to 6.8, 5.6 |
| The others also have `intercept_factor` 0.01 and `magnitude_exponent` 0; 1M rows | 4.9, 8.4, 5.5 to 5.0, 6.0, 4.9 |

The second change cost other problems up to 1.4 rounds, so it needs a mean square entry above 32. Seed 2 with 400k rows
on 40 workers still misses half of its cold rounds, with a gap of 1.1e-4 in round 6.

## L1 logistic

A warm start's slack is cheap at once, so the anchors held the overshoot of the first steps. Held slack also stops the
primal movement, so `rho` stayed near 0.03 of its initial value while the row residual was 3% of the target.

| 1M rows, four seeds | Geometric mean |
|---|---|
| before | 11.3 |
| no held slack in scheduled steps, with the counter's first change | 10.5 |
| also no fourth scheduled step, and `rho` falls while the job is finishing | 9.2 |

At 2M rows that gave 12, 11, 10 and 10 rounds. Lowering `rho` in the same way did not change cold jobs (20.3 rounds).
Restarts at a tiny `rho` and holding all slack from step 5 were slower. Full momentum from step 4 gained half a round at
1M rows and nothing at 2M. Lasso gained nothing from a falling `rho`, a smaller first `rho` or earlier momentum.

## Hinge

| Attempt | Result |
|---|---|
| **Shift the new rows' margins until their duals sum to 0** | 1M rows: 50, 49 to 43, 44 |
| A larger first `rho`, `hessian_share`, restarts, a smaller `magnitude_exponent`, other momenta and frictions | At most 10% |
| Start from the exact new weights, as an oracle without the shift | 2M rows: 48, 48 against 61, 57 |

The oracle shows that a better start cannot gain much: the old duals near the kink must settle again, as in the tail of a
cold job. The larger scale offset that cold jobs then received caused two oscillations.

- With a tenth of the cold `rho`, one run at 2M rows took 92 rounds. **With the cold `rho`** it took 61, and four at
  500k went from 34, 65, 33, 41 to 33, 35, 31, 39.
- On 8 workers, two of ten seeds then took 55 and 45 rounds, against about 32 cold. Features that had grown alternated
  with a period of 2. **Half of the scale offset** gave 17 and 18, and costs 5% on 200 workers.
- Mistake: that half was not tried on a change of penalties. The final table then had 125 to 129 rounds against about 113
  cold. Seed 1 takes 130 with it and 79 without, so it now applies only to jobs with new rows. The table's seeds then
  took 84, 116 and 110 rounds on 400 workers. On 8 workers it was a loss: 20, 32 and 33 against 20, 19 and 21.

## Eight workers

Half of 7 rounds leaves one pass. Five settings of its `rho`, damping and over-relaxation left at least 3.7e-4 after it.

## Previous models that do not fit

500k rows, seed 1. A cell is cold, warm before, and warm with the first version of `starting_fit.py`.

| Problem | Unrelated dataset | All partitions replaced | One column of the new rows times 100 |
|---|---|---|---|
| logistic, `l2*n` = 10 | 11, 12, 11 | 12, 10, 11 | 12, 39, 11 |
| the same on 8 workers | 7, 10, 7 | | 8, 23, 8 |
| L1 logistic | 21, 27, 21 | 21, 24, 17 | 22, 97, 18 |
| elastic net | 33, 35, 34 | 33, 29, 29 | 33, 28, 31 |
| hinge | 75, 102, 75 | 83, 87, 74 | 81, 96, 72 |

- Hinge took 118 and 99 rounds in the first two columns until workers with mostly new rows started from duals of 0.
- The fault run's job of 84 rounds, from another dataset to 1e-6, had four worker losses and was not reproduced. Without
  faults, such jobs took 25 and 35 rounds before the change, against 33 and 30 cold.
- On 168 small tables whose new rows change a column's unit or add extreme values, warm starts took 0.58 of the cold rounds
  (geometric mean). Six with hinge loss took 1.4 to 2.8 times as many. The workers' limit for hinge loss was tightened later.
- Discarding a worker's old duals too was worse, because workers disagree.
- Removing the rule for grown columns was wrong for a first outlier column (107 rounds against 30), which starts cold again.
- An older bug: a warm start inherited two shards, and so had no pivots when shared sentinels appeared. It took over 150
  rounds against 12 to 37, and now starts cold on one shard.

## On a cluster

`dualgap train` on a local cluster of 8 workers, with 2M rows of seed 5001. `rounds` omits the final evaluation.
With `--l2 10/n` it was 3 against 6 cold, and with `1/n` 4 against 8. Audits reproduced the bounds. The warm job sent
20 MB, against 133 MB for the first job. Its import took 3.0 s on busy cores, and one without new files 2.8 s.

## One solve step on few workers

The gap after one solve step, times 1e4, at `l2*n` = 10 with 2M rows on 8 workers. A cell is the range over seven seeds.

| Attempt | Gap |
|---|---|
| before | 2.6 to 6.4 |
| three passes | 1.6 to 4.9 |
| two passes and a third of the `rho` | 0.58 to 8.1 |
| the same, with each partition's blocks divided equally among the workers | 0.54 to 2.1 |
| the same `rho` and passes, and workers keep their own shifts | 0.53 to 1.05 |
| the same, and the sweep solves a local problem on the new rows | 0.51 to 1.04 |
| **two passes, a fifth of the `rho`, own shifts** | 0.49 to 0.89 |
| one pass with that `rho`, own shifts and `initial_damping` 1 | 0.75 to 1.8 |
| the same with the local problem in the sweep | 0.74 to 1.3 |

- The change to the mean shift cancels in `v_0`, but not in the hour columns, because the workers own different hours of the new rows.
  A small `rho` turned that remainder into a large primal error. On 400 workers the mean is still needed: 5.0 rounds against 6.5.
- Wrong guess: that the sweep should fit the new rows. It gained 16% with one pass and almost nothing with two, and was not built.
- The second pass replaces a round, so the passes of this job are unchanged. A job that needs more steps can do one pass more than before.
- Ten more runs on 8 workers took 3 rounds. One on 32 workers took 3.1.
- With the large `rho` of the intercept in the first step only, the counter went from 4.2 to 4.5 rounds to 3.5 to 3.8.
- On a local cluster of 8 workers on 7 cores (seed 5001), `rounds` was 2 against 6 cold in three runs. The last two took 0.69 and 0.73 s
  against 1.03 and 0.96 s. The audit reproduced the gap.

## The counter on seed 2

The faster cold start left 5 rounds for the test's warm job, which took 6. In the third step, `hessian_share * H_j` was most of the
counter's `rho_j`, so `magnitude_exponent` 0 had little effect. Without that share, and with `intercept_factor` 0.007, the job takes 4.97.
A share near 0 in the fourth step too took seed 5003 on 400 workers from 5.0 to over 6. Eleven variants of the later steps moved
`l2*n` = 1 on 400 workers by at most 0.3 of its 9.4 rounds, so that row has little margin.
