# Slow and diverging jobs

## Problem

At 23e0cc4, 5 of the 5,760 cases of `benchmarks/hard_inputs.py` exceeded 10,000 rounds, and 26 of 249 hinge cases missed a gap
of 1e-7 in 6,000. Limit cycles were noticed only after round 750, and the fallback started after round 4,000.

"500/3" is the geometric mean of the rounds over a set of cases, then the number that reached the run's limit, each counted as
twice that limit. Every figure is one run. Differences of 10% are noise, and single cases vary by a factor of 2.

## Causes

| Symptom | Cause | Change |
|---|---|---|
| Hinge loss stalls near 1e-6 | The model's grid followed the root of the error, but rounding costs this loss linearly | A damped job's grid follows the error |
| Unmixed rows take over 100 rounds | The model was 20 to 100 times worse than the constant one until damping began at round 60 | Divergence starts the damping |
| Limit cycles, and a latest model far from the best | The primal movement grows as `rho` falls, so `rho` stays too small | Divergence raises `rho` |
| 60 large columns | Means of 1.2 deviations add up to one direction, which limits `sigma` | Center them |
| Separable rows on 64 workers | The limit cycle rule and the fallback forced the full `sigma`, where 0.15 of it suffices | `sigma` only stops falling |

## Designs for damped rounds

A Numba prototype of the damped method ran 42 hinge cases with a limit of 5,000. Without momentum, a round is a step of ADMM.

| Design | Result |
|---|---|
| The previous damping | 1,264/3 |
| Extra passes over the rows that changed; all rows below have them | 1,084/4 |
| Also certify running averages of the weights and duals | 1,013/3 |
| Reflected Halpern iteration with restarts and a primal weight, as in PDLP | 1,273/3 |
| Dual momentum near 1 with short anchor steps, not tuned | 6,454/33 |
| Over-relax and damp both the anchor and each worker's share of `v`; all rows below do | 804/1 |
| `sigma` from the changed rows; `rho` too | 804/1; 784/1 |
| `sigma` from each worker's movement; per feature; `rho` per feature too | 836/1; 729/1; 620/1 |
| The best of 36 random settings of 12 constants | 679/0 |

The per-feature movements need another channel in every update, and were not built. On 18 of the cases, a periodic `rho` lost
(813 to 978 against 712), and its exponent did not matter.

In the product, relaxing the workers' shares needed two more numbers per feature, and did no better than the existing momenta
with only the anchor relaxed (654 against 655). It was dropped. Those runs had 14 hinge and 11 smooth cases, 9 of them with
2,000 features:

| Change, cumulative | Hinge | Smooth |
|---|---|---|
| The finer grid, and the dual movement from the columns only | 862 | 265 |
| Revisit the changed rows, for up to one pass | 722 | 261 |
| Over-relax the anchor by 1.4 | 655 | 245 |
| Instead hold the momenta at half of their value; the local one at 0.75 | 937/2; 2,450/9 | 250; 433/2 |

On new seeds, the previous code gave 885/1 and 254, and the merged design 573/0 and 252. Its CPU time for hinge loss fell from
76 s to 39 s. Removing one part at a time gave:

| Removed | Hinge | Smooth |
|---|---|---|
| Revisits | 773 | 246 |
| Over-relaxation | 619 | 286 |
| The larger gain of `rho` (0.45 instead of 0.3) | 612 | 238 |
| Divergence detection | 566 | 254 |

- The finer grid alone, in the relaxed variant, took six cases at 1e-7 from 1,439, 593, 473, over 3,000, 282 and 964 rounds to
  450, 323, 476, 668, 266 and 473.
- Well mixed click logs gain almost nothing, because they are damped only at their end: 223 to 215 for four hinge cases with
  250,000 rows on 100 workers. Revisits for a whole pass cost 14% more time there than for a quarter, and saved no round.
- Damping from round 150 instead of 250 cost two of those jobs 30% and 70%.
- Bug in an experiment: a batch of the pass loads its duals first. With a row twice in a batch, the step used a stale dual and
  stale limits, and the job diverged. Batches now end with each pass.

