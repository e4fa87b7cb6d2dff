# The decoder and the pass on packed blocks

[packed-blocks-format.md](packed-blocks-format.md) has the design. This file records where the built decoder and pass differ from it, and what each change gained.

## Results

**The pass is not 1.4 times as fast as that of 5937996, but about 10% slower.** These are elapsed ns per row times 8 threads, on a loaded host, for the first pass of a logistic job
on 20M Criteo-like rows with 27M features. Each series repeats that pass from one state.

| Series | 5937996 | Blocks | Ranked copies |
|---|---|---|---|
| The first port | 697, 683, 629 | 834, 821, 868 | |
| As built | 495, 529, 527 | 785, 737 | 615, 590, 547 |
| The evaluation in that series | 198, 225, 216 | 355, 355 | 266, 272, 247 |

On 13.7M rows of logs, hashed into 2^30 features, the first four passes of a job took 562, 611, 572 and 590 with ranked copies, and 671, 560, 680 and 684 in 5937996.

On a cluster with 10M Criteo-like rows, without copies, a first job was 4.4 times as fast on 8 cores as on 1, where the aim was 6. That is one run at a load average of 130.

## What differs from the design

| Design | Built | Why |
|---|---|---|
| The decoder takes a `FeatureSpace`, and consumers find ranks as they prefetch | The decoder knows no numbering. `rank_chunk` replaces a chunk's features in one loop | The prototype's ring gained nothing on Criteo-like rows, and ranked copies remove the loop where it matters |
| Scans read unmerged lists | All consumers read merged rows | The prototype's gain was near the noise |
| Rows with the time factor 0 are dropped | They are visited with the weight 0 | Their limits, duals and terms are then 0 without any other code, and every position is written |
| `TERM_COUNT` includes the padding | It is exact | Row sums do not depend on the dictionary or the threads |
| Kernels raise on a corrupt tile | They set a status, and `check_chunk` raises | Numba does not release references when a kernel raises |
| Revisits take whole tiles with masks | They also shuffle the rows | See below |
| Ranked copies are unlinked files | They are one allocation on the heap, and the mapped pages are released | No disk space or writes, and huge pages. A worker without spare memory reads the blocks |
| Dense features among ranks are filtered by rank | A worker with an uncoded binary entry of a dense feature makes no copies | A dictionary has nearly every dense feature |

Copies are made before the first pass of a cold start, and otherwise after four passes without a change of the blocks, so a refresh makes none ([at first two](worker-load.md)).
A worker with a numbering of under 1 MiB makes none either.

## Attempts

The host's other load changed identical runs by 20% to 40%. So variants took turns **within one pass**, one kernel call each, and a cell is the threads' CPU time in ns per row.
Neighbouring values of a parameter then differ by about 2%. Compare only within a row. The rows are 20M Criteo-like ones with 27M features, on 3 threads of an Emerald Rapids machine.

| Choice | Variants | Kept |
|---|---|---|
| Prefetch distance of shared records: 8, 16, 24, 32, 64 entries | 926, 807, 793, 788, 811 | 32 |
| That prefetch for writing; into level 2 | 788; 803 | For writing |
| Prefetched private records of a row: 0, 4, 8, 12 | 1,025, 847, 788, 775 | 12 |
| Their distance: 1, 2, 4, 8 rows | 877, 788, 792, 786 | 3 |
| Private records on small pages; on a huge page | 580; 577 | Small pages |
| Their prefetches: in one burst, into level 2, in two bursts, within the sums | 586, 583, 587, 620 | One burst |
| The same four, with the shared prefetches in a loop of their own | 589, 563, 582, 583 | Within the sums' loop |
| Tiles in a chunk: 2, 4, 8, 16 | 608, 581, 577, 588 | 8 |
| Blocks; ranked copies, in consecutive passes of two runs | 672, 622; 577, 551 | Copies, which cost 140 to 190 once |

These were measured together, in separate runs, and took the pass from about 840 to between 610 and 760 on 8 threads:

- LLVM unrolled every loop over a row's entries 8 times, with a second loop for the remainder. `prevent_unrolling` is an empty assembler statement that stops it.
- The dense transform uses fused multiply-add, which also has the same bits on every CPU. Its part of the samples fell from 3.8% to 2.3%. Float32, as in the prototype, cannot whiten timestamps.
- A tier whose targets are its codes plus 1 skips their lookup: 3.8% to 1.4%.

On workers of 25,000 rows, the first pass took twice the earlier time. Moving binary dense features out of a row took 16% of it in mispredicted branches, and is now a loop without branches.
A kernel call costs 130 microseconds, so the smallest no longer has 512 rows. A worker's whole step with 500 or 5,000 rows
still took 3.3 and 7.4 ms of CPU time, against 2.3 and 5.4 ms before the new engine.

