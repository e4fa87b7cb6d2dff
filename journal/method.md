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

# Faults, hard inputs and L1

Figures are interpolated rounds of the product's code in one process, one run each, unless they are marked "copy" (the float64 pass).

## Slow, absent and lost workers

1.5M rows of the Criteo schema, 40 workers, `l2*n` = 40. Undisturbed: 5.4 cold and 2.8 warm, before and after.

A worker's share of `v_j` moves by only `rho_j / H_j` of its error, so what it omits in the first pass stayed as its error for five more rounds.

| Attempt, with a different 5% at 13% of their rows in every pass | Rounds |
|---|---|
| Before: the whole slope over the few rows, and unvisited rows first in the next pass | 11.6 |
| A new random order in every pass | 11.3 |
| Also gains and slopes divided by the visited share (importance weights) | 10.8. The duals reach their limits |
| Slopes at most twice as fast, the rest counted as absent | 11.0; 15.2 without the next momentum |
| That, and a `hessian_share` of 30 in the second or third pass | 7.4; 6.7. Absent workers 12 to 14 |
| That, and instead a local momentum of -1 in the second pass, then 0 | **5.9**, adopted |

| Other faults | Before | After |
|---|---|---|
| Another worker absent in every pass | 11.0 | 5.8 |
| 30% leave after the first pass, which included them | 9.8 | 5.3 |
| The same, and one worker missed that pass | 10.9 | 7.0, with a calibration |
| 30% absent in the first pass; in the second | 6.9; 5.6 | 6.7; 5.6 |
| 30% absent in the first two passes | 11.2 | 10.7 |
| The same 5% slow in three passes | 9.8 | 9.9 |

The last two remain, so the scheduler waits for missing rows before another pass. The second row was found only at full size: my
simulated cut always had an absent pass first, which hid it. Scaling a worker's last change by its own growth was considered and
rejected, because it is wrong when it inherits the rows of an absent worker. Only the leader knows who has left.

## Hard inputs: 35 failures to 0

| Change | Effect |
|---|---|
| A dense metric weighted by the duals' slack | 26 logistic cases with separable rows or a sentinel of one class: geometric mean over 500, then 35. Raw counters, `l2*n` = 1, 64 workers: 73 to 37 |
| Always trusting the measured metric; trusting it by `F` / loss | Diverged in 1 to 3 cases: an overshoot saturates the rows, and the metric collapses |
| Trusting it only while the objective is near its minimum | Adopted |
| Without an intercept, the first repair map cancels the largest column's error | Timestamps certify as with an intercept. Cancelling `v_j` itself, not its error, broke three L1 cases |
| A cutoff of singular values in the repair, in place of a smooth filter | `start + duration - end`: four failures to none |
| Dither in the repair, and repeating it after a tenfold gain | Microseconds with squared loss: from over 1,500 to 525 at most. This is luck within the duals' grid |
| 256 dense columns | A higher limit, not a cure |

## L1

| Change | Effect |
|---|---|
| No over-relaxation of frequent features or of the dense block | The mean margin had oscillated with period 2. frappe lasso 51 to 18, an elastic net 23 to 15 |
| The same for L2 | Rejected: the calibration error rose from 0.1% to 0.4%, which cost the main job a round |
| Inactive features omitted from a step's curvature (copy) | ag_news 43 to 30, mean of eight jobs 40 to 36 |
| Four passes per round (copy) | 13% fewer rounds, which does not repay the passes |
| Constants from CMA-ES on the copy | Overfitted: the copy deals rows more evenly, and its lasso took 25 rounds against 83. The final ones were adjusted by hand on the product |
| `dense_momentum` 0.6 for L2 | Raw counters, `l2*n` = 10, 64 workers: 38 to 24. criteo loses a round |

The frozen `F` of the generated lasso is a disagreement about the mean margin: the workers' mean labels ranged from 0.96 to 1.04.

| Attempt, lasso `l1*n` = 10 on 8 workers | Rounds |
|---|---|
| Raising `rho_scale` while `F` is frozen (the former rule) | 53 to 250 |
| One `hessian_share` of 100 | 24 to over 50. `F` falls 60 times, and the abrupt return restores it |
| A descent from 100, twelvefold per round; fivefold | 70; 42 |
| The descent whenever `F` far exceeds the movements | book_crossing 14 to 29 with L2, and 34 to 139 with L1: momentum was still reducing its `F` |
| Only if `F` is also steady for a cycle, and at its minimum | 35, adopted |

book_crossing exposed that fault and then took part in choosing the L1 constants, so only goodbooks is still held out.
Raw counters with L1 on 64 workers are erratic: nearby constants did not certify within 130 rounds.

