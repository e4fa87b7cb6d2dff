# One controller for real and generated data

## Problem

The first solver had twelve modes and about 440 constants, fitted to generated clicks. On a Criteo sample it took 62 and 105
rounds, and hinge loss and L1 stalled. The goal was one small controller with at most three modes.

A round is any exchange, including the statistics and the final evaluation. Fractions interpolate the last two gaps, and every
figure is one run. `docs/convergence.md` has the product's tables. Figures here come from a float64 copy of the pass without
quantization, driven by the product's controller and anchor kernels, which was ten times faster. On 23 jobs the two had
similar counts, apart from one lasso whose labels the copy had scaled wrongly.

## How the constants were chosen

CMA-ES, in runs of 5 to 8 minutes on 13 to 23 constants. It used a third of criteo (also with raw counters) and of frappe,
a quarter of ag_news, generated clicks of up to 2M rows, and small hard inputs with a low weight. book_crossing was only
evaluated, as was goodbooks. No search converged fully.

## What was tried

| Attempt | Result |
|---|---|
| Publish `z`, and add the change of anchor and `rho` gradually in every pass | Adopted. 12 rounds on clicks before any tuning, but `F` froze near 3e-4 on real data |
| Free `rho` for each of eight steps | 8 rounds. The search found two peaks of `hessian_share`, then almost 0 |
| A cycle of period 2; of period 3 | Mean 14.7; 13.5 rounds on three jobs, after 11 and 12 generations. Period 3 was adopted |
| The cycle in place of the local momentum | Equal at first for logistic L2. With L1 it diverged once the rows' curvature exceeded about 30 |
| A peak proportional to a power of the error | Adopted. It also gives a warm start its small peak, without a second schedule |
| A `rho_j` that falls for each feature that violates L1 | 44 against 47 rounds. Not adopted: workers would need another vector |
| More momentum for growing weights, in place of held slack | 135 to 178 rounds against about 100 |
| The concavity bound for scaled duals, in place of their exact terms | 182 rounds against 142 |
| Each worker's own Gram matrix as its dense metric | Steadier on raw counters, but no cure. The cause was the momentum of the dense block, and too small a `rho` |
| `F / R` as a signal for `rho` | No gain beside the ratio of the movements, so it was deleted |
| A common momentum for frequent features; a floor of `hessian_share`; over-relaxed anchors | Each under 3% or harmful, and deleted |
| An exponent of 0.58 for L2 | Better on real data, but `R` then grows with the row count. Fixed at 0.5 |
| Grids of the model 6 times coarser | 40% fewer model bytes, and 3% more rounds on eight jobs. Adopted. Coarser dual steps saved 8% and cost half a round |
| After the tables: hold slack at 0.35 of the target instead of 0.55; count L2 ten times in the mix of constants | criteo with L1 on 4 workers 76 to 61; five elastic nets 6% fewer. Not adopted, because no time remained to measure the rest |

## Wrong guesses and bugs

- The cycle is unstable if workers have different categories: after a peak, each worker takes a Newton step with its own Hessian.
  Its damping was deleted once because no tuning job needed it. agaricus on two workers then diverged to 1e9.
- A search lowered the divergence ratio to 1.06, which suited small jobs. At 6M rows it fired in round 3 and cost two rounds.
- A ridge in the repair's linear system amplified rounding noise along `start + duration - end`. Such directions are now filtered out.
- With hinge loss the rounding residual is linear and the movements are quadratic, so adding them raised `rho` without limit.
- Without an intercept, duals at margin 0 drove a job with 0.2% positives to a loss of 3. Cold duals now always fit the mean label.
- Late runs of the product found two faults that no tuning job had. A generated lasso on 8 workers did not certify in 400 rounds,
  because `rho` kept falling while `F` was frozen. A term for frozen `F` and an 18 times higher peak for L1 gave 50 rounds, but 226 with
  half the penalty. And threads treated a feature as frequent although all its rows were consecutive, so book_crossing oscillated.

## 400 workers

2M generated rows in 400 partitions, 64 blocks per worker, seed 6001, by hour, region and advertiser. The run preceded the last
changes (no peak once `F` meets the target, and those for L1), and was stopped after five of nine problems for lack of time. The hard
inputs' 35 failures are from the same state, and so is the ablation. With the final code, 254 of the other 265 certified
within 600 rounds (median 16), and the remaining 11 were not run further.

| Logistic loss | Rounds | First solver, median |
|---|---|---|
| `l2*n` = 10; 100; 1 | 12, 13, 14; 8, 8, 8; 23, 26, 37 | 12; 10; 22 |
| `l1*n` = 4, `l2*n` = 0.1 | 26, 26, 31 | 19 |
| `l2*n` = 10, unscaled counter | 13, 13, 15 | 15 |

## Ablation

Each row removes one mechanism, without retuning. Columns: generated Criteo schema (2M rows, 40 workers), then a third of each real
dataset with 32 workers, unless stated.

| Logistic, L2 | Generated | criteo, 10 | criteo, 1, 64 workers | Raw counters, 1 | frappe, 1 |
|---|---|---|---|---|---|
| Everything | 5.3 | 13.9 | 23.9 | 30.7 | 14.8 |
| No adaptation of `rho_scale` | 5.3 | 18.0 | 38.6 | 46.1 | 17.3 |
| No cycle | 6.4 | 12.8 | 23.4 | 36.0 | 22.7 |
| No local momentum | 5.4 | 16.7 | 33.8 | 37.8 | 23.0 |
| No anchor momentum | 5.3 | 14.1 | 27.7 | 35.7 | 16.1 |
| No dense momentum | 5.4 | 18.4 | 30.3 | 37.8 | 15.7 |
| No over-relaxed coordinate steps | 5.5 | 14.1 | 25.1 | 46.8 | 14.4 |
| `gain_factor` 1 | 5.3 | 14.9 | 25.4 | 33.8 | 17.0 |
| No separate first `gain_factor` | 7.0 | 14.2 | 24.1 | 29.8 | 14.0 |
| A peak that ignores `F` / movement | 5.3 | 13.8 | 23.6 | 29.8 | 15.6 |

The last mechanism is for stragglers: with one of 20 workers slow in every round, it took two jobs from 13.8 and 13.0 rounds to 11.5.
That is still 1.6 times an undisturbed job. A worker that misses the first pass keeps the constant model's duals until the next peak.

| `l1*n` = 1 | criteo | frappe | criteo lasso, 16 workers |
|---|---|---|---|
| Everything | 65 | 44 | 37 |
| No adaptation of `rho_scale` (extrapolated) | 204 | 176 | 142 |
| No held slack | 102 | 55 | 48 |
| No margin | 82 | 44 | 46 |
| No local momentum | 83 | 76 | 39 |
| No over-relaxed coordinate steps | 109 | 41 | 40 |
| `gain_factor` 1 | 78 | 54 | 40 |
| No cycle; no anchor momentum; no dense momentum | 65; 70; 66 | 46; 48; 48 | 38; 40; 36 |

| Hinge, `l2*n` = 1 | criteo | frappe, 16 workers |
|---|---|---|
| Everything | 125 | 27 |
| No local momentum | 188 | 26 |
| No damping toward the average | 108 | 63 |
| No revisits | 142 | 36 |
| `gain_factor` 1 | 165 | 27 |
| No cycle; no anchor momentum; no dense momentum | 121; 139; 126 | 26; 27; 27 |

## Not tried

A dense metric weighted by the rows' present curvature, which should help separable rows and sentinels of one class. A bound that
proves a last repair without applying it, which values near 1e15 need.
