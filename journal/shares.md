# Shares, evictions and spare copies

This replaces the rules of [scheduling.md](scheduling.md) for what happens between attempts. [tasks.md](tasks.md) covers what happens within one.

## Problem

With 8 workers and 16M rows, release 0.3.0 took 1.3 to 1.4 times as long with one worker 5x slower, 1.4 to 1.6 with one killed, 1.5 to 1.75 with two,
and 1.9 to 2.9 if one was replaced every two rounds. Eviction needed two failed calls, so a dead worker's rows missed two passes. One bad attempt removed a
share, and a worker without rows could not show that it had recovered. Probes, suspensions and the accounting of move costs all existed to limit that damage,
and together they once left a live worker out of five jobs.

## Design

| Question | Decision | Replaces |
|---|---|---|
| Is it dead? | A failed call is followed by `GetIdentity`. If that is refused, the worker is evicted and its blocks load during the round | Two failed attempts |
| Is it only delayed? | It keeps its blocks for a deadline. Without heartbeats the limit is also 10 s, because a deadline at the target size is about a minute | Half a deadline, or 4 s |
| Is it slow? | Consecutive delays must add up to a deadline, and one counts for at most half. That is 2 attempts at 5x, 4 at 2x and 14 at 1.25x | Medians, standard errors, load times, and one missed attempt |
| How many rows? | As many as it finishes in the median time, after its fixed work. At least 0.05 and three blocks, so each attempt measures it | No rows, and probes |
| When do blocks move? | Whenever a worker is 15% and a block from its quota. The hysteresis is in the speed alone | Accumulated imbalance against 2 or 10 rounds |
| Who is left out? | Only a worker that failed or was evicted twice, and never beyond the job | Suspensions after every eviction |
| What does a worker have? | Its heartbeats list the keys, when they change and for each new leader | Nothing was known after a restart |
| Spare copies | One per block, on up to 16 others, fetched while no job runs, or one batch a minute otherwise | |

An RPC for the cached keys was built first and removed: a plan is made as soon as a worker is admitted, so it would have had to wait for the reply.

Spare copies are not fetched during a job, because that costs an estimated third of a pass. The first job after an import therefore has none.
In the assignment alone, 95% of one lost worker's blocks of 8 go to their spare copies, 80% for two, and 65% for 16 of 64 (the tests' lower bounds).

## Thresholds

| Mechanism | Rule |
|---|---|
| Share | In proportion to the worker's speed, from 0.05 to 1.3 times the median. It changes once the delays of at least two consecutive attempts add up to a deadline, and an attempt without a report suggests the minimum. It falls to the minimum at once if others have finished its statistics, and its partial report extrapolates to over four times the median and a delay of 1 s. An added worker gets its share at once, and the owners keep working until it has loaded it |
| Late workers | Once two thirds have reported, the others get the median time multiplied by `1 + 1.5 * pending / finished`, and more if they have more rows. The previous passes give a first limit. A pass then takes their partial work, and closes without it after that margin again, and after at least 0.5 s. In a scan, backup tasks start at 1.5 times the median, or when an owner fails or finds itself over twice as slow |
| Round deadline | Three median rounds plus the time to reload 30% of the rows; at least 1 s, and at least twice the minimum time of an absence |
| Absence | No heartbeat for half a deadline, or for 4 s. The minimum is three heartbeat intervals (0.45 s up to 75 nodes, 3 s from 500), and more when all heartbeats are late |
| Eviction | At once if a worker refuses a connection, or after two failed calls in a row. Otherwise after a deadline without a report, or without a heartbeat (then at most 10 s). After a failure or a second eviction, it returns after 1 to 16 deadlines, or with the next job |
| Repeated errors | After five internal errors, a worker gets no blocks until the next commit. The job fails if that holds for most workers |

## Which blocks move

Duals are stored in chunks of 131,072 consecutive rows of one owner, and a block of this benchmark has about 330 rows. A receiver of a stripe thus reads every chunk.
Consecutive ranges avoid that, but make the samples of the partitions unequal.

