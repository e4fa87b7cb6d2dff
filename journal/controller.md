# Fewer rounds for every objective

## Problem

The prototype's algorithm, ported to the product, took 32 rounds on 2M x 25k with 400 workers (sweep and
evaluating round counted), against the prototype's 20. The prototype has no unpenalized intercept. It did not
certify elastic net, lasso or hinge. Final figures are in `docs/convergence.md`.

Splitting the gap by feature frequency showed one conflict. A small `rho` is needed for the model to move along
nearly collinear features. But with `rho_j << H_j` a worker's share of `v_j` hardly moves, so the row residual
`F` freezes at its value when `rho` fell.

Every figure below is one run on one seed. Differences of 1 or 2 rounds are noise, and lasso is far noisier.

## Screening on a copy of the prototype

400k rows, 200 workers, unpenalized intercept, a fixed schedule for `rho`; solve rounds only. A cell is the rounds
to 1e-4, or the gap at the limit (30, 70, 80, 100 rounds).

| Change | Logistic | Elastic net | Lasso | Hinge |
|---|---|---|---|---|
| baseline | 1.0e-4 | 2.1e-3 | 1.9e-2 | 5.6e-4 |
| **local momentum** | **13** | 1.3e-4 | 1.6e-2 | 3.9e-4 |
| local momentum 0.8, without subtracting the total change | 3.7e-2 | diverges | diverges | 2.8e-1 |
| momentum on each row's dual instead | 29 | 1.4e-3 | 3.7e-2 | 1.5e-1 |
| extrapolation spread over every pass (as in SVRG) instead | 29 | 2.1e-3 | 2.0e-2 | 6.7e-4 |
| local momentum applied at the start of the pass | 16 | 2.7e-4 | 1.9e-2 | 6.8e-4 |
| local momentum with per-feature restarts | 16 | 4.4e-4 | 2.0e-2 | 4.5e-4 |
| local momentum, anchor momentum 0.95 | 14 | 43 | 2.6e-3 | 1.7e-2 |
| local momentum, dual proximal term 1 | 13 | 1.3e-4 | 1.6e-2 | 5.4e-4 |
| local momentum, dual proximal term 5 | 13 | 2.9e-3 | 1.8e-1 | 9.7e-4 |
| local momentum, intercept's `rho` not divided by 10 | 15 | 7.4e-4 | 2.7e-1 | 9.3e-4 |

- Lasso's primal converges in about 30 rounds. The rest is drift between collinear features, which violates
  `|v_j| <= L1`. Momentum that grows with a feature's streak took its gap from 5.2e-3 to 1.5e-4. The L1 margin
  showed no gain at a gap of 2e-2, and its gain near the target was never measured alone.
- The prototype's bound `rho <= tau * H` made no difference on logistic loss (13 rounds either way) and was dropped.
- Centering the anchor's momentum with the intercept: logistic 13 against 12, elastic net 55 against 41.
- Steering `rho` by `F` against `R` alone failed on many reference problems: with hinge loss `F` also grows when
  `rho` is too large. Balancing the dual and primal step lengths certified 94 of 96 cases at 1e-6 within 1,500 rounds.
- Not tried: Anderson or L-BFGS steps on the anchor, a dense block for frequent features, dual extrapolation.

## Bugs and wrong guesses in the product

| Symptom | Cause | Fix and result |
|---|---|---|
| The objective jumped from 0.115 to 0.207 in a warm start's round 3 | Damping the first step only postponed it | The first pass adds the remainder gradually: 9 to 8 rounds |
| A second jump in round 4 | Scale codes with 4 mantissa bits made `sum 1/sigma` about 0.955, so the local momenta did not cancel | 13 bits: 8 to 6 rounds |
| `F` on a plateau: 18 rounds at 8M rows with 32 workers | Local momentum continued the one-time corrections of the first steps | Momenta rise as `t / (t + 1)`: 12 rounds, and 12 at 100M rows with 100 workers |
| 66 rounds at 400M rows on 400 machines | The 100M-row simulation did not predict it: differences between workers' partitions grow with size | Finer blocks and `solver/scaling.py` |
| `agaricus` stalled near 1e-2 with 1 to 4 workers | Small duals stuck on a coarse grid, which looked like no dual movement and drove `rho` to 0 | Rounding counts as movement, and may cost only 0.5% of the error: 18 to 40 rounds |
| Limit cycles on 3 of 162 hard inputs | The `rho` controller resonated with the primal-dual rotation | A stall damps the controller, and a large `F / R` weighs more: all certified |
| `criteo_tiny.csv` took 102 rounds | `H` overstates the curvature of separable rows | Friction grows as the loss falls: 73 |
| "The model is for another feature list" | The payload buffer had 20 bytes per feature and needed up to 24 | A larger buffer |

