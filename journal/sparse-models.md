# Models that cost only their nonzero weights

## The problem

Training and the stored weights followed the features that occur, but every use of a model allocated a float64 for each feature.
With 190,950 of 2^30 features in use, 5937996 took 8.7 GB in a reader, 17 GB in a server and 9 GB in an audit, and one `evaluate`
exhausted four workers, because hedging started it on each. The same representation must also hold 2^30 nonzero weights.

All times are from a shared machine under load (4 of 32 cores, load average about 40), and vary by 30% or more.

## Values

The solver rounds a weight to a small multiple of a power of two. Two models of 4,000,000 generated raw log rows, with 2^30 features and `l2 = 10/n`:

| Gap | Nonzero weights | Distinct values | Among the 255 most frequent | Not a bfloat16 | Not a float16 | Not a code of 1+6+9 bits |
|---|---|---|---|---|---|---|
| 1e-4 | 2,777,696 | 3,933 | 97.6% | 298,877 | 316 | 1,022 |
| 1e-7 | 2,888,399 | 23,398 | 77.2% | 1,585,393 | 42,607 | 160,864 |

The code of 1+6+9 bits was chosen, with float64 exceptions that are found in constant time. float16 has fewer exceptions here, but
ends at 65,504 and 2^-24, which the labels of a regression can leave. A table of values would allow one byte for most weights at a
gap of 1e-4, but needs a sort or a hash table of all weights during each load; it was not built.

## The index

CPU time in ns, for lookups of random nonzero weights, two or three alternating runs:

| Model | Representation | MB | Load, per weight | Array lookup | Lookup in Python |
|---|---|---|---|---|---|
| All of 2^26, one core | **Two levels of bitmaps with ranks** | 153 | 29-31 | 50-51 | 2,100-2,300 |
| | Sorted uint32 indices, 16-bit values | 403 | 88-101 | 1,540-1,790 | 2,000-3,300 |
| | Dense float64 | 537 | 38-54 | 13-16 | 180-220 |
| 190,950 of 2^30 | **Bitmaps** | 10.3 | 215-236 | 19 | 720-760 |
| | Sorted indices | 1.1 | 38-39 | 160 | 800 |

The bitmaps have a Numba kernel and the sorted indices `searchsorted`. The directory of 8 MB at 2^30 is the one cost that still follows
the dimension. The file has five more levels of bitmaps, so it lacks even that.

A shard has every n-th feature. Keys are therefore ordered by shard, and a load concatenates the parts without a sort. No record says
whether parts are shards, ranges of an upload or the rotated shards of 0.1.0, so the loader tries the three orders and checks that the
keys ascend. The stored weights are unchanged, and the readers of 0.3.0 load them.

## Loading missed its target

Segments and this loader have been replaced: see [model-delivery.md](model-delivery.md).

A load should cost little more than the download. It costs 32 to 38 ns of CPU per weight on four cores: 4.9 to 5.5 s for 2^28 weights, and 21 s
for 2^30 (one run), while loopback HTTP transfers 2^28 weights as `.sparse` in 0.3 s. zstd takes 5 ns per weight, and about 30 NumPy passes the rest.

- The first guess was 12 ns. Whole parts took 41 to 50 ns, with temporary arrays of 8 MB.
- Batches of 2^16 weights took 21 ns on one core, but 55 to 60 on four, where the threads wait for the GIL. 2^18 and 2^19 took 31 to 35.
- `cumsum` in place holds the GIL, and with a new array it does not.
- One fused kernel should come near the time of zstd, but would make `predict_row` need Numba. The other remedy is to store the arrays
  of the `.sparse` file, which are read in 4 to 7 ns per weight, once the readers of 0.3.0 need no support.

## The dense array tripled the readers' time

On the miniature (2^23 features, nearly all in use), the readers took 5.9 to 13.5 s against 2.8 to 4.2 s before. The guess was the decoding. A profile of such a model on one core showed 44 ns
per weight for that, and **96 for the dense array**, which listed every weight with int64 arithmetic and scattered it. It now expands the 16-bit codes through the bitmaps, transposes them in
batches and looks them up: 10 ns. Fewer passes in the decoding (32-bit halves of the values, wrapping arithmetic for the keys) gave 39 to 42 ns instead of 43 to 45, and were not kept.

## Scoring

Generated raw log rows, three to five alternating runs. The predictions before and after are bit-identical.

| Modulus | `predict_row` before, us | After | `predict_table` before, us per row | After |
|---|---|---|---|---|
| 2^20 | 21-24 | 21 | 2.2-2.4 | 2.1-2.2 |
| 2^24, bitmaps | 22-23 | 33-34 | 1.9-2.1 | 2.6-2.7 |
| 2^24, dense array | 22-37, median 23 | 21-28, median 23 | 1.9-2.5, median 2.1 | 2.0-2.5, median 2.2 |
| 2^30, bitmaps | | 35-37 | | 2.7-2.9 |

The bitmap rows include an LRU cache of 65,536 features, whose gain was not measured alone. They were too slow for the default modulus, so a model
also has a dense array up to 2^22 features, and in a process that scores raw rows up to 2^24.

## Files and nodes

- Parquet is hard to read in Java without libraries, and takes 6 bytes per weight. `.sparse` is the arrays in memory, without ranks.
- The `.npz` is streamed, with the bytes that `numpy.savez` writes. Its CRC precedes the weights, and the `ETag` covers the file, so a server
  makes two passes before the first download of a version. A pass over 2^28 nonzero weights took 16 s by listing and sorting them, and takes
  7 s by looking up every feature. A server used to keep the whole file, so repeated dense downloads of a full model now cost more CPU.
- Concurrent requests on a node share one copy of the weights, and the load stops at half of a server's memory or a fifth of a worker's. A model
  that is too large gives an error that is not retried, so hedging does not spread it. Users are counted explicitly, because weak references would make the
  simulator depend on the garbage collector.
- An evaluation's minimum split followed the dimension, which left all rows to one worker. It now follows the weights of the first part.
- pyarrow completes an upload even after an exception, so an export to a URI writes a temporary object and copies it. Only a mock of S3 was tested.

[Performance](../docs/performance.md#large-models) has the memory of each command before and after.
