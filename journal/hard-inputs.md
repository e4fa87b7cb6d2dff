# Certifying every hard input

## Problem

On a fifth of the matrix of `benchmarks/hard_inputs.py` (one pass per round, up to 16 workers, seed 0), 67 of 238 cases
were uncertified after 1,000 rounds. They included all 41 tables with years, prices or timestamps, and 21 cases of
L1-only hinge loss. `docs/convergence.md` has the final figures. Seeds 0 to 2 were used for tuning.

Below, "500/3" is the geometric mean of the rounds over a set of cases, then the number that reached the run's limit,
each counted as twice that limit. Every figure is one run. Differences of 10% are noise.

## A `rho` that is far too large

With `initial_rho` multiplied by 1e4, 81 of 86 squared-loss cases failed in 1,000 rounds. There were two causes. The
safeguard took the flat gap for an oscillation. And the dual grid stopped refining at 1e-4 of the target gap, so that
rounding noise balanced the primal movement. Now a new minimum of `rho` counts as progress and the grid keeps refining:
122/1 on 31 cases with a limit of 400, where the one failure was an uncentered input.

- Wrong guess: restore the controller's gain while the imbalance keeps its sign. It was not needed, and it hurt hinge
  loss (L1 only: 652/6 to 764/8), whose imbalance was biased by rounding.
- Bug: any fall of `rho` counted, so separable rows kept full momentum through 100 unstable rounds. It now counts only
  while the row residual is below the movement.

## Uncentered columns

| Design | Verdict |
|---|---|
| A rank-one term in the metric | Every shard needs the intercept's `v`, and shard 0 needs `m.w`, in each round |
| Offsets from the sweep | `v` must be an exact function of the duals, so it needs a second sweep and a mutable plan |
| **Offsets from the import summary** | Constant for the job: rows shift when loaded, and the intercept when exported |

"Uncentered columns" went from 945/7 (limit 1,000, up to 16 workers) to 17/0 (4 workers). Without an intercept, a virtual
row enforces `b' = m.w`, and the rounds are about the same as with one (103 against 94 on five inputs).

- Partitions imported by an older version have no column statistics, and are not centered until imported again.
- Bug: entries equal to 1 are stored apart, so a -1/+1 column looked like a constant -1. A column now needs valued
  entries in 7 of 8 rows.
- Bug: rounded weights violate `b' = m.w` by their error times the offset. The bound was true but loose, so those jobs
  use a fixed fine grid, which lengthens the model messages.
- Bug, found by the reviewer: the virtual row's rounding bound, proportional to the largest offset, was added to every
  column. Microsecond timestamps stopped at gaps of 2e-4 to 1e-3. Per column, three such cases take 14 to 29 rounds.
- A metric independent of the unit gave 256/2 to 145/0 on pre-centered prices, and 680/6 to 818/6 on timestamps. It
  applies only beyond the click data's range, so the main job has the same bits.

## Large columns

After centering, the model was optimal by round 45 while the dual bound was still 0: `|v_j| < 0.4` is a relative
accuracy of 1e-9 for a price. Rejected on paper: a bound on the weight (it needs proof that the rows are not separable),
a sweep channel per column and class, and a convex combination of past duals (an audit would need many versions). The
chosen proof of existence needs only a Gram matrix in the block sums.

| 100,000 rows, 16 workers, `l2*n` = 1 | Logistic | Squared | Hinge |
|---|---|---|---|
| prices, without and with the repair | 180, 22 | 328, 50 | over 1,000, 21 |
| and timestamps in seconds | 205, 41 | 426, 78 | over 1,000, 37 |
| milliseconds | failed, 28 | failed, 85 | failed, 33 |
| microseconds; nanoseconds, with the repair | 32; 99 | 76; over 300 | 38; 35 |

Milliseconds first failed with the repair too: one fixed-point scale for all squares rounded the latitude's `S_j` to
half its value, which made `sigma` unsafe. Large columns now have their own factor. The unscaled counter of the round
table took 13 and 19 rounds with and without the repair (1M rows).

## Linear programs

The iterates of hinge loss rotate around the solution. Restarts to an average, as in PDLP, would need averaged duals
on the workers. Friction needs only the primal side: a running average attracts the anchor, both at a rate `c/t`.