## Targets that resisted

| Target | Best | Approaches |
|---|---|---|
| 400 workers, `l2*n` = 1: 25 | 23, 26, 37 | On 200 workers by advertiser, from 29: a cycle without 0 gave 28, a larger first `rho` 26, a CMA-ES set and more momentum 32 to 34. The first two would change the main job |
| 400 workers, `l1*n` = 4 with L2: 22 | 24, 26, 28 | The L1 changes above give 21 to 25 on 100 workers |
| 400 workers, lasso: 69; elastic net: 45 | 89, 141, over 400; 43, 97, 299 | The descent, smaller peaks and a larger first `rho` took 100 workers by region from over 70 to 58. The first session's code: lasso 206 by hour and over 200 otherwise, elastic net by advertiser 120 |
| 400 workers, `l1*n` = 4: 26; hinge: 116 | 31, 51, 43; 170, 147, 179 | Measured only at the end. Earlier, hinge by hour took over 160 |
| Warm at most half of cold, logistic loss | Missed in 8 of 12 cells, by up to 1.5 rounds except for L1 with halved penalties | `warm_rho` and the first `hessian_share` changed no L2 count |
| Hinge at a gap of 1e-9 | 1,206, 319 and 339 on three seeds | Finer grids, a longer average and more revisits each gained under 30% |

With 5,000 rows per worker from a few partitions, the cycle itself is unstable: `F` grows in each round whose `hessian_share` is 0.

## Not tried

Centering the sparse features in the proximal metric, which would give the mean margin a `rho` of its own and replace the descent.
A curvature-weighted metric for hinge loss. A bound that proves a last repair without applying it.

# L1 with 400 workers

Nothing in this section is in the release. The best candidate is commit 187d4a8. Figures are single runs
of the product in one process. The candidate was chosen partly on the table's own seed, 6001, and on book_crossing.

## Two causes

1. The cycle sustains itself. If the workers' rows differ, a peak causes an error two rounds later, and that error raises the next
   peak. In the lasso by advertiser, `F` grew from 0.04 to 0.8 between rounds 14 and 20. The safeguard then damps the rest of the job.
2. The dual bound lags. From round 57 to 113 of that job `F` was below 3e-5 while the gap stayed above 0.2, and `rho_scale` fell by
   under 1% per round. A smaller `rho`, dense or sparse, shortens this phase, which suggests a drift between collinear features.

## Approaches

| Approach | Result |
|---|---|
| Restore the acceleration as the error falls | Elastic net on 40 workers 99 to 58. The lasso by region on 100 workers still took over 100 |
| Smaller peaks, and a third of the dense `rho`, for L1 | Lasso 76 by region and 70 by advertiser, elastic net 129. But logistic L1 on 64 workers: criteo 81, ag_news 93, raw counters over 130 |
| That dense `rho` only once the error is small | ag_news 94 to 98, raw counters over 100 |
| No larger dense `rho` after a stall | Hinge loss at 1e-9 failed, and with the next two changes also one hard input |
| Reduce a peak unless `F` fell 16-fold in the last cycle, and lower `rho_scale` while `F` is below its share of the target | Lasso 67, 63, 107. But book_crossing with L1 took 241 and 148, and the lasso on raw counters 150 |
| **The candidate:** that, with full peaks while `F` far exceeds the movements, and less decrease at a high row curvature | Below |

| By hour, region, advertiser | 3a6c01a | Release | Candidate |
|---|---|---|---|
| Logistic, `l1*n` = 4 | 23, 21, 26 | 31, 51, 43 | 27, 37, 37 |
| Elastic net | 40, 39, 38 | 43, 97, 299 | 43, 43, 70 |
| Lasso | 59, 60, 64 | 89, 141, over 400 | 72, 60, 187 |

The candidate meets every real-data target, and certifies the 300 hard inputs in at most 213 rounds. 1.5M rows of the Criteo schema on
40 workers took 6 rounds cold and 3 warm, both in the release and with the candidate's predecessor.

It was not merged because it fails one case of `test_round_counts.py`. With `l1*n` = 4 and `l2*n` = 0.1, the cold job falls from 15 to 14
rounds and the warm one stays at 10, which exceeds the share of 0.7. A `warm_rho` of 0.15 for L1 gives 9, but costs two other warm starts
three rounds each.

## Size

The solver has 6,173 lines against a target of 6,000. A search by name found no unused function. The candidate's parent, 20b832c,
removes 53 lines of duplicated kernels, but clears the sums three times more slowly (14 against 5 ms for 4M features).
