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

Copies are made before the first pass of a cold start, and otherwise after four passes without a change of the blocks, so a refresh makes them only [in idle time](worker-round.md) ([at first two](worker-load.md)).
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
A kernel call costs 130 microseconds, so the smallest no longer has 512 rows. [Small workers](#small-workers) has the cost of a whole step.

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

So a call has at least 8,192 rows, and one thread with up to 32,768 rows has a single call, unless they are long. Such a pass cannot end early, unless it starts after its time limit.

The real datasets ran with 1,024 rows. Each cell has 4 and 64 workers, before and after, for the objectives of docs/convergence.md:

| Dataset | Logistic, `l2*n` = 10 | `l2*n` = 1 | L1 | Lasso | Hinge |
|---|---|---|---|---|---|
| ag_news | 6, 8; 6, 8 | 8, 11; 8, 11 | 33, 68; 33, 69 | 19, 33; 20, 33 | 39, 46; 40, 46 |
| book_crossing | 9, 14; 8, 14 | 10, 18; 9, 18 | 31, 37; 30, 38 | 19, 25; 18, 27 | 49, 65; 46, 52 |
| criteo | 9, 14; 9, 14 | 14, 24; 13, 24 | 33, 73; 33, 71 | 23, 42; 23, 43 | 80, 146; 80, 146 |
| frappe | 8, 10; 8, 10 | 9, 15; 9, 15 | 22, 36; 22, 39 | 13, 24; 13, 25 | 19, 85; 19, 67 |
| goodbooks | 6, 8; 6, 8 | 11, 11; 9, 11 | 21, 31; 20, 30 | 15, 15; 15, 14 | 27, 31; 27, **35** |

All 300 cases of `benchmarks.hard_inputs` certified, in at most 166 rounds.

## Hinge loss

`test_hinge_loss_certifies_a_small_gap` allows 1,500 rounds, and took 1,555. **The engine was not the cause**: the test had always depended on its seed of the row order.

| Rounds of that job | Seeds | Minimum | Median | Maximum | Above 1,500 |
|---|---|---|---|---|---|
| The old engine, a536513 | 24 | 1,101 | 1,365 | 1,766 | 10 |
| The new engine | 24 | 990 | 1,328 | 1,768 | 7 |
| With more damping after stalls | 12 | 558 | 770 | 901 | 0 |

In a trace, `rho_scale` rose from 6 to 400 around round 400, and the dual bound then oscillated for 1,000 rounds. The first guess, that this rise is the fault, was wrong. Each change ran alone, with 3 seeds:

| Change | Rounds |
|---|---|
| After three stalls, `rho_scale` does not rise while `R` exceeds `F`; falls by 2%; by 5% | 1,394 to 1,768; 1,095 to 1,702; 1,396 to 1,736 |
| A constant `rho_scale` from step 100 | Over 1,800 |
| Stalls do not raise the dense block's `rho` | 1,517 to 1,668 |
| Stalls hardly reduce the acceleration | 1,763 and more |
| Twice `anchor_damping` from the start | 755 to 930 |
| `anchor_damping * (1 + k * (1 - acceleration))`, with `k` = 1; 3; 8 | 897 to 1,056; 647 to 738; 1,031 to over 1,800 |

`k` = 2 was kept. It leaves a job without a stall unchanged. Its gain is in this job's long tail, and elsewhere it is near the noise:

| Jobs | Before | After |
|---|---|---|
| 50 hinge cases of `benchmarks.hard_inputs`: geometric mean, with 2,400 for the one uncertified case before | 64 | 60, and all certify. `k` = 1 and 3 give 59 and 63 |
| The test's job on three other tables, two seeds each | 411, 253; 322, 304; 374, 355 | 472, 255; 317, 381; 394, 388 |
| Far more features than rows, L1 only | 1,793 | 2,295 |
| criteo and book_crossing on 4 workers; frappe on 4 and 64 | 79, 46; 18, 64 | 79, 49; 18, 63 |
| book_crossing on 64 workers, three seeds | 65, 52, 65 | 67, 54, 67 |

goodbooks on 64 workers takes 31, 31, 31, 31, 33 and 34 rounds with six seeds of the old engine, and 31, 32, 35, 35, 35 and 35 with the new one, with any `k`. The row order explains most of that:

| Geometric mean of the gap in rounds 18 to 24, times 1e6 | Three seeds |
|---|---|
| The old engine, with runs of consecutive rows in random order | 292, 293, 295 |
| The new engine, which shuffles 8,192 rows | 296, 301, 308 |
| With wide records in place of bfloat16 | 297, 301, 304 |
| Shuffling 32,768 rows | 296, 296, 297 |

A gap that is 2% smaller does not justify calls and chunks of four times the size.

**Open:** the job of `test_random_table_with_sentinels_certifies`, with hinge loss and values of 1e10, certifies with 15 of 20 seeds in a536513, and with 9 of 20 now (3 of 8 with `k` = 0).
The test's own seed takes 947 rounds. In the two failures that were traced, the dual bound stayed 0. So few seeds do not prove a difference, and no cause was found.

## Small workers

CPU ms of a worker's step, as the median over 40 workers and 5 rounds. The old and the last column are ranges of three concurrent runs, and the middle one is a single earlier run.

| Rows | Loss | a536513 | As first built | Now |
|---|---|---|---|---|
| 500 | Lasso | 2.0 to 2.1 | 3.1 | 2.4 |
| 500 | Logistic | 1.9 to 2.0 | 3.4 | 2.1 to 2.2 |
| 5,000 | Lasso | 4.8 to 5.2 | 7.6 | 5.7 to 5.9 |
| 5,000 | Logistic | 4.0 to 4.1 | 7.5 | 5.3 to 5.7 |

**The old cost is not reached.** A small worker has all features of its dictionary, so most of its features are special. These changes were measured together; the times before them are from a profile:

| Work per step | Before | Change |
|---|---|---|
| The sums of special features, in NumPy | 0.7 ms | One kernel |
| Setting the records, in four calls that each computed the columns again | 0.3 ms | One call |
| Moving the private changes, with index arrays | 0.4 ms | One kernel |
| Copying and merging a single thread's private records | 0.2 ms | It uses the originals |
| Locks and futures of a single thread | 0.2 ms | A loop |

Dispatch is not the cause: an empty call takes 37 microseconds, and a chunk's allocation 32. Of a call of 1.6 ms on 3,900 rows, decoding takes 0.73 and shuffling 0.17. The old engine kept decoded rows.

A single call of 32,768 long rows could exceed any time limit, so a call now has at most about 2^21 nonzeros. A limit includes 50 ms for noise, which is about the time of such a call at full speed.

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
