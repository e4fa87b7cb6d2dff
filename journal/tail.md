# The tail of an attempt at the target size

This changes the forecasts and the limits of [backup-passes.md](backup-passes.md).

## Problem

In the [third run](target-size.md#run-3-a-quarter-of-the-rows-at-01fade1e), a refresh's statistics had a median of 2.2 s and closed at 11 s, and its pass had 17 s and 32 s.
The first guess was that backup tasks start too late and cost too much. The logs show other causes:

| Observation | Cause | Change |
|---|---|---|
| The pass's backup tasks had ended with the other owners, at 20 s. One more worker became slow at 9 s, and was never raced | A worker with a backup task was exempt, against a cascade | It is raced too. While it has such a task, a slowdown by up to 2 is not counted |
| That worker encoded for 14 s | Only rows showed progress. An overdue stage was expected to take as long again | Heartbeats have the rest of the encoding, from the recent shards. A stage without progress needs three times its delay |
| Three races in the statistics had 13 tasks each, of 9 blocks. Each took as long as an owner with 119 | The cost is per shard, and three tasks queued on each worker | A task has at least as much other work as its 1 ms per shard |
| The slow owner's race was the third | A late preparation did not lengthen the forecast of the other stages | It does, in proportion to the delay |
| One backup task ended 4 s after its twelve siblings | Its timeout was twice the longest one | 1.5 times the median of its owner's tasks, once half have ended |
| One machine needed 1.2 to 1.9 times the median in twelve full attempts in a row. Only then did its share fall, in a round of 59 s | Delays must add up to a deadline, and a move makes every receiver number its features again | [Moves between jobs](#moves-between-jobs) |

Forecasts also start after 2 s of rows instead of half of them, and start at most twice the limit of concurrent races in one attempt. A worker runs two backup tasks at a time, so that one loads while the other computes.

## A model with the measured costs

The simulator's jobs have no fixed costs, and local workers share their cores. `python -m tests.scheduling.fluid_cluster` therefore runs the real `TaskRunner` and `AttemptControl` against workers
that only consume virtual time. For this section, a pass took 13.6 s and the statistics 2.05 s on the median worker, machines differ with a sigma of 0.15, and a backup task of a sixteenth took 5.3 s on an idle worker.
Slow workers are 6 times slower, and are selected again at a random time. With the earlier rules, it gave what the run had shown. Seconds are the mean and the 90th percentile of 40 attempts, or of 12 in the last two rows:

| Workers | Statistics before | After | Pass before | After | The pass's extra work before | After |
|---|---|---|---|---|---|---|
| 64, none slow | 4.1, 4.9 | 4.1, 4.8 | 19.7, 21.9 | 19.7, 21.9 | 3% | 5% |
| 64, 3 slow | 8.3, 10.0 | 6.6, 7.1 | 28.1, 40.2 | 23.9, 29.0 | 20% | 29% |
| 16, 1 slow | 6.6, 7.8 | 6.1, 6.9 | 28.4, 43.1 | 22.7, 27.5 | 24% | 30% |
| 64, 3 slow, 16 killed | 30, 47 | 9.2, 13 | 70, 88 | 48, 61 | 97% | 112% |
| 64, 3 slow; a backup task stalls its worker by a further factor of 3 | 11.5, 18 | 10.2, 13 | 48, 57 | 51, 58 | 16% | 30% |

The last row is the second run's failure, and shows no cascade. 64 local workers on 8 cores raced 0 to 5 owners per round.

The changes came in this order, and the figures are the pass's with 3 slow workers of 64. No exemption, earlier forecasts and the estimates of overdue stages: 24.8, 31.7. The encoding's progress: 24.0, 29.0.
Measuring only those backup tasks that started on an idle worker lowered the worst pass of 16 workers from 34 to 29 s, because tasks beside a pass had raised the threshold to 13 s.
In the statistics, the fewer tasks and the earlier races were not measured separately. A required gain of 0.25 or 0.6 medians instead of 0.4 changed the mean by 0.1 s.

**The aim of the median plus 5% is out of reach of backup tasks.** The slowest of 64 healthy machines already needs 1.45 medians. Beyond that, a worker that becomes slow shortly before its end costs the detection and one whole backup task.

## Moves between jobs

With one machine in 16 at 1.6 times the median and one at 1.3, the model's pass takes 26.3 s, and 23.2 s once their shares follow their speeds. Within a job, that move costs about a round.
So at the end of a job with long passes, a speed follows all but one of the last five attempts. That ignores a slowdown of 30 s. Two seconds later, if the cluster is idle, workers get `MoveBlocks`:
they load the rows and duals, and number their features. If that fails or a job starts first, the next job loads what is missing.

## A preemption

If workers die between two attempts, the survivors load their blocks in batches of 256 MB. A slow survivor kept up to 15% of a share in its queue, which is 1.5 GB.
With the target's block table, links of 110 MB/s and three loaders that are 6 times slower, most had finished after 24 s, and the last after 53 s. Idle workers now take that queue, which gives 30 s.
An overdue batch is also repeated 2 s after two thirds have become idle, instead of 11 s.

## The fourth run

It had the changes above, on 16 workers with slower cores. Its statistics closed at 6.5 to 7.8 s. Its refreshes' passes had medians of 22 to 24 s, and closed at 29 to 36 s. No share changed, so no move between jobs has run at this size.

| Observation | Cause | Change |
|---|---|---|
| The statistics still had 13 tasks for one owner | It had 432 shards, and a task's fixed time was 2 s, not 0.4 | 3 ms per shard, up to 1.2 s, and at least two tasks |
| One helper that became slow was raced 10 s later, and another never | Its slowdown was divided by 2 for its backup task, and the required gain was 10 s | 1 is subtracted instead, and the early gain is 0.25 medians |
| Four workers were killed during the statistics, and evicted only by the pass, 9 s later | Only a failed call for its own task probed a worker | So do a failed backup task and an overdue heartbeat. The blocks then load beside the servers' step |
| That pass took 64 s, and repeated 31 backup tasks on timeouts | Each survivor had a queue of four. Repeating a task on a busy worker made that one's tasks late, until few workers were left | A timeout repeats a task only on an idle worker, and marks no worker as late |
| The same | Each killed owner was divided among all survivors, before the others were known | The leader waits a tenth of a pass, and gives each survivor two tasks |

Wrong guess: that backup tasks for all killed workers and a move before the pass take equally long. The tasks left an error in the frequent columns, so two more passes followed, and the rows were loaded again.

The model now has this run's costs: 18.7 s for a pass, and 9.1 s for a backup task of a sixteenth, of which 4.3 s load rows without spare copies. These changes have not run on separate machines yet.

| The model's pass | Before | After |
|---|---|---|
| 64 workers, none slow | 27.0, 29.5 | 26.8, 29.4 |
| 3 slow | 36.1, 43.2 | 36.0, 43.0 |
| 3 slow, and 16 killed in the pass | 69, 82 | 61, 73. With one task per survivor 69, 76, because a helper that becomes slow holds a third of an owner |

So the earlier races gain nothing on average. A cost of 5 instead of 3 owners for a race gave 37.0 and 59. What remains is a backup task's load, which spare copies would save.
They arrive at 27 MB/s per worker, because each batch waits for the slowest, and so need five idle minutes.

## A new leader

A worker omits its cached keys from a heartbeat to an address that it has already sent them to. A new leader at that address could assign blocks before the second heartbeat, and then moved all of that worker's.
That happened for 4 of 24 seeds of `test_new_leader_does_not_mistake_other_workers_for_the_previous_owners`. During the failover, a worker is now admitted only with its keys, and 40 seeds pass.

## Restored tests

| Test | Change in the scheduler |
|---|---|
| `test_certificate_never_waits_for_a_moderate_straggler`, for all 50 seeds | An evaluation's owner is late after at most twice the median, instead of 1.5 times plus 50 ms. The straggler can still win by chance, for an estimated 0.4% of the seeds instead of 4% |
| `test_first_warm_pass_omits_no_row_of_a_slow_worker_whose_share_then_falls`, by the second pass | A race in the statistics of a few blocks counts as a slow attempt, unless passes are long |
| `test_lasting_differences_in_speed_are_equalized`, after 2 attempts | Four are needed only if the rows also suggest a pass of at least 1 s |

## Eight workers

[The current figures](../docs/performance.md#slow-and-lost-nodes) still miss the aims for slow workers. In consecutive series of three runs on a loaded machine, a rotating slow worker cost 2.16 times with the earlier forecasts and 1.82 with the first version of these,
and a lasting one 1.40 and 1.36. The undisturbed jobs took 5.3 and 6.4 s in those series, so neither difference is established. 400 workers were not run, because they need about 18 GB.

## Not built

- **Measuring a worker's pauses directly**, with a thread that sleeps. It would expose a stopped or throttled process at once, and save about 2 s in the statistics, but no other kind of slow machine.
- **Starting a pass's backup tasks before the pass.** A race that starts at 4 s ends before its workers' own tasks, so an earlier one ends no attempt sooner.
- **Counting the slow owner's finished rows.** It encodes them for longer than backup tasks need for all.

The three [partial partitions](partial-partitions.md) were run once more at be955045, unchanged: 1.8, 4.0 and 2.5 s without a commit. The second still misses 3 s.