| Tried | Result |
|---|---|
| Ranges for every small move | After 100 random changes of all shares, the error per partition was 2.5 blocks of 10, against under 2 with stripes and 3 for a random sample. It would also have given whole new partitions to single workers |
| Ranges only if the giver loses most of its blocks | Under 2 again. A survivor reads the duals in 0.06 to 0.09 s |
| Stripes for an added worker, which numbers its features in its first attempt | It read duals for 1.5 s, numbered for 1.2 s, and completed a quarter of its rows. That round took 3.3 s instead of 1.7 |
| One range from each owner, loaded in one batch and numbered in the background (chosen) | The round took 2.1 s instead of 1.6. A replacement takes the lost worker's blocks instead, which restores the stripes |

The two halves of the last row were not timed separately. Reading the duals in the background, and only the last link in the attempt, was not built: it needs a second
round of waiting. A worker that already has rows cannot prepare in the background, so its share grows by at most 0.45 per attempt. That limit is calculated, not measured.

## Results

At commit 79eaa70, the median and the worst of three runs, relative to the undisturbed job:

| | L2, 26M rows | L1, 8M rows | Warm, 26M rows |
|---|---|---|---|
| Undisturbed | 9.7 s, 5 rounds | 9.9 s, 12 rounds | 4.4 s, 2 or 3 rounds |
| A different worker 5x slower in each round | 1.44, 1.66 | 1.45, 2.17 | 1.75, 2.10 |
| One worker 5x slower from the job's start | 1.57, 2.11 | 1.27, 1.39 | 2.40, 3.74 |
| The same, since the previous job | 0.98, 1.15 | | |
| One worker killed | 1.15, 1.43 | | 1.63, 2.55 |
| One gets SIGTERM | 1.09, 1.32 | | |
| Two killed | 1.19, 1.22 | 1.16, 1.31 | 1.85, 1.85 |
| One replaced by an empty one every 2 rounds | 1.15, 1.48 | 1.35, 1.55 | 1.80, 1.83 |
| Two start in round 3 | 1.17, 1.24 | | |
| A server killed | 0.75, 0.90 | | |
| The leader killed | 0.93, 1.13 | | |

Seconds (rounds) of those runs:

| Scenario | L2 | L1 | Warm |
|---|---|---|---|
| Undisturbed | 9.1, 9.7, 10.6 (5) | 9.5, 9.9, 10.4 (12) | 5.7, 4.4, 4.0 (3, 2, 2) |
| One slow | 14.6, 20.5, 15.2 (7, 8, 7) | 12.0, 12.5, 13.7 (12, 12, 13) | 9.3, 16.3, 10.4 (4, 6, 4) |
| One killed | 13.9, 11.1, 10.4 (5) | | 11.1, 7.1, 6.8 (3) |
| Two killed | 11.9, 11.6, 11.0 (5) | 11.4, 12.9, 11.0 (12) | 8.0, 8.0, 7.6 (3) |
| Replaced | 10.4, 11.2, 14.4 (5, 5, 6) | 13.3, 15.2, 12.4 (12) | 6.1, 7.9, 8.0 (3) |
| Server killed; leader killed | 7.2, 8.7, 7.3; 8.3, 11.0, 9.0 (5) | | |
| 0.3.0, undisturbed | 5.2, 5.5, 5.5 (5) | 7.0, 7.2, 6.5 (12, 12, 11) | |

Three clusters shared 32 virtual cores, and for 0.3.0 two. The jobs with a killed server ran last, and were faster than the undisturbed ones, so the baseline is
probably up to a third too long and the ratios are too favourable. The difference from 0.3.0 includes that and the new row engine. This design's own effect on an undisturbed job
was not isolated. The leader's planning of a job on 160,000 retained blocks takes 0.22 s instead of 0.15; with 64-bit indices of the copies it took 0.48.

On a loaded machine, with 4M rows and unpinned workers, 100 workers took 0.99 (one slow), 1.18 (30% killed), 1.29 (replaced) and 0.95 (SIGTERM) times as long,
in two runs each, and with 8 rounds or fewer. 200 workers certified each of the first three in 8 rounds, in times that the noise dominated. Only lost workers were evicted.
400 workers would have needed about 18 GB, and were not run.

## Targets that were missed

