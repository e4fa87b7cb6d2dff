# Slow hinge jobs and warm hinge starts

## Problem

Hinge loss on dozens of large columns, or on separable rows, took thousands of rounds and sometimes over 10,000. Seven of 264
cases missed 1e-7 in 6,000 rounds. A warm start on 400 workers took 58% to 65% of the cold rounds, against a target of half.

"500/1" is the geometric mean of the rounds over a set of cases, then the number that reached the run's limit, each counted as
twice that limit. Every figure is one run. Differences of 10% are noise, and single cases vary by a factor of 2.

## Which bound is slow

| Family | Slow side | Evidence |
|---|---|---|
| 60 large columns, 4 workers | dual | `P` was within 1e-4 at round 380, and the job certified at 1,376 |
| 150 large columns with row weights | both | `D` was still 0 at round 2,391, and `F` was 2e-4 |
| Separable rows | primal | `P` fell slowly while the norm of the weights grew |
| L1 only at 1e-7 | mostly primal | `F` rotated with periods of hundreds of rounds. In one case `rho` rose to its limit of 1e12 |

## A prototype of the damped rounds

A dense Numba copy, damped from round 1, with a limit of 6,000: 18 separable cases, and 17 L1-only cases at 1e-7.

| Change, alone | Separable | 1e-7 |
|---|---|---|
| none | 989/1 | 1,332/3 |
| certify a running average of the weights; of the duals; of both | 870/0; 959/1; 783/0 | 1,043/2; 1,310/3; 883/1 |
| **twice the attraction to the average** | 988/0 | 828/1 |
| damping `20/t`; `5/t` | 1,119/1; 1,248/4 | 911/1; 2,457/5 |
| gain of `rho` 0.2; 1 | 990/1; 1,271/4 | 896/1; 2,692/7 |
| **anchor momentum** 0.4; 0 | 855/0; 1,130/1 | 1,160/2; 1,493/4 |
| `sigma` without row weights; equal for all features | 937/1; 934/1 | 1,166/2; 1,397/4 |
| eight times the revisits | 969/0 | 1,250/3 |
| anchor step preconditioned by the Gram matrix of the rows near the kink | 327/0 | 1,063/6 |
| **a step along the weights**, with 0.03 of the Newton length; 0.3 | 308/0; 1,539/9 | not run; 1,205/3 |

- One direction gives all that the dense preconditioner gives on separable rows. On large columns, that preconditioner was
  unstable (1,017/1 for the large columns and 3,337/7 for all, against 843/0).
- On 12 large-column cases, knowing `P*` gave 727, and the projected duals 843. An exact feasibility test instead of the Dikin
  ellipsoid gained 2%.
- Averages were not built: more attraction gains as much, and needs no second model.
- A smoothed hinge was rejected on paper and never run. A width that costs under half of the target is about 0.01, and a row's
  step has a curvature of 10 to 100, so it would damp by 1e-3 per round or less. Per-feature `rho` was not tried again.

## In the product

| Change | Cases | Before | After |
|---|---|---|---|
| Projected duals alone | 36 tables with timestamps or sentinels | 126/0 | 84/0 |
| Projected duals and the radial step | 12 with 60 or 150 large columns | 1,637/1 | 542/0 |
| Radial step alone | 18 separable, hinge | 923/1 | 370/0 |
| Radial step alone | 28 smooth, 10 of them separable | 173/0 | 121/0 |
| Attraction 2; with momentum 0.3 too | 33 L1-only at 1e-7, limit 3,000 | 827/8 | 646/4; 545/2 |
| Both of those on smooth losses, not adopted | the 28 smooth | 121/0 | 128/0 |
| All three damping changes | 22 other hinge cases at 1e-4 | 223/0 | 229/0 |

50,000 rows with 60 large columns on 16 workers took 340 rounds before and 70 after. A round took 107, 97 and 117 ms of CPU before,
and 110, 104 and 70 after, on a loaded machine.

### The radial step

- A curvature from the number of changed rows and their mean norm gave limit cycles on sparse rows. The secant bound needs
  no new sum from the workers.
