# Raw logs, and a benchmark of the main job on them

## The problem

The `ads` and `criteo` schemas are hashed already, with about 80 rows per feature. The main job starts from raw tables in which most ids occur once, with
7.8 rows per hashed feature. Neither the parser nor the work per feature was measured, and the benchmark had no faults and needed the internals of its own commit.

## The generator

The workload is stated as statistics of an independent generator: 4.4e6 distinct features in 5e6 rows, 4e7 in 6e7 of which 58% occur once, and about 4e9 in 8.4e9.

No fixed distribution has those. In samples of one, the growth exponent of the distinct count equals the share of singletons, but the figures give 0.89 and 0.58.
So the id spaces grow with `--rows`. A small dataset is then a smaller business, and one worker's files are a shard of the large one.

A rank is log-uniform, which is Zipf with exponent 1. An id is a hash of its parent's id, its rank and a generation that advances with the hour, so
hierarchies stay exact when a parent expires, and there is no table. A true weight is a hash of the id, of whose variance 30% rotates with a period of 250 to 750 hours.

| Attempt | Features in 5e6 rows | In 6e7 | Once | Entries per row outside the 65,535 most frequent features |
|---|---|---|---|---|
| Stated | 4.4e6 | 4e7 | 58% | 5.7 |
| 0.2 users and 0.1 queries per row | 3.0e6 | 2.6e7 | 36% | 5.1 |
| 1.0 and 0.6 | 4.45e6 | 4.2e7 | 56% | 5.2 |
| Fewer pages and products, with flatter heads | 4.34e6 | 3.9e7 | 58% | 5.5 |
| **Flatter heads of users, pages and queries** | **4.53e6** | **4.09e7** | **57%** | **5.7** |

These are from `benchmarks.log_statistics`, which keeps a 4th to a 512th of the ids, with one seed. Nothing below was fitted:

| Rows | Distinct features | Once | Infrequent entries per row | Stated |
|---|---|---|---|---|
| A 64th of 6e7 | 3.1 per row | 71% | 5.7 | 2.9 per row |
| A peak hour of 6e7 | 3.1 per row | 70% | 5.3 | 2.8 per row |
| 8.4e8 | 5.7e8 | 61% | 8.1 | |
| A 64th of 8.4e9 | 3.1e8, or 25% of 2^30 after hashing | 76% | 9.2 | 23%, and 5.7 entries |

The large sizes are harder than stated, because the spaces of ads, sites and their crosses grow too. All 8.4e9 rows were not counted.
On 8 workers, 8.2e6 rows with 2^20 features take release 0.3.0 five rounds cold and two warm, as the independent generator did.

Files go to shards in turn, so with 8 files per hour and 64 shards a worker has every eighth hour. The daily cycle was chosen to give those nearly equal sums.
Its peak lasts five hours, so that five consecutive refreshes each import a peak hour.

One thread writes a row in 1.7 microseconds, with pyarrow's default Parquet options, or 28 s for 8.4e9 rows on 512 cores (computed). Stronger compression would
save disk, but the import should meet what common writers produce. Strings of one column have one length, and no cell is null, which is easier for a reader than real logs.

## The benchmark

It runs commands, not `Client`, so that one driver measures any release. Each command's start, about 0.2 s, is part of the time.
`Product` alone knows that the window moves by `dataset delete --keep-last` and decays by partitions, and the dataset's hours and row count are verified after each stage.

`cluster start` has one import directory for all workers, and its nodes are not children of the caller. The benchmark starts nodes itself, each under the supervisor that several
machines need anyway, so one path serves both. The supervisor replaces `benchmarks.throttle`, and also stops a worker's parser processes. A busy loop ran at 0.20 of its speed under it.

The roofline's constants are prototypes and estimates for a bit-packed row format on one Intel machine, not limits that were proved:

| Constant | Source |
|---|---|
| Import, 1,700 ns and 57 bytes per row | Prototypes: 1,280 to read and hash raw Parquet, and 330 to encode. 50 to validate is estimated |
| Round, 270 ns per row | Estimates of 190 for the pass and 80 for the evaluation. [Measured random accesses](surviving-copies.md#the-limit-of-a-pass) have since raised it to 353 |
| 39 ns per touched feature; 40 per feature | Prototypes of applying, encoding and adding; an estimate of the shard step |
| Bytes of rounds and statistics, and memory | Estimates for workers that exchange only their own features |
| 7 rounds cold, and 1 warm | The cold job at 4e9 rows; one pass over all rows is the least that certifies |
| Readers, 1 byte and 2 ns per feature | The size of quantized weights; the time is a guess |

In one `smoke` run, a worker that had been slow once was left out of all rounds of the next five jobs, including the one without stragglers. The cause was not examined.
