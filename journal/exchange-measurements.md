# Measurements for the formats around the row engine

[exchange-formats.md](exchange-formats.md) has the decisions. The prototype is `benchmarks/exchange/` at commit 947cf01, which the next commit of that directory removes.
Each of its modules has its command.

## Problem and method

At 2^30 features, every worker pulls the whole model and 3.3 bytes per feature of column scales, although it touches a quarter of them. A refresh takes a pass and an evaluation or more.
Several changes need new formats at once, and none should change a format twice.

The payloads are real ones of the in-process solver. The data is the main job in miniature: `generate --schema logs`, hashed, with 7.8 rows per feature, 168 hours, a half-life of 72 hours,
`l2*n = 10` and 64 workers. With 2^20 features and 8.2e6 rows it is one shard of the target. A worker there touches 40% of the features, which I sampled down to the target's 25%.
The generator's ids are hashed directly, without files, and the counters are `log(1 + x)`.

Times are CPU times of one thread, on an Intel Emerald Rapids virtual machine with a load average of about 40 on 32 cores. Each is the median of 9 to 41 calls, and a range is over three runs.
Rounds and gaps are single runs. **Nothing ran on a cluster or at the target size.** Worker records rotate through 40 copies, but a server's shard stays in the cache, which flatters all options for servers.

## Dividing the features

The touched features of the largest shard relative to the mean, for 16 workers. "Sorted" renumbers the features by frequency, as many vocabularies do.

| Data; shards | Equal ranges | Ranges from 4,096 sampled features | Modulo (today) | Stripes of 64 | **1,024** | 16,384 |
|---|---|---|---|---|---|---|
| AG News; 28 | 1.30 | 1.41 | 1.01 | 1.02 | 1.06 | 1.28 |
| The same, sorted | 4.18 | 3.63 | 1.00 | 1.01 | 1.10 | 4.18 |
| Book-Crossing; 27 | 2.81 | 2.49 | 1.02 | 1.03 | 1.14 | 2.83 |
| The same, sorted | 5.87 | 5.29 | 1.00 | 1.01 | 1.31 | 5.94 |
| Criteo sample; 14 | 2.03 | 2.01 | 1.01 | 1.03 | 1.40 | 1.89 |
| Generated `criteo`; 64 | 5.56 | 3.58 | 1.01 | 1.02 | 1.15 | 4.09 |
| Gathering from 1 GB of records in feature order, ns | 1.4 | 1.4 | 37.7 | 3.8 | 1.6 | 1.4 |

I began with ranges, and asked for a sketch of quantiles. They balance only hashed tables: equal numbers of features are not equal traffic. Stripes need only a count.

A worker of the target touches 25% of the features. With 100 workers it touches 19.1%, and with 1,000 3.34%. Its part of a peak hour touches 0.75%. Those three are counts on the full-size generator.

## Encodings

Bytes, and core-ns to encode + decode, per touched feature in a refresh. All four are lossless, and remove common trailing zeros. The last three list large values separately.

