# A shard's model is coded once for all workers

The code is `solver/exchange/coded_rows.py` and `model_source.py`. It replaces the nibbles and the cached ranks of [feature-sets.md](feature-sets.md).

## Problem

The pull before a refresh's pass took 6 to 12 s, against 2 to 3 s in a round of a cold job. On 400 workers it had 2.0 bytes per feature instead of 0.6.
Every worker needs every server, so its pull ends when the slowest server has answered nearly all workers. On both layouts a server selects 1.4e8 features.

**The extra bytes were the scales of frequent columns.** `S_j` is exact from 256 rows on, so each refresh changes about 17 of its bits. With 80 rows per feature, the bytes imply that 30% of a worker's features have such a scale.
Each was gathered separately, written as a varint of five bytes and compressed, once for every worker. That made a selection five times as slow as in other rounds.

## Design

For each known model, a server entropy-codes every column's changes once: the weight, the drift, and the float bits of `S_j` and `M_j`. A column's bits, their length and its checksum byte are one 8-byte entry.
A selection only concatenates entries, however long the values are. A worker decodes four parts of it in turn, because each Huffman code waits for the previous one.

A cached set has the gaps of its positions and of its ranks, in 2 bytes per feature instead of 5. That is 280 MB on a server, whose cache holds 1.2 GB with 8 GB of memory.

## Measurements

The models were those of `benchmarks.refreshes`, with 80 and 7.8 rows per feature, repeated to the size of a shard. Sets and exact scales were thinned to the densities and bytes of the runs on separate machines.
One process ran `ModelService` and the TCP transport on two cores, and another had a connection for each worker. The ranges are of three alternating runs on a loaded Xeon at 2.1 GHz, over loopback.

| One server | Core-seconds before | After | MB before | After |
|---|---|---|---|---|
| 400 workers, one shard of 7.9e5 columns: a refresh | 7.9-8.2 | **2.3** | 312 | 238 |
| The first model of a cold job | 5.9-6.5 | 2.4-2.7 | 350 | 305 |
| A later round | 1.4-1.5 | 0.8-0.9 | 85 | 87 |
| 64 workers, four shards of 2.1e6 columns: a refresh | 5.5-5.7 | **2.8-2.9** | 154 | 140 |
| The first model of a cold job | 4.4-4.9 | 2.4-2.7 | 220 | 217 |
| A later round | 1.7-2.0 | 1.1 | 81 | 81 |

A refresh's wall time fell from 4.2-4.4 s to 1.3 s, and from 3.0-3.1 s to 1.6-1.7 s. The process had 450 MB less resident memory on both layouts.

| A worker's decoding, core-ns per feature | Before | After |
|---|---|---|
| 400 workers: a refresh; a later round | 47-58; 26-28 | 27-43; 15-22 |
| 64 workers: a refresh; a later round | 39-45; 15-23 | 35-38; 22-25 |

Costs: a table takes 25 to 50 ns and 8 bytes per column, and a refresh needs a second one for the added features. A server also keeps the weights of two earlier models as floats.
With one worker that has all of 1e6 features, nothing shares that work: a round's exchange took 49-51 ms instead of 44-45, the first 56-67 instead of 38-44, and a refresh's 71-89 instead of 93-109. With up to 6e4 features it was about as fast as before, or faster.

| Tried | Result, in core-ns per feature |
|---|---|
| No cached ranks, to save their memory | 3 for each pull and each push, which cancelled the gain of a later round. From gaps they take 0.8 |
| Computing each value from its symbol, without a branch | 17 for three fields. With the values of up to 12 bits in the decoder's table, 11 |
| Prefetching the entries | 4.2 to between 2.9 and 4.3, which is within the noise |

Wrong guesses: that the feature sets or their cache were the cause. Changing a set and finding its ranks took at most a quarter of the time. And that a selection would take 2 ns: it takes 4, and 4 more for the ranks in new columns.

## What remains

| | |
|---|---|
| On 400 workers, a server's 238 MB take 1.8 s of its link, and by calculation the exact scales are 40% of them | Sending them rounded would need no stored format. But a worker's L1 threshold would then differ from the server's, and the slopes of frequent columns would no longer cancel exactly. Their effect at full size cannot be checked on one machine, and a refresh that misses its gap costs far more than the 0.5 s. Not tried |
| Changing a set takes 3 ns per feature, and its ranks 4, although 1% has changed | Bitmaps would make both follow the change, but sparse sets would need a second form |
| A worker's decoding is 0.8 s on one thread, and 1.3 s on the target's eight | A third is Huffman codes at 17 instructions each. The rest is a dozen passes over arrays that exceed the cache |
| The push takes 5 ns per feature on a worker, and 6 on a server | It is spread over the end of the pass, and was not changed |
| The last pull of the cold job on 400 workers took 9.7 s with the bytes of an ordinary round | It followed a pass with probes, so nothing was prefetched, but that explains only about 2 s. The cause is unknown |
