# Fewer passes on few workers

## Problem

The 4M x 50k job took 11 rounds (the sweep and 10 passes) on 8 workers, and also on one. The pass was near its
roofline, so 4x the fastest peer needed fewer passes. The primal error, in units of 1e-4, showed where they went:

    163  210  35  64  32  13  5.1  1.2  0.38  0.13

After one pass the model was worse than before it. The model `(v + rho*c) / (L2 + rho)` is the reflection
`z + (z - c)` of the solution. The first rows of a pass correct that overshoot alone, which damages their duals, and
`rho` cannot fall quickly because the overshoot grows as it falls. Only a job's first step was damped.

All figures are rounds in the simulation, from single runs. Fractions interpolate the last two gaps.

## Attempts

| Attempt | Result |
|---|---|
| Prototype: damp every step, `rho_scale` 5, 2, 1, one worker | Gap 2.6e-5 after 3 passes |
| The same on 8 workers with 64 blocks each | The row residual freezes at 2.6e-3 |
| Correct each worker's `v` by its true gradient, a round old (DANE) | 400 blocks per worker: 0.7e-4 against 1.1e-4 after 5 passes. 64 blocks: diverges |
| Product: damp every step toward `c`, or toward `z` | Oscillated. A bug: the intercept feedback also scaled the withheld step |
| That fixed, with the old constants | 2M rows on 8 workers: 14 to 11. 1M on 200: 12 to 14 |
| CMA-ES on the controller with damping (`b48e36a`, plus an exponent that follows the row residual) | 7.4 on 8 workers; 12.9 on 100 by advertiser. It drove both momenta to nearly 0 |
| Prototype, CMA-ES on a schedule for 200 workers | 1.07e-4 in round 10, against 12 rounds. Not pursued: a small gain that could not be checked at full size |
| **CMA-ES on free values for each of five steps**, with `rho = s * H^p + tau * H` | 6.9, with almost no local momentum |
| A smoother schedule, chosen by hand | 6.9 to 10.4 where the tuned one takes 6.5 to 6.9 |
| Repeat the cycle instead of two plain steps at the end | Slower in 6 of 14 problems, faster in 2 |

The search found an alternation of small and large `rho` with nearly full over-relaxation, as in the Peaceman-Rachford
method with several shifts. Without local momentum, each step is exactly a job's first step. So the opening needs
no new message, whereas `b48e36a` needs two kinds of drift in the payload. It was tuned on seeds 5 (2M rows) and 6 (1M),
with 8 workers and `l2*n` = 10.

## Mixing decides

| Rows, workers, blocks per worker | Controller alone | With the opening |
|---|---|---|
| 4M, 8, 64 (an earlier sixth step) | 11.1 | 13.7 |
| 1M, 8, 64 | 10.3 | 11.8 |
| 4M, 8, 128; four seeds | 10.8 to 11.1 | 6.7 to 6.9 |
| 4M, 8, 300; four seeds | 10.6 to 10.8 | 6.5 to 6.6 |
| 1M, 32, 200 | 10.6 | 7.2 |
| 1M, 100, 400 | 11.1 | 9.8 |
| 16M, 8, 200 | 10.7 | 6.5 |
| 64M, 16, 160 | 11 | 9 |

So finer blocks alone gain nothing, and the opening alone loses. Imports for at most 32 workers now make 160 blocks for
each, and the opening requires 120.

## Other problems

160 blocks per worker, 8 workers (one for a9a), 200,000 to 500,000 rows. Rounds without and with the opening:

| Input | `l2*n` = 10 | 1 | `l1*n` = 4 | `l2*n` = 10, gap 1e-6 |
|---|---|---|---|---|
| Clicks by hour | 11, 7 | 14, 11 | 15, 13 | **29, 39** |
| By advertiser | 12, 10 | 18, 17 | 28, 23 | 27, 23 |
| 20% positives, strong signal | 19, 19 | **27, 29** | 51, 45 | **47, 67** |
| As many features as rows | 10, 7 | 16, 14 | 16, 14 | 20, 17 |
| a9a | 13, 10 | 15, 14 | 18, 16 | 18, 16 |
| 30 columns, sorted by label | 10, 7 | 12, 7 | 15, 8 | 21, 14 |
| Unscaled columns | 16, 9 | 17, 11 | 20, 12 | 33, 34 |
| Separable | 20, 18 | over 299, 34 | 78, 73 | 36, 36 |
| Separable, scaled by 100 | **193, 316** | both over 299 | **151, over 299** | **229, over 299** |

Squared loss gained 2 of 26 rounds on one problem, and has no opening.

## Faults

An absent worker leaves its share of `v` unresolved, and the next `rho` can be 300 times smaller. The anchor therefore
returns to the previous solution, and the controller takes over. With 2 of 8 workers absent in one of rounds 2 to 6,
jobs took 18, 13, 13, 12 and 9 rounds, against 12, 11, 12, 15 and 14 without an opening. Interrupted passes in one
round gave 7 to 9 against 10 or 11, and in five consecutive rounds 14 against 12.

That handover has been replaced: the step is now repeated, and interrupted passes report what they skipped. See
"Small clusters" in stragglers.md.

A repeated attempt used to reuse the applied model, whose drifts the first pass had overwritten. It now pulls again.

## The last pass only evaluates

The leader knows the feature residual of a new version before any pass. If that plus 0.3 times the last row residual
meets the target, it evaluates first. A worker of the 4M job then takes 33 to 49 ms instead of 68 to 83, and sends
no update. A wrong prediction wastes that exchange, which `rounds` does not count. It is limited to the opening, where
the fall of the residual is predictable.

The factor 0.3 was wrong for the fourth step, whose small `rho` raises the row residual 2.1 to 2.9 times (2M rows; 8, 20 and 32
workers). Jobs with one evicted worker then wasted an evaluation of 0.35 s in 4.5 s. Each step now has its own factor. The fifth
measured 0.36 to 0.39, but with 0.45 a job on 32 workers no longer evaluated first, so it keeps 0.3.