| Array | **Varints and zstd (today's)** | int8 and zstd | int8 | 4 bits |
|---|---|---|---|---|
| Update | 0.67; 2.2 + 2.2 | 0.67; 2.4 + 1.4 | 1.01; 1.5 + 0.6 | 0.79; 2.2 + 4.1 |
| Weights | 0.97; 3.4 + 3.5 | 0.92; 2.5 + 1.8 | 1.03; 1.5 + 0.7 | 1.34; 2.4 + 3.3 |
| Weights less the previous ones | 0.33; 4.3 + 2.3 | 0.33; 4.7 + 1.5 | 1.00; 1.3 + 0.5 | 0.53; 2.2 + 1.7 |
| Drifts | 0.24; 4.6 + 2.6 | 0.24; 5.1 + 1.8 | 1.00; 1.4 + 0.5 | 0.51; 2.2 + 1.4 |
| Feature set, as differences | 0.41; 2.1 + 2.0 | 0.41; 1.9 + 1.2 | 1.00; 0.7 + 0.5 | 0.63; 1.6 + 2.8 |
| Cold statistics, exact limits | 7.32; 27 + 19 | 7.51; 34 + 23 | 10.19; 27 + 19 | 10.76; 30 + 24 |
| Duals, per row | 1.42; 5.4 + 5.6 | 1.38; 5.8 + 7.5 | 1.85; 3.3 + 6.0 | 2.34; 4.3 + 6.8 |
| Their changes in a pass | 0.56; 2.0 + 2.1 | 0.56; 2.3 + 1.5 | 1.00; 1.2 + 0.6 | 0.66; 2.0 + 2.8 |

At the target, a byte per touched feature takes 1.17 s of a worker's link. A core-ns takes 0.034 s on the workers, and 0.067 s on the servers. So compression always pays.

I expected int8 arrays to be the new format. They save about 1 ns. Today's cost is in the lists of indices and in the random order of the records, not in the varints.
I also expected differences of the weights not to pay. Without them the model takes 30% of today's bytes, and with them 14% to 19%. In a cold job, they stay at 0.34 to 0.36 bytes while the weights grow from 0.36 to 0.97.

A bitmap of the set takes 0.50 bytes, and 0.41 with zstd. Its size follows the modulus, so the differences were kept. They take 0.47 bytes with 100 workers, and 0.86 with 1,000.

With `l1*n = 4` on 2^17 features, the weights take 0.06 bytes and an update 0.45, against 0.70 today. **The drifts take 2.3**, as they do today, because weights of 0 have them too. A coarser drift far inside the threshold was not tried.

## Whole operations

Core-ns per touched feature. The roofline is that of `benchmarks/retrain/roofline.py`: 39 for applying, encoding and adding together.

| | Today | Decided | int8 and zstd |
|---|---|---|---|
| Worker: apply a model | 63-75 | 9.4-9.7 | 7.0-9.3 |
| Worker: encode an update | 17-18 | 3.6-3.7 | 3.8-3.9 |
| Server: select and encode a model | 0 | 8.8 | 6.6, without differences or a checksum |
| Server: add an update | 8.0-8.4 | 2.4-2.5 | 2.3-2.5 |
| Total | 88-101 | 24-25 | 20-22 |

The worker's figures are for 16-byte float32 records without L1, and omit reconstructing the weights from differences and their checksum. Its records equal today's within 1e-4.

My first server decoded the set in every call, gathered int64 arrays and called `encode_integers`: 16.1 ns to select and 7.2 to add. Cached ranks and one packed word per column gave the table's figures with the same bytes.
Ranks cost 3.2 ns from the encoded set, 1.6 from a bitmap, 1.3 from int8 differences, and 15.7 with today's `find_ranks`.

| One shard of 2^20 columns, per worker | Select, us | Add, us | Model, KB | Update, KB | Today: add, us; model and update, KB |
|---|---|---|---|---|---|
| 64 workers | 2,310 | 635-666 | 150 | 175 | 2,120; 1,064 and 258 |
| 100 workers | 1,799-1,824 | 545-553 | 115 | 134 | 1,675; 1,064 and 207 |
| 1,000 workers | 340-351 | 180-182 | 20 | 24 | 403; 1,064 and 49 |
| A small job: 4,087 columns, all touched, 8 workers | 38 | 14 | 2.7 | 4.6 | 45; 5.4 and 4.7 |

With 35 us per call ([transport.md](transport.md)) and a step of 81 ms, a shard takes 324 ms with 100 workers and 677 ms with 1,000. With its durable writes it moves 46 and 64 MB, against 148 and 1,134 today.

The small job's server takes 7 us more per worker and round. Its worker takes 0.1 ms instead of 0.36 ms. So small jobs need no second path.

The leader's requests for 1,024 shards and 161,280 blocks take 23.8 MB with 100 workers and 232 MB with 1,000, which it encodes in 95 to 140 ms. With one digest in place of the shard states they take 0.9 and 3.4 MB.
Letting the servers read those states from the manifest was rejected by calculation: 128 reads of 1.3 MB from three replicas take 0.4 s.

Adding the features of spare blocks to a worker's own set was also rejected by calculation. One spare copy of every block would raise its density from 25% to as much as 44% in every round.

## Column scales and limits

| `S_j` | Bytes per touched feature | Cold rounds on 2^18 features; gap |
|---|---|---|
| float32 (today) | 3.30 | 5; 8.6e-5 |
| 3 mantissa bits | About 0.7 | 6; 8.9e-5 |
| **The same below 256, otherwise exact** (7% of them) | 1.04; 0.53 as changes in a refresh | 5; 9.0e-5 |

Short codes with 2 and 4 bits take 0.58 and 1.03 bytes, without the exact ones. Rounds for three seeds of the round table's generator, with 120,000 rows and 24 workers:

| | Today | **3 bits below 256** | 3 bits everywhere | **Anchor of 3 bits** |
|---|---|---|---|---|
| Logistic, `l2*n = 10` | 18, 19, 18 | 17, 19, 17 | 18, 25, 18 | 18, 19, 17 |
| Logistic, `l2*n = 1` | 21, 24, 20 | 21, 24, 20 | 21, 29, 30 | 21, 24, 21 |
| Logistic, `l1*n = 4` | 26, 31, 29 | 26, 31, 29 | 37, 31, 31 | 26, 32, 29 |
| Lasso | 102, 52, 147 | 103, 51, 146 | 242, 54, 227 | 98, 52, 157 |
| Hinge | 74, 85, 93 | 74, 79, 100 | 91, 76, 148 | 74, 82, 99 |

One byte for every column would have been simpler, but costs up to 2.4 times the rounds. The shorter anchor takes the sums and the anchor from 4.71 to 3.72 bytes per column.

Decayed row weights make the class sums long, because each limit has all bits of its weight:

| Significant bits of a limit | All | 8 | **4** | 3 |
|---|---|---|---|---|
| Cold statistics, bytes per touched feature | 5.67 | 1.89 | 1.18 | 0.97 |
| Stored in every job, bytes per column | 9.00 | 3.46 | 2.49 | 2.23 |

With 4 bits, patched into a copy of `scans.py`, `batches.py` and `bound_norms`, the gaps of eight refreshes changed by at most 3%. That patch is not in the prototype's commit.

## The shard step

Core-ns per column in three runs. The fused kernels give the same weights, anchor, payloads and summary, bit for bit, on an L2 refresh with binary columns.

| | Today | Fused |
|---|---|---|
| Reduce | 18-25 | 6.6-7.5 |
| Step, summary and model | 71-87 | 26-33 |
| Encode the weights | 30-37 | 13-18 |
| Encode the sums and the anchor | 18-22 | 15-23 |
| Total | 140-164 | 61-82 |

That is 1.5 to 2 times the roofline of 40, and over half of it is encoding. At the target it takes 0.3 s, whereas storing 6.9 bytes per column on three replicas takes 2.5 s.
I had expected the step's arithmetic to matter most. So format 5 omits the second copy of the weights and shortens the anchor, which leaves 5.2 bytes.

## The certificate

Gaps of `P(w1)` after one pass of a refresh, for eight hours that begin with the peak, with 2^19 features and 4.1e6 rows. With its own duals, `w1` has gaps of 3e-4 to 2.5e-3.

| Variant | Certified in one pass | Worst gap |
|---|---|---|
| No Newton step | 0 of 8 | 3.3e-4 |
| `f = 3` | 7 | 1.03e-4 |
| `f = 3`, continuing from `w1` instead of `w2` | 5 | 1.34e-4 |
| **`f = 1.5`** | 8 | 8.3e-5; 1.11e-4 without calibration |
| `f = 0.75` | 5 | 1.24e-4 |
| 3 workers take no steps: `f = 3`; `f = 1.5` | 4; 7 | 1.34e-4; 1.11e-4 |
| 16 workers take no steps, `f = 3`, without error feedback | 0 of 4, in 2 to 4 passes | 3.6e-4 |

I chose `f` on that seed. Other runs with 1.5:

| Run | Certified in one pass | Worst gap |
|---|---|---|
| A new seed, 30 hours | 30 | 9.9e-5 |
| 2^21 features, 1.6e7 rows | 5 of 5 | 8.2e-5 |
| 2^17 features, 16 workers, 336 hours | 336 | 7.3e-5 |
| Rounded limits, scales and anchor together, and `w1` as the anchor: the first seed | 8 of 8 | 8.4e-5 |
| The same with 2^20 features and a second seed | 8 of 8 | 7.6e-5 |
| The same with 2^19 features and another new seed | **6 of 8** | 1.31e-4 |

**The margin is thin in peak hours.** In both misses of the last row, `w2` certified with its own duals, so an evaluation suffices as the fallback. The gaps did not grow with the size, but the target is 500 times the largest run.
A cold job on the logs certified in its fifth pass, where its own duals gave 1.1e-4 to 2.0e-4. Logistic L1 refreshes took 4 and 5 passes.

Three ways to bound the dual terms of `alpha2`, whose repair is not known during the pass:

| Option | Cost | Excess over the exact gap |
|---|---|---|
| A second scan of the duals | 5.4 ns per row, and another wait for every worker | 0. The product's next evaluation confirmed each value within 1e-12 |
| One sum, times the repair's scale | 5.4 ns | Up to 2.6e-5 undisturbed, and **1e-4** with 16 absent workers |
| **Chords to two probes** | 16 ns (three sums) | At most 4e-7 in 366 refreshes; 3e-6 with 16 absent workers |

I chose the single sum after the first, short runs, and the absent workers showed that to be wrong. The prototype sums these terms over the committed duals after the pass, with the product's `compute_dual_term`,
and evaluates only the probe that it needs. Its "certified" counts use the exact sum. The early rounds of an L1 job scale the duals too far for a chord, but in their last round it was within 1e-7.

**Calibration would have undone the gain.** In 275 of 336 refreshes the mean prediction was off by more than 0.4%, and by up to 7% in other runs with `f = 1.5`, which today means another step and evaluation.
The bound on the intercept's step held in every run that evaluated it, and was within 4% of the true change in refreshes. It lowers the gap by up to 6.5e-5.

**Eight of 336 refreshes started from zero weights**, and took four passes, in the first long run. The one that I examined had an hour with twice the usual click rate. The model's loss on it was 0.206 and the constant
model's 0.237, but the rule compares with the window's 0.136. All of the "other runs" above disable that rule.

## Rescaling

In 336 hours the sums were computed again once, after 147 hours, from the inherited duals. That refresh certified in one pass. Options that would avoid it were not built:

| Option | Why not |
|---|---|
| Shifting the sums right | The valued limbs are sums of rounded products, so the result differs from what an audit computes |
| A power of two for each partition, and a shift once the oldest has expired | It is exact, but changes every kernel and three error bounds, to save 17 s in one of 150 or more refreshes. It also needs a window |

## Duals and readers

A chain has up to 12 links, so a new owner reads at most 7.6 bytes per row, beside 57 for the row. A snapshot in every round would take 2.4 s at the target instead of 1.0 s. No other encoding was better, so the format stays.
Storing conjugate sums with each block's duals would spare an evaluating worker that read, but the certificate with the base's own duals needs it anyway.

Between the published weights of two hours, 42% change. Their differences, in the existing format of a part, take 0.37 bytes and 4.2 ns per feature, against 1.06 bytes and 10.3 ns. Every sum was exact.
For 100 readers that is 2.2 s on the servers' links instead of 6.3 s.
