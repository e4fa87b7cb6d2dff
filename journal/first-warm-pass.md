# A warm start's first pass on hundreds of workers

## Problem

On 400 workers with 4e9 rows and 5e7 features, two of three refreshes missed the target of 1e-4 in their first pass, with 1.5e-4 and 1.25e-4.
Their second pass hardly raised the dual bound, so a miss cost 23 to 37 s.

Figures are single runs of the `Window` of `benchmarks/refreshes.py` in one process, with `is_large` forced to true. Gaps are times 1e5, after calibration.
**Nothing here was measured on separate machines.**

| Case | Workers | Features | Rows per feature | `l2*n` |
|---|---|---|---|---|
| Many workers | 400 | 2^15 or 2^16 | 80 | 10 |
| Few workers | 48 | 2^14 | 80 | 10 |
| The target's ratio | 64 | 2^18 | 7.8 | 10 |
| Frequent columns | 100 | 2^11 | 1,000 | 0.1 |

Only the last reproduces the second pass's stall: its weak penalty gives few rows the `H_j / L2` of a large job. Release 0.4.0 has the same gaps there (44.5 and 46.1, against 44.2 and 45.5), so neither is a regression.

## The terms of the first gap

These use the optimum `w*` of a Newton solver. `q` is the mean row curvature, which grows with the number of workers.

| | Few workers | Many workers, 2^16 |
|---|---|---|
| `q` | 0.4 | 1.6 |
| The gap | 7.1 | 14.2 |
| `P(w1) - P*` | 2.1 | 2.4 |
| `F` of the new duals at `w*`; of which the new rows | 2.6; 0.08 | 4.2; 0.13 |
| `R` at `w*` before the intercept's repair, in columns with up to 10,000 rows | 1.1 | 3.9 |
| The same in more frequent columns, and in the dense block | 1.2, 1.9 | 3.5, 1.3 |
| `P(w2) - P*` before calibration, and that halfway between `w1` and `w2` | 1.0, 1.0 | 2.6, 1.5 |

A pass's bound from the probes and the next evaluation of the same duals differed by at most 0.1, so the chords lose nothing. The new rows are no lead either.

**Cause.** A row's step is divided by `1 + curvature_factor * q`. The slopes must still cancel, so each local model moves that many times too far. `z` is their mean, and `R` is the square of `rho * (z - c)`.
The anchor then moved to that `z`, so the second pass had to move as far back, and left the same `R`.

## Changes

They apply to logistic loss with mostly L2. The steps of cold jobs and of other losses are unchanged, and no format changes.

| Change | Its gain |
|---|---|
| The first pass has a `curvature_factor` of 0.1 instead of 0.51. A row's step keeps the curvature below which the local model would diverge | Frequent columns: 44.2 to 34.1. Few workers: 9.0 to 8.4 |
| Its gain falls from 1.1 to 0.7 with the threads | Many workers: 19.3 to 14.1 together with the first change, and 8% beyond that change |
| The starting Newton step's `f` falls from 2 to 1.5 with the threads | Then 14.1 to 12.3 on many workers, but 5.0 to 5.3 at the target's ratio |
| The anchor takes `1 / (1 + q/2)` of its first step | Frequent columns, with a fraction of 0.5: the second pass's `R` falls from 16.5 to 5.2. Many workers: none |
| An evaluation follows a narrow miss only if `w2` is not expected to overshoot | The gap of `w2` was 0.74, 0.90 and 1.3 times that of `w1` at `q` = 0.3, 1.1 and 1.8. The rule expected 0.77 for all |

Together, on seeds that were not used for tuning, in three consecutive hours with backup tasks for 10 and 2 workers. A cell has the gap after each pass. Parentheses mark an evaluation.