| Change, cumulative unless it says "instead" | Result |
|---|---|
| 36 hard hinge cases, 4 workers, limit 3,000 | 1,051/5 |
| attraction and averaging of `10/t` | **693/1** |
| instead 10 and 30; 30 and 30; 20 and 10; 5 and 5 | 872/4; 814/3; 815/2; 691/3 |
| instead with 4; 16 passes per round | 550/1; 475/0 |
| instead without ever reducing the acceleration | 2,779/25 |
| 42 cases, 4 and 16 workers, limit 2,500, damped | 958/8 |
| `rho` gain `3/t`, movement ratio 1.5, rounding below a tenth of the movement | **580/2** |
| instead without that limit on rounding | 1,037/9 |
| instead movement ratio 4; the same without damping; only `F / R` | 965/7; 1,608/18; 1,274/12 |
| 56 cases with an intercept, all losses, limit 1,500 | 505/7 |
| `intercept_factor` 1 when damped; instead no intercept feedback | **354/4**; 355/6 |
| 20 hinge cases, 16 workers, limit 3,000 | 1,044/2 |
| `sigma` lowered to 1.1; 1.5; 2.5 times what the last step needed | 622/0; 652/0; **634/0** (2 is used) |

- The rounding residual of hinge loss is linear in the error, and the movement quadratic. It was 90% of the "dual
  movement", and drove `rho` up by 1e4.
- With 64 workers and 21 support vectors, most workers do not move. Lowering `sigma` took three separable cases from
  9,611 or over 10,000 rounds to 1,792, 1,955 and 4,587.
- The fallback caused one failure. It started at round 2,400, held its anchor and never ended, while the damped method
  certified at 3,125. Adapting `rho` at its anchor moves changed nothing. It now starts far later.
- Damping slows a steady drift: poorly mixed elastic net took 86 rounds without it and 115 with it from round 60, and
  unmixed logistic loss 193 and 106. Its start now depends on the number of stalls.
- No gain: a smaller curvature estimate for separable rows, and capping the gap estimate at `P` (separable rows took
  up to twice the rounds).

## Poorly mixed workers

1M click rows, 100 workers, logistic loss; a cell is the rounds, or the gap at round 80.

| Blocks per worker | 16 | 8 | 4 |
|---|---|---|---|
| before | 17 | 40 | 2e-3 |
| end the feedback after 2 rounds without progress | 17 | 54 | 2e-4 |
| and multiply the momenta by 0.7 | 17 | 29 | 52 |
| end the feedback, and raise a `rho` that has frozen `F` | 17 | 41 | 47 |
| **all three** | 17 | 29 | 36 |

On another seed, 12, 8 and 4 blocks went from 79, 78 and 95 rounds to 28, 41 and 46. Three well mixed runs did not
change. Nothing above 2M rows was measured.

Bug: the quick rise of `rho` fired with `F` just above the target, and released the held slack of one L1-only logistic
run by advertiser: over 150 rounds instead of 65. L1 jobs now need three times the target. The first guess, the early
cut of the momenta, was wrong; its guard (`F` above 3% of the gap) changed no measured run by more than a round.

On wholly unmixed rows, raising `rho` whenever `F` dominates diverges even with little momentum: `F` peaks with the
primal error, so that pumps the rotation. Hence the rule applies only to small errors. Of 14 settings of `rho`, momentum
and damping, none took fewer than 103 rounds there, against 124.

The slow seed with 8 workers and `l2*n` = 5 was a frozen `F`. A like case took 24 rounds, 22 with a faster rise of
`rho`, and 14 with the intercept feedback.

## Limit cycles

Seed 2 had 0 failures in 2,376 cases (up to 16 workers). Seed 1001 at ba07cfc had 3 in 3,168, all L1-only hinge loss.
The lowered `sigma` causes the unit-norm one, which takes 420 rounds without it. In the uncentered ones, `rho` falls below
0.01 of its initial value, and the weights oscillate with a period of about 3 rounds. That primal movement is ten times
the dual one and grows as `rho` falls, so the controller keeps `rho` there. The held share alternates between 1 and 1e-3
or less. Without held slack, the cycle ends at a `rho` of 0.1 times the initial value.

The first attempt used the full `sigma` and steered `rho` by `F / R` after `300 + 0.6 t` rounds without progress. It
certified two of the three. In the third, the first progress ended the rule, and `rho` fell back within 500 rounds.
The merged rule is permanent. It reads the stall count from `acceleration`, so the manifest has no new field.

| Uncentered columns, limit 3,000; the full `sigma` and | 1 worker | 4 | 16 |
|---|---|---|---|
| `rho` by `F / R` | failed | 2,308 | 1,182 |
| no held slack | failed | failed | 1,022 |
| **both** | 2,039 | 1,781 | 1,455 |