## Tuning

CMA-ES chose the first constants, by loss, on seeds below 1,000 and a few reference problems; grids at 2M rows
adjusted them. CMA-ES on smaller problems transferred badly: one result took 16 rounds where a grid's took 15,
and another took elastic net from about 50 to 83. For hinge, `rho_exponent` 0.6 to 0.5 gave 144 to 113 rounds.
Logistic loss by advertiser stayed at 16 to 18 rounds in each of 26 settings.

## Lasso: attempts that did not reach 80 rounds reliably

| Attempt | Result |
|---|---|
| Hold the anchors of shrinking weights, to stop the drift | No better than lowering `rho` |
| 26 fixed schedules of `rho`, its exponent and the intercept's factor | Gaps of 3e-4 to 1e-1 at round 80 |
| Less anchor momentum near the end | 70 rounds on one seed; 6e-3 and 2e-2 at round 110 on two |
| Less friction in the local momentum | `F` reaches 6e-5 in round 36, then overshoots to 5e-4 |
| Restart local momentum when it lowers the dual objective | Spurious restarts freeze `F`; elastic net took 43 to over 110 rounds |
| A large early `rho` for the intercept (`intercept_boost`), with new constants | Lasso 73, 98 and over 320; elastic net 49, 49, 43. Not adopted: squared loss on uncentered columns stalled |

`intercept_boost` is therefore 0 for every loss. It saved one round of logistic loss at `intercept_factor` 0.02.

## Open problems at the first table

The next sections resolve the first item; its guess about `local_delay` named a trigger, not the cause.
`hard-inputs.md` resolves the others.

- Elastic net took about 48 rounds on a tuning seed before the gradual momenta were applied to every loss. Squared
  loss was not measured again until the final table, where it takes 84; `local_delay` = 1 is the likely cause.
  The constants that took 43 to 49 were: `initial_rho` 500, `rho_exponent` 0.45, `magnitude_exponent` 0.67,
  `intercept_factor` 0.06, `intercept_boost` 2.5, momenta 0.53 (base), 0.33 (streak, length 14), 0.1 (growth) and
  1 (intercept), frictions 0.27 (linear) and 0.28 (root), delays 0.37 (anchor) and 0.45 (local), `curvature_factor`
  0.67, `movement_ratio` 1, `column_weight` 0.031, `residual_weight` 0.15, `finish_share` 0.8, `finish_bias` 3.3,
  `gain` 0.2, `max_decrease` 0.25, `max_increase` 0.025 and `margin_share` 0.58.
- With 8 workers, `l2*n` = 5 and 2M rows, one of three seeds took 35 rounds, against 12 and 14.
- The last stall has a general cause that remains. While `rho` is far too large and falling, the step length grows
  and the gap is flat. The safeguard takes that for an oscillation and freezes `rho`; its factor never recovers, and
  the fallback keeps that `rho`. A large imbalance should bypass the factor. This is untested.
- Hinge with only L1 and heavily uncentered columns are slow with one pass per round. With 16 workers and
  repeated passes turned off, several such inputs were uncertified after 3,000 rounds, as was logistic loss on
  columns with mean 100. Implicit centering would address the columns, and Unix timestamps too.
- `magnitude_exponent = 1 - rho_exponent` makes a column's unit irrelevant: one column of scale 1e6 took 103 rounds
  against 265. It changes the main job, whose large runs were already measured.

## Second table: one cause for each miss

The first table had medians of 84 for elastic net, 170 for lasso and 123 for hinge (142 by advertiser). Unless stated,
figures below are single runs at 2M rows and 400 workers on seeds 1 to 5. The final table used seeds 2001 to 2003,
once, at 32d8312.

