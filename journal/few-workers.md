# A slow worker among eight

This changes the time limit of [tasks.md](tasks.md), and deletes the early move of [shares.md](shares.md#a-worker-that-becomes-slow).

## Where the time went

Eight pinned one-thread workers trained on 16M Criteo-like rows with `l2 = 40/n`, and another was five times slower in each round. The servers and coordinators shared those cores.
An undisturbed job has five rounds and takes 5.5 to 6 s. Release 0.4.0 took 7.3 to 10.4 s, always in five rounds, so **omitted rows cost no round here**. That is 1.4 to 1.6 times, and an earlier 2.4 did not repeat. A lasso took 2.0 times as long, with four to six more rounds.

| Round | Excess | Cause |
|---|---|---|
| Statistics | 0.3 to 0.5 s | Backup tasks, which take 0.25 s on an idle worker. In half of the jobs they started 0.3 s after the others had ended |
| Each of three passes | 0.25 to 0.6 s | The slow worker got its limit after two thirds had reported, and then needed 0.25 s to encode and push. Half of the passes closed without its report |
| The same, in half of the jobs | About 0.7 s in total | The early move took its rows after the statistics, and two more moves returned them |
| Last pass | 0.2 to 0.6 s | Backup tasks, which take 0.35 to 0.45 s for 0.11 s of steps |
| The round after a race | 0.1 to 0.15 s | The owner read the duals of its 5,000 blocks |
| First backup pass of an installation | 2 s | The servers compiled a kernel for the plain drifts. The warm-up now has it |

## Changes

| Change | Its own gain, from traces of two or three jobs |
|---|---|
| An owner whose rows are forecast at over 1.5 times the deadline gets the median as its limit, before any report. At most as many as may be raced get one | Those passes close after 0.85 to 1.05 s, as undisturbed ones do, instead of 1.05 to 1.45 s |
| No blocks move after the statistics. If they lack an owner's report, the first pass has backup tasks | No job with a rotating worker moves blocks. That pass takes 0.4 s longer than an undisturbed one, and the final gap is 2e-5 instead of 7e-5 |
| A worker's compute threads run at nice +3 | The longest gap between heartbeats in three jobs fell from 1.8 to 0.36 s |
| Duals are read in runs of blocks, into one array for each group | The owner's phase `load` fell from 0.08 to 0.15 s to 0.05 to 0.06 s |
| After two passes with less than half of an owner's work, the job's other passes have backup tasks | The lasso takes 10 and 10 rounds instead of 11 and 14, but each of those passes is 0.5 s longer |
| A task sums its squares during its pull | Not measurable here, where a pull takes 0.03 s. It can hide 0.1 to 0.15 s of a task with 625,000 rows |

The limit requires measured rows. The first version also cut off the previous round's slow worker at 29% of its rows, because it was still reading duals.

**The missing heartbeats were the kernel's scheduling**, not the GIL or the collector. While the process was stopped and continued every 20 ms, the main thread's run time stayed
constant for up to 1.7 s, and its time in the run queue grew. `SCHED_BATCH` for the compute threads left gaps of 1.5 s. Two small scripts with the same threads and signals did not reproduce it.
The cost is that a worker's pass gets a third of a contended core instead of half, also beside its own parsers, unless a control group separates them.

## Results

Seconds, alternating with 0.4.0 on eight cores of a machine whose other cores were busy. Equal jobs differ by 10% and more. The new code also has the other changes of this release.

| Job and fault | 0.4.0 | Now | Ratio to undisturbed, before and now |
|---|---|---|---|
| L2, undisturbed | 5.9, 5.8, 6.3 | 6.1, 5.7, 5.9 | |
| Rotating | 7.9, 8.4, 8.4 | 6.5, 6.3, 6.6 | 1.42, **1.12** |
| One slow | 8.1, 9.4, 7.2 | 7.2, 9.9, 6.6 | 1.38, 1.23 |
| One killed | 6.7, 6.3, 6.4 | 6.6, 6.2, 5.9 | 1.08, 1.06 |
| Two killed | 6.5, 6.8, 7.6 | 6.8, 6.7, 7.2 | 1.15, 1.16 |
| Warm, 10M rows, undisturbed | 1.7, 1.8, 1.8, 1.7 | 1.5, 1.4, 1.6, 1.4 | |
| Rotating | 2.4, 2.7, 2.6, 2.4 | 2.1, 2.3, 2.2, 2.2 | 1.42, **1.50** |
| One slow | 2.1, 2.6, 2.6, 2.3 | 2.1, 2.0, 2.2, 1.9 | 1.39, 1.41 |
| Two killed | 3.2, 3.3, 3.3, 3.2 | 2.0, 2.5, 2.1, 2.5 | 1.87, 1.57 |
| Lasso, undisturbed | 16.5, 15.8 | 14.6, 13.1 | |
| Rotating, before the limit of two partial passes | 30.5, 34.6 | 18.7, 25.0 | 2.02, **1.58** |
| One slow | 18.0, 16.9 | 16.2, 16.1 | 1.08, 1.17 |
| Two killed | 19.6 | 18.4 | 1.21, 1.33 |

With that limit, the rotating lasso took 25.2 and 22.1 s, while the statistics were a fifth slower, and without an undisturbed job beside it. So its gain in time is not established, only that in rounds.
**The lasso and the warm job miss the aim of 1.35**, because most of their rounds wait for backup tasks.

Two earlier series alternated only every three minutes, and gave 1.15 and 1.11 for the rotating L2 job. They had the other faults, with 0.4.0 first in each pair: a pause 5.9 and 6.7 s, and 6.4 and 6.9; replaced workers 7.9 and 8.1;
added ones 7.6 and 8.0; a killed server 6.3 and 6.2; a killed leader 8.0 and 7.2. Killed workers looked 4% to 29% slower there, and so did their rounds before the fault. The series above did not confirm that. The pause was not repeated.

## What a backup task costs

One worker ran each of its rounds as a backup task. The rows were 625,000 raw log rows in 4,566 blocks, with 940,000 features in 96 shards, and were in its cache.

| | Steps | Square sums | Numbering and sets | Opening blocks and duals | Pull, records, encoding, push | Total |
|---|---|---|---|---|---|---|
| Core-seconds, divided roughly by a profile | 0.20 | 0.10 | 0.12 | 0.20 | 0.12 | 0.74 |

The feature set, the model and the update took 1.0, 0.9 and 0.65 MB, and the duals 0.4 MB. **The rows take about 35 MB** at 57 bytes each, unless the worker has their spare copies. So the copies count, and the model does not:

- **Each worker now fetches its spare copies at its own speed**, and pauses for as long as its last batch took. Before, all waited for the slowest batch and then as long again. This has run only in the simulator.
- **Every worker that is free by the median is a candidate.** Holders were preferred only among the earliest ones. The table is from the [model of the costs](tail.md#a-model-with-the-measured-costs),
  with ten holders for each owner, which load nothing. Cells have the mean seconds of a pass, and the fraction of the tasks' rows that came from spare copies.

| Candidates are free by | 400 workers, 4 slow, 5 seeds | 64 workers, 3 slow, 30 seeds |
|---|---|---|
| Half a task after the earliest ten, as before | 14.0, 19% | 35.8, 40% |
| **The median** (chosen) | 14.0, 47% | 35.8, 46% |
| The median and a quarter of a task | 14.0, 55% | 36.8, 56% |
| The median and half of a task | 14.0, 61% | 36.9, 63% |

A task still costs over three times its steps. No part of that dominates, and the square sums and the numbering need the task's own rows.

## Rejected

| Option | Result |
|---|---|
| Backup tasks in every pass, and so one rule for all sizes | Each pass took 1.3 to 1.5 s instead of 0.85 to 1.05 s. The jobs took 7.8, 8.7 and 10.5 s under a profiler, the last with a compilation, and no round was saved. The lasso took 9 and 10 rounds |
| Pulling only the features that the worker lacks | Not built. It saves at most 0.9 of 38 MB, and would decode the worker's own, much larger model |
| Taking only the owner's remaining blocks | Not built. It saves a fifth of the tasks' rows, and a pass visits its tiles in random order |
| Keeping spare copies numbered | Not built. It doubles a worker's records, and the first job after an import has no copies |

A mistake in measuring: the new code first ran on data of 0.4.0. Its leader then computed the missing row sketches on six cores, which made an undisturbed job take 9 s.

## Tests

| Test | Change |
|---|---|
| `test_statistics_that_would_overrun_a_deadline_move_blocks_before_the_first_pass` | Now `test_first_pass_omits_no_row_and_blocks_move_only_if_it_confirms_slow_statistics`, with the same slowdowns. The blocks move one pass later, and that pass must have all rows |
| `test_only_a_very_slow_one_of_few_owners_is_overdue` | Now `test_very_slow_one_of_few_owners_gets_its_time_limit_before_any_report` |

## The cost of the threads' lower priority

Other programs on a worker's cores gain from nice +3 too. These are refreshes with one two-thread worker, one server and about 2 million features, on four cores:

| Seconds, in two alternating runs of two refreshes | 8e58e4e6 | With nice +3 | Without |
|---|---|---|---|
| Beside four busy loops | 3.95 to 4.46 | 4.97 to 5.35 | 4.38 to 4.63 |
| CPU time of the worker and the server there | 4.4 to 5.0 | 4.8 to 5.2 | 4.8 to 5.2 |

On free cores, with four threads and 5.2 million features, a refresh took 3.8 to 4.4 s at 8e58e4e6, and 3.9 to 4.2 s with nice +3. The worker used 3 to 7% more CPU time.
The priority stays, because it keeps a starved worker's heartbeats. Raising that of the event loop instead would need `CAP_SYS_NICE`.