The first two describe 79eaa70. [A later section](#a-worker-that-becomes-slow) has their changes.

- **A worker that becomes slow with the job** costs 1.57 times, against 1.2. The statistics and the first pass are needed to tell it from a passing delay. It completes
  a tenth of that pass, which costs one to three rounds, and then renumbers its remaining rows at a fifth of the speed. In later jobs it costs nothing measurable.
  Moving its rows after the statistics would also move those of every briefly slow worker. Not tried: letting the workers that finished its statistics run its first pass.
- **Warm jobs** have two or three rounds, so one more round and the move cost 1.6 to 2.4 times.
- **Workers that go silent** keep their blocks for a deadline, so four passes omitted the rows of 2 paused workers of 8. That job took 7 rounds and 1.7 times as long (one run, on a loaded machine).
  The undisturbed job before it took 7 rounds too, instead of the usual 5. Whether interrupted passes or the placement from old caches caused that was not examined.

## A worker that becomes slow

The runs have 13M rows in 42,000 blocks, on 8 cores of a machine with a load average of 45 to 95 on the others. An undisturbed L2 job takes 5.1 to 5.9 s and 5 rounds.
One worker 5x slower took 8.7, 9.7, 11.0 and 13.3 s, in 7 to 9 rounds. Release 0.3.0 took 6.2, 5.4 and 5.5 s.

The guess was that the move costs more than it gains. It does not: the receivers lose 0.3 s, once. The cost was rows that miss passes. In one trace, the slow worker sent no report in the statistics and five passes.
A job ends three or four passes after the last rows get their first one.

| Cause | Change | Effect |
|---|---|---|
| Reading the duals that backup tasks had staged took several Python steps and one array per block: 1.1 s on the slow worker. Its heartbeats stalled for up to 0.67 s, so passes closed without it | The duals of a group are compacted together, and adjacent ranges are merged | A receiver's phase `load` fell from 0.09 to 0.14 s to 0.05 to 0.09 s. The job's time stayed within its noise |
| A missed attempt suggested a quarter of the share. The worker then rebuilt its square sums, missed up to four more passes, and a second move followed | It suggests the minimum. Too small a share costs 2% of the capacity, and too large a one costs rounds | One move, and a complete pass after it. 10.0, 8.7 and 6.9 s (7, 7 and 5 rounds) |
| The statistics of a warm start cover a few blocks, and so measured nothing. Two passes omitted the rows | They count as a missed attempt for an owner that backup tasks have replaced | One pass omits them. 5.0 and 5.4 s in 3 rounds, against 3.7 and 4.1 undisturbed |
| The first pass of a cold start still omitted an eighth of the rows, which costs two rounds, and often a Gram matrix or a calibration. Release 0.3.0 moved them during the statistics | Statistics that extrapolate to a delay of over a deadline suffice | 6.7 and 6.9 s (6 and 5 rounds) |

**The last change is a trade-off.** A worker that is slow only in the statistics loses its rows, and regains them in two more moves. With another slow worker in each round, jobs took 8.8 and 9.8 s with the rule,
and 8.4 and 9.6 s without it (commit 9ae4ad9d), in separate series. An L1 job on 6.5M rows took 10.8, 10.4 and 9.4 s with it (14, 13 and 12 rounds), and 8.5, 8.7 and 9.1 s without (12 rounds): **1.82 times the undisturbed job instead of 1.45**, against a target of 1.35.
The rule was chosen on the L2 runs, before that measurement. It gains about 2 s for a lasting delay, which is probably more common than one that ends with the round, and was otherwise slower than in 0.3.0.
Not tried: returning the rows in one move, after one fast attempt. It needs a partial report, so a worker that is only silent keeps its blocks.
A pause that covers three quarters of the statistics and ends before the backup tasks can still trigger it.

docs/performance.md has the final ratios. With one slow worker, L2 took 6.3, 6.6 and 6.3 s, L1 6.6, 7.2 and 6.0 s, and the warm job 4.9, 4.7 and 4.2 s, all without a further round.

| Tried | Result |
|---|---|
| Taking the speed only from attempts with a report | The statistics gave 0.17 to 0.20, which omits the fixed work of a pass. The worker missed one or two more passes: 9.9 and 12.1 s |
| Starting the deadline for an eviction at a warm start's late statistics | In the simulator, a worker that was 5x slower was evicted after one pass |

Not changed: a missed attempt counts only if a heartbeat was answered during it. A worker whose heartbeats stalled for whole passes thus missed three before its share fell, in one of about 15 runs (12.9 s).

## An undisturbed job against 0.3.0

Alternating on the same 8 cores, the L2 job took 6.0, 5.5 and 5.1 s, and 4.8, 4.6 and 4.7 s at 0.3.0. The earlier 9.7 against 5.5 s was mostly contention, but **the job is 1.18 times slower.**
The L1 job on 6.5M rows took 5.9, 6.0 and 6.2 s against 5.2, 5.2 and 5.3, all in 9 rounds.

| Seconds | Planning and loads | Statistics | A pass | The rest of its round | The last evaluation |
|---|---|---|---|---|---|
| 0.3.0 | 0.07 to 0.10 | 0.56 to 0.66 | 0.55 to 0.72 | About 0.15 | 0.33 |
| Now | 0.13 to 0.45 | 0.72 to 0.93 | 0.63 to 0.84 | About 0.17 | 0.44 to 0.53 |

The kernels have 84% of a worker's samples, and most of the difference: they decode packed rows ([row-pass.md](row-pass.md#results)). With 200,000 features the numbering stays in the cache, so no ranked copy is made.
The traces of the timed undisturbed jobs show no new numbering, move, backup task or interrupted pass. The duals take 2% of the samples. Whether blocks of 300 rows slow the kernels was not isolated.
The longer loads follow a job that has moved blocks, because their former owners then subtract their square sums. The first job on restarted workers does that, apparently because faster loaders take up to a quarter of another's blocks, and return them after the statistics.

## Mistakes

- Each block remembers four holders. On disks that had seen many placements, the last owner was pushed out, and blocks moved at every job's start and after
  every change of leader. That added 0.4 to 0.9 s to an undisturbed job of 6 s. No simulated disk was old enough to show it.
- A worker that receives nothing still sends heartbeats for a second, so its blocks moved after 2.3 deadlines. The deadline now counts from the last heartbeat that follows a reply.
- Waiting for three missed attempts took up to 1.7 deadlines for workers that reach only the leader. The deadline now counts from the first one's start.
- Indices in the order of the first heartbeats made the stripes depend on that order. Workers are admitted in the order of their ids.

## Tests

`tests/coordinator/jobs/test_shares.py` and the simulator's extension `worker_changes` cover the mechanisms. These tests asserted withdrawn rules, and their scenarios moved there
or to `tests/scheduling`:

| Deleted | Scenario now in |
|---|---|
| `test_slow_worker_loses_its_share_for_later_jobs_too`, `test_new_leader_knows_the_slow_worker` | `test_slow_worker_has_its_small_share_in_the_next_job` |
| `test_worker_that_misses_an_attempt_loses_its_share_until_a_probe`, `..._gets_a_probe_within_the_job` | `test_worker_that_misses_one_attempt_keeps_its_share`, `test_evicted_worker_takes_part_in_every_later_job` |
| `test_worker_without_a_share_gets_probes_until_it_has_recovered` | `test_recovered_worker_regains_its_share_in_two_attempts` |
| `test_share_falls_only_after_consecutive_slow_attempts` | `test_single_attempt_changes_no_share` |
| `test_lent_blocks_return_without_a_load`, `test_lent_blocks_that_have_left_the_job_are_not_returned` | `test_divided_blocks_keep_their_owner`, `test_blocks_that_leave_the_job_during_their_load_get_no_owner` |
| `test_loads_set_the_share_until_the_first_attempt`, `test_imbalance_counts_only_the_costs_beyond_the_tolerance` | Nowhere: loads set no share, and imbalance is not accumulated |

`test_lasting_differences_in_speed_are_equalized` now allows 16 attempts instead of 9, because a small delay must add up to a deadline. `test_only_faster_workers_receive_the_surplus_of_a_slow_one`
has smaller differences, to match the tolerance of 15%. `test_missed_attempts_lower_the_share` expects the minimum share instead of 0.25.
