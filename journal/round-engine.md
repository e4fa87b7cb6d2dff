# The round engine of 0.2.0

The controller is in [method.md](method.md), slow workers are in [scheduling.md](scheduling.md), and the import is in
[data-movement.md](data-movement.md).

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

## Hiding the commit, and a smaller shard

A steady round was 6.6 s: pull, decode, pass, encode and push in series on the worker, and then sum, step, fsync and commit in series
on the servers and the leader. A smaller proxy kept each worker's load: six 8-core workers with 40M rows each, and 8 servers. Single runs.

| Change | Its own effect |
|---|---|
| After its push, a worker asks each shard for the model that the step will give, and applies it while that step is synced and committed. The reply is cached under its own digest, so a model that is never committed is never used. No leader message is needed | Pull and decode of a steady round, 0.45 s on the proxy and about 1 s at full size, became 0. With the next row: rounds of 7.2-8.3 s became 5.4-6.2 s |
| The anchor is stored as the upper half of a float32 difference, the model is published before the other parts are encoded, and those are not kept | Duals and anchor: 11.3 to 4.2 bytes per column. fsync 1.5-2.5 s to 0.5-0.9 s. A server with 6.25M features: 1.95 to 1.24 GB. Gaps change by a few percent in both directions |
| Duals are encoded first, and leave while the updates are encoded | The push fell from 0.45 to 0.15-0.3 s |
| Records are touched during the load, and duals are copied on all threads. A first touch costs 4 s per GB per thread there, and unmapped pages return to the host, so nodes reuse freed arrays of up to 1 GB | The fixed cost of the first statistics pass: 2.5 to 0.15 s |
| `np.union1d` uses a hash table | 0.39 s per shard of 700,000 columns, in every statistics step. Sorting takes 4 ms |
| Statistics are added in place, with new columns inserted in batches | 22 to 6-9 ms per update of 690,000 columns |

What failed or was rejected:

- A sorted merge for each statistics update, in place of the hash table. I estimated 2.5 ns per column and measured 32, and
  1,000 workers waited 7 s for it. The in-place sum replaced it.
- Starting the next attempt before the commit hides no more at full size, and puts uncommitted bases into every fault path.
- A leader message that announces the next model needs the shard's step to be split in two calls. The long poll needs neither.
- Exp-Golomb codes in place of varints and zstd, which takes 2 to 5 ns per byte on these low-entropy arrays. The estimated gain was
  0.08 s per round, and weighted statistics would have tripled in size. Smaller zstd tables and windows were no faster.
- More, smaller shards on one machine (24,576 features instead of 65,536): a round on the Criteo sample went from 61-77 to 109-124 ms.
- Starting new rows from the weights that a worker already has would save the 0.5 s of decoding in a warm start's statistics. The
  result would then depend on a cache.

Moving blocks in mid-job was the largest loss on the proxy: 47 s cold and 28 s warm, against 31 and 14 s without moves. One host with
bursts of stolen time took a job to 100 s. [scheduling.md](scheduling.md) has the response.

## Full size, second run

At `85d260c`, with one worker throttled from the end of the import.

| Stage | Seconds | Notes |
|---|---|---|
| Import; cold job; readers | 82.3; 37.3; 1.9 | 7 rounds, of which 2 were statistics because of the slow worker. Repeated in memory: 35.4 s, 6 rounds |
| Move; warm job; readers | 12.4, 15.5; 19.2, 18.4; 1.9 | 3 rounds, 47 to 49 GB. Planning took 1.3 s, and assigning blocks that were all in memory 0.7 s |
| Audit | 35.3 | Decoding the stored blocks takes 20 s on a typical worker, and the slowest needs 1.6 times that |
| 30 workers cut off after the first pass | 88.0 | 14 s of loading, and 10 rounds: the next version had a gap of 1.8 |
| 304 two-core workers, with no rows in memory | 106 | 29 s of loading. 96 of the 400 did not start, because my script restarted them while the killed processes still held their directories. So no warm job ran |

A steady round took 4.6 s: 2.35 s on the median worker, 1.2 s more on the slowest, and 1.0 s for the step and the commit.

The README and docs/performance.md show this run. Later changes, among them the allocation per block and the momentum after a loss of
workers, have run only on proxies. At `e322d92`, with four workers of 40M rows, one of them slow, 1e7 features and five servers: import 46 s,
cold job 23 s, warm job 6.4 s.

1,000 single-threaded workers on 50 machines, with 4e8 rows, 5e6 features and 16 servers, at `e692d3f`: import 63 s, cold job 63 s in 10
rounds, move 8 s, warm job 25.5 s in 3 rounds, no eviction or absence, and a read p99 of 0.4 to 0.5 s. The median worker needs 0.5 s of a
4.3 s round. The rest is the servers' links, because every worker pulls the whole model.
