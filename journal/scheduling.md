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
