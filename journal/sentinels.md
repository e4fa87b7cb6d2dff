# Overlapping sentinels

## Problem

At f9996d4, 7 of 150 tables with sentinels in partly overlapping rows never certified, and their objective could reach 1e15.
With 999999999 in four columns of 300 rows, one row that has it in only three makes the columns look independent at the scale 1e9.
But that row is classified by any weight of the right sign, so the true curvature in that direction is 1e18 times smaller.
The ranges of single columns do not show this.

## Designs

| Design | Verdict |
|---|---|
| A dense Newton phase | Outside the CoCoA family; see [hard-inputs.md](hard-inputs.md) |
| Planning again on a stall | Needs a mutable plan and a second sweep, and wastes the rounds before the stall. Not built |
| One indicator column per combination, coupled to the weights on the shard | Every version would be feasible. But it needs new columns and an exact inequality solver, and cannot cover many combinations. Not built |
| Scaling such rows down | Would also cover sentinels of 1e18 in one class. But the intercept and binary entries are implicit ones, and stored duals would change their meaning. Not built |
| **A row sample at import, a plan from it, and each such row as a constraint in the pass** | The plan stays constant, and a wrong plan costs only rounds |

## Steps

Four fuzzers gave 900 jobs with 30 to 4,000 rows: overlapping sentinels, two general ones, and one with up to 20 columns, mixed
sentinels, zeros and corrupt rows. Every figure is one run.

| Change, cumulative | Uncertified after 600 rounds |
|---|---|
| f9996d4, without the last fuzzer | 30 of 700 |
| Separable rows from an exponential loss of the extreme entries; a margin shift per row | 26 of those 700, and 22 of the other 200 |
| One shard if either kind of loss needs pivots; an eigenvalue margin at rounding level. From here on, only the 69 jobs that had failed | 27 of 69 |
| Residuals discounted beyond a size of 100 instead of 4,000 | 24; with 4, 25 |
| No over-relaxation for those rows; the barrier's center instead of the exponential loss; no offsets without an intercept | 10 |

The nine failures known at f9996d4 took 18 to 239 rounds after the first change alone.

- Wrong guess: that a row is either separable or not. With 999999999 in both classes of one column and -999 in the negatives
  of another, the cone has an angle of 1e-6. The barrier's Hessian gives such a direction an intermediate scale, and needs no gap
  between ordinary and extreme values.
- Under L1, a weight of 0 made the steps of those rows 1e5 times too short. The old fix linearized the penalty, which needs a known
  sign. The pass now halves the curvature while it still bounds the secant. With over-relaxation, that carried a weight across the
  whole threshold and back, with a period of 2.
- Workers do not see the constraint `b' = m.w`, so it undid their steps on a centered year column.
- The rounding bounds also relied on known signs. The evaluation now lowers each such margin by its error. A constant allowance per
  weight was true, but loose while a weight was 0.

37 of 1,000 jobs then took over 250 rounds, nearly all with hinge loss. One change each, with a limit of 1,000:

| Change | Uncertified | Geometric mean of the 15 from the last fuzzer |
|---|---|---|
| None | 9 | 684 |
| The discounted residual counts logarithmically, instead of not at all | 9 | 536 |
| Hinge duals shrink by a tenth of the target gap | 10 | 518 |
| Momentum 1.3 after 20 steps in one direction | 10 | 465 |
| All three, limit 2,000; with 50 steps | 8; 5 | 480; 396 |
| **All three with `40 + t/5` steps**, limit 1,500; and a smaller `outlier_limit` for heavy tails | 3; 2 | not measured apart |

Each change fixes other jobs. Two hinge rows of opposite classes that share a sentinel have a constant sum of losses, and both duals at
their limit. The weight then has to cross that flat region at a speed of 1e-7 per round, or the move needs room that the duals lack.

## Wide tables and many combinations

With 30 to 200 columns, 21 of 49 fuzzed jobs were uncertified after 400 rounds. Columns with -999 were not listed beyond 24, a column counted as 0
in the partitions that did not list it, and there was no sample beyond 64 columns. With those three changes and the move of
[hinge.md](hinge.md), 19 of the 21 certified within 450 rounds. Two of the earlier runs reached gaps of 1e39 and more. The cause was not isolated, but the
momentum of 1.3 now ends at a speed of 0.01 per round.

| Change | Input | Before | After |
|---|---|---|---|
| The shift follows its measured cost | 86 slow jobs with outliers; the geometric means of three fuzzers | 71, 97, 97 | 62, 80, 89 |
| | 175 listed columns, logistic | 427 rounds | 89 |
| Divergence detection with outliers | the slowest 25 of the last fuzzer | 192 | 177 |
| Instead, a barrier weight of 2 for 0.25; 1 is used | the same | 192 | 180 |
| Strata ranked by their sum of squares, not their count | one job | over 10,000 | 15 |
| 1,024 more strata for huge entries | 4 failures among 600 tables | over 1,000 | 14 to 362 |

Bug: to save space, the sample dropped a column's minimum and maximum if they looked typical. A column whose unit changes looked typical in
one merge and extreme in the next, so two rows made it seem separable, and an easy job did not certify. Nearly every late failure was such a
row that the sample had lost.

## Heavy tails

The ranges had marked 6 of 8 tables of lognormal counters as having outliers, which gives a job the finest grids and the longest
messages. The sample did too, at first. It now needs a scale that is 16 times too large, which 1 of the 8 has. Their rounds
were 9, 19, 15, 48, 52, 62, 29 and 60, and are 9, 19, 32, 24, 53, 61, 25 and 63. Thresholds of 8 and 32 changed the fuzzers' mean by 2% at most.

## Costs

With 13 such counters, a partition's summary grew from 1.7 KB to 28 KB. Fewer rows and compression left 6 KB, and plans no longer
contain profiles. Summarizing 1M rows took 0.9 to 1.2 s, against 0.9 s, on busy cores. Merging 1,000 summaries takes 0.3 s, or 0.9 s with 40 columns.

Versions that earlier commits stored for a job with outliers used other rounding bounds, so their audit can report a mismatch. Wrong
guess: that their weights stay the same. The independent check found other weights in 7 of 61, all with L1, so such states are now refused.

## What remains

`docs/convergence.md` has the final figures. In one hinge failure during development, the model was optimal within 3e-6, but no move could repair the
duals: two rare rows that fix a direction both had duals of 0. The three narrow final failures also have a primal error of at most 2e-5.
In one, the shift itself kept the gap at 1e-4. It now vanishes during a stall, and that job takes 308 rounds. The other two are unchanged.
