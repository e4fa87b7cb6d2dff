# Stragglers

All runs: 100 one-core machines, 12 two-core servers, 100M rows x 1.25M features, 400 partitions,
`l2*n = 10`, `benchmarks/stragglers`. A pass took about 0.23 s and a round 0.6 s.

## First rules

A worker 25% slower than the median in two rounds gave blocks away at once, a readmitted worker got
blocks at once, and the budget was 1.2 times the 80th percentile. One run each:

| Scenario | Rounds | Seconds | Seconds per round |
|---|---|---|---|
| none | 30 | 26.4 | 0.88 |
| 1% 5x slower | 17 | 18.9 | 1.11 |
| another 5% slow in each round | 15 | 26.0 | 1.73 |
| 30% lost in round 5 | 11 | 16.6 | 1.51 |
| none, waiting for all, no rebalancing | 79 | 53.7, 58.5 | 0.71 |
| 1% slower, waiting for all | 79 | 85.5 | 1.08 |

Wrong guess: that a move is cheap because the rows load in the background. Every worker that gives or
receives one block rebuilds its feature numbering (0.25 to 0.4 s here, 5 to 10 s at full size) and
pulls the whole model, and the round waits for it. Normal noise triggered a move in every third
round, and with rotating stragglers a 5x slower worker was rebuilding in most rounds.

The round counts show a separate fault: undisturbed, the solver of that commit oscillated at this
size, and each rebuild helped it by discarding local momentum. No small test had shown this.

## Second rules

- A worker is slow only if it was below 75% of the median in each of three rounds.
- The time lost to imbalance accumulates, and blocks move when it equals three rebuilds.
- The budget is 1.4 times the 80th percentile, per block. Pass times varied by 30% between rounds on
  all workers at once, and after 25% of the workers were lost the old budget cut off healthy ones.
- Absence is detected after at most 4 s. With full-size loads the deadline was 30 s, so a round had
  waited 15 s for workers whose blocks then reloaded in 3 s.
- A worker that waits half a deadline for servers, after two thirds have finished, is evicted. In the
  simulator, 3 of 10 workers cut off from the servers alone were replaced after up to 3.4 deadlines;
  now after 0.7 to 1.99 (30 seeds). The margin is thin, because they can be found one after another.

## Workers that reach only the leader

The 1.99 above was luck. A worker that had pushed just before the fault looked healthy, received the blocks of the
first evicted one, and was evicted half a deadline later, when part of them went to the next. Round deadlines until
all blocks are loaded, with 30% cut off, in the simulator (minimum, median, maximum):

| Rule | 10 workers, 60 seeds | 20 workers, 21 seeds |
|---|---|---|
| One after another | 0.65, 1.29, 2.02 | 0.87, 2.04, 2.90 |
| All workers call a server when one has waited a quarter of a deadline | 0.65, 0.89, 1.50 | 0.83, 0.95, 1.06 |
| Also after a failed transfer; a wait counts only once two thirds are ready (chosen) | 0.52, 0.88, 1.07 | 0.65, 0.91, 1.07 |

A probe with every heartbeat was not tried: it would double the messages of a healthy cluster.

## The second rules on 400 machines

400M rows. Seconds (rounds) of alternating runs; the 400 injectors themselves slow the job from 26 s:

| Scenario | Product | Waiting for all | Fixed budget |
|---|---|---|---|
| none | 39.6 (19), 35.1 (16), 30.2 (17) | | |
| 1% 5x slower | 39.1 (17), 37.0 (17), 39.2 (17) | 37.8 (16) | 75.3 (37) |
| another 5% in each round | 52.9 (17), 45.3 (17), 48.3 (17) | 50.9 (17) | 37.4 (17) |

At this size the pass is a fifth of a round, so waiting costs no more than the product's policy. With
rotating stragglers the fixed budget won, because it never moves blocks. In the product's run, workers
evicted in the sweep were readmitted in rounds 11 to 13, and those three rounds took 13 s.

## Third rules, after the faster kernels

100 workers on 25 four-core machines, 100M rows. An undisturbed job now took 9 s instead of 26, so
the same delays weighed three times as much. Seconds (rounds):

| Rules | None | 1% 5x slower | Another 5% in each round |
|---|---|---|---|
| Second rules, damped constants | 9.0 (13) | 14.1 (13) | 18.0 (15) |
| Evict late loaders; stop at half the budget below a quarter of a pass; plain constants | 9.0, 9.3, 9.0 (12) | 8.5 (11), 9.7 (12) | 16.6 (13), 16.1 (14) |
| Complete slopes; stop if predicted over 2 budgets; costlier rebalancing; evict after the sweep | 8.0 to 9.1 (11, 12) | 8.9, 8.6 (11) | 13.5, 14.3, 14.0 (12) |

