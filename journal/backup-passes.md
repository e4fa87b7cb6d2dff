# Forecasts, and backup tasks that take steps

This replaces the time limits of [tasks.md](tasks.md). From 16 owners on, it also replaces the early move of [shares.md](shares.md#a-worker-that-becomes-slow).

## Problem

In the [first run at the target size](target-size.md), half of the workers finished a steady pass at 19 s and 90% at 29 s. It closed at 36 to 45 s.

- Only the pass kernel obeyed the time limit. A slow worker decoded for 16 to 25 s, visited a fifth of its rows, and encoded for up to 20 s. The leader waited for that.
- Each pass omitted 10% to 13% of the rows. At that size, the columns of a pass that omits 5% of them leave an estimated gap of 2.6e-3, so it cannot certify.
- A worker that was late also pulled its next model late, and waited 8 to 16 s for it in the next attempt.

## Design

| Question | Decision | Replaces |
|---|---|---|
| Who is late? | Heartbeats carry the time of each stage, the fraction of the rows, and the recent speed. The leader forecasts each report from those and from the other owners' stages | Limits predicted from earlier passes, which a first pass lacked, and scans that interrupted themselves |
| When do others start? | Once backup tasks would end a fifth of the median before the forecast. Before two thirds have reported, they must gain 0.4 medians, and 2 s or a whole median. Without a forecast, at 1.5 times the median | |
| Who runs them? | Up to 16 of the workers that are expected to be free by the median, those with copies first. They run beside the worker's own task | Any 16, after their own task |
| How many? | An eighth of the running owners at once, or two. If more are late or lost, a pass that cannot end the job omits their rows | |
| Who is silent? | A worker without a heartbeat for a quarter of a round, and for a pass as estimated from the rows per thread. It keeps its blocks for a deadline, which is at least three such passes | 1.2 s, and an eviction after at most 10 s |
| Does a pass have them? | Yes. They divide the owner's fraction of each column, so the sum of the fractions stays 1. An owner's tasks count all together or not at all | A partial pass, and then an evaluation of all its rows |
| And the owner? | It is never interrupted, and wins if it reports first. Otherwise it stops between two shards, prefetches the next model, and reads the last link of the tasks' duals during the commit | Repeated scans, and prefixes of evaluations |
| A killed owner? | Its blocks move after the pass, preferably to the workers that have just run them | A load during the pass, of duals that the pass replaces |
| When does a share fall? | After two slow attempts, or four from 16 workers on. The statistics of a few blocks do not count | Two attempts |

With fewer than 16 owners, a backup pass took 1.5 s instead of 0.75 s, and omitting the rows 0.7 to 0.9 s and two more rounds. So there a pass
has backup tasks only if it may end the job, or follows two attempts without an owner's report. The others keep their time limit. `--method cocoa+` never has them, because its sigma is that of the owners.

The early move would move 7.5 GB at the target size for each worker that is slow for 30 s, so it was deleted. One slow worker of 8 then took 1.91 times as long (worst 2.11), and
1.35 times (1.51) with it. A rotating one took 1.67 (1.78) and 1.70 (2.19). So it remains below 16 owners.

## The momentum

The first version needed over 12 rounds instead of 5, with another of 3 workers replaced in each pass. A drift includes the momentum of the last change of `v`, and each worker
subtracts that of its own change. A backup task has none, and neither has its owner in the next pass. Only the frequent features have shifts that make up for that.

In process, with 600,000 rows, 128 frequent features and random workers replaced in each pass. Rounds until the true gap is below 1e-4, one run each:

| | L2, 2 of 16 | L2, 1 of 8 | L1, 2 of 16 |
|---|---|---|---|
| Undisturbed | 7 | 7 | 14 |
| The workers are absent | 9 | 12 | 17 |
| Backup tasks, which omit the drifts | 9 | 9 | 16 |
| Backup tasks, with drifts that lack the momentum (chosen) | 8 | 7 | 14 |

In an earlier series that counted one more round, the first case took 8 undisturbed, 23 with the full drifts, 22 and 13 if the others scaled up their changes for one or for both
sets of workers, 10 and 13 with 0.3 and 0.6 times the drifts, and 16 without any local momentum.
A server computes the plain drifts on the first request. A worker that has not asked for them in time omits the drifts.

## Mistakes

| Mistake | Effect | Change |
|---|---|---|
| Loading its backup tasks made a worker look slow | Five of 8 workers were replaced in one pass, which closed without their rows | Its forecast is ignored, and its deadline includes those tasks |
| A late backup task was divided into 16 again | After 7 of 24 workers were killed, 356 divisions took the leader's lease | It moves as a whole, its timeout counts the worker's other tasks, and at most about 32 start per tick |
| The first heartbeat of a pass gave a forecast | One or two needless races in each undisturbed round, on 24 workers that share 8 cores | Two heartbeats must agree, and most owners must have done half of their rows |
| A worker that had processed rows counted as present | Workers that reached no server kept their blocks for 1.58 deadlines, against a limit of 1.5 | Only one that is still processing rows does |

Workers that share cores still start about one needless race per round, after two thirds have reported. The owner wins it.

## The second run at the target size

It had the first version, and did not certify. Its complete passes reached a column term of 4.5e-4 in 4 passes instead of 6, but took 47 to 60 s with a median worker of 16 s.

| Observation | Cause | Change |
|---|---|---|
| Five healthy owners had forecasts of 70 to 1,400 s | The statistics encode their sums after the last row, which looked like a speed of 0 | The speed is that until the last row |
| 22 owners were raced in the statistics, and 263 of 362 tasks were cancelled | Loads stalled a worker's event loop for over 1.2 s, which made it late and started more loads | The longer silence, and the limit of races |
| A backup task took 6 to 25 s, of which its pass took 0.8 s | Without spare copies it loads for 2 to 11 s. Slow machines got up to three tasks, while fast ones were idle | The earliest free workers come first, and the measured times raise the threshold |
| After a change of leader, five live workers were evicted, and nothing was committed for 2 minutes | A stall of over 1 s times a heartbeat out, and the leader ignores them after two of those. Each reload made others stall | An eviction needs a whole deadline |

A measured round is no basis for these thresholds: a first round has none, and in a refresh the last one was the short statistics. These changes have run only in the simulator and on one machine.

## Results

`benchmarks.stragglers` with 10M rows, on 8 cores of a machine with a load average of 80 to 190 on the others. Ratios to the undisturbed job: the median, and the worst run.

| Workers and job | Undisturbed | One slow | Rotating | 30% killed | Replaced |
|---|---|---|---|---|---|
| 8, L2, three runs | 4.9 to 5.4 s | 1.35, 1.51 | 1.70, 2.19 | 1.21, 1.36 | 1.18, 1.33 |
| 8, warm, two runs | 2.5 s | 1.76, 1.87 | | 1.59, 1.68 | 1.33, 1.38 |
| 24, L2, two runs | 7.0 s | | 1.42, 1.49 | 1.35, 1.51 | |
| 100, L2, one run | 12.3 s | | 1.71 | 1.58 | |

The cells are from several commits of this design. The targets of 1.2 for one slow worker and of 1.35 for a rotating one are missed. Here a backup task costs three times its rows' share,
because it verifies, numbers and sums blocks of 300 rows, so 7 workers need 0.6 s for the 0.7 s of the eighth. The warm job now has two rounds instead of three, and both wait for backup tasks.
With more workers than cores, no worker is idle either. 400 workers were not run, because they need about 18 GB.

## Not built

- **Stealing from the end of the owner's blocks.** A worker that is 5 times slower encodes its partial update for as long as the others need for the whole round, so its part could not be used.
  For the others, decoding and encoding are 40% of a task, and do not shrink with the rows. From the times of the first run, it would end a pass at an estimated 22 s instead of 24.5 s.
  It also needs passes in block order, and fractions that sum to more than 1.
- **Fewer and larger tasks when many owners fail.** A task has about 0.2 core-seconds of fixed work here, and 0.6 s with 1,024 shards. But the spare copies are on 16 workers.
- **Interrupting the decoding of a model.** A slow worker has nearly finished it when it is replaced.

## Tests

| Test | Change |
|---|---|
| `test_interrupted_owner_repeats_its_scan_only_if_no_other_worker_can` | Scans are not interrupted. Now `test_late_owner_finishes_its_blocks_if_no_other_worker_has_the_memory` |
| The three tests of `require_evaluation_without_straggler` | They required that the straggler sends no complete report. It may now win the race, as in 2 of 50 seeds, so they require that backup tasks have started. Seeds and time limits are unchanged |
| `test_briefly_slow_worker_sends_a_partial_pass_and_keeps_its_blocks` | The worker's model is delayed, because no limit is predicted and a simulated thread runs at once |
| `test_statistics_that_would_overrun_a_deadline_move_blocks_before_the_first_pass` | It no longer requires an interrupted report |
| `test_late_statistics_of_a_warm_start_count_toward_a_smaller_share` | Withdrawn. Now `test_first_warm_pass_omits_no_row_of_a_slow_worker_whose_share_then_falls` |
| `test_lasting_differences_in_speed_are_equalized` | The slowest shares fall after 4 attempts instead of 2 |
| `test_time_limit_needs_two_thirds_and_spares_workers_that_queue` | Deleted with the predicted limit |