- That bound was too low with 5,000 features and 30 nonzero weights: 560 rounds became about 2,900. Raising the estimate by 1.1 at
  each change of sign gave 878. Factors of 1.3 and 2 lost separable cases (424/1 and 610/2, against 326/0).
- With the step off in the whole fallback, one separable case took 2,864 rounds, against about 500.
- A test of unmixed logistic rows failed until the step was off while a job diverges. Twelve similar jobs showed no systematic loss.

### Projected duals

- The smooth losses keep the Cauchy-Schwarz bound, and so do hinge jobs with more than 64 ordinary columns. Those are not faster.
- Degenerate tables have too few free duals. The shrinkage of `max_dual_scale` fixed four such jobs. A second Gram matrix with
  the old weights helped none. The intercept's repair, once it is cheap, fixed another (over 2,000 rounds to 195).
- Without a feature residual, the controller kept `rho` near 0.2 of its first value on 150 columns and started the fallback. On
  eight cases: none 1,154/2 (limit 1,800), the ordinary columns' residual 1,444/3 (1,800), `3 * sum |r_j w_j|` 1,416/2 (2,500),
  and **the product of the norms** 1,066/1 (2,500). Four times that product gave 1,480/3 (1,800).
- Bug, on main for 15 minutes: that product grows with a diverging model and lowered `rho`. A job with constant columns and no
  intercept reached 1e30. The safeguard had an older hole: it took the falling `rho` for progress. Both are fixed.
- Bug, found by the checker: the bound depends on the order of summation by up to 5e-7 of the gap, which an audit rejected.
  The choice of columns has thresholds, so the bound can also jump. The checker saw that once in about 1,600 jobs,
  by 0.3, in an uncertified round. Not fixed.

## Warm starts: the target is still missed

2M rows on 400 workers. Seeds 1, 2 and 5003 take 50.7, 61.8 and 58.3 rounds (interpolated), and their first windows 86 to 90.
Counts above 55 are mostly extrapolated from the gap at round 55. Only the bold row was adopted.

| Attempt | Rounds |
|---|---|
| An evolution strategy on 23 constants, 72 runs | no trend |
| The full scale offset, a smaller `rho`, and ten variants of momenta, frictions and finishing | 50 to 87 |
| An offset that grows to 2 to 6 times the cold one | unstable from about round 50 |
| A decaying `hessian_share`, a first `rho` 4 times larger, or shorter first dual steps | 50 to 59 |
| Four fixed schedules of `rho`, one of which alternates between the two bounds | 52 to 64 |
| The schedules of a cold job's tail: damping of rare features from step 3, no ramp of the momenta | 52, 55 (seeds 2 and 5003) |
| **That damping alone, `min(0.2, 6/t)`**; six variants | 43.5, 52.7, 54.8; 42 to 59 |
| The damped mode from step 10; revisits from step 6 | 75 to 76; over 120 |

At round 36 of seed 2, new features hold 3% of `R`, and features with over 10,000 rows 65%. New rows change their duals hardly more
often than old ones (1.9% against 1.4%). Averaging 8 dual points gains at most 3e-5 of a gap of 2e-4. So the tail is not specific
to the warm start: it is the cold job's tail, about 25 to 35 rounds earlier. A faster tail would shorten both, and the ratio reaches a
half only if the warm job takes no more rounds than that lead.

On 8 workers, the adopted damping took six seeds from 15.7, 14.2, 14.5, 13.0, 15.4 and 15.3 rounds to 15.7, 13.5, 14.2, 12.8, 15.1
and 14.0. Their first windows took 28.5 to 30.9, so two still miss. Five other changes gained nothing.

## Final figures, at c3717ab

- Seed 424242: 164 of the 288 hinge cases of the three slow families ran, in random order until a deadline, and each that had
  started ran to its end. All certified, within 3,702 rounds. The old code did not run on this seed.
- Seed 424243 at 1e-7: 263 of 264 certify within 6,000 rounds.
- Seeds 8001 to 8003 on 400 workers: warm 50, 60 and 43 rounds, against 93, 88 and 90 cold. One meets the target.
- The cold first window of seed 1 takes 89.8 rounds before and after.