The unit-norm case takes 1,561 rounds; the case with 1 worker took 6,580 before. The rule acted in only those four of
672 cases of seed 1001. On seed 2002, 348 of the 352 L1-only hinge cases ran, and each certified. The rule cost one separable
case 5% (2,623 to 2,757 rounds), and no case of that seed was shown to need it. At a gap of 1e-7 (seeds 3 to 5, hinge
loss, 4 workers), 26 of 249 cases were uncertified after 6,000 rounds. The rule acted in two, which also fail without it.

## Nearly equal columns, sentinels and many large columns

At 9967ddd, with 800 rows, 4 workers and a limit of 600 rounds, 0 of 18 objectives certified on two timestamps, 0 of 18 with
999999999 or -9999 in the same rows of four columns, and 1 of 18 with 60 large columns. Sentinels in independent cells of
both classes already certified. So "a sentinel" was two problems: collinearity, and rows that saturate. One mechanism did not
cover both. Development used seeds 0 to 7 of the matrix, and 1,400 seeds of a fuzzer's generator were available to it.

| Design | Verdict |
|---|---|
| A dense metric that follows the curvature | Would cover saturation too, but needs a mutable plan and a dense block in the pass. Not built |
| A Gram matrix, or a sample, from the import | A shared sentinel needs a condition number of 1e18, and a sample misses rare ones. Not built |
| **A QR factor from the import, and a sparse Gram-Schmidt step** | The pass is unchanged. The shard solves the coupled penalty in 114 decimal digits |
| Centering as one more pivot | Done when a job has pivots. Other jobs keep the bisection, because stored states must replay bit for bit |

Each row is one run per objective, on seed 0, and adds one change to those above it.

| Change | Input | Before | After |
|---|---|---|---|
| Pivots, and a Cholesky solve for the move | two timestamps | none certify | 23 to 285 rounds |
| | sentinels in the same rows | none certify | 18 to 268 |
| | 60 large columns, logistic | 419 to 889 with only the limit raised | 185 to 363 |
| The controller sees `log1p` of the move's cost | 60 large columns, logistic | 185 to 363 | 74 to 249 |
| | the same, hinge | 1,624 to over 10,000 | 1,173 to 1,593 |
| | one timestamp, squared, with an intercept | 45 to 53 | 86 to 91, a loss |
| Clipping outliers in `S_j` | 999999999 in one class, 12 classification jobs | 4 certify | 6 |
| Shifted weight, linear penalty, intercept repaired by the move | the same | 6 | 12, in 15 to 214 rounds |
| The error of `v` from the duals' norm instead of their limit | ridge on prices, smallest relative gap, 800 rows | 3e-9 to 7e-9 | 2e-12 to 8e-12 |
| | 50,000 rows | 5e-9 to 1e-8 | 1e-10 to 3e-10 |

With 100,000 rows, 8 one-hot fields and 16 workers, two timestamps took 18 to 34 rounds with a smooth loss and 102 to 246
with hinge loss. L1-only hinge loss was uncertified after 500 rounds there with 60 large columns, and with -9999 in one class.

- Wrong guess: 60 correlated amounts are slow because of their collinearity. Standardized, the same rows took 27 to 40 rounds
  of logistic loss, and whitened at their large scale 49 to 89. The move's cost is linear in the error; the controller took it
  for a feature residual, and kept `rho` ten times too small. A square root instead of the logarithm left one case uncertified.
- Rejected: `_MAX_RESIDUAL_RATIO` = 64. A row with high leverage can have a larger residual, and a clipped dual never
  converges. The norm of the duals is already in the block sums, so the leader can check it.
- Bug, found by the matrix's check before it was merged: the intercept's slot had an L1 threshold, which gave a false dual bound.
- Bug, merged and found by the reviewer: listing 256 columns above 16 made sparse counts 40 times slower per round, and each
  partition's summary 270 KB. Medium columns now need a value above 998, and must be few.
- Bug: a constant column of 1.7e12 diverged, because its `S_j` rounded to 0. Without an intercept it must also keep part of its
  value: 57 of 71 such jobs certified in 800 rounds with a share of 2^-16, and 70 with 2^-22.
- Bug: anchors held the slack of a pivot, whose solver weight has no penalty. The gap stopped at 1e-4 to 8e-4.
- Bug: of the sentinels 99999 and 999999999 in the same rows, the smaller could become the pivot, and added its noise times 1e4.
- Outliers under L1 stalled at a weight of 0: their dual steps move `v_j` by about 1e-8 of `rho` per round.
- Discounting the outliers' residuals beyond 30 times their limit hid real errors with -9999 (286 rounds; 54 with 1,000 times).

