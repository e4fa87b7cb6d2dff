# Tasks, and one deadline for an attempt

This replaces the rules of [scheduling.md](scheduling.md) for what happens inside an attempt.
[backup-passes.md](backup-passes.md) has since replaced its predicted limits and interrupted scans, and lets backup tasks take steps.

## Problem

With a different worker of 8 five times slower in each round, a job took 3.1 to 8.4 times as long. A trace of that state (49 s against 8.6) shows why.
A scan needed every row, and the only way to get them was to move the slow worker's blocks: a load of 2.3 to 5.6 s, a second attempt, and a second
straggler in that attempt. A pass waited a whole further round for a report. There were three mechanisms for leftover rows:
lent blocks, statistics that were committed in parts, and evaluations of owned blocks.

## Design

**A late owner is raced.** Its missing blocks go to up to 16 other owners as backup tasks, each a `RunTask` in a temporary `RowStore`. Ownership does not change.
A late or failed backup task is divided again by the same rule, and blocks without an owner are treated like a late owner's. So the statistics
always take one round. If no other worker can run a task, for example without the memory, an interrupted owner repeats its scan without a limit.

A task has blocks of only one owner, and a divided task's parts are subsets of it. So two results are either disjoint or nested, and one rule serves both scans:
**a result replaces those that it contains, and any other overlap excludes it.** The owner's late report therefore still ends the race.