| Removed from the final solver | Elastic net | Lasso | Hinge, by advertiser |
|---|---|---|---|
| nothing | 40 | 55 | 111 |
| intercept feedback | 71 | 1.1e-2 at 160 | not used |
| held slack | 41 | 128 | not used |
| smaller safety factors (with the old over-relaxation) | not used | not used | 145 |
| damping of rare features | not used | not used | 1.6e-4 at 160 |
| streak momentum on frequent features | | | 151 |

The hinge constants were not retuned for these removals, so they overstate each part's gain.

Cost per round, as the simulated round's time divided by that of its passes (500k rows, 100 workers, medians of three
runs for logistic, lasso and hinge): feedback and slack 1.71, 1.70, 1.96 to 1.73, 1.72, 1.96; the hinge changes 1.85,
1.65, 2.05 to 1.90, 1.76, 2.11. Repeats differ by up to 18%, and absolute times on the shared machine by 50%.

### The plateau of `F` was one mode

With elastic net, the workers' mean residuals were 1.1e-3 of `F` = 1.2e-3 in round 32; with logistic loss by
advertiser, 5.6e-5 of 9.5e-5 in round 16. By estimate, the top eigenvalue of `H / rho` (the mean row) is about 2,000
and the next about 50. Local momentum cannot serve both. `solver/intercept_feedback.py` controls that mode directly.

| Feedback: gain, reduction of momentum | Elastic net | Logistic by advertiser, `l2*n` = 10; 1 |
|---|---|---|
| none | 2.8e-4 at 80 | 17; 29 |
| 0.5, 1 along the global column means | 49 | 15; 9.4e-4 at 30 |
| 0.5, 1 along the worker's own column means | 7.2e-3 at 50 | 15; 3.2e-3 at 30 |
| 0.12, 0.45 along the global column means | 40 | 15; 25 |
| 0.5, 1 on the intercept only | 1.5e-4 at 50 | 15; 7.8e-4 at 30 |
| **0.12, 0.45 on the intercept only** | 40 | 15; 25 |

- A constant gain diverged on lasso once `rho_scale` fell below about 15, first in the day-of-week columns. Workers
  have different column means, so the feedback is also a gradient step. The gain is now bounded by a multiple of
  `rho_0 / H_0`. `feedback_ratio` 2 and 5 gave the same counts on logistic loss.
- With 12 blocks per worker it took logistic `l2*n` = 10 from 35 to 24 rounds, but `l1*n` = 4 with `l2*n` = 0.1 from 50
  to 62. Unmixed rows did not certify in 100 rounds without it, and diverged further with it; the safeguard now ends it.
- Bug: on hinge loss `-loss'(margin) - alpha` is not 0 at the solution, and three L1-only tests never certified.
- It costs up to one round where the mode is small: 4M rows on 8 workers took 11, 13, 13, 13, 14 against 11, 12, 12,
  14, 14, the cluster's headline job 11 against 10, and one of three warm starts 8 against 7. 16M rows took 14 either way.
- Exact centering of the metric would need a per-feature mean in the pass's full record, and was not built.

### Lasso: stop the drift instead of finishing it

With the feedback, round 48 had a primal error of 2e-6 and `F` = 8e-6, but `max|v_j|` was `L1` + 3, on features with
1e4 to 1e6 rows. Holding the anchors of shrinking weights from round 46 cut that excess to 0.45 in six rounds. The
earlier test of this idea had failed, probably because the plateau of `F` hid its gain.

| Attempt | Result |
|---|---|
| Average `v` over 2, 4 or 8 rounds | The excess stays at 2 to 3: it is drift, not oscillation |
| Lower `rho` 5x at the end, with a wider margin | 2.4e-3 at round 78 |
| Hold everything from round 46 | Feasible by round 68, but the slack costs 1.1e-4 to 2e-4 |
| Hold the share `(budget / cost)^3` | Lasso 55 and 70; with other exponents L1-only logistic stalled near 1e-2 |
| **The same with the slack limited to `L1` and kept when `rho` changes** | Lasso 55 to 64; L1-only logistic 23 to 34 |
| A tenth of the safety factor on zero weights | Unstable: 0.16 at round 80 |
| `rho_exponent` 0.25 | 4.6e-3 at round 80 |