- A slow worker cost 1.0 s in the first load, 0.55 s in the sweep, 0.75 s in the first pass and 1.45 s
  when it rebuilt after giving blocks away. A fifth of a worker is not worth that, so it now loses all
  its blocks.
- An interrupted pass added only part of its slope. The slopes then did not cancel, and the model of
  the frequent features jumped. In simulation (16M rows, 40 workers, 2 of them interrupted in each
  round) that took 20 rounds against 12. Adding the remainder over the next few rows gave 14, and 12
  if the first pass is never interrupted.
- `rebuild_seconds` had become 15 ms once the first build moved into the load, so readmitted workers
  were given blocks at once. A move now costs at least 1.5 passes.
- The slowest worker of a round was a throttled one on a fast processor, predicted at just under 2
  budgets. With the limit at 1.3, rounds 10 to 13 took 0.53 to 0.70 s instead of 0.70 to 0.79 s. The
  totals of those runs were lost.
- What remains with rotating stragglers: the first load, the first pass and the final evaluation each
  wait for a slow worker. Closing a round without them was not tried.

On 400 workers, with the changes in scale.md, the three scenarios cost 0.95x, 1.20x and 1.05x
(docs/performance.md). The run on 100 workers was not repeated.

## When the pass dominates

`python -m benchmarks.stragglers.model` runs the production nodes in virtual time, with rows in memory
from the previous job. It has no network cost, and the host was loaded. Times are in median passes.
40 workers and 4M rows, medians of four jobs; an undisturbed job took 22.8:

| Rules | Another 5% slow in each round | One worker slow |
|---|---|---|
| Third rules | 35.3 (1.55x) | not run |
| First budget from the sweep | 33.0 (1.45x) | 25.2 (1.10x) |
| Also, round 1 closes without stragglers, who sweep in round 2 | 28.6 (1.25x) | 27.2 (1.19x) |

- One slow sweep caused a cascade: the eviction made everyone rebuild and sweep again, that round waited
  for the next stragglers, and they were evicted too. Six of 40 workers were gone by round 3.
- Interrupting the first pass no longer costs rounds. Its budget had followed the deadline, which
  grows with the load time, so the round waited for a straggler and then evicted it anyway.
- A budget of three sweeps for the repeated sweep let a 5x slower worker pass (1.36x); it is 1.7.
- Among 100 workers one was slow twice by chance, and its eviction cost six passes. Stragglers now get
  another round while most of them recover.
- With two nonzeros per row a pass takes 2.7 sweeps, so the first budget grows for short rows.

100 workers and 6M rows (`--time-scale 80`), two seeds with two jobs each:

| Rules | `--poll-nonzeros` | None | Rotating | 1% slow |
|---|---|---|---|---|
| New | 150,000 | 26.2 to 29.1 | 42.1 to 51.7 (1.64x) | 26.9 to 33.9 (1.11x) |
| New | 30,000 | 21.3 to 22.1 | 27.4 to 30.6 (1.34x) | 24.6 to 27.3 (1.18x) |
| Both changes disabled | 30,000 | 22.3 to 24.5 | 31.1 to 36.8 (1.47x, three jobs) | 23.7 to 27.9 (1.05x) |

The product checks its budget more often per second of pass than either setting. But each check switches
threads in the model, and at 30,000 that lengthens the pass by 60%, which hides the other phases. So the
model does not establish 1.4x. A straggler still decodes and encodes all its features in every round, and
the final evaluation waits three passes for it. Not tried: evaluating its blocks on other workers.

Applying the second change only above 2% of stragglers did not help the 1% case (25.2 to 27.8 against
21.7 to 22.8, three jobs each). Most of the difference between 1.18x and 1.05x is noise in the undisturbed jobs.

## Fixed core shares on one machine

The virtual-time model (last in ef71354) could not decide between rules, so `benchmarks.stragglers.local` replaced it:
real processes, with a time slot each. The pass dominates its rounds, which is the hard case. Its first run, with 40
workers and 10M rows, took 8.8 s undisturbed, 11.1 s with one slow worker and 23.7 s with rotating ones.

The harness had two faults of its own. With 3 ms slots, a straggler waited 120 ms for each reply. And SIGSTOP reaches a
computing thread only after the main thread has run, so some stragglers were only 2x slower. Figures below that were taken
with those faults are marked *. They are single rounds or two jobs on a busy machine.