## The roofline

Wrong variants give bounds, with ranked copies:

| Variant | Pass |
|---|---|
| As built | 551 |
| No atomic additions | 517 |
| No row sums | 517 |
| No step changes a dual, so no record is updated | 444 |
| Neither updates nor row sums | 423 |

A pass 1.4 times as fast as that of 5937996 would take about 360 there. **Even a pass that changes nothing misses that.** What remains is decoding (17% of the samples), a miss of level 2 for each of
7 shared and about 5 rare private records (25%), and the arithmetic of the steps and the dense block. So the three remaining ideas of the design were not built:

| Idea | Upper bound of its gain |
|---|---|
| Omit negligible steps | 19% times the omitted fraction. The quantum already omits 10% of the steps in the first pass and 30% in the last |
| Omit row sums that only steer | A part of 6% |
| Keep the dense sums of the old duals | Half of 3% |

## Rounds

The design's shuffle of 32 tiles was fitted on real data, and was too small for generated rows, whose workers have blocks of few partitions. Wide records changed no count.

| Rows that are shuffled together | 400 workers of 5,000 rows: by hour, by advertiser, with a counter | Warm start on 20 workers of 10,000 rows, mean of 12 seeds |
|---|---|---|
| Before the new engine | 12, 14, 13 | 4.9 |
| 1,024 | 13, 16, 15 | |
| 8,192 | 12, 14, 13 | 5.7, and 5.5 with calls of equal size |
| All | | 4.8 |

So a call has at least 8,192 rows, and one thread with up to 32,768 rows has a single call. Such a pass cannot end early, unless it starts after its time limit.

The real datasets ran with 1,024 rows. Each cell has 4 and 64 workers, before and after, for the objectives of docs/convergence.md:

| Dataset | Logistic, `l2*n` = 10 | `l2*n` = 1 | L1 | Lasso | Hinge |
|---|---|---|---|---|---|
| ag_news | 6, 8; 6, 8 | 8, 11; 8, 11 | 33, 68; 33, 69 | 19, 33; 20, 33 | 39, 46; 40, 46 |
| book_crossing | 9, 14; 8, 14 | 10, 18; 9, 18 | 31, 37; 30, 38 | 19, 25; 18, 27 | 49, 65; 46, 52 |
| criteo | 9, 14; 9, 14 | 14, 24; 13, 24 | 33, 73; 33, 71 | 23, 42; 23, 43 | 80, 146; 80, 146 |
| frappe | 8, 10; 8, 10 | 9, 15; 9, 15 | 22, 36; 22, 39 | 13, 24; 13, 25 | 19, 85; 19, 67 |
| goodbooks | 6, 8; 6, 8 | 11, 11; 9, 11 | 21, 31; 20, 30 | 15, 15; 15, 14 | 27, 31; 27, **35** |

All 300 cases of `benchmarks.hard_inputs` certified, in at most 166 rounds.

`test_hinge_loss_certifies_a_small_gap` allows 1,500 rounds, and takes 1,555. Four other seeds of the order take 1,326 to 1,858. Before the new engine, six seeds took 831 to 1,836, and the test's own 1,261. The means are 1,560 and 1,270, which so few seeds do not distinguish.

## Revisits

With revisits in the order of their tiles, hinge loss on book_crossing with 4 workers took 188 rounds instead of 49. Its users have consecutive rows, and up to 16 revisits repeated their order.
Shuffling only the revisits took 46 and 49 with two seeds, and shuffling all passes 49.

A revisit decodes a whole tile for a few rows, so that job took 40 CPU seconds instead of 30.

## Compile time

Numba compiled a kernel again for each constant argument, the decoder twice, and generated a Python and a C wrapper for every inner kernel. `compile_kernel` now removes the constants' types and the C wrapper,
and `compile_subroutine` the Python one. That took `load_kernels` from 112 s to 86 s on a loaded machine. Later, side by side and with all kernels, it took 134 s, and 133 s before the new engine.

## Tests

| Earlier test | Now |
|---|---|
| `test_packed_rows_keep_every_entry_and_every_bit_of_dense_values` | `test_evaluation_reads_every_entry_and_every_bit`, and `test_chunks_have_the_encoded_rows` |
| `test_removed_block_frees_its_memory_while_others_of_its_load_remain` | `test_removed_block_is_not_retained` |
| `test_sums_are_exact_for_blocks_that_were_packed_together` | Blocks have no groups. `test_sums_are_exact_for_blocks_with_different_dictionaries` has its checks |
