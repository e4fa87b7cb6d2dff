# Error feedback for omitted slopes

## Problem

The slopes of a pass cancel only if every worker adds its own. Release 0.3.0 omitted a global fraction of the residual from `z`, reduced
the local momentum, and let a late worker add its slope twice as fast. An absent worker's momentum term still stayed in `v`, so a
different 30% absent in each round took a job from 5.7 rounds to 21. A suspension discarded the workers' last updates, with the same
effect, and the resulting damping never ended.

Figures are single runs of the product's solver in one process, on a loaded machine. Fractions interpolate the last two gaps. The tuning
jobs are logistic on 50 workers: **criteo** (that schema, 1M rows, `l2*n` = 40, 5.7 rounds) and **hour** (250,000 rows, `l2*n` = 10, 14.8).
The fault patterns are those of `benchmarks/fault_table.py`.

## Design

`solver/feedback.py` has the formulas. An undisturbed job keeps its weights bit for bit (compared for L2, lasso and hinge), because workers
get no shifts until something is omitted or moves.

| Where the state could be | Decision |
|---|---|
| On shards, for all features | Not built: shards would need each worker's `S_kj` and last update. All features gained little over 1,024: hinge 124 to 112, logistic L1 36 to 41, lasso equal |
| With each group's duals | Not built: an absent worker cannot write its part |
| In each manifest | Not built: 5 MB per round at 400 workers |
| In the leader's memory, by groups of blocks | Adopted. Losing it in four consecutive rounds cost hour no round |

A report grows by 8 kB, and after a disturbance a request by 4 kB and a manifest by 8 kB. At 400 workers the leader needs 6 to 11 ms more
per round, or 35 ms after a disturbance, and a worker 0.1 ms. `ShardStep.pending` lists its features, so an audit does not depend on how
they were selected. Steps of 0.3.0 with an `absent_fraction` replay bit for bit through the same kernel.

## Each change by itself

| Change | Rounds |
|---|---|
| The feedback, in place of the rules for the local momentum | criteo: median 7.2 to 6.1, 30% absent 21.1 to 8.1, 30% lost 10.7 to 7.1, four restarts 12.8 to 5.7. hour: 16.0 to 14.6, 32.5 to 21.9, 17.6 to 12.8, 22.8 to 14.7 |
| Recovery of the acceleration | 30% absent: hour 21.9 to 17.8, a lasso from over 130 to 67. That lasso at the median: 73 to 46 |
| No estimate of the mean for an interrupted worker | Ten L1 jobs at the median, geometric mean: 42 to 37, as in 0.3.0. The estimate over-relaxed the frequent features. Four of the ten were not used to choose this, and went from 37 to 39 |
| No faster slope for a late worker | Equal (6.1 and 6.0; 14.6 and 14.6), so that rule was deleted |

## Failures and wrong guesses

| Attempt | Result |
|---|---|
| Deleting `absent_fraction` for the other features | Equal or better with 1,024 features. With 64, which stands for a far larger job, hour took 36.6 rounds instead of 20.7. Kept |
| Deleting `change_scale` | Equal with 1,024 features. With 4, criteo took 7.6 instead of 5.5 after 30% left. Kept |
| Only the leader's state survives a suspension | With 64 features, 10.7 rounds instead of 5.7. So workers keep their last updates too |
| Recovery after every damping | Undisturbed on 100 workers: 68 to 111, 58 to 91, 207 to 113, 39 to 27, 47 to 43. No net gain, so it requires a recent omission |
| An interrupted worker visits its omitted rows first | criteo at the median 6.1 to 8.0; with constant speeds 12.6 to 13.7 |
| Feeding back the error of the estimated `S_kj` after a move | 0.1 to 0.7 more rounds when 30% are lost |
| Scaling the dual movement by the processed fraction | Hinge 124 to 137, others equal |
| A ridge of 0.05 to 0.6 in the mean | No gain over 0.3 |
| Less local momentum after an omission; -1 or 0 after the first pass; a slower fall of `rho_scale` | Each helped some L1 jobs and harmed others. -1 cost hour 3.7 rounds with 30% absent |

## Results on other seeds and data

`docs/convergence.md` has the table. Release 0.3.0's method took, for median, 30% absent, 30% lost and four restarts:

| Job | Undisturbed | Before | After |
|---|---|---|---|
| `l2*n` = 10, 100 workers, by region | 13 | 14, 23, 15, 16 | 13, 17, 12, 13 |
| `l2*n` = 100, by region | 7 | 8, 15, 9, 12 | 8, 12, 8, 7 |
| Logistic L1, by hour | 29 | 38, 51, 53, 32 | 34, 42, 29, 30 |
| Logistic L1, by advertiser | 48 | 41, 54, 51, 52 | **52, 85**, 38, 30 |
| Raw logs, 600,000 rows, 64 workers, 4 shards | 8 | 9, 14, 9, 13 | 9, 11, 9, 8 |
| 4 workers with 1M rows and two threads each, 3 shards | 6 | 12, 9, 10 | 8, 6, 6 |

On processes (4 pinned workers, 4M rows, two runs each, the new version first), with all audits passing:

| Scenario | Before: rounds; seconds | After |
|---|---|---|
| Undisturbed | 5, 5; 1.8, 1.8 | 5, 5; 1.8, 1.8 |
| A different worker five times slower in each round | 12, 7; 38.9, 5.7 | 6, 5; 6.2, 4.1 |
| One worker killed | 5, 6; 3.0, 2.9 | 5, 5; 2.7, 3.0 |
| Four suspensions of a job of 7 rounds | 21, 20; 15.7, 11.4 | 7, 7; 7.3, 10.0 |

## Targets that resisted

- **The lasso with 30% absent in every round** took 52 and 67 rounds on two seeds (undisturbed 34 and 39), and did not certify within 110 and 200 on
  two others. 0.3.0 failed on the first two, and took 71 on the third. `F` stays at a noise floor while `rho_scale` falls, until the cycle diverges. The last three rows of the failures did not cure that.
- **L1 at the median** takes as many rounds as before, up to 1.25 times the undisturbed job. One lasso by advertiser took over 90 instead of 62.
- **Jobs of 7 or 8 rounds with 30% absent** take 12, where the target is 1.5 times.
- **Workers that are always interrupted** at a fifth of their rows take up to 2.8 times the rounds, as before. Their rows are visited five times less often, so only moving blocks can help.
