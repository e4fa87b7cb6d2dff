# The sketch of distinct features, and the default modulus

## Problem

Shards and admission assumed `min(features, nonzeros)` columns. With 200,000 of 2^30 features in use and 16M rows, that gave about 600 shards and a job four times as slow,
and servers that needed 0.3 GB were refused for needing 219. Workers' features were not counted at all. The default modulus was 2^20, at which 39% of 525,000 keys collide.

## Decision

Each `RowSummary` has a HyperLogLog of its feature indices (`rows/feature_sketch.py`). Summaries are already merged over a file's chunks and a job's partitions, so any window
has the exact sketch of its union. The leader adds it to the partitions of earlier releases while it computes their [row identities](row-identity.md). A plan omits it.

| Use | Rule |
|---|---|
| Shards, servers | The estimate for the job's rows. A warm start keeps a shard count between half and 8 times the best one, and otherwise recomputes its sums from its duals |
| Workers | 92 bytes for each feature of every k-th partition, for k workers, and at least a k-th of all features. A worker's blocks come from all partitions, so this errs low. One worker measured those bytes, between 0.2M and 7.3M features |
| Precision of products | The estimate. The certificate accounts for whatever precision is chosen |
| Rounding term of the certificate | Never the estimate: the shards count the columns that they sum. It used the nominal dimension, which at 2^30 ruled out gaps below about 1e-7 times the objective |
| Collision rate | Distinct indices divided by the modulus. A key collides if other keys occupy its index, so no inversion is needed, which would be unstable near saturation |

| Option | Result |
|---|---|
| 1,024 registers of one byte | 1 KB, beside 1,433 bytes of a partition's record |
| The same with Huffman coding | **Chosen**: 147 to 403 bytes, so 0.5 MB for 1,344 partitions and 12 MB for 30,000. Merging those takes 14 ms and 0.29 s |
| Four bits per register | Rejected by calculation: the capped ranks of many small partitions bias their union |
| A 32-bit hash | Rejected by calculation: 2^30 indices fill a quarter of its range |
| A worker's features from a power law through two points | Rejected by calculation: near saturation it overestimates by a factor of about 2, and would refuse jobs that fit |
| Guess: a small job shows the slowdown | Wrong. With 1e7 nonzeros, 5937996 made few enough shards to be as fast |

The sketch costs the parser 2 ns per entry and 40 µs per run of 32,768 rows.

## Accuracy

For random, consecutive and strided indices, with 40 to 100 trials at each of 8 sizes from 1 to 1e6, the bias was at most 1.1%, the standard deviation at most 3.6% and the
largest error 12%. All 2^30 indices give 3.6% too many, and all 2^20 give 3.2% too few, so that modulus never reports more than about 97% when it is full.

Each cell has the exact and the estimated collision rate in percent, and then the holdout AUC of a logistic model. Keys were counted at the modulus 2^30.

| Modulus | Generated logs, 1,801,701 keys | Criteo sample, 202,344 keys | Book-Crossing, 410,786 keys |
|---|---|---|---|
| 2^16 | 100.0, 100.0 | 95.4, 95.2 | 99.8, 100.0 |
| 2^18 | 99.9, 99.4; 0.7274 | 53.7, 55.6; 0.7787 | 79.2, 80.6; 0.7861 |
| 2^20 | 82.1, 79.9; 0.7328 | 17.6, 16.7; 0.7794 | 32.5, 32.8; 0.7926 |
| 2^22 | 34.8, 36.2; 0.7335 | 4.78, 4.93; 0.7797 | 9.34, 9.57; 0.7944 |
| 2^24 | 10.0, 10.1; 0.7340 | 1.20, 1.19; 0.7799 | 2.40, 2.54; 0.7949 |
| 2^26 | 2.50, 2.66; 0.7341 | 0.32, 0.31; 0.7800 | 0.58, 0.62; 0.7950 |

The log loss fell with the modulus on both real datasets. On the generated logs it was lowest at 2^20, by 0.0003, with `l2 = 10/n` at every modulus.

## Time and memory

3M rows with 25 of 299,975 features each, two workers, five rounds. Alternating runs on three cores of a machine with a load average of 25 to 45.

| | Seconds | CPU seconds | Largest worker, MB |
|---|---|---|---|
| 2^22 | 1.96, 2.04, 2.07 | 3.94, 4.09, 4.09 | 324 to 331 |
| 2^30 | 1.92, 2.78, 1.88 | 3.88, 5.27, 3.77 | 319 to 323 |
| 2^30 at 5937996 | 4.04, 3.95, 3.93 | 6.80, 6.57, 6.55 | 322 to 329 |

## The default modulus

| Modulus | `model.npz`, MB | `export` to it, s | `predict_row` of 39 columns, µs |
|---|---|---|---|
| 2^20 | 8 | 0.28 to 0.34 | 21 to 38 |
| 2^22 | 34 | 0.31 to 0.45 | 21 to 25 |
| 2^24 | 134 | 0.41 to 0.45 | 41 to 45 |
| 2^26 | 537 | 0.83 to 1.13 | 45 to 59 |

**2^24** has all but 0.0002 of the AUC of 2^26 on each dataset. 2^22 would be free, but loses up to 0.0005 more, and a modulus cannot change without the raw files.
The dense forms, which documented programs use, rule out more. Hashing versions 1 to 3 keep 2^20: they are selected only to match stored datasets and models, so
the option that a new holdout dataset already needs also gives it their modulus.