| Case | Before | After |
|---|---|---|
| Many workers, 2^16 | 20.8, 12.4, 4.9; 16.3, 9.1; 19.2, 10.7, (8.5) | 12.8, 6.1; 11.6, 5.7; 11.6, 5.7 |
| The target's ratio | 6.9; 9.5; 10.7, (8.5) | 6.0; 7.5; 8.0 |

**The miniature with 400 workers still needs two passes.** Its first gaps were 1.3 to 2 times those of the full size, and fell by 29% to 40%.

The 24 warm starts of the four logistic L2 cases of `benchmarks.warm_table` (200,000 rows, three seeds) took 65 exchanges instead of 66 on one worker, 133 as before on 8, and 126 instead of 128 on 20.
Only the counter's window step on 8 workers rose, from 22 to 23. `tests/solver/test_first_warm_pass.py` covers the curvature, the anchor's step and the choice of an evaluation.
With 400,000 rows on 80 workers, the warm starts took 115 instead of 118.

**Cost.** In three alternating runs on a loaded machine, a warm start's first pass took 376 to 408 ns per row instead of 350 to 402, and a cold pass 302 to 303 instead of 281 to 303.

## Failed attempts

| Attempt | Result |
|---|---|
| The low curvature in every pass | Frequent columns: passes 3 and 4 left 25 and 35 instead of 9 and 4, because the duals oscillate |
| The lowest curvature that keeps each step an ascent step, in every pass | Less gain in the first pass, and pass 4 left 8 instead of 4 |
| A gain of 0.7 and `f` = 1.5 for any number of threads | 12 warm starts on one worker took 48 exchanges instead of 38 |
| The pass's new settings with an unscaled counter | 31 exchanges instead of 26 for four seeds on 8 workers. Jobs with values above 64 therefore keep the old ones |
| A `hessian_fraction` of 0 in the first pass | At most 4% beside the changes, and a worse second pass |
| Other values of `warm_rho`, the dense block's `rho`, the grids or the local momentum | Under 10%, or opposite effects in two cases |
| Twice the `rho` with twice the gain, which halves the step of `z` | Frequent columns: the second gap falls from 31 to 9. It also doubles the gain of rare columns, and many workers gained nothing |

**Not built:** moving `w2` itself only part of the way to `z`. That would gain about 1 in an evaluation, and improve the next hour's start, but audits would need a new field in the manifest.

## Why one pass still misses on 400 workers

At full size, two of three refreshes still missed. The miniature (400 workers, 2^15 features, 80 rows per feature) was run again for three consecutive peak hours.
Each refresh was stopped after a fixed number of passes. A cell has the first gaps, times 1e5, of single runs.

| Variant | Hours 1, 2, 3 |
|---|---|
| Each refresh has one pass | 9.1, 17.8, 16.9 |
| Each has four, so that the next one inherits hardly any error | 9.1, 17.6, 12.3 |
| No starting Newton step | 22.9, 44.4, 38.0 |
| That step with `f` = 4; with 1.1 | 14.6, 27.4, 24.7; 8.3, 16.8, 15.5 |
| `f` rises with a column's frequency (the best of four rules) | 10.1, 19.8, 17.7 |
| The anchor starts beyond that step, by its length | 8.1, 19.0, 20.5 |
| Twice the `rho`, before calibration; the product before calibration | 11.0, 23.9, 12.6; 10.5, 24.1, 17.1 |
| `w2` moves only as far as its anchor, before calibration | 10.5, 20.9, 16.6 |
| The dense block's `rho` times 4 or a third; a gain of 0.5 | Within 8% |

**Most of the gap comes from the new hour itself.** Hours of equal size had 9 to 18 after converged predecessors, and a predecessor of one pass added at most 4.6. The starting error that the statistics measure
was 11, 20 and 15, so the pass leaves about as much as the hour brings. `R` is 30% to 45% of it, from the overshoot at `q` = 2.4. At the target's ratio of rows to features, 16 workers leave 4 to 6 of an error of 9 to 18.
No variant gained over 10% in all three hours, so none was adopted. **The miss is open.**
