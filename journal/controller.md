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

## Open problems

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
