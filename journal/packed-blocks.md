# Choosing the packed block format

[packed-blocks-format.md](packed-blocks-format.md) is the result. The prototype is `benchmarks/packed_blocks` in commit 5ba6532, and was removed after it.
Commit 5b5edb3 has it again, with the kernels of [Closing the gap](#closing-the-gap).
Most measurements preceded the solver's error feedback.

## Problem

A worker decodes and renumbers its rows into 149 bytes each, where a stored block has 55. Every restart and moved block pays that again, and a worker of the target size would need 44 GB.
The aims were blocks that the kernels read in place, 70 bytes per row and 30 per feature, a load 15 times faster, a pass 1.4 and an evaluation 1.5 times faster, and no more rounds.

| Aim, on 20M Criteo-like rows | Result |
|---|---|
| 70 bytes per row | 65, and 73 with both copies of narrow duals. **Missed by 4%** |
| 30 bytes per feature | 23, and 39 with L1. Computed from the arrays |
| Load 15 times faster | 14 times; 6 times if the square sums need a scan. Today's figure omits the reading and checking that a cluster adds |
| Pass 1.4 times faster | **1.2 to 1.4 times slower**, and 1.6 to 1.7 times on raw logs |
| Evaluation 1.5 times faster | **1.5 to 2 times slower**, and 2.2 to 2.4 times on raw logs |
| Small jobs no slower | **Missed for a repeated job**: each pass costs 2% to 33% more. A first job on the ads gains about 900 ns per row in its load |
| No more rounds | Equal, within the noise |

Later kernels, on cached tiles that hold ranks, evaluate as fast as today and need about 1.1 times today's time for a pass. Both aims remain missed.

The format was adopted all the same. No layout within the memory aim was faster, the target size does not fit otherwise, and records in feature order make the exchange sequential:
applying a model alone costs today's worker 45 to 60 ns per feature, and a target worker has 2.1 features per row.

## Method

Five virtual cores of a shared Intel Emerald Rapids machine, at a load average near 50. All kernels, including today's, were compiled for Haswell, so with AVX2. Nothing ran on AMD or arm64.
Times are ns of CPU time per row. In each table, the variants and today's kernels took turns on the same state of a real job, and a cell is the median of three turns. Identical code varies by 20%, so compare only within a table.
Encoding and today's load were timed once, and the packed load twice.

The packed pass has the product's coordinate step, dense block, row sums and measures, in float64 with int64 sums. It replaces the pass of the in-process solver, so the rounds below are real.
Its loss and dual sums agree with today's in every timed run. On every dataset of the last table of rounds, its updates equal the difference of today's statistics exactly. It omits the statistics, repairs, masks, revisits, attributes and bounds checks.

| Rows | Source |
|---|---|
| Criteo-like | 8 of 1,600 partitions of `--schema criteo` with 4e9 rows and 5e7 features: 31 binary entries and 13 counters |
| Logs | The first file of every eighth hour of `--schema logs --rows 8400000000`, hashed into 2^30 features: 24 binary entries and 8 logarithms of counters |
| Lists | The same with `--list-columns` |
| Ads | 4M rows of the default schema, with 50,000 features |

## Layouts

Bytes per row of the entries that a dictionary of 65,535 features covers, including counts and widths:

| | Criteo-like | Logs | Lists |
|---|---|---|---|
| Such entries; other entries | 24.2; 6.8 | 14.8; 9.2 | 25.5; 26.7 |
| 16 bits each | 49.3 | 30.3 | 52.0 |
| Lanes: one row in each of 16 lanes, with bit-packed differences of its sorted codes. Short rows padded at the end; at the start | 43.8; 31.8 | 29.6; 22.9 | 117; 100 |
| The same, with 256 rows sorted by length, without their permutation | 29.9 | 19.9 | 44.4 |
| Differences as varints, without counts | 33.5 | 22.2 | 38.9 |
| Tiers: flat lists with 8 and 16 bits | 36.1 | 23.0 | 44.6 |
| With 5, 10 and 16 | 32.8 | 21.4 | 42.1 |
| **With 5, 8, 12 and 16** | **30.9** | **20.3** | **40.3** |
| With 3, 5, 7, 10, 13 and 16 | 29.7 | 19.8 | 39.4 |

Tiers are as small as sorted lanes, with no sorting, padding or permutation. So rows stay in file order, and duals and row identities need no map.
The Criteo-like counters take 10.1, 10.6 and 11.2 bytes in tiles of 16, 32 and 64 rows, and a tile's other overhead is about 1 byte per row at 32.

Three layouts were built. The row-major one has 16-bit codes and 32-bit features, and shares the others' packed numbers.

| | Bytes | Encode | Load; square sums | Decode alone | Evaluation | Pass |
|---|---|---|---|---|---|---|
| **20M Criteo-like rows, 27M features**: today | 55 | 1,430 | 1,491; 160 | | 116 | 264 (254-345) |
| Tiers | 64.7 | 641 | 87; 148 | 59 | 229 | 376 (352-424) |
| Row-major | 91.3 | 700 | 98; 169 | 59 | 229 | 404 (371-408) |
| Lanes of 32 | 65.4 | 1,068 | 117; 194 | 73 | 241 | 404 (386-437) |
| **The same, with the final kernels**: today | 55 | 1,311 | 1,477; 155 | | 132 | 279 (272-315) |
| Tiers | 64.8 | 699 | 105; 163 | 63 | 203 | 341 (341-380) |
| **6.2M rows of logs, 28M features**: today | 64.1 | 942 | 1,565; 146 | | 153 | 300 (287-329) |
| Tiers | 64.6 | 766 | 203; 239 | 61 | 367 | 506 (486-567) |
| Row-major | 79.7 | 714 | 223; 237 | 56 | 338 | 519 (501-583) |
| Lanes of 32 | 67.3 | 856 | 243; 257 | 66 | 376 | 551 (531-563) |
| Tiers with wide records | | | | | 364 | 530 (496-540) |
| Tiers with a hash table of ranks | | | 329; 277 | | 401 | 615 (564-625) |

Byte alignment gains nothing, because unpacking is a few vector instructions for 8 values. Decoding consists of the tile's cache misses and checksum (30%), the targets (20%), the numbers and the merge.
A row-major pass that reads codes in place, without a chunk, was not built: its size alone misses the aim.

| Other rows | Bytes: today; tiers | Load | Evaluation | Pass |
|---|---|---|---|---|
| Ads, in two series | 30; 45 | 1,087; 144 and 1,050; 104 | 65; 108 and 60; 84 | 173; 228 and 182; 191 |
| Goodbooks | 2.9; 5.3 | 100; 29 | 38; 53 | 117; 119 |
| AG News, which has only arbitrary float64 | 495; 700 | 4,432; 4,703 | 457; 1,570 | 2,042; 2,467 |
| Lists, 1M rows | 140; 151, and 237 in lanes | 3,993; 1,281 | 256; 861 | 645; 1,135 |

Zstandard compresses small vocabularies better, so some stored datasets grow by up to 85%. The logs do not. The prototype's valued entries have had no tuning: their slots are found without a prefetch.

## One worker of the target size

127M rows of logs with 2.71e8 features and 7 dictionaries took 8.17 GB, or 64.2 bytes per row. The records had fixed gains. Today's kernels do not fit.

| | Verify | Number | Square sums | Evaluation | Pass |
|---|---|---|---|---|---|
| Bitmap: 0.27 GB, and 4.3 GB of records | 8 | 110 | 307 | 340 (338-352) | 478 (469-497) |
| Direct: 17 GB of records, on an eighth of the blocks | | | | 314 (250-327) | 518 (378-661) |

Direct records are no clear gain at four times the memory. With 5e7 features they are: on 10M Criteo-like rows, and without targets, the pass took 318 against 378, and the evaluation 159 against 213.
Moving a float32 for each feature to new ranks took 12 ns per feature.

## Why the pass is slower

Today's numbers follow the first occurrence. Frequent features are then adjacent, and those that occur once are read sequentially with their rows. A rank follows the hash, so **every uncoded entry is a miss in the TLB, and its bitmap word is another**.

| A prefetched random update in an array of | 12 MB | 110 MB | 440 MB | 4 GB |
|---|---|---|---|---|
| Alone | 5.0 | 7.1 | 11.4 | 16.2 |
| Added to 27 ns of arithmetic each, in bursts of 14 | 3.3 | 5.8 | 12.3 | 19.1 |
| In bursts of 4 | 3.0 | 1.3 | 6.2 | 19.6 |

All large arrays had huge pages in the guest. The roofline of a target row is thus 9.2 x (16 + 10) = 240 ns for its misses alone, and with direct records about 170. In 4 GB they do not overlap with arithmetic.
An earlier prototype in C took 208 ns against today's 360, but with AVX-512, float32 margins, int32 sums, direct records, and 16 steps at once.

Bounds, from one thread on 10M Criteo-like rows. Other processes disturbed this run, so each is the least of four turns:

| Variant | Pass |
|---|---|
| As built, with prefetch distances of 48 entries | 344 |
| Distances of 16; 128 | 340; 354 |
| No atomic additions | 333 |
| Every word and record in the cache, which gives wrong sums | 280 |
| Both of these; and no row sums | 258; 246 |

So the misses are not all of it: with none, decoding and sequential arithmetic already take today's time. A larger dictionary would reduce only the misses.
With 2^16, 2^18 and 2^20 codes from 3M rows, the logs have 9.1, 7.4 and 5.9 uncoded entries, and the Criteo-like rows 6.7, 5.0 and 3.6. The format allows 2^20, but no pass was built for them.

## Closing the gap

A second series asked what makes the pass 1.4 and the evaluation 1.5 times faster than today, before the format is built. **Nothing that was tried does.** The largest gain comes from removing the bitmap's word from every visit.
The method is the same, at a load average of 20 to 80. `speed.py` in commit 5b5edb3 produces the main table.

The new kernels take only the logistic loss without L1, dense columns, compact records and one dictionary whose codes are all private. They skip the valued entries that hash collisions within a row create,
so their loss and dual sums are compared with today's only to a relative 1e-5. Their sum of squared steps is within 0.3% of the chunk pass's. Neither their exact updates nor their own rounds were checked.

| Kernel | Design |
|---|---|
| Chunks | The prototype above |
| Flat | No merge and no loop for each row. Each entry has a byte with its row, and one loop over a list adds to that row's sums. A ring has three tiles: one is consumed, the next has its records prefetched, and the last its words. Numbers are unpacked straight into the batch, and features of up to 30 bits in vectors |
| Flat, 8 or 32 steps at once | The same, with vectorized steps on neighbouring rows, and the dense block column-major in float32 |
| Sequential | The ring, merged rows and one step at a time. The dense transform is float32, and a private record is four float32 beside an array of changes |

### Profile

Samples of `perf` on 10M Criteo-like rows, as percentages. The cost of a miss appears at its prefetch.

| | Flat evaluation, 141 ns | Flat pass, 379 ns | Sequential pass, 339 ns |
|---|---|---|---|
| The tile's misses, checksum and lists; the merge | 13 | 8 | 9; 2 |
| Numbers and the batch | 10 | 4 | 4 |
| Row sums, with `exp` and `log`, which were already vectorized | 11 | 4 | 5 |
| Dense transform and exact dense sums | | 8 | 7 |
| Sums and updates of records, ranks and their prefetches | 61 | 58 | 50, of which ranks and prefetches 30 |
| Atomic additions | | 11 | 13 |
| The steps | | 3 | 4 |

So the steps themselves are 4%, and arithmetic on batches is a sixth of a pass.

### Attempts

Each row changes one thing from the row that it names. A cell is the median of three turns. Ranges are 10% to 30% wide, so a difference below 10% is not established.

| | | 20M Criteo-like rows | 6.2M rows of logs |
|---|---|---|---|
| | **Evaluation**, today | 126 (117-137) | 152 (124-171) |
| a | Chunks | 231 (199-234) | 365 (326-369) |
| b | Flat, with a tile's prefetches in one burst | 206 | 360 |
| c | b, with one prefetch for every four private entries | 195 | 365 |
| d | c, with the shared weights in a float32 array. Copying them adds 3 and 10 | 164 (164-219) | 332 (316-406) |
| | d, with a lookup of targets, which several dictionaries need | 184 | 332 |
| e | **d, with ranks in the tiles** | **126 (118-146)** | **143 (134-211)** |
| | e, with the records of 2^20 frequent features adjacent | 134 | 140 |
| | e, with numbers in the order of first occurrence | 120 | 114 |
| | d, with every word and weight in the cache, which gives wrong sums | 100 | 116 |
| | **Pass**, today | 323 (319-326) | 312 (275-335) |
| f | Chunks | 375 (369-417) | 577 (554-619) |
| | f, with ranks in the tiles | 371 (315-398) | 373 (351-416) |
| g | Flat, 32 steps at once; 8 | 423; 433 | 572; 610 |
| h | Sequential, with two bursts of prefetches for each row | 387 | 553 |
| i | h, with one prefetch for every four private entries | 384 (338-403) | 517 (513-564) |
| | i, with the private changes added after each tile | 405 | 500 |
| | i, without atomics, which loses updates | 380 | 470 |
| j | **i, with ranks in the tiles** | **349 (285-395)** | **354 (340-355)** |
| | j, with the records of 2^20 frequent features adjacent | 323 | 335 |
| k | j, with numbers in the order of first occurrence | 346 | 353 |
| | k, without atomics; the same with 32 steps at once | 325; 334 | 270; 326 |

The Criteo-like passes were disturbed most, so the main variants were repeated without today's kernels. The last column spreads the logs' records over 4.5 GB, as on a target worker, by multiplying each word's rank by 10.
It touches only a tenth of those records, so it has the target's misses in the TLB, but may have fewer in the cache.

| | 10M Criteo-like rows: least; median of 7 turns | Logs in 4.5 GB: median of 3, within 3% |
|---|---|---|
| Evaluation: a | 184; 241 | 331 |
| d | 142; 194 | 323 |
| e | 108; 137 | 169 |
| Pass: f | 343; 468 | 445 |
| f, with ranks in the tiles | 309; 350 | 332 |
| g, with 32 steps | 368; 512 | |
| i | 322; 409 | 431 |
| j | 286; 357 | 294 |

Copying the tiles with ranks took 70 ns per row on the Criteo-like rows and 305 on the logs, in memory and at a load average of 70. **It pays after two or three scans.**
A rank never exceeds its feature, so it fits the array's width, and a tile keeps its size. Float32 private weights changed the evaluation by 4%, within the noise.

The order of first occurrence is today's. It gains nothing in a pass beyond ranks, and would make the exchange random again. Adjacent frequent records approximate a dictionary of 2^20 codes, from 3M rows, on top of ranks:
they gain at most 7%. Without ranks in the tiles such a dictionary would also save a third of the words, which was not built.

### Rounds with steps at once

The chunk pass, with the updates of 8 or 32 neighbouring rows delayed until the last of them. The objectives are the first of the five under [Rounds](#rounds). Each is one run, and a dash is no certificate in 60 rounds.

| Dataset, workers x threads | Today | 8 rows | 32 rows | 32 rows, with a sequential dense block |
|---|---|---|---|---|
| frappe, 4 x 1 | 8, 9, 22, 13 | 8, 9, 22, 13 | 8, 9, 22, 13 | 8, 9, 22, 13 |
| ag_news, 4 x 1 | 6, 8 | 6, 8 | 6, 8 | 6, 8 |
| criteo, 4 x 1 | 9, 14, 33 | 9, 13, 36 | 9, 13, **57** | 9, 13, **48** |
| goodbooks, 1 x 4 | 6, 11 | 6, 9 | 6, **-** | 6, **-** |
| book_crossing, 4 x 1 | 9, 10, 31 | 8, **26, -** | **25, -, -** | **25, -, -** |

Vector steps on neighbouring rows are thus both slower and unsafe. Lanes from distant tiles might keep the rounds, but have the same loads and stores.
Not tried: hardware gathers on a column-major tile, fixed columns of hashed tables, and omitting negligible steps. The first two change only the coded entries and not the misses or the atomics.

## Dictionaries

| Uncoded entries per row | Criteo-like | Logs |
|---|---|---|
| From a sample of all partitions, with 2^15; 2^17; 2^18; 2^21 rows | 7.8; 6.9; 6.8; 6.7 | 10.2; 9.4; 9.2; 9.1 |
| From the first partition: on itself; on later ones | 6.2; 8.0 to 8.5 | 9.0; 9.3 after a day, 11.4 after a week |
| From each block of 32,768 rows, which costs over 5 bytes per row | 6.1 | 8.7 |

| Tables of targets on a worker | Decode | Pass |
|---|---|---|
| Criteo-like: 1; 8 | 59; 64 | 378; 385 |
| Logs: 1; 21; one for each of 189 blocks | 59; 100; 134 | 455; 554; 690 |

A worker has blocks of every partition, so a dictionary for each partition costs as much as one for each block. Eight cost little, and keep a week's dictionaries within a day of their rows.
Both figures for several dictionaries include their larger private tables, and those of the logs also an hourly column that is not dense.

## Rounds

Today's pass in other orders, with the five objectives of docs/convergence.md: logistic with `l2*n` of 10 and 1, logistic with L1, lasso and hinge. Each is one run.

| Dataset and workers | Today | Whole tiles | Rows of 32 tiles shuffled |
|---|---|---|---|
| frappe, 4 | 8, 9, 22, 13, 19 | 8, 9, 22, 13, 20 | 8, 9, 22, 13, 19 |
| frappe, 64 | 10, 15, 36, 24, 85 | 10, 15, 37, 24, 88 | 10, 15, 35, 24, 61 |
| criteo, 4 | 9, 14, 33, 23, 80 | 9, 14, 34, 23, 79 | 9, 13, 34, 23, 79 |
| criteo, 64 | 14, 24, 73, 42, 146 | 14, 24, 69, 42, 146 | 14, 24, 71, 42, 146 |
| book_crossing, 4 | 9, 10, 31, 19, 49 | 8, 9, 31, 17, 49 | 8, 9, 29, 16, 38 |
| book_crossing, 64 | 14, 18, 37, 25, 65 | 15, 20, **45, 28**, 65 | 14, 19, 38, 27, 65 |
| ag_news, 4 | 6, 8, 33, 19, 39 | 6, 8, 28, 19, 40 | 6, 8, 33, 19, 40 |
| ag_news, 64 | 8, 11, 68, 33, 46 | 8, 11, 68, 33, 46 | 8, 11, 70, 33, 46 |
| goodbooks, 64, without lasso | 8, 11, 31, 31 | 8, 11, 30, 32 | |

The 45 is no noise: runs of 1, 2 and 3 rows took 37, 38 and 38, and runs of 31 and 33 took 45 and 46. Shuffling only 8 tiles took 47. Small workers therefore shuffle 32.

The packed pass itself, with whole tiles, compact records where they apply, and dictionaries from a sixteenth of the rows. The objectives are the first of those five.
Only the rows for criteo with 4 threads, book_crossing and goodbooks were repeated after the last change of the rule for spread features.

| Rows, workers x threads | Today | Packed |
|---|---|---|
| criteo, 4 x 1 | 9, 14, 33, 23 | 9, 13, 34, 24 |
| criteo, 4 x 4, with 4 dictionaries | 10, 15, 39 | 10, 15, 40 |
| frappe, 4 x 1 | 8, 9, 22, 13 | 8, 9, 22, 13 |
| ag_news, 4 x 1; 1 x 8 | 6, 8, 33, 19; 6, 8 | 6, 8, 33, 20; 6, 8 |
| book_crossing, 1 x 8 | 9, 13, 22 | 8, 9, 20 |
| goodbooks, 1 x 8 | 6, 9 | 6, 8 |
| 690,000 rows of logs, 4 x 4; with 7 dictionaries | 7, 11; 7, 12 | 7, 12; 7, 12 |
| Lists, 4 x 1 | 8, 17 | 8, 17 |
| Generated word counts, whose rare features have both a binary and a valued record, 4 x 1 | 10, 17, 92, 71 | 11, 17, 79, 55 |

## Wrong guesses

| Guess | What happened |
|---|---|
| Bit-packed lanes are much smaller than lists | They are equal at best, and 2.5 times larger with list columns |
| Blocks that are read in place give a faster pass | Today's 149 bytes need no decoding, and its numbering has locality |
| A target row has 5.7 uncoded entries, and a worker 1.9 features per row | The generator gives 9.2 and 2.1 |
| A tile with an exception can examine every entry | An hour's dictionary makes a feature that is constant in that hour a column, which is not dense for the job. Every tile then took that path: decoding 244 ns, pass 812. Exceptions now follow the merge: 100 and 554, and such a feature is no column in the specification. Lists fell from 247 to 101 |
| On a worker with millions of rows, every coded feature is spread | Goodbooks, whose users have consecutive rows, took 12 rounds instead of 9 |
| Two tiles per thread make a feature spread, like today's two runs | Today counts every eighth row. Goodbooks took 10 rounds instead of 9, and criteo with L1 43 to 46 instead of 39. With 16 tiles they take 8 and 40 |
| Prefetches in three bursts per row hide half of the misses, as in the loop above | The pass went from 1.42 to 1.36 times today's, which is within the noise |
| A fixed prefetch distance has always replaced a row's features | A first row with over 48 uncoded entries read out of bounds |
| The latency of sequential steps limits the pass | The steps are 4% of it. Adding to a row's sums in memory costs more than vector steps save |
| A pass with all records in a small range shows the cost of its misses | With five threads, the atomics then contend: 840 to 1,460 ns on the logs. That bound needs one thread |
| The bitmap is cheap, because direct records were no faster on a target worker | Those took 17 GB. With ranks in the tiles and records in 4.5 GB, a visit saves 110 to 150 ns |

## Rejected by reasoning

| Option | Why not |
|---|---|
| Rewriting a cached block with the worker's numbers | Ranks change at every refresh, which has only one pass. For longer jobs, [Closing the gap](#closing-the-gap) reversed this |
| Verifying a file only when it is mapped | Evicted pages are read again, so a failing disk could make a gap false |
| One block for each interval or attribute value | An unsorted file would have hundreds of times as many blocks, and lose its order |
| Masks for `--where` in every round | 4% of the rows occur in 73% of the tiles |
| int32 sums, or an offset derived from a valued sum | Neither has a bound for arbitrary weights and values |
| A value table in each block | Like a block's dictionary, it misses the cache at every visit |