The stall is explained by a held weight whose `v_j` passed `-L1`. Rare features also oscillated together, with a period
of about 14 rounds; `base_momentum` 0.3 instead of 0.67, with more streak momentum, took the gap at round 80 from 1.7e-3
to 7.2e-4. Known weakness: `rho` rises while the slack is held, which can release it again.

### Hinge

The tail is a slow drift of both duals and weights, so averaging does not help: `R` of the last 32 iterates' mean was
3.5e-5 against 4.4e-5. Only 1 to 2% of the duals change in a late round.

| Attempt, by advertiser | Gap at round 100 |
|---|---|
| first table's constants | 2.4e-4 |
| ten variants of single constants | 2.6e-4 to 4.2e-4 |
| safety factors from the share of changed duals, `movement_ratio` 2 | 1.8e-4 |
| local momentum on rare features too, ten settings | 5.5e-4 to 5.5e-3 |
| longer steps for rows that keep their direction, five settings | 2e-3 to 1e-2 (round 90) |
| safety factors and damping of all but the intercept | 1.3e-4; 109 and 117 rounds |
| safety factors and streak momentum on frequent features | 1.4e-4; 113 and 118 rounds, and up to 123 by region |
| **all three** | 109 and 111 rounds; 98 to 104 by hour and region; 103 at 16M rows |

Two CMA-ES runs at 1M rows chose the starting constants. The optimum is narrow: with more momentum, noise in the
frequent features keeps `R` high (114 to 118 rounds), and with `linear_friction` 8, `base_momentum` 0.28 and more
damping two runs exceeded 125. At 16M rows that noise caused one stall. On logistic loss, `change_divisor` 2 with
`curvature_factor` 0.66 took three runs by advertiser from 26, 26, 27 to 24, 24, 25; a divisor of 6 was unstable.

### Open at the second table

The next section resolves the first two items.

- Logistic loss with `l1*n` = 4 and `l2*n` = 0.1 takes 26 to 28 rounds on seed 2001. By region, one column with
  `S_j` about `n` has to move its weight to 1.2 against the intercept, and sets `R` from round 12 on. Centering nearly
  constant binary columns is the likely remedy. It is untested.
- A warm start took more than half of the cold rounds on two of six seeds (7 and 8 against 13).
- 4M rows on 8 workers stayed at 12 or more rounds under 14 changes of constants.
- With 1,000 workers on 2M rows by advertiser, logistic loss takes 16 rounds at `l2*n` = 10 and 28 at 1.
- Not tried: Anderson or L-BFGS steps on the anchor, a dense block for frequent features, gap-safe screening.

## Third table: warm starts, nearly constant columns, weak mixing

Single runs on seeds below 1,000 and 2001 to 2003, at 2M rows and 400 workers unless stated. The final table used
seeds 3001 to 3003, once.

### Warm starts

The new rows of the slow seeds had far more or fewer positives than the old model predicted: `v_0` was 1,733 on seed 1.
A pass splits that among the workers by `S_kj`, but each owns about 2.7 new blocks, some none. The new features'
weights overshot 5x. Twelve variants of `rho`, its exponent and the momenta left seed 2003 at 2.6e-4 or more in round 5.

| Gap in round 5, times 1e4 | Seed 1 | 2001 | 2002 | 2003 |
|---|---|---|---|---|
| before (8, 6, 6 and 7 rounds) | 6.4 | 1.0 | 2.4 | 3.9 |
| each worker fits a margin shift to its own new rows in the sweep | 2.0 | 1.3 | | 1.5 |
| the same with a fixed schedule | 1.2 | 0.82 | 1.3 | 0.79 |
| that schedule with the exact common shift, which needs another exchange | 0.68 | 0.54 | 0.95 | 0.58 |
| that schedule with an exact shift for each partition | 0.68 | 0.54 | 0.95 | 0.58 |
| own shift in the sweep, mean shift in the first pass (`new_rows.py`) | 1.5 | | 2.5 | |
| **the same with `warm_schedule.py`** | | | 0.92 | |
| every step damped like the first, without a shift | 15.5 | 1.2 | | 6.8 |

- A worker's own shift fits the noise of about 6 positives, which leaves a row residual of about `workers / (2 * rows)`.
  Shrinking it (ridge, James-Stein) did not help. Changing to the mean outside the local model does.
