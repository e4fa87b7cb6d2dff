# Numberings, records and scans on packed blocks

Section 5 of [packed-blocks-format.md](packed-blocks-format.md) has the design. This file records where the built `FeatureSpace`, the scans, `audit` and `evaluate --dataset`
differ from it, and what each change gained. [row-pass.md](row-pass.md) has the decoder and the pass.

## Results

[docs/performance.md](../docs/performance.md#one-worker) has the present figures against 0.3.0, and [page-walks.md](page-walks.md) the later changes. These are of 6926474, on an AMD EPYC machine. **Every aim is missed, and both scans are slower than in 0.3.0.**

| | Load | Statistics | Evaluation | `audit --on-workers` | `evaluate --dataset` | Bytes per row above an idle worker |
|---|---|---|---|---|---|---|
| Aim | 15 times faster | 1.8 | 1.5 | 5 | 5 | 109, at 1.29 features per row |
| Measured | 10.2 | 0.56 | 0.46 | 1.8 | 2.9 | 144, against 302 |

The attempts below ran on an overloaded Intel machine, where the statistics were only 1.2 to 1.3 times slower than those of 0.3.0. The AMD runs were not profiled.

## Scaling to 8 cores

On the AMD machine, a job was only 1.9 times as fast on 8 cores as on one. The guess was a serial part or false sharing in the scans, and it was wrong: with 8 threads, a scan's elapsed core time
was within 15% of its CPU time. **The server's sum and step were two thirds of a round, and its threads waited for the GIL.** A chunk of 16,384 columns made many NumPy calls of a few microseconds.
With 2.5M rows, its sum took 0.40 s on one core and 0.20 s on 8, and the job 17.1 and 5.2 s.

These attempts ran on 8 cores of the Intel machine, whose other cores were overloaded. The rows are Criteo-like.

| Attempt | Measure | Before | After |
|---|---|---|---|
| 1. Chunks of 65,536 columns | Elapsed core-ns per column of the sum; the step, in 16 shards | 137-143; 250-287 | 70-83; 124-152 |
| | Voluntary context switches of that step | 13,000 | 2,800 |
| 2. Chunks of 131,072 | The same sum; step | 70-83; 124-152 | 71-75; 127-136. Not kept |
| 3. Kernels pack and unpack the anchor, with the same bits | The same sum; step | 70-83; 124-152 | 57-77; 107-128 |
| 4. A scan copies its weights from the records, which the worker has set for a next pass | Elapsed core-ns per row, 10M rows | 89-96 | 15-20 |
| 1, 3 and 4 | Seconds of a job of 4 rounds, 2.5M rows | 5.2 | 3.0-3.3 |
| 5. Zeroed arrays from 32 MiB on are mapped, with huge pages | Serial milliseconds to allocate the limbs; the records, 2.5M rows | 68-75; 8-25 | 0; 0 |
| 6. Each thread counts tiles in its own array | Milliseconds, 2.5M rows | 140-178 | 95-103 |
| 7. Square sums take 262,144 ranks at a time instead of 65,536 | The same | 25-28 | 18-20 |
| 5 to 7 | Seconds of the statistics, 2.5M rows; 10M rows | 0.38-0.41; 1.08-1.15 | 0.35-0.38; 1.03-1.11 |

The milliseconds are samples of `py-spy` in two alternating runs. Attempts 5 to 7 did not measurably change a pass or a whole job. A node serves arrays of up to 1 GiB from its heap, where `calloc` cleared them
in one thread before NumPy requested huge pages. A mapped array cannot reuse free heap, and the peak was 188 to 200 bytes per row against 186 to 190.

All attempts together, on 10M rows with 17.8M features, in elapsed core-ns per row. There were three alternating runs, at load averages from 17 to 94:

| | 0.3.0 | Before | After |
|---|---|---|---|
| A job of 4 rounds | 11,360, 12,771, 10,793 | 10,445, 9,204, 7,802 | 6,526, 7,347, 6,261 |
| Statistics | 568, 680, 544 | 902, 849, 804 | 824, 933, 832 |
| Pass | 376, 440, 384 | 557, 515, 433 | 501, 532, 438 |
| Last evaluation | 168, 187, 177 | 425, 386, 343 | 271, 418, 268 |

**Both scans remain slower than in 0.3.0.** What remains, by decreasing core-ns per row in that job:

| Cost | Size | A possible remedy |
|---|---|---|
| The server's sum, step and encoding | About 420 in each round | One kernel for a chunk, and a summary without whole-shard arrays. A third is the encoding of the stored parts |
| The statistics' scan | 560 once | Buckets instead of atomic additions: see the roofline. It cannot use ranked copies, which are made later |
| Tile counts, ranked copies, columns and records before the first pass | About 380 once | The first two need no model, so they could run while the servers step. Up to 4M rows, all tiles are counted |
| The evaluation's scan | 245 with copies, 285 without | A cheaper decoder |
| Encoding the statistics | 190 once | Stripes |
| Records for a pass that never follows, for which the last evaluation waits | Up to 140 once | Tell the worker that an evaluation is next. That gives up attempt 4 |

## What differs from the design

| Design | Built | Why |
|---|---|---|
| Only spread features have private numbers | Every feature of a dictionary has one for good. A pass maps the others to shared records | Square sums by private number then survive added blocks and another thread count. Scans and temporary spaces count no tiles |
| The sketches choose the kind of a numbering | Features are listed until they are 1/128 of `feature_count`, and then go to a bitmap. A bitmap with fewer becomes a hash table | It needs no sketch, and memory stays proportional to the rows. At 1/64 a hash table can be twice the bitmap |
| Records and `S_r` move to the new ranks | Only `S_r` moves. Records are allocated again | The next model overwrites all of them |
| Subtraction sets small sums to 0 | A record's sum is at least the smallest term. The sums start again if a subtracted weight is 2^10 times the smallest, or a subtracted square 2^40 times | A lost addition could leave 0 for a record with entries, and so a gain of 2^30 |
| A rebuild once a tenth of the features have `S_r = 0` | Once the removed entries are a quarter of the present ones | It needs no scan of the sums |
| Row sums for each block | For a prefix of whole blocks | Backup tasks include disjoint results whole |
| A refresh's statistics use the worker's numbering | Less than a quarter of the rows get a space of their own | See below |
| The solver keeps 2 bytes per feature | 7: the gaps between ranks and between columns, and `S_j` | See below. Stripes make the gaps unnecessary |
| `audit` decodes one block of each partition, and compares `row_digests` | Not built | |

All scans are kinds of one kernel, because each caller of the decoder compiles it again. An audit takes its row sums from the same scan as its column sums, where 0.3.0 had two.

## Attempts

Core-ns per row, on 20M Criteo-like rows with 25.7M features, 8 threads and an Emerald Rapids virtual machine at a load average of 30 to 70. There, 0.3.0 took about 1.8 times its usual time,
and identical runs differed by 30%. The figures are CPU time, or samples of `perf`, in consecutive runs. Changes in one row were not measured separately.

| Stage | Change | Before | After |
|---|---|---|---|
| Numbering | Read only the uncoded and valued lists, and give every feature of a dictionary a rank: the decoder's part | 130 | 25 |
| | Set only new bits, in a second loop with prefetches for writing | 105 | 65 |
| Statistics | A second prefetch for limbs that cross a line, and one loop for a row's three channels | 510 | 550 |
| | Prefetch private limbs 96 entries ahead, with one shared prefetch for each four of them, and no reference counts in the kernel: the whole scan | 1,030 | 710 |
| Square sums; evaluation | The same prefetches | 360; 420 | 290; 340 |
| All scans | No unrolling of a row's loops, and a separate loop of ranks for bitmaps. Both variants ran at the same time | 325; 693; 344 | 332; 704; 333. Removed |
| Applying a model | One kernel instead of NumPy passes and two kernels; gaps in the smallest integer type instead of zstd | 330 | 170 |
| Statistics of 2% of the rows, with the later square sums | A space of their own | 440 | 170 |
| `evaluate --dataset`, the worker's CPU time | A numbering and one lookup per feature, instead of one per entry. One computation of the penalty, and no `logaddexp` | 1,680 | 1,340 |

Wrong guesses:

- The atomic additions, or limbs in two cache lines, seemed to explain the statistics. Addresses from `perf` showed that **rare private numbers** cost more: 250 against 157.
  Their 1.5 MB fit level 2, but nine random lines per row evict them.
- A scan kernel with reference counts spent 75 ns per row on them, because all threads count the same arrays.
- Keeping a worker's columns compressed with zstd saves 4 bytes per feature, but decoding them took about as long as setting the records.

## The roofline

A core fetches a random line in 6 to 8 ns at best, and a row has 6.8 uncoded entries. The parts, at the same load:

| | Decode | Ranks | Private and shared entries | Atomic additions | Dense block and row sums | Sum | Aim at this load |
|---|---|---|---|---|---|---|---|
| Statistics | 115 | 60 | 190 | 160 | 190 | 715 | 540 |
| Evaluation | 115 | 60 | 125 | | 55 | 355 | 215 |

An evaluation without any miss would still take about 220, so **its aim needs a cheaper decoder**, as the prototype found. Ranked copies remove the ranks.
Statistics without atomic additions would just meet theirs. That needs buckets of entries for ranges of ranks, each with a lock that a preempted thread could hold, and was not built.
Encoding the statistics adds 150 to 190, because a shard's features are interleaved with all others: each is a miss of its own. The same holds for applying a model and encoding an update. Stripes make all three sequential.

In an audit, the scan is a third of the worker's time. Decoding, adding and replaying the shards is another third, and depends on the features, not on the rows. **Five times faster needs the new shard format.**
`evaluate --dataset` spends 430 in its scan, 250 on the metrics, 220 on the numbering and its weights, and 110 on reading the model.

## Memory

| Bytes per feature | Records or limbs | `S_r` | Columns | Bitmap and flags | Weights of a scan | Sum |
|---|---|---|---|---|---|---|
| A pass | 16 | 4 | 7 | 0.6 | | 27.6; 43.6 with L1 |
| An evaluation | 16 | 4 | 7 | 0.6 | 4 | 31.6 |
| Cold statistics | 24 | 4 | 4, while they are encoded | 0.6 | | 32.6 |

These are computed from the arrays, and omit the payloads. A hash table takes 20 to 36 bytes per feature in place of the bitmap.

## Tests

`test_features_are_numbered_by_first_occurrence` and `test_numbering_accepts_larger_features_when_every_slot_is_in_use` are deleted with that order. tests/solver/test_numbering.py has their scenarios for ranks.
tests/solver/test_scans.py has those of `test_packed_rows_keep_every_entry_and_every_bit_of_dense_values` and `test_removed_block_frees_its_memory_while_others_of_its_load_remain`.
