# Scheduling: one time limit, one throughput estimate, stripes

This replaces the rules of stragglers.md. At full size they had evicted 33 healthy workers, and a round took 2.2 times
its median worker. Unless stated, figures are from three cores of a machine with a load average of 40 to 100, so times vary by
up to 2x between runs.

## Block size

The layout must not depend on the worker count, but rounds do. 4M generated rows, 400 partitions, `l2*n = 10`, in process:

| Blocks | 8 workers | 32 | 100 | 400 |
|---|---|---|---|---|
| 1,987 | 7 | 9 | 27 | 29 |
| 4,014 | 6 | 7 | 13 | 30 |
| 8,004 | 6 | 7 | 8 | 26 |

A worker needs about 80 blocks. The first rule, `8 * sqrt(n)` blocks, made a job on 3 workers take 3.9 s instead of
2.5 s: a block cost 30 microseconds of Python per round. Blocks now have at least `4 * cbrt(n)` rows. The price is paid by
many workers on few rows: 400 workers on these 4M rows have 16 blocks each, and took 45 rounds (16 with 40 blocks each).
The worker's cost per block has fallen since: 1,300, 6,300 and 16,000 blocks took 2.0, 2.2 and 2.2 s. A smaller factor is worth trying.

A persistent map from stripes to workers was rejected on paper, because every rebalancing fragments it. A worker instead
releases blocks of the partitions of which it has the largest fraction, which restores its sample. After 100 random changes
of all shares, the error per partition is 1.7 blocks of 10, against 3 for a random sample.

## Shares

| Tried | What happened | Now |
|---|---|---|
| Best of three attempts | One fast outlier raised a share, and blocks moved in undisturbed jobs | Three attempts must agree, beyond the noise of all workers |
| Whole attempt time | A move lengthened the receiver's load and decode phases, which lowered its share and caused the next move | Attempts after a move are ignored. Excluding the two phases hid a worker that was slow in them |
| Load times within 1.5x | Shares of 0.84 to 1.2 on equal workers, which attempts were slow to correct | Only beyond 3x |
| A change of 1.15x | On the proxy, noise moved blocks in one round of five, at about 3 s each | See the next row |
| A change of 1.3x | At full size, noise moved blocks in most rounds: decoding took 0.7 s longer (3 s in the tail), and reports went missing | 2x over three attempts, or 1.25x over twelve |
| An idle worker returns with a full share | It spoils about three rounds | A trial with 0.3, and backoff |

Wrong guess: that a move costs only its block. Its duals cost a whole chunk for each link of the chain, once at the load
and again after the old owner's next commit, and all receivers then write snapshots.

## Waiting

- Attempts first closed at half the round deadline, and loads ended by eviction. On the proxy one sick machine then cost 30 s per
  round and 88 s per load. Both now end relative to a quorum of the other workers.
- One lost LoadBlocks stalled 3 of 9,000 simulator seeds, until others could take over a load.
- Waiting for all receivers of a straggler's blocks meant waiting for the next straggler: 2.6 s, against 0.7 s when the slowest third is not awaited.
- Blocks that were moved for one evaluation made the next pass read duals. Its straggler then missed the attempt and lost its
  share, which moved more blocks: 53 s and three evictions. They now return to their owner at once: 30 s and none.

## Results