- Bug: a limit of 1 on the shift left a quarter of the bias on seed 1. It is now 3, with each dual clipped.
- Three passes per round, without a shift, left 6.2e-4 and 2.2e-4 on seeds 1 and 2003: local accuracy is not the limit.
- A scale offset of 7 in the first step took seed 2002 from 1.23 to 0.83. With 25 it was worse than with 12.
- The restarts of `opening.md` certify in 4 rounds on 8 to 40 workers, but left seed 2002 at 1.8e-4 in round 5 on 400.
  Hence two schedules. Seed 2002 stayed at 0.91 to 0.93 under seven variants of the adopted one, so its margin is small.
- 16M rows, 100 workers, seed 2002: 7 to 5 rounds, against 14 cold.
- At 500k rows and 100 workers, before and after: `l1*n` = 4, 9 and 8; elastic net (shift only), 12 and 10; half of the
  window replaced, 7 and 7; `l2*n` = 1, 7 and 7; unscaled counter, 10 and 11, against 13 cold. The counter's `v_j` is
  noisy until `rho_scale` is about 0.5. Starting from the previous job's last `rho` was not tried.
- If the new rows differ only in their labels, the shift is wrong: it cost one round without the schedule (6 against 5)
  and none with a prototype of it. With 5% or 30% of the workers absent in early rounds, six runs took between 2 fewer
  and 1 more round than before. Files sorted by label were not measured.

### Nearly constant columns

The column of seed 2001 has a variance of 0.14% of its mean square, and needs a weight of 1.2.

| `l1*n` = 4, `l2*n` = 0.1, by region | Rounds |
|---|---|
| before | 28 |
| `finish_bias` 3.5 | 27 |
| `streak_momentum` 0.55 | 23, but 26 by advertiser |
| the intercept's anchor cancels the mean margin of the momenta | 26 |
| it cancels that of the whole step | diverges |
| `M_j` is the variance, down to 1e-4 of the mean square | 24, but seed 2003 by hour 21 to 25 and the counter 18 to 20 |
| **the same, down to 1e-2** | 22; seed 2003 takes 22 and the counter 16 |

L1-only logistic loss on seed 2001 went from 45 and 66 rounds to 25 and 32. Exactly constant columns keep their `M_j`.
The limit is stored in `Problem`, because audits recompute the column codes. The other losses were not tried.

### Weak mixing

With 12 blocks per worker, the day-of-week columns oscillate with a period of about 4 rounds. The step length still
falls, so the safeguard sees progress. From step 7 on, no intercept feedback took 19 rounds instead of 25, an ordinary
`rho` and no momentum for the intercept 20, `root_friction` 1 took 22, and no base momentum 23. Negative momentum after an
overshoot took 23 to 25. `mixing.py` combines the second, third and fourth.

| Rows, workers, blocks each | Without | With |
|---|---|---|
| 1M, 200, 12 | 17 | 15 |
| 2M, 200, 12 | 23 | 17 |
| 1M, 100, 16, by region | 26 | 24 |
| 16M, 100, 16 | 25 | 22 |
| 2M, 40, 24, with `rho_exponent` 0.28 and `column_weight` 0.04 as a model of 4e8 rows | 22 | 17 |

Both columns have the limit of 1e-4 for nearly constant columns, which alone took the first row from 33 to 17.

- The model did not reproduce the 30 rounds of 1,000 workers: with 81 random blocks and `rho_exponent` 0.34 it took 13.
  Whether the rule helps that job is unknown.
- `F / gap` alone missed the 16M job, whose `R` is ten times `F`. A rise of `F` now counts too.
- Letting `rho` rise by 25% per round gained at most one round, and kept the 16M job above 1e-4 after 28.
- Left on below a gap of 1e-4, the rule took a job with a target of 1e-6 from 32 to 51 rounds.
- Wrong guess: that the signals are absent on well-mixed rows. With 64 blocks the rule took `l2*n` = 1 from 24 to 29 rounds
  and the counter from 20 to 25. That version was on main for 20 minutes. The block count now gates the rule.
- Unmixed rows (115 and 142 rounds) and 6 blocks per worker (over 120) were not improved reliably by any of four variants.

### The final run

