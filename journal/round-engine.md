# The round engine of 0.2.0

The controller is in [method.md](method.md), and slow workers are in [stragglers.md](stragglers.md).

## Problem

At 3a6c01a the full-size job took 223 s cold and 227 s warm, and passes used 8% of the worker cores.
A job loaded its rows (33 s), swept them up to four times, and sent each worker its own model. Every
change of blocks discarded a worker's state, and every job discarded the servers' sums. Four
single-threaded workers on a machine each held and exchanged nearly the same 17M features.

## Decisions

The solver was rewritten as a whole, so the gains below were not all measured one at a time. Where a
change has no figure, none was measured.

- **Rows in memory do not depend on the job.** A block is packed once under its content key. Labels,
  penalties and decay are applied when a batch of 64 rows is read. So an import can preload workers,
  and a warm start keeps the numbering.
- **Threads.** Each has private records for the frequent features, merged at intervals, and adds
  atomically to the others. Sums are integers, so they are exact in any order. The model of a threaded
  worker is not reproducible bit for bit. On one 8-core machine with 20M rows: a pass takes 1.0 s
  (379 ns of CPU per row), an evaluation 160 ns per row, applying a model 0.18 s, encoding the update 0.14 s.
- **One model payload for all workers.** The old one was a difference from what each worker had last
  seen, so a moved block or a missed round cost a whole model, and servers encoded per worker. Now a shard
  encodes once, and the payload is a part of its stored state: 50 to 70 MB for 5e7 features. The cost is
  that a worker also receives features that it does not touch. With one worker per machine it touches 39M
  of 50M, so little is lost. Many small workers lose more.
- **Incremental warm starts.** Retired blocks are subtracted from the integer sums, and new ones are
  added. A test compares the result with a recomputation.
- **A dense block on the leader** holds the intercept and the dense or large columns, with their full
  metric. It replaces offsets, pivots, separation, outliers, projected duals and Anderson steps. Its price
  is a REPAIR round at the end: with `l2*n = 10` and 4e8 rows, the dense residual alone keeps the gap at 0.1
  until the duals are corrected along the dense directions.
- **Shards have at most 2^20 features**, so that temporary arrays are small, and a worker's threads have
  enough shards to decode in parallel.

## What the proxy showed

Ten 8-core workers with 40M rows each, 5e7 features, and 8 servers. Single runs, on virtual machines with
up to 6% of stolen time.

| Finding | Figures | Response |
|---|---|---|
| The import was bound by the GIL | 2.2 of 8 cores, over 300 s. Larger runs and 50 partitions: 156 s | Parser processes: 99 s with 400 partitions, at the servers' limit |
| The first touch of memory costs 0.6 to 1 s per GB | A warm statistics step took 2 to 4 s for 4% of the rows, because it allocated 0.9 GB of sums | The sums occupy the three words of each record that follow the weight |
| Scans stopped although nothing was slow | A warm start took 3 or 4 statistics rounds, 26 to 34 s. The lag rule counted the fixed cost before the first row | The clock starts after that cost |
| A GIL handoff is expensive | Copies per block queued all threads | Larger units of work |

Wrong guesses: I expected the pass to dominate a round. It is a third. I expected the import to be bound
by the network, and did not profile it until it ran on the proxy.

## Full size

The machines of docs/performance.md. Single runs; the code changed between the groups.

| Run | Cold | Notes |
|---|---|---|
| First | 73.5 s after a 114 s import; 67 s in memory | Warm 23.1 and 17.7 s, 41 GB. Window move 38 and 32 s. Two absences of one server during the import |
| A server paused for 15 s, then the leader killed | 144 s, 13 rounds | The pause added about 3.5 s to its round. A new term began after 2.7 s, and the next attempt after 5.4 s. 34 refused reads |
| Shares change only beyond 2x, scans get a whole round | 69 s with a new leader; then 55.6 s | Noise had moved blocks in most rounds. Every receiver then paid 0.7 s, the slowest 3 s, which caused missing reports and more moves. A cut evaluation had cost 10 s |
| 30 workers cut off at 22 s | 138 s, 11 rounds | 15 s of loading, and four more rounds |
| 400 two-core workers | 160 s | Warm 44 s, 142 GB, read p99 2 s, 2 refusals. Every worker pulls the whole model |
| Final, with no peak of rho once the row residual meets the target | 102 s after the import; 47.4 s in memory | The first waited 27.5 s for loads, lost a machine, and spent 24 s on its last evaluation. Neither wait was diagnosed |

I took the unchanged gap of two consecutive versions for a wasted REPAIR round. The manifests showed no REPAIR at
full size: the gap of 0.1 was the residual of the sparse features, and the cycle of rho raised it again. So the dense
residual that is blamed above was a wrong guess for this job.

A snapshot of the moved blocks' duals alone, in place of all of a worker's, cut a warm job's first pass from 0.57 GB per
400M rows to 0.18 GB. A faster decoder for the columns was dropped: all of that work is 0.8 s of CPU.

Leads: a link sends each imported block three times, which bounds the window move. A new feature makes a worker rebuild
all its shard lists. An attempt waits at least one round for a missing report, and slow rounds lengthen that wait.
The run with 1,000 workers was not made.
