# A budget for backup tasks

## Questions for a small cluster

On 400 workers with four slow ones, up to 89 owners were raced in a pass, and the median pull took 8 to 12 s. Local workers share their cores and have no links, so one machine cannot show:

1. Does the tail shrink without backup tasks, and does the pull?
2. What do a server, a worker and the leader do during that pull, and during the statistics' step?

The smallest cluster with the true load of each worker and link has 48 of the 400 workers on 12 four-core machines, and 8 of the 64 servers.

## The small cluster

One run of 0.5.0 before these changes, with one worker at a fifth of its speed. It took 13 core-hours. Backup tasks were off in the second and fourth refresh.

| A refresh's pass | Median owner | 90% | Closed | Raced owners | The job's sent GB | Its core-seconds |
|---|---|---|---|---|---|---|
| With backup tasks | 11.1, 11.5 | 12.5, 13.6 | 15.9, 13.3, 14.5 | 4, 4, 7 | 5.9, 6.1, 8.1 | 553, 537, 621 |
| Without | 8.1, 8.8 | 11.0, 12.4 | 13.5, 17.4 | 0 | 4.1, 4.1 | 448, 468 |

So backup tasks gained nothing on average, and the median pull took 3.5 to 4.5 s with them and 2.9 to 3.4 s without. The cascade of 400 workers did not occur, because eight servers answer all workers at about the same time.

- **The last owners were on three slower machines**, whose steps took 6 to 8 s in every attempt, against 4.5 s on the median one and 3 s on the fastest. Four refreshes later, most of them still had their full share.
  Backup tasks had doubled the fast workers' times, and the wait for the servers was part of each time, so the leader saw differences of 20% instead of 60%.
- **The slow worker got backup tasks**, because its small share ended early. Each had to be repeated.
- The profiles of the second question were useless: their format kept an idle thread in its last sampled frame.

## The cascade on 400 workers

Its log has 50 races within 0.2 s, at 12.6 s, each with a forecast of 56 s. That forecast follows from a typical preparation of about 5.5 s, although the median pull took 11.8 s.
The typical times came from the first 10% of the reports, which are those of the owners that the servers had answered first. Every owner that was still pulling was then overdue, and assumed to be slow in all stages.

[The model](tail.md#a-model-with-the-measured-costs) now has links that four workers share, servers with a total rate, machines that differ, and speeds that fluctuate.
If the machines' parts of that rate differ with a sigma of 0.35, nothing happens, which is why the thresholds had looked safe. With 1.0 it shows the cascade, though a worse one than the run's 42 s and 82 races.

## Options

Mean seconds of an attempt, and its extra work. 400 workers have 4 slow ones and 6 seeds, and 64 have 3 slow ones and 24 to 36 seeds. Rows 3 to 5 each add to the previous one.

| Rules | 400, congested | 400, pull of 3 s | 64, pass | 64, none slow | 64, statistics |
|---|---|---|---|---|---|
| Before | 67.7, 66% | 13.0, 17% | 37.8, 35% | 29.0, 15% | 6.9 |
| No backup tasks | 34.1 | 25.4 | 50.6 | 30.2 | 12.3 |
| Typical times from all measured owners | 67.5, 66% | 13.4, 14% | 37.5, 34% | 29.2, 15% | 7.0 |
| No preparation is overdue while more than an eighth of the owners prepare | 32.1, 20% | 13.3, 14% | 37.1, 32% | 29.0, 14% | 8.1 |
| Helpers by their speed | 29.6, 17% | 13.1, 14% | 37.0, 32% | 28.5, 13% | 7.6 |
| That, with a strict budget of 15% | 29.7, 14% | 13.1, 14% | **46.0**, 18% | 28.5, 13% | 7.6 |
| **That, with a gain that rises by the extra work so far** (chosen) | 29.2, 17% | 13.3, 11% | 36.7, 31% | 28.4, 11% | 7.4 |
| The same, with twice that rise | 28.6, 15% | 13.9, 10% | 37.4, 29% | 29.3, 9% | 7.5 |

The last two also take the end of the wait from the owners' own times instead of the leader's, which had been a heartbeat late.

**A strict budget does not hold for the target size.** Three slow owners of 64 use all of it, at three times their rows' share. Others become slow in two of three passes, and the attempt then waits for them.
Only cheaper tasks can lower that 31%.

Wrong guess: that the typical times of the fastest owners were the cause. Correcting them changed nothing, because the pulls' ends are spread so widely that many owners are far beyond any median.

A second wrong guess: that the count of waiting owners needs no measurement on the worker. It also excused a slow worker that was numbering its features, which cost the statistics 0.5 s.
A model tester showed that an existing test then passed only with the new model, by 3.95 against a limit of 4. Heartbeats now have the time that a task has waited for shards, and only that is excused: 7.1 s instead of 7.5,
with the other columns unchanged. Excusing a quarter or three eighths of the owners instead gave 7.4 and 7.2, and the latter brought the cascade back. An owner that waits alone, as behind a bad link, is still raced.
This last change has not run on separate machines.

## Fewer tasks for each owner

A task's fixed cost is about 3 s at the target size, so further helpers mostly add work. With the chosen rules, and 64 seeds for 64 workers:

| Tasks | 400, congested | 400, pull of 3 s | 64, pass | 64, none slow | 16, one slow |
|---|---|---|---|---|---|
| 32 | | 13.5, 14% | 39.7, 52% | 29.6, 20% | |
| 16, as before | 29.2, 17% | 13.3, 11% | 37.4, 30% | 28.4, 11% | 31.7, 29% |
| 11 | 24.8, 11% | 13.9, 9% | 37.3, 22% | 29.1, 7% | 31.9, 28% |
| 8 | 24.0, 6% | 13.9, 7% | 38.2, 17% | 29.0, 3% | 31.8, 25% |
| 6 | 22.7, 3% | 14.1, 5% | 41.0, 14% | 29.5, 1% | 33.3, 22% |

The limit is now 10. I had expected more tasks to help, because a late slowdown finds most workers idle.

## Starting a race later

At [the target size](target-size.md#run-6-the-target-size-at-2d27d530), five or six owners were raced 5 to 9 s into a pass of 22 s, although three were slow. The others had pulled for 2 s longer than most, which looks the same at that time.
A task cannot end before its worker's own, so a race now waits until twice a task's estimate before the median's end. By then a healthy owner has shown its speed, and a slow one may have recovered.

| Start before the median's end | That run's costs, 38 seeds | Cheaper tasks, 48 seeds | 400, pull of 3 s |
|---|---|---|---|
| No backup tasks | 56.8 | 52.7 | 25.4 |
| At once | 46.8, 30% | 40.0, 22% | 13.9, 8% |
| **2 tasks** | 44.6, 27% | 38.6, 20% | |
| 1.5 tasks | 43.4, 22% | 37.7, 17% | 13.9, 8% |
| 1 task | | 39.9, 15% | 13.7, 7% |
| 0.6 tasks | | 42.4, 14% | 13.9, 6% |

A later start exposes the task's load. 1.5 is better in this table, but real tasks took over twice their estimate, and it exceeded the limit of an existing test of the model for one of ten seeds.
On that test's shorter pass, neither changes the mean, and 5 of 72 seeds exceed its limit instead of 3. A higher estimate of a task, or a higher price of extra work, gained nothing.
**This rule has not run at the target size.**

## Shares

A speed is now that of the rows alone, and for a worker with a backup task that before this task. Rules and thresholds for [moves between jobs](tail.md#moves-between-jobs) are unchanged.