At full size (the lead's runs, one each, rows in memory), a change factor of 2 together with a limit of at least one round for scans
took the cold job from 67 s to 55.6 s, and the steady round from 8.2 s to 6.4 s. A final evaluation that the limit cut had cost 10 s.
The twelve-attempt rule came after those runs. After a change of leader, the unknown slow worker made the first two rounds
take 14 and 15 s instead of 9 and 7: estimates are not stored.

`benchmarks.stragglers.local`, 6M rows, 20 workers with a tenth of a core each. Seconds (rounds), one job each:

| | Undisturbed | Another 5% slow in each round |
|---|---|---|
| 3a6c01a | 6.2 (6) | 7.7 (7) |
| This design, with the new solver | 10.5 (5) | 30.3 (12) |

The target of 1.3x is missed. A round with a straggler takes about 1.3 times an undisturbed one, and the rest is the number
of rounds. The solver alone reproduces that: with its first controller, one slow worker of 20 in each round gave 17 rounds
against 6, and an absent one 20. Before the last change above, one permanently slow worker cost 1.4x to 2.4x in the job that discovers it.

400 workers on three cores certify a cold and a warm job without an eviction or an absence (two runs).
With 160,000 blocks and 100 workers the leader needs 0.29 s for the block table, 0.08 s for the first plan, 0.06 s to encode
the loads and 0.04 s for a rebalancing. Joining the encoded blocks, and NumPy in `replace_groups`, gained nothing.

With `MIN_BLOCK_SIZE_FACTOR = 4`, 400 workers on 4M rows took 45 rounds. With 1.6 they take 12, as at 3a6c01a (one run each).

## Second revision

The rules above for shares, closing and eviction are replaced by those of docs/architecture.md. Local figures are from four cores of a
machine with a load average of 20 to 50, where equal jobs took 4.2 to 9.6 s. The solver changed at the same time (method.md),
and most of the gain in rounds is its own.

### Moving blocks costs more than it seems

| Tried | What happened |
|---|---|
| Continuous estimates (a median less its standard error), with a move whenever a worker is 25% from its quota | A model that charged a receiver 0.7 s (`benchmarks/stragglers/shares.py` in 4f41deb) predicted that the slowest of 100 workers would fall from 1.55 to 1.45 times the median, or to 1.32 if differences last. On six real machines one receiver needed 10.7 s, and a warm job took 28 s instead of 14 |
| A move once imbalance has cost two rounds, in the background | Six workers returned to 14 others. Each read duals during the attempts, missed one, and lost its share, which moved more blocks: 55 s for a job of 8 |
| The same, with attempts that wait for the move for at most a deadline | The load outlasted the deadline, and the same cascade took 50 s |
| Wait for the whole move. Two rounds of loss before a cold job, and ten once duals exist (chosen) | The next jobs took 8.6 s on 14 workers, and then 6.8 s on 20, after one wait of 4.8 s |

The wrong guess was the model's cost. A receiver decodes a whole chunk of every link of the chain for each block, and again after the
old owner's next commit. Reading only the last link was not tried. Fine balancing now comes from imports, where it is free.
A trial needs four times the former idle time, and has no backoff.

### Waiting

- The time limit of a pass was 1.8 times the median for the spread at full size, and never applied. A pass now also ends 8% after the
  80th percentile. In one process that costs 0.2 to 0.4 rounds. It never applies to four workers or fewer. Its gain alone was not timed.
  At full size, with all other changes, the slowest worker still took 1.5 times the median (3.5 against 2.35 s), and a round 2.0 times.
- Closing at 1.5 of these shorter limits made stragglers miss attempts. A report is now awaited for one round after the quorum.
  The round is the shortest of the last five, so that slow rounds do not lengthen the wait.
- In a scan, others load a late worker's blocks while the attempt still waits. Simulator, 10 workers with full-size times, seconds for
  the last evaluation (three seeds): undisturbed 2.3-2.9; a stalled worker 10.5-11.3 before and 7.4-7.5 now; a dead one 6.2-6.4 in both.
  The 24 s of the full-size run were not reproduced.
- The stragglers of a pass no longer lose their blocks for the next evaluation. A fifth of all workers can now be such stragglers.

`benchmarks.stragglers.local`, 6M rows, 20 workers, 30% paused from round 3. Seconds (rounds) of three alternating runs:

| | Undisturbed, six runs | One worker 5x slower | Another one in each round | 30% paused |
|---|---|---|---|---|
| 6a57002 | 6.6 to 9.6 (5) | 15.7, 14.9, 18.5 (10) | 27.3, 34.7, 28.7 (11-14) | 16.9, 29.5, 28.1 (7-8) |
| Now | 4.2 to 8.5 (5) | 8.1, 9.4, 10.5 (6) | 13.6, 20.8, 27.7 (7-9) | 13.3, 20.5, 20.6 (6-7) |

Against the undisturbed job of the same cluster, rotating stragglers cost 2.9 to 3.3 times (3.0 to 5.2 before; 1.9 in one traced run),
so the target of 1.3 is missed after three approaches: the solver's catch-up, the earlier end of a pass, and earlier loads for scans. In the
traced run, a straggler's decoding and encoding lengthened each pass by 20% to 50%, it delayed the first load by 1.2 s, the statistics and the
evaluation each needed a second attempt, and there was one more pass. The scan for the Gram matrix made stragglers miss attempts;
it now covers only their completed share.

At e322d92, on 12M rows and 20 workers on five cores of a quiet machine, three consecutive pairs took 4.1 and 6.8, 4.1 and 11.4, and 6.0
and 9.0 s. 3a6c01a took 2.3 and 2.8, 2.7 and 3.4, and 2.7 and 3.8 s. The worker that is slow during a statistics pass loses its rows, and had
no trial within these jobs, so the series ended on 16 workers. An earlier trial at the start of a cold job was not tried.

### The leader

| | Before | Now |
|---|---|---|
| Leader killed, until the next attempt (100 local workers, 160,000 blocks) | 2.5 to 2.7 s, once 4.4 | 2.0 to 2.5 s, with the block table read during the lease's expiry |
| A warm start's planning, and until its first attempt (three runs) | 0.48-0.60 s, 0.97-1.08 s | 0.16-0.23 s, 0.59-0.96 s, with tables cached by partition |
| A round without data on 8 workers | 28 to 35 ms | 27 to 28 ms |

The slow failover came from workers that knew only coordinators that had failed, and waited 3 to 6 s before they read the registrations.

1,000 local workers with 160,000 blocks train without an eviction, and cost the leader 0.76 s per round (0.45 s with 300). No function
has more than a sixth of that: it is a cost per message. A round without data is as diffuse, and the dense block's algebra is about a
third of the leader's 10 ms. Selecting groups with NumPy gained nothing. About 0.4 s of each job's start remains for sending
workers the references of blocks that they already hold.

Absent workers were evicted every 0.1 s because of a feedback: fewer workers lengthened the reload time, thus the deadline and the absence
timeout, which made the absent ones live again. This was found by reading the code and the logs. Only a heartbeat revives a node now.