At 9683b59, all 54 logistic runs met their targets. Seed 3002 missed with lasso by region (97) and with hinge loss by hour
and by advertiser (134 each). 9967ddd, before these changes, gives the same three counts; their cause was not examined.
On the new seeds, warm starts took 5, 5, 5 rounds against 6, 6, 6 at 9967ddd, and the cold runs beside them 13, 13, 12
against 12, 13, 12. With 12 blocks per worker, `mixing.py` gave 16, 18, 17 rounds against 31, 26, 23 without it.

With and without the changes, 16M rows on 100 workers had the same gaps (14 rounds; 19 with `l1*n` = 4), and 4M rows on
8 workers took 7, 8, 7, 7, 8 rounds. The 4M runs predate the limit of 1e-2. A warm start's five rounds took 1.94, 2.28 and
2.45 s of CPU against 2.06, 2.08 and 1.87, with no more bytes; the machine was too loaded to resolve a difference.

## Fourth table: the tails of hinge and lasso

Single runs at 2M rows and 400 workers, on seeds below 4,000, unless stated. A run is named by its partition key and seed.

### Hinge: local momentum above 1

By hour on seed 3002, `F` was below 6e-5 from round 95, but `R` stayed between 1e-4 and 2e-4 until a stall near round 130
reduced the momenta. Most of that `R` was in the dense columns. A copy of the round, restricted to the 6 to 10% of the rows
near the margin and without the safeguard, showed it growing: the job was marginally unstable, not slow.

The slope multiplies a worker's last change by `S_j / S_kj`, but the pass uses the smaller factor with the offset. For
features with a few thousand rows, the effective momentum was about 1.6 by estimate, and it rose as fewer duals changed.
Limiting it to 1 does not remove the tail alone. It permits a larger offset with less over-relaxation, and those do.

