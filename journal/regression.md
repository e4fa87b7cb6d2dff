# Certifying ordinary regression tables

## Problem

At f9996d4, three kinds of table did not certify: a lasso on prices without an intercept, a constant column with labels far from 0,
and start, end and duration in nanoseconds. A new fuzzer drew 3 to 11 kinds of column (one-hot fields, ones, years, coordinates,
timestamps, duplicates, sums), five kinds of label, seven penalties, 300 to 20,000 rows and 1 to 64 workers. 24 of its first 600 jobs were
uncertified after 300 rounds. 23 had no intercept, and nearly all had columns that sum to 1.

Its reference is an active-set solver on the exact Gram matrix in 150 digits. Development used seeds below 21,000. Every figure is one run.

## Drift along collinear columns

Without an intercept, moving the weight of a longitude by 1 needs a move of a one-hot field by 122. That direction has about 1e-7 of the
diagonal's curvature. The controller lowered `rho` to 3e-8 of its start. The duals then follow at the rate `rho / H`, so the gradient stayed
constant, and the weights overshot 13-fold. The safeguard then made `rho` too slow to return.

| Design | Result |
|---|---|
| Let workers see the constraint | Not built. The direction's curvature is small in the data too, so a pass would not resolve it |
| Start with the constant in the cheapest column | Not built. The constant is `m.w` at the solution, which is unknown |
| Find one-hot fields from exact sums of `v`, and let the shard shift them freely | Built. Five lassos on prices took 32 to 145 rounds. Rejected: it needs adjacent indices, and CSV columns are hashed. It misses other dependencies, and one job that had taken 232 rounds oscillated |
| **Minimize over the affine hull of past models, with `-v` as the gradient** | The same five took 71 to 160. It needs no structure |

Below, "146/0" is the geometric mean of the rounds (here of 24 slow jobs), then the failures, each counted as twice the limit.

| Prototype | Limit | Result |
|---|---|---|
| Subspace steps with the usual controller, and `rho` above 0.01 of its start | 400 | 200/2 |
| Instead a constant `rho_scale`, no anchor momentum, 12 directions, windows of 6 | 350 | 146/0 |
| From that, each alone: momentum 0.3; relaxation 1.4; 4 times the error's curvature; 24 directions and windows of 4 | 350 | 138/1; 140/1; 152/0; 149/1 |
| Momentum 0.3 and `rho_j / H_j` of 1; 0.5; 0.25 with full local momentum | 300 | 129/1; **124/0**; 179/4 |

- Other losses: the same phase took L1-only logistic loss on agaricus from 86 to 274 rounds, and slowed many hinge jobs, because `H_j`
  is only an estimate. Subspace steps alone gained about 5% on 75 slow jobs with a smooth loss. Only squared loss uses them.
- Adapting the share to `F` took rcv1 (1e-6, 32 workers) from 758 to 381 rounds, against 1,165 before. Other jobs hardly changed.
- Wrong guess: the subspace should respect held slack. That absorbed the gradient, and 7 more of 120 jobs failed. Holding no slack
  at all had the same mean, but slowed rcv1 from 140 to 227.
- With one worker absent in 9 of 10 rounds, 15 slow jobs took 152/0, and with one always interrupted 118/0.
- Regression, fixed: a click lasso (1M rows by advertiser) started the phase on one high gap, and took 275 rounds instead of 83. Tables with
  150 large columns took 308 instead of 116. The start timeout now grows for both. rcv1 on 4 workers lost its gain (81, now 173, before 151).
- Bug: snapshots of rounded weights violated the constraint, whose dual made that a slope. Converged models were moved again.
- Bug, found by the checker: the subspace used another `l1_j` for a pivot than `solve_pivots`, so the two steps never agreed.
- Older bug: the finest grid clipped weights at 2,048 times the labels' size, and a converged job then diverged.
- `min_offset_share` stays. Weights are derived, so removing it would change those of stored versions, and wide jobs still use it.

## Rounding errors of the bound

| Change | Job | Before | After |
|---|---|---|---|
| Export the centered weights unrounded | A constant of 1e9, labels near 1e4 | a gap of 1e-3 | a primal error of 1e-8, 31 rounds |
| Bound the error of `v` by 8 times the last duals, not by the labels | Three ridge jobs, labels near 1e6 | gaps of 3e-4 to 3e-2 | 92 to 207 rounds |

The first change made `audit` reject correct versions, because it evaluated the exported weights. The checker found it.

Labels near 1e6 with a deviation of 1 to 10 still fail without an intercept. A lasso needs `v_j` within `gap / |w|`, and the integer duals
are coarser, because their range is 2,048 times the labels'. A smaller range could clip a row with high leverage. The other jobs have
objectives of 1e4 to 1e10, so the default gap is near their rounding error.

## Nanoseconds

| Change, cumulative | Result |
|---|---|
| Bound a reduced column by the profile. Its `S_j` had a floor of `(2^-46 * terms)^2`, far above the real residual | 14 of 16 jobs certify in 17 to 72 rounds. Before, 4 of 8 did, in 1,246 to 8,937 |
| Cancel the rounding of `b'` with another centered column | 24 of 24 without an intercept |
| Center and reduce down to 2^-52 of the terms, not 2^-44 | 55 jobs, limit 250: 39/4 to 34/2 |
| Train on unrounded weights, and charge their rounding to the primal bound | One of those two takes 82 rounds, and a lasso on prices that stalled takes 261 |

- Bug, found by the checker: the new floor lacked `limit_scale`, so the model function lost the weight of an exact duplicate. A floor of
  2^-56 then cost 15% more rounds than 2^-58.
- Not built: evaluating the loss with the exact shift of `b'`. It would help jobs without another centered column only in lucky rounds.
- Open: hinge loss on three rounded multiples of one timestamp. Their two residuals are collinear, and too small to be pivots.

## Final figures

Seeds from 30,000, a limit of 600 rounds, f9996d4 against ad37252, which also has other changes of that day. A cell is the number
certified, then their median (maximum) rounds. No bound of a squared-loss job was false against the reference, and every audit matched.

| Jobs | Before | After |
|---|---|---|
| 30 lassos on prices, no intercept | 8; 36 (67) | 30; 136 (213) |
| 285 fuzzed tables | 277; 27 (446) | 285; 27 (186) |
| 15 more, with labels near 1e6 and no intercept | 0 | 3; 452 (531) |
| 50 tables in nanoseconds, all losses | 10; 306 (558) | 50; 28 (333) |
| 4 more, with no intercept and no other centered column | 0 | 1; 22 |

Of the tables that certified before, 10 became over 1.5 times faster, and 6 that much slower: at worst 53 to 119 rounds. The phase follows an
L1 drift to its end, where held slack would have stopped it. The round table has too many columns for the phase. On seed 4001, by hour
and by region, its lasso took 54 and 71 rounds, and its elastic net 39 and 40.

## Wide lassos started the phase too early

The final round table had one lasso of 169 rounds, against 58 without the phase, and six cold starts of the warm table took 105 to 330.
A wide lasso's gap can be flat until round 40, so the growing timeout was not enough. Wide jobs now wait until step 100. That lasso takes
58 rounds again, and rcv1 on 32 workers loses part of its gain: 784 rounds at 1e-6, against 381 with the early start and 1,165 without the phase.