## Divergence

250,000 unmixed time-ordered rows on 100 workers:

| | Logistic, `l2*n` = 10; 1 | L1 logistic | Elastic net | Lasso | Hinge |
|---|---|---|---|---|---|
| Before | 138; 393 | 462 | over 600 | 591 | 171 |
| After, at 55ebf4c but with damping from round 150 | 67; 149 | 309 | 180 | 291 | 147 |
| At 08283ba | 69; 144 | 513 | 219 | 249 | 156 |

With 4 or 8 mixed blocks per worker, divergence detection changed none of 12 jobs. With 2, it shortened three of six. The three limit cycles of
[hard-inputs.md](hard-inputs.md) took 546, 562 and 68 rounds instead of 2,039, 1,781 and 1,455, so their rule was removed.

- With the momenta at 0.7, an early damped job rotated almost without decay (387 rounds against 140). Divergence now counts as
  a second stall.
- The mean loss as the signal was rejected on paper. A model that has drifted can have a small row residual, and `rho` would
  then rise without limit.
- No effect: also comparing the row residual with the smallest error so far. No gain: limiting the fall of `rho`.
- Bug, merged and found by the checker: outlier rows have a huge residual at any `rho`. Two logistic jobs with 1e15 in one class
  took 1,447 and over 1,500 rounds. Jobs with outliers now have no divergence detection, and those take 193 and 225.
- Not fixed: the latest model of an uncertified job with overlapping sentinels can reach an objective of 1e14 or more. The checker
  saw 0.573 for one such job at ef71354, probably because the old fallback held its anchor.
- Divergence detection kept lasso on prices without an intercept from reaching 1e20, but did not certify it.

## The fallback

The proximal point method held its anchor for thousands of rounds, because the row residual of hinge loss is linear in the
error. Diminishing anchor steps also have a proof, and that proof tolerates damping and changes of `rho` that fade.

- Wrong guess: let everything fade after `100 + t0/2` rounds without progress. That froze `rho` at a bad value, and false alarms
  cost up to three times the rounds. Now the fallback starts after `200 + t0` rounds, and fades after four times as many.
- With the full `sigma` in the whole fallback and while diverging, 12 L1 hinge cases on 32 workers gave 1,509/1, against 1,113/0.

## Repeated passes

With 60 large columns, row weights and 64 workers, hinge loss was slower with repeated passes than with one. With one pass in
damped rounds, five cases went from 3,058, 4,847, 3,599, 5,670 and over 10,000 rounds to 1,299, 1,988, 3,440, 4,189 and 3,255. The
cause was not established. The limit of 16 workers rests on one pair of runs (1,993 against 1,512).

The 16 cases of seed 90210 that include its five failures now certify within 5,620 rounds. They were used for these changes.
The sample of seed 271828 in `docs/convergence.md` and the reference problems ran at 5dcf788. The other worker counts ran at
55ebf4c, and the gap of 1e-7 at c6c0f51.

## What remains slow

- Lasso on `rcv1_small.vw` at 1e-6 on 32 workers takes 1,165 rounds, against 764 at f3d953b. The commit was not isolated.
- Separable rows of seed 31337 with both penalties and an intercept take 2,837 to 5,806 rounds on 4 to 32 workers. Before, they
  took 6,391 on 4, and over 8,000 on more. Without the fallback they take 3,473 to 7,812. Wrong guess: the choice between scaling the
  duals and `g*`.
- Centering took six hinge cases with 60 large columns from 3,218/1 to 1,767/1 (limit 5,000). L1-only cases then spend half of
  their rounds within three times the target. Holding less slack, or none, helped one and slowed others as much.
- L1-only hinge loss on 200 weighted rows and 400 workers had a gap of 3e-4 at round 2,000, and was uncertified at 3,000.

On the checker's table with partly overlapping sentinels, neither the old nor the new code ever improves on the constant
model. `rho` now reaches its lower limit of 1e-12 by round 300, after which the objective grows to 9e14. Before, `rho` was
still 7e-9 at round 1,500. Not fixed. A second reader checked steps 1 to 4 of the fallback's argument.