A fuzzer mixed timestamps in four units, sums, duplicates, constants, counters and sentinels, and compared about 1,000 jobs with
Newton's method in long double. It found no false bound. Its last run certified 295 of 300 jobs in 1,500 rounds, on seeds that had
been used for fixes. Six jobs with large columns that 9967ddd had stored pass the audit. Their recomputed dual bound can be
higher than the stored one, so the audit of such a job accepts a lower claim.

On the new seed 90210, at 9683b59, 5,735 of 5,760 cases certified, 2 failed, and 23 were not finished
(`docs/convergence.md`). Without the round limit, both failures certify, in 11,060 and 11,199 rounds. The separable one
takes the same rounds at 9967ddd. Of the 23, run later, 20 certified and 3 reached 10,000 rounds.

A warm start whose new rows had a column 1e5 times larger, or a first 999999999, did not certify in 400 rounds of squared
loss, and took 51 and 217 of logistic loss. Such jobs now start cold, and take 11 or 12. At 1,000 times, below the limit
of a large column, a warm start still takes 19 and 33 rounds against 11 and 14.

## Newton rounds (removed)

128dd2c is the last commit with this design, and its `docs/algorithm.md` describes it. 8c8a344 removed it. A job with `k <= 1,024`
columns that was uncertified after `200 + k^2 / 1024` rounds continued with the curvature-weighted Gram matrix as its metric, in
double-double, with a barrier on the duals, `sigma = 0` and a line search on the leader.

It was removed because it is a second solver outside the CoCoA family: a stored dual was never an input of the next one, a step
ignored the deadline, and the line search replaced `sigma`. An independent check also found that it cost wall time on plain dense
hinge jobs (77 s against 57 s, and 132 s against 82 s), and caused 17 evictions with one rotating straggler among 6 workers.

428 fuzzed jobs ran at ef71354, and 48 were uncertified after 1,000 rounds. 28 had a sentinel of 1e15 or more or came from the fuzzer's
extreme mode, and 3 had 150 or 300 large columns. The other 17 ran on with the default limit:

| Cause | Jobs | At 10,000 rounds |
|---|---|---|
| Lasso on prices without an intercept | 5 | all diverge |
| Sentinels that overlap partly | 8 | 1 certifies |
| Hinge loss with sentinels or counters, and one logistic job with three sentinels | 4 | all certify, in 1,855 to 5,112 |

Constant columns with one-hot fields and no intercept were no longer a failure: 30 of 30 certified. In the lasso, `rho` falls
without limit while a weight drifts along a nearly null direction, and then overshoots. Holding no slack changed nothing.

| Design | Verdict |
|---|---|
| Planning again on a stall | Still diagonal, and saturation moves with the model. Not built |
| A dense metric inside the pass | A row with a sentinel is a hard constraint, which the model must meet to 1e-9. Not built |
| Newton's method on a barrier, with duals derived from the model | Certified the same jobs in about 60% of the rounds. Rejected: neither the model nor the bound used the committed duals |
| **The same step from the committed duals, with line-search trials as separate rounds** | The model is a function of duals, anchor and metric. Merged, then removed |

The dual of a saturated row is about `mu / margin` = 3e-14, below the integer grid of a million rows. Such duals use the sign that
their class never has as a floating-point code, so the storage format is unchanged and a warm start clips them to 0.

In this table Newton rounds start early, except in the last row, and each row adds one change.

| Change | Input | Before | After |
|---|---|---|---|
| Subtracting the label before rounding a hinge margin | 40 jobs with sentinels, gap 1e-9 | 36 certify | 40 |
| `G` in the reduced columns, reordered by Givens rotations | start, end and duration in nanoseconds, 24 jobs | 0 certify | 24 |
| | sentinels from 1e15 to 1e29, 24 jobs | 12 | 14 |
| The first-order cost of the move exactly, instead of by Cauchy-Schwarz | 100 jobs, gap 1.1e-11 (with the row above, and retuning) | 93 | 99 |
| An L1 margin of 1e-26 times the column's norm | lasso with one column of 1e29 | gap 5e-4 | certifies |

- The nanosecond table was a new failure: the diagonal metric certified 4 of its 24 jobs in 2,000 rounds. Rounding the timestamps
  to float64 leaves `end - start - duration` as a real feature of relative size 1e-16, which a double-double Gram matrix loses.
- Mean rounds of 28 hard jobs, one change each from 78: initial barrier 0.001 and 0.1 instead of 0.01, 72 and 90; decay 0.1 and 0.03
  instead of 0.2, 74 and 73; centering threshold 10 and 100 instead of 1, 72 and 64. The line search's constants changed under 3%.
  0.001, 0.1 and 10 are used.