| In the copy | Hour, 3002 | Advertiser, 3002 |
|---|---|---|
| old constants | over 150 | 127 |
| dual bound from a running average of past duals (share 0.15) | over 150 | 112 |
| the same with a line search | over 150 | 110 |
| `magnitude_exponent` 0.25 (not adopted: the steps would depend on a column's unit) | 112 | 108 |
| `M_j` of dense columns reduced to their variance | 119 | 127 |
| the same with two more passes over the changed rows | diverges | diverges |
| the same without local momentum, with or without those passes | over 150 | over 150 |
| the limit alone | over 150 | 106 |
| the limit, with new constants | 97 | 102 |
| those constants without the limit | diverges | diverges |
| the limit, new constants and the averaged dual bound | 90 | 97 |
| the limit, a dual proximal term and two more passes (one setting) | 149 | over 150 |

| In the product | Hour, 3002 | Advertiser, 3002 | Advertiser, 3001 | Region, 3002 | 500k rows, 8 workers | 500k, 400 |
|---|---|---|---|---|---|---|
| before | 134 | 134 | 118 | 111 | 35 | 126 |
| one or four more passes over the changed rows | over 130 | over 130 | | | | |
| the limit, `scale_offset_factor` 2.5 | 91 | 99 | 96 | 94 | 76 | 146 |
| **the limit, `scale_offset_factor` 1.5** | 95 | 104 | 101 | 99 | 32 | 119 |

- An evolution strategy on the copy chose the direction of five constants. Its factor of 2.5 (with `rho_exponent` 0.52 and
  `min_variance_share` 0.25 in the first four columns) was unstable in two other layouts, which the search never saw.
- Wrong guess: that the dense columns' `R` was sampling noise of one pass, which exact local solutions would remove.
- Before and after: 2M rows on 8 workers 36 and 36, 4M on 100 workers 90 and 64, 2M on 1,000 workers 133 and 125. On 240
  small hard inputs the geometric mean is 1.01 times the old one (1.10 on 16 workers; the worst case 28 to 82 rounds).

### Lasso: one to three violated constraints

By region on seed 3002, `P` was final in round 57. From round 60, at most six columns had `|v_j| > L1`, above all a nearly
constant one whose excess of 1.6 fell by 0.04 per round. Its margin was about 0.12, and all dense columns together used 1% of
the target gap. Meanwhile the held slack stopped the primal movement, so the movement ratio raised `rho`, from 90 to 200 on
seed 3003. That released the slack and created new violations.

| Change | Region, 3002 | Region, 3003 | Advertiser, 3002 | Advertiser, 12 |
|---|---|---|---|---|
| before | 97 | 78 | 69 | |
| `min_variance_share` 0.01 instead | 83 | 84 | 77 | |
| margins proportional to `sqrt(H_j)`, not `sqrt(rho_j)` | 61 | 78 | | |
| and no rise of `rho` once only `R` remains | 61 | 59 | 68 | 85 |
| **and shares of 0.3 (margin) and 0.6 (slack)** | 61* | 59 | 62* | 71 |

\* The shares changed at round 36.

- Holding all slack from 1.3 times its budget gained nothing. Lowering `rho` by 3% per round as well cost one or two rounds.
- Seed 12 has several long drifts in sequence. It was the only miss in twelve further runs, and the shares were chosen on it.
  Six runs on new seeds then took 57 to 66 rounds. The shares took four elastic net runs from 40, 43, 37, 40 to 44, 43, 37, 39.
- A repair of the dual point was not built. The violated columns are nearly collinear with others, so it needs their Gram matrix.

### Logistic loss

With L1, frequent weights drift by about 0.04 per round until the end, at the ceiling of their momentum.

| `l1*n` = 4, `l2*n` = 0.1 | Advertiser, 3001 | Advertiser, 3002 | Advertiser, 11 | Region, 12 |
|---|---|---|---|---|
| before | 25 | 25 | | |
| the changes above | 23 | 23 | 26 | 23 |
| with `curvature_factor` 0.6 | 23 | 23 | 25 or 26 | 25 |
| with more streak momentum on frequent features instead | 25 | 23 | 23 | 23 |
| **both** | 23 | 23 | 22 | 20 or 21 |

Two cells were printed only as interpolated counts, 25.0 and 20.0. Without L1, the same constants gain one round at `l2*n` = 1 but
lose half a round at 10 on 4M rows, so they apply only with L1. A larger scale offset has the same conflict: one round
fewer by advertiser at 1, and one more by hour at 10. On 300 small hard inputs the new constants take 1.02 times the rounds.

### Time

Separate runs on the shared machine differed by up to 50%, and three such pairs showed hinge loss 3 to 38% slower, other changes
of the day included. The first commit and its parent were therefore run at the same time on one core, four times each. Hinge
loss at 1M rows took 34.2, 37.2, 35.7 and 32.8 s of CPU for 90 rounds, against 33.7, 36.5, 35.1 and 32.4 s for 88. Logistic loss at
`l2*n` = 10 took 14.3, 12.3, 11.6 and 12.1 s against 14.3, 12.4, 11.7 and 12.1 s, for 13 rounds.

### The fourth table's final run

Seeds 4001 to 4003, once, at 5dcf788: 80 of 81 runs met their targets. Lasso took 54 to 72 rounds and hinge loss 91 to 109.
Logistic loss with both penalties by advertiser took 26 on seed 4001. Afterwards, the code before these changes (e2de648) took
30 on that run, and the same 15, 25 and 25 on the three runs that are exactly at their target. In the miss, a column with
`S_j` = 0.82 `n` sets `R` while its weight drifts from 0.56 in round 17 to 1.44. Nothing was changed in response.

### Open

- The remaining tails of all L1 jobs are that drift. A dense block for the frequent features in the anchor step would address
  it, and is untried.
- Lasso by advertiser with 500k rows on 8 workers takes about 220 rounds, before and after. An early instability leaves `F`
  frozen at 4e-3.
- Logistic loss at `l2*n` = 1 by advertiser takes 23 to 25 rounds of its 25.
- With the counter column, the last rounds wait for a round in which the noise of that column's `v_j` is small: 15 to 19 of 20.

## Fifth table: a margin for logistic loss

Single runs at 2M rows and 400 workers on seeds below 6,000. A fraction interpolates the last two gaps, and rounds up to the count.
The columns are `l1*n` = 4 with `l2*n` = 0.1 (advertiser, 4001), `l2*n` = 1 (advertiser, 4001 and 4002), `l2*n` = 10 (advertiser and
hour, 4001) and the counter (advertiser, 4002). Each row adds to the one above.

| Change | L1 and L2 | 1 | 1 | 10 | 10 by hour | Counter |
|---|---|---|---|---|---|---|
| before | 25.4 | 24.7 | 24.6 | 14.1 | 12.5 | 18.3 |
| a quarter of the first `rho_scale`, and a `hessian_share` of 0.5 that halves | 24.0 | 23.5 | 22.7 | 13.3 | 12.6 | 14.4 |
| restart when a weight reverses | 24.8 | 23.9 | 23.3 | 13.3 | 11.8 | 14.5 |
| scale offset 2, less linear friction | 24.7 | 23.0 | 22.6 | 13.0 | 11.9 | 14.4 |
| common momentum of frequent features, smaller `intercept_factor` | 23.0 | 21.9 | 21.5 | 12.9 | 12.3 | 14.4 |
| a sixth of the first `rho_scale`, `initial_damping` 3 | 23.0 | 21.5 | 21.0 | 12.8 | 12.1 | 14.2 |
| final constants: offset 1.5, fewer features with the common momentum, `rho_exponent` 0.5 with L1 | 21.8 | 22.3 | 21.4 | | | |

- **The start.** Rare features did not move in the first five rounds, while `rho_scale` fell from a value that only frequent ones need.
- **Reversals.** With a scale offset of 4, the job by hour took 22 to 26 rounds: one weight alternated between 0.25 and 1.25.
  The overshoot test `(z - c) * (z - previous z) > 0` holds in every step of such an oscillation, so its streak and momentum grew.
- **Common momentum.** Late rounds had spikes of the primal error, to 4 and 6 times the target. The likely cause is the restart of one
  feature among several that drift in a direction without margins. A common momentum of 1 overshot a nearly constant column (27 rounds).
  Extending it to `H_j / rho_j` near 2 or 5 took the counter to 21 to 24 rounds.

| Failed attempt | Result |
|---|---|
| Safety factors from the rows' exact curvatures, as an oracle | At most one round. Wrong guess: that the rows of high curvature set the tail's rate of 0.72 per round |
| `H_j` from each feature's own positive rate | One round fewer by hour, up to four more by advertiser |
| A scale offset that vanishes for frequent features | The oscillation by hour stayed, unless the gain by advertiser vanished too |
| `rho_exponent` that falls during the job | Up to 28 rounds |
| Negative momentum after a reversal, with offset 4 | 29 rounds by region |
| `rho_exponent` 0.47 with L1 | 20.5 in the first column, but 44 to 155 rounds at a gap of 1e-6 after an opening |
| The new start with 12 and 3 blocks per worker (400k rows, 40 workers, `l2*n` = 1) | 37 to 54 rounds, and 121 to over 250 |
| The other new constants on unmixed rows | One test no longer certified in 100 rounds |

The last two rows are why `ControllerState.is_mixed` selects all of these changes. Other cold jobs keep their constants, and so do jobs
beyond 4e8 rows. Nothing between 16M and 4e8 rows was measured.

- Mistake: the first version on main was tuned on 400 workers only. On 100 workers by hour, six seeds took 12.1 to 12.6 rounds against
  11.1 to 12.2 before. With `initial_damping` 3, `common_ratio` 25 and `base_momentum` 0.42 they took 10.7 to 11.7.
- That first version took 21 or 22 rounds at `l2*n` = 1 and 18 to 21 with both penalties, on ten more seeds by advertiser. On eight it
  took 12 or 13 at `l2*n` = 10, and 13 to 16 with the counter.
- 16M rows by hour on 100 workers, seed 2002: 13.2 rounds before and 11.2 with the final constants.
- Workers do the same work per round. The anchor step now computes each column's metric without L1 too. Its time was not measured.

### The fifth table's final run

Seeds 6001 to 6003, once, at 2f82a20: 80 of 81 runs met their targets, and all 54 logistic runs were below them. Lasso by hour on seed
6003 took 169 rounds, against 58 at f9996d4. Rows by hour have only 12,008 nonempty columns, so an Anderson phase started near round 32.
6009c13 fixed that, and the run takes 58 again.

The warm table (seeds 7001 to 7003, once, at 2f82a20) met its target in 49 of 54 runs. The same fault inflated its cold lasso jobs: on
400 workers they took 105, 146 and 61 rounds after the window step, and 62, 225 and 330 with halved penalties.