| Cause | Change | Effect alone |
|---|---|---|
| The budget was checked every 1M nonzeros, and a prediction needs two checks | The first checks come after 60,000 | A round with stragglers 1.4 to 0.95 s*, against 0.65 s without |
| The certificate waited for a straggler's whole evaluation | Idle workers load and evaluate its blocks | Last round 2.5 to 1.3 s*, of which 0.45 s is the row above |
| The first pass has only a loose budget, and the sweep none | The leader revises both | First pass 1.8 to 2.2 s* before. On 100 workers it still takes one to two normal rounds |
| One slow sweeper cost a probe round before its eviction | Up to 2% are evicted at once | Removes an attempt of about 0.5 s |
| Page faults at a job's start delayed heartbeats beyond 0.5 s | The first deadline is 3 s | Undisturbed first jobs with an eviction: 3 of 3 before, 0 of 3 after |
| After an eviction, the next job waited for that worker's whole load | It starts without up to 2% | That wait was 2.0 and 2.4 s*. Not timed alone afterwards |

False absences cascaded: one job lost 3 workers, and the next reloaded and lost 11, then 20. Such jobs took 25 to 35 s
instead of 17. With 3 s for every job, losing workers in the first round doubled a job of 1.5 s, so the
longer deadline now starts at 4M nonzeros per worker.

An interrupted pass now adds its slope over 8% of the rows. With 4M rows on 100 workers (two seeds, 12 rounds undisturbed),
1% and 4% took 15 and 12 rounds, and 10% took 13 and 12. With 2M rows on 40 workers, eight seeds took 11 rounds with 4%,
8% and 12%, and 11 to 13 undisturbed: stragglers slow the fall of `rho`, which helps there.

Rejected: closing a round without its stragglers. That took 15 and 12 rounds too, but the gap jumped to 6e-3 on the way,
because their slopes are missing. A straggler's fixed work (decode, encode, transfers) is a fifth of a round, so at 5x it
just fits. A slower one delays the round, up to the deadline.

The final series (docs/performance.md) alternated with 848d8c4, which took 14.8 s undisturbed, 16.3 s with 1% slow and 24.3 s
rotating (medians of three). First jobs, which load their rows, were timed only on an overloaded host: 1.58x, 1.44x and 1.14x
rotating, and 0.90x, 1.14x and 0.71x with 1% slow. One job that waited for every worker took 14 s with 1% slow, against 36 and
43 s; its straggler had probably been evicted as absent.

Wrong guess: the extra rounds arise because the rows that took the slope are visited last in the next pass. Shuffling them
into it changed eight seeds (6M rows, 60 workers) from 94 rounds in total to 92. A stopping share of 14% gave 90, but
lengthens every round. Neither was kept. Those simulations take 10 to 13 rounds, so they do not reproduce the 13 to 19 of
the cluster, which include a second sweep.

The new messages shifted the simulator's schedule, and `test_workers_neither_poll_nor_read_the_store_during_an_election`
failed with 9 workers after the election. Only 9 had blocks before it: the test's setup restarts all workers and allowed
17 rounds for a rebalancing that may take 30. One of 12 seeds fails that way at ef71354 too. The test now waits for all 10
before it kills the leader, and keeps its seed and its assertions. A second reader agreed, and it passes on 24 seeds.

## Small clusters

On 20 workers, rotating stragglers cost 2.1x to 2.2x and 30% lost 2.8x to 3.0x. "Passes" below are from the simulation, count the
final evaluation, and interpolate the last two gaps. An undisturbed opening takes 5.6 to 5.8.

| Cause | Change | Effect alone |
|---|---|---|
| A sweep of two rounds disabled the opening, in two places | The worker count is estimated from the last sweep | With the next row in place, 13-16 rounds became 7-8 |
| An interrupted pass forced the whole withheld step on 8% of its rows | It stops, and reports its skipped share of each feature | 20 workers: 8.1-9.6 passes to 6.1-6.3. 8 workers: 15-21 to about 7, or see the next row |
| A worker that skips two of the first three passes is never reconciled | The third step is repeated | 8 workers, 30 draws: ten took 14-18 passes; now the worst takes 8.6 |
| An absent worker ended the opening | Roll back and repeat the step | 30% lost in one of passes 1 to 5, on 8, 20 and 32 workers: 7.5-15.0 passes to 6.0-7.1 |
| The evaluation that ends an opening had no budget, and so no backup | It gets a revised budget | 0.65 s with the backup; not timed without |
| A slow sweep started again from row 0 | It resumes | The round that confirms a straggler: 0.3 s to 0.1-0.25 s, with the next row |
| That round counted as an aborted attempt | No retry delay | 0.05 s |
| Taking over a block moved all rows, to keep ids in order | Append it | Rebuild 0.14-0.16 s to 0.06-0.11 s. `memmove` had gained nothing |
| A first job waited 1.6 loads for a slow worker | Heartbeats carry the progress of a load | The load took 6.0 s against 2.9 undisturbed; now 3.7-4.5 against 3.1-3.9 |
| Cold caches made healthy workers stop at 7% of a pass | The prediction allows 5% of the budget | Not timed alone |
| The stopping share lengthens a straggler's round | 8% to 4% | About 3% more rounds in simulation (three losses), for an estimated tenth of each round. The timing was inconclusive |