- Waiting one round per column cost 112 of 116 s on 100,000 rows of 300 columns. With `k^2 / 1024` that job takes 68 s and 298 rounds
  on a local cluster of 4 workers. With 1,009 sparse columns and L1-only hinge loss, a Newton round took 1 s, and another round 0.05 s.
- Bug: the error message took `g*` for a sign of cancellation, so it blamed sentinels in any job with L2.
- The audit rejected correct versions because workers evaluate weights on a grid, and it evaluated the exported ones: with 1e20 the
  two primal bounds differed by a third. It now accepts any claim above the objective from double-double margins.

On new seeds at fba54d4 and default settings, 978 of 1,002 fuzzed jobs certified, in at most 534 rounds. One failure led to the L1
margin. The other 23 have a shared sentinel of 9.2e18 or more, and failed with its cause in 272 to 424 rounds. The Newton dual bound
was also checked by building the moved duals in 150 digits: all 262 bounds of 190 jobs held. With Newton rounds from the first step,
972 cases of the matrix (4 workers) certified in at most 584 rounds, 14 jobs with 1M rows in at most 179, and 600 seeds of the fault
simulator passed. Two click jobs have the same bits as before.

## After the removal

| Change, each alone | Input | Before | After |
|---|---|---|---|
| 512 large columns instead of 128 | 300 amounts, logistic | gap 0.2 at round 600 | 428 rounds |
| 64 pivots instead of 16 | 30 pairs of timestamps, logistic; squared | gaps 0.5; 0.06 at round 600 | 67; 19 rounds |
| `rho_j >= 0.05 H_j` for centered columns | 3 lassos on prices, no intercept | none in 10,000 rounds | 2,303 to 6,736 |
| Rejected: an eigenvalue margin of 1e-13 for the move | 8 failing jobs, 7 with sentinels | none certify | none in 800 rounds |
| Rejected: a floor of 1e-3 or 5e-5 on the ratio of `rho_scale` | 2 lassos | none certify | none in 4,000 rounds |

- Of 4 lassos within 5,000 rounds, the shares 0.0003, 0.002 and 0.01 certified 1, 2 and 2, and 0.3, 1 and 5 none. 0.01 is used. The
  weights still rotate for hundreds of rounds. A real fix needs the one-hot field's sum in the basis, which no import statistic shows.
- On a local cluster of 4 workers, logistic loss took 82 rounds and 26 s on 40,000 rows of 300 amounts, 155 rounds and 74 s on
  20,000 rows of 500, and 30 rounds and 18 s on 10,000 rows of 60 pairs of timestamps.
- Bugs of the higher limit, found by the independent check: planning 500 timestamps took 17 s (now 0.8 s), and a Gram matrix per
  block stalled workers until they were evicted. A partition's summary still has 1 MB at 500 columns.

New seeds at 4aec934, default settings, 1 to 8 workers. No bound was false against the exact objective or a long-double reference.

| Generated family | Certified | Median (maximum) rounds |
|---|---|---|
| constant columns and one-hot fields, no intercept | 30 of 30 | 24 (92) |
| prices as labels, no intercept, gap 1e-4 of their variance | 28 of 30; lasso 11 of 13 | 27 (2,421) |
| -9999 or 999999999 in overlapping rows | 143 of 150 | 21 (1,905) |
| the same with 1e15 to 1e29 | 4 of 20 | 187 (776) |
| start, end and duration in nanoseconds | 4 of 8 | 1,636 (8,937) |
| 150 or 300 amounts | 5 of 5; 1 more was stopped unfinished | 61 (106) |
| 30 pairs of timestamps | 8 of 8 | 27 (93) |
| two general fuzzers | 345 of 348; 2 more were stopped unfinished | 19 (5,515); 35 (640) |

## Open problems

- Sentinels whose rows overlap partly can saturate along a combination of columns, which the ranges of single columns do not show.
  Jobs with a large gap failed after about 4,000 rounds, and others stalled near 2e-4. [sentinels.md](sentinels.md) has the fix.
- The remaining lassos ran to the round limit. [regression.md](regression.md) has the fix, and that of the rounding error below.
- The failure at 1e15 and above is a timeout, not a proof: Newton rounds certified more than half of such jobs.
- Two fuzzed regressions with a constant column and no intercept converged, but the primal bound's rounding error exceeded 1e-4.
- A classification job with a gap below its rounding error still runs to its round limit. The fault tests rely on that.