[exchange-formats.md](exchange-formats.md#4-duals-and-tasks) had decided on more. These parts were not needed:

| Part | Why not |
|---|---|
| Row sums per block | Nested results need only their totals. The statistics could not have used them anyway |
| Partial statistics of the slow worker | They are a fifth of its rows, and it would encode and send them five times slower. An evaluation keeps its first blocks, which cost nothing to send |
| Evaluating the rows that an interrupted pass has not visited | Only every fifth model, and a probably certified one, needs them |
| A numeric `task_index` on the servers | A task's id is a string, which for an owner is its node id, so manifests keep their format |

**The deadline** is the time at which waiting has cost as much as the loss of the pending workers would: `median * (1 + 1.5 * pending / finished)`.
The 1.5 is about what absent rows cost in rounds ([error-feedback.md](error-feedback.md)). Two workers wait 2.5 times the faster one, 8 wait 1.21 times the median for the last, and 400 wait 1.08 for 5%.
The median is multiplied by the largest pending worker's rows relative to the median, so a worker is not cut off for having more rows.

In process, with lognormal times (sigma 0.2), 40 workers and 200,000 rows. Rounds for hour and region, one run each:

| Rule | Time, in medians | Omitted rows | `l2*n` = 10 | `l2*n` = 100 | `l1*n` = 4 | The same with 5% five times slower |
|---|---|---|---|---|---|---|
| Wait for all | 1.34 on 8 workers, 1.82 on 400 | 0 | 12, 12 | 8, 6 | 26, 33 | |
| Close at the median | 1 | About 7% | 12, 12 | 8, 7 | 29, 35 | 12, 13; 9, 7; 39, 36 |
| The deadline | 1.23 to 1.24 | 0.9% to 1.3% | 12, 12 | 8, 7 | 27, 33 | 12, 12; 9, 7; 29, 35 |

A factor of 1 or 2 instead of 1.5 closes at 1.21 or 1.27.

A scan must not lose a nearly complete result. So its limit is twice the median, which only a worker that lags by a fifth of that time obeys at once.
Its reply starts the backup tasks at about the median time. A silent worker gets them at 1.5 times the median.

## Each change by itself

8 pinned workers, 16M rows, `benchmarks.stragglers`. The machine had a load average of 25 to 70, and undisturbed jobs took 10.6 to 13.4 s. These are single traces.

| Change | Effect |
|---|---|
| Backup tasks | The statistics take 1.3 times the median worker, and the last evaluation 1.6 to 1.8 times, with no move |
| 128 clock checks per pass instead of 32 | A slow worker overran its limit by 1.5 kernel calls, which is 0.23 passes, and missed the first pass in two of three jobs. The gain was not timed alone |
| An evaluation keeps the duals that the pass has staged | The interrupted owner had read its whole chain again, for 0.67 s |
| A worker that lags stops at a third of the limit instead of half | An attempt with a slow worker took 1.3 times the median pass. It now takes 1.1 to 1.3 times, against 1.15 undisturbed |
| A very slow worker estimates its part of a warm start's metric | Its scan of all rows had made that pass take 5.3 s instead of 3.0 |
| An evaluation starts with 0.75 times the limit of a pass | In the simulator, 3 of 18 evaluations used the report of a worker that was 25 times slower. With the whole limit it was up to 1 of 50, and now none of 50 |

## Wrong guesses

- **That partial work matters.** In process (8 workers, 3.2M rows, `l2*n` = 10), the gap after four passes is 4.0e-5 undisturbed. With a different worker at 25%, 15%, 3% or 0% of its rows
  in each, it is 7.8e-5, 8.9e-5, 1.0e-4 and 9.9e-5. The next pass only reaches 5.9e-5 to 7.8e-5. So the job takes either no more rounds or two, depending on its margin.
  Feedback for all 40,000 features instead of 1,024 gives 6.9e-5. A partial report is mainly a measurement of the worker's speed.
- **That a worker which keeps missing passes needs a longer wait.** Doubling it after each miss was built, but the eviction after a deadline always came first. It was deleted.
- **That all leftover rows of a pass should go to others at once.** On 400 workers, 13% are interrupted near their end, which would start 800 tasks. Only a worker below half of its rows gets them at once.
- **That a backup task costs its scan and 120 ns per row.** For 285,000 rows, an evaluation took 0.11 s, the numbering and the model 0.08 to 0.16 s, and the duals 0.15 to 0.3 s. They have a link per round,
  and whole chunks of 131,072 rows. Decoding five links alone takes 0.06 s.
- An interrupted owner has no phase `push`, which crashed the job's measurements. 150 seeds of the simulator missed it, because a simulated thread runs at once, so that a later limit rarely interrupts it. A scripted test now does.

## Results

The same cluster at 79eaa709 (warm: 6f18fd4c), with all nodes on the workers' 8 cores and a load average of 28 to 72 on the others. Three runs each, alternating with undisturbed ones. The penalty is `10/n`.

| Job and fault | Undisturbed: seconds (rounds) | Seconds (rounds) | Ratio of the medians | Worst | Target |
|---|---|---|---|---|---|
| L2, another worker slow in each round | 7.4, 7.3, 6.5 (5, 6, 5) | 11.5, 10.0, 10.0 (7, 7, 7) | **1.38** | 1.58 | 1.35 |
| L1, the same | 16.5, 16.4, 16.6 (10) | 24.7, 21.1, 21.5 (14, 12, 13) | 1.30 | 1.50 | 1.35 |
| Warm, the same, with audits | 4.4, 4.1, 4.5 (3) | 5.4, 5.3, 5.5 (3) | 1.23 | 1.24 | 1.35 |
| L2, the leader is killed | As in the first row | 7.9, 7.9, 8.7 (5) | 1.08 | 1.19 | 1.25 |
| L2, a server is killed | As in the first row | 6.5, 7.0, 6.7 (5) | 0.92 | 0.96 | 1.15 |

Equal jobs differ by about 10%, so the last two rows only show that the targets are met. Nothing was changed for them. Two earlier series gave 1.52 for L2, one while a bug moved blocks
at each job's start, which also gave 1.35 for the leader and for the warm job. With `40/n`, one L2 job took no further round, and 1.29 times as long.

A pass with a slow worker now takes as long as one without. What remains is two more rounds, the first pass, the evaluation of every fifth model, and the slow worker's load before the statistics.
48 undisturbed workers on 8 cores started no backup task and missed no report in four jobs. Larger clusters were not run for this design.

## Not tried

- Backup tasks that take steps. They are the only way to the ideal of 1.11, because omitted rows are one pass behind. They would need their own square sums and error feedback, at an estimated 1.3 times each round.
- Progress in heartbeats. It would give the median within the first pass, which has no predicted limit and takes 1.4 to 1.8 times the median.
- After interrupted statistics, a new owner lacks the square sums of its other rows, and scans them in its first pass. The benchmark does not show that, because its workers keep them from an earlier job.

## Tests

`test_certificate_does_not_wait_for_a_straggler`, `test_certificate_never_waits_for_a_moderate_straggler` and `test_certificate_does_not_wait_beyond_the_time_limit` moved to `test_tasks.py`,
with their seeds and slowdowns. They required an interrupted report and a second attempt, as evidence that the leader had not waited. They now require that no complete report of the straggler is used,
that there is one attempt, and, which is new, that the evaluation is at most 1.3 rounds longer than without the straggler.
`test_final_limit_interrupts_only_the_slowest_fifth` became the tests of `test_deadlines.py`.

The moderate straggler's durations are uniform from 0, so by chance it can finish within its limit, before any backup task could. That fails the test although nobody has waited.
The estimated probability is 0.25% per seed, and any change of the messages draws new durations.