Rejected: the skipped share for momentum slopes too, as a float remainder that the next model withholds. It would have replaced the
stopping share. But the remainder stays in `v`, and the gap has its square: 100 workers took 10.6 to 12.3 passes against 10.4, and
L1 logistic 16 against 14. Hinge, elastic net and lasso were about equal. It was never committed. After an absence, returning to
the third step took up to 1.7 passes more than repeating the missed one.

`_postpone_slow_sweeps` is gone, and revised budgets remain. At first two sweep tests failed, and rightly: a thread that is stalled
between two checks never sees its budget, and one real sweep round took 0.9 s instead of 0.4. The worker now also has a timer
for that budget. The tests are unchanged.

Two mistakes slowed undisturbed jobs until `2047baa`. The new kernel was missing from `load_kernels`, so the first job of a cluster took
2.9 to 4.8 s instead of 2.7; the warmup test now runs an opening. And the evaluation allocated an array at every budget check.

### The harness was unfair

With `SCHED_IDLE` for the other threads, this kernel did not always run the main thread. In a test with 36 busy processes, shares
were 0.17 to 0.36 of a core, and a sleep of 0.1 s took up to 0.88 s. On 100 workers, every two rotating jobs had six or seven
evictions, as absent or too slow. With `SCHED_FIFO` for the main thread, shares are 0.230 to 0.238, and those of stragglers
0.045 to 0.047. All earlier figures from this harness have that fault, including the times in the table above. The fair
harness is harder for small clusters, because no healthy worker is slow enough to hide a straggler's fixed work.

### Final figures

Both commits use the new harness, alternately. Seconds undisturbed, then the ratios for slow, rotating and lost:

| Workers, seed | `f9996d4` | New | Commit |
|---|---|---|---|
| 100, 8201 | 10.8: 1.03, 1.32, 1.16 | 11.2: 1.02, 1.24, 1.11 | `ae50fa2` |
| 100, 8301 | not run | 10.4: 1.15, 1.55, not run | `2047baa` |
| 20, 8202 | 2.54: 1.32, 2.14, 2.80 | 2.80: 1.15, 1.30, 1.51 | `ae50fa2`, with the two mistakes |
| 20, 8302 | 2.89: 1.28, 2.24, 3.02 | 3.25: 1.10, 1.51, 1.52 | `2047baa` |
| 20, 8302, first job | 4.79: 1.24, 2.45 | 4.00: 1.11, 1.56 | `2047baa` |
| 32, 11, busy machine | 3.77: 1.24, 2.61, 2.71 | 3.66: 1.28, 1.60, 1.88 | `2047baa` |
| 8, 11, busy machine | 4.48: 1.38, 2.36, 2.37 | 4.22: 1.40, 1.67, 2.01 | `2047baa` |

The new ratios on 20 workers are too favourable, because their undisturbed medians are higher. Against the old ones they are
1.26, 1.43, 1.66 and 1.23, 1.70, 1.71. On seed 8302 that is probably noise (2.5-4.1 s old, 2.8-5.2 s new): the last three rows
show no slowdown, nor did eight more jobs on 20 workers (4.54 s old, 4.44 s new). Seed 11 was used during development.

The margins on 100 workers did not widen. Between the two new commits, `ac1cce8` cut undisturbed jobs to 11 rounds, while rotating
ones still take 15 to 17. The host was also contended in the second run. The simulation, with up to 20M rows, adds only 0 to 2
passes for them, and repeated sweeps add one or two rounds. The cause of the rest is unknown.

One slow worker on 20 still costs about 0.55 s of 2.65: its share of the passes, its load of retained rows, the round that
confirms it, and the takeover, in similar parts. Not tried: sending the sweep with the load, and loading its blocks elsewhere
during the confirming round. Each would save an estimated 2% to 4%.

A third series on 100 workers (seed 8401, three alternating runs) tested whether the new controller had caused that miss. Probably not.
Seconds undisturbed, with one slow worker, rotating and with 30% lost:

| Commit | Run 1 | Run 2 | Run 3 | Ratios of the medians |
|---|---|---|---|---|
| `ae50fa2` | 11.6, 12.5, 12.7, 13.8 | 10.7, 12.4, 17.5, 11.6 | 14.7, 15.4, 20.3, 15.9 | 1.08, 1.52, 1.19 |
| `4f837ee` | 9.6, 10.7, 11.8, 13.4 | 9.9, 10.8, 13.1, 14.8 | 12.3, 13.0, 15.4, 15.9 | 1.09, 1.32, 1.49 |

So the older commit also misses on a contended host. Its virtual cores waited longer for the host (45 to 143 s per run, against 8 to 63),
which favours the newer one. Losing workers now takes 12 rounds instead of 11.
