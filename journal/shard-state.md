# A shard's state and step

**Problem.** At the target size, stepping and storing the shards took 3.4 s per pass, and 7 to 12 s for the statistics, also in a refresh
([target-size.md](target-size.md)). A server has 8.4e6 columns and sends 110 MB/s, so with three replicas **each stored byte per column costs 0.23 s**, and 100 core-ns cost 0.4 s or more.
[exchange-formats.md](exchange-formats.md) designed format 5. This file has what was built, and where it differs.

All figures are for the log miniature of `benchmarks.shard_step`: one shard of 2^19 columns, 64 workers, decayed weights. Bytes are exact. Times are single runs of one thread on a
virtual machine with a load average of 20 to 60 on 32 cores, and vary by a third. None of this was measured at the target size.

## Stored bytes per column

| | Format 4 | Format 5 | By |
|---|---|---|---|
| Weights for readers | 1.08 | 1.08 | The part is unchanged, so a `ModelReader` of 0.3.0 reads it |
| Grid indices of the weights | 0.88 | 0 | They are the weights divided by their spacings |
| Drifts | 0.22 | 0.22 | |
| Sums of the duals | 2.03 | 1.16 | Less `l2 * w + l1 * sign(w)`, which they equal at the solution |
| Anchor, after a pass | 2.67 | 0.52 | A grid of a quarter of the drifts' spacing. The momentum's age adds up to 0.23, where it took 0.44 |
| Scales, per job | 3.29 | 0 | They follow from the limits. A digest detects any other result |
| Sums of the limits, per job | 9.6 | 2.6 | Row weights are truncated to 4 bits in them |
| **Statistics of a refresh** | **17.2** | **5.0** | The design had about 8.8 |
| **Its pass** | **6.9** | **2.8** | The design had 5.2 |
| The workers' updates in cold statistics | 220 | 86 | The truncated weights |

The design truncated the limits themselves, everywhere. Truncating the weight keeps the sum of a rate's two limits, and the squares of valued entries stay exact, so the dense block's factor is unaffected.
A starting dual is now clipped to a multiple of the quantum. That changed nothing here, where no row reaches its limit; among 8.4e9 rows, one would remove the common shift of its shards.

The anchor's grid would absorb the fallback's diminishing steps, so it is 2^18 times finer there. `ShardStep.anchor_resolution` records it.

### Rejected

| Option | Gain | Why not |
|---|---|---|
| A chain of the statistics' changes, with exact limits | 1.2 bytes per refresh and 1.2 for the snapshots, against 2.6 | The same total, with more blobs in each manifest and a slower takeover. A refresh touches 53% of the miniature's columns, where I had guessed 12% |
| That chain with truncated weights | About 1.6 bytes, or 0.4 s per refresh (calculated) | Not built. It is the largest remaining item |
| The duals' sums as changes from the base | 1.03 to 1.11 bytes instead of 1.16 | The prediction needs no other state |
| An anchor of floats with 3 mantissa bits | About 1.7 bytes | Exponents and signs of rounding errors are noise. Grids of a half and an eighth take 0.54 and 0.83 bytes without subtracting one row from the other |
| One replica on the shard's own server | A third of the traffic | Reads and repair find a blob by its digest alone |

## Rounds

Cold/warm rounds for three seeds of `tests/solver/test_round_counts.py`, before the Newton shift existed.

| | Exact scales | **3 bits below 256 rows** | 3 bits, at most 32 rows | At most 8 rows |
|---|---|---|---|---|
| Logistic, `l2*n = 10` | 7/4 7/5 8/5 | 7/4 7/5 8/5 | 7/5 8/5 8/5 | 7/4 7/5 7/5 |
| `l2*n = 1` | 12/5 13/7 11/5 | 12/5 13/7 11/6 | 12/5 14/7 11/6 | 12/5 13/7 11/5 |
| An unscaled counter | 8/5 8/6 8/4 | 8/6 8/6 8/4 | 8/6 8/6 8/5 | 8/6 8/6 8/4 |

I expected an absolute error of 32 rows to be harmless for frequent columns, whose scales would then be shorter. It cost 6 of 128 rounds, so they stay exact.

| | No rounding | Scales, anchor and limits rounded |
|---|---|---|
| Logistic, `l1*n = 4` | 17/10 18/10 22/10 | 17/10 18/10 22/9 |
| Elastic net | 25/5 22/5 33/6 | 25/5 26/5 33/6 |
| Lasso | 34/10 32/11 83/11 | 31/9 32/11 77/9 |
| Hinge | 44/18 37/13 44/15 | 45/18 37/13 44/15 |
| 123 cases of `benchmarks.hard_inputs`: geometric mean; not certified in 400 rounds | 25.2; 4 | 25.1; 3 |
| The 57 certified ones with row weights | 29.3 | 28.9 |

Those cases have up to 16 workers, and omit hinge loss without L2. Every certified bound enclosed the recomputed objective.

## Core-ns per column

9c1aceed and this design ran at the same time, on the same cores. Adding a pass's updates belongs to the feature sets.

| | 9c1aceed | Now |
|---|---|---|
| Cold statistics: add; everything after the last update | 1,878; 375 | 840; 120 |
| A refresh's statistics: add; everything after | 290; 222 | 26 to 34; 185 |
| A pass: reduce, step and encode | 105 to 205 | 122 to 188 |

**A pass did not get measurably faster**, and is 3 to 4 times its roofline of 40. Its arithmetic vectorizes now, without the design's table of constants: each of eight kernels takes 1 to 4 ns
in the cache, and `z` is kept from the reduction. But a shard does not stay in the cache, and the shorter encodings take more work. Replaying one pass nine times, the best took 100 ns:
17 to reduce, 22 to step, 12 for the summary and 47 to encode, of which about half is zstd. Packing the drifts and the anchor in nibbles, as the selections are, was not tried.

The statistics were slow because each update was merged with all columns. Updates now wait until they have twice as many rows as the sum, and are added in windows of 4,096 positions.
Concatenating them first took as long as the merge, so the kernel reads them by address. Coding varints of one or two bytes without a branch took a third off those kernels.

On a cluster with 13M rows and about 3e6 columns on each of two servers, a server peaked at 1.12 GB after three refreshes, of which 0.24 GB is fixed. So admission's 350 bytes per column remain enough.

## Placement and audits

In the run at the target size, one or two servers were briefly considered cut off, three times. A job placed its shards in turn on the available servers, so one missing server at its start
would have shifted nearly all shards: every server would read its states, and every worker send its feature sets again. A warm start now begins with the placement of its model's last job.
A new leader still starts from the default.

Two reads were quadratic in an audit or in a warm start without sums, found by reading the code. Each shard read all parts of the starting weights, and now reads its own if the layouts are equal.
Each shard's audit read the manifest and the plan, which a worker now reads once. A warm start from another layout [first stores a copy in its own](bugs/bug-every-shard-reads-a-loaded-model.md).
