# The median worker's round in a refresh

## Problem

In [run 3](target-size.md), the median worker's refresh took 2.2 s for the statistics and 17 s for the pass with its pull and push. Its log, with the machine's busy cores, showed:

| Part | Seconds | Busy cores of 8 | Limit |
|---|---|---|---|
| Statistics: numbering and sets; pull; scan and encoding; push | 0.85; 0.4; 0.7; 0.15 | 2 to 4 | 0.4 for the cores |
| Waiting for the last shards of the model | 1.7 | 0.2 | The servers |
| Steps; beside backup tasks | 7.5; 10 | 7.9 | |
| The metric's scan and the row sample | 0.5 | 2 | |
| Encoding; beside backup tasks | 1.5; 3.3 | 1.5 to 2 | 0.5 for the cores |
| The remainder of the push | 0.4 to 0.7 | | 1.3 for three replicas of the duals and the updates, on one link |

A script called the solver on one target worker's rows (1.3e8 rows, 2.8e8 features, 512 shards) with synthetic models and AVX2 kernels, under `perf`. The machine's load average was 15 to 270 on 32 cores,
so variants of a kernel took turns within one pass, and their figures are CPU time.

## What was kept

| Change | Measure, on 8 threads | Before | After |
|---|---|---|---|
| Duals are compacted in pieces of 2^19 rows instead of 2^16, and one kernel replaces three reductions | Seconds; beside a busy Python thread | 0.37, 0.41; 1.49 | 0.12, 0.13; 0.23 |
| The chunks of 2^20 rows are encoded by one kernel call | The same | 0.49, 0.48; 1.47 | 0.19 to 0.80; 0.99 |
| The metric's scan, the row sample and the compaction follow the start of the push | Not timed alone | | |
| One kernel indexes a shard's runs and special features, and a bitmap's stripes are prefetched | Seconds for the sets of 1.5e7; 2.6e6 features | 0.55, 0.45; 0.20, 0.15 | 0.25, 0.27; 0.07, 0.07 |
| A kernel scatters a shard's weights | The same, for the weights | 0.21, 0.26; 0.06, 0.05 | 0.14, 0.11; 0.04, 0.04 |
| A radix sort replaces `np.sort` | Seconds to number 2.6e6 features | 0.32, 0.29 | 0.12, 0.15 |
| One kernel gathers a shard's statistics, and one writes them | Seconds for the scan and its encoding | 1.27, 1.32; 0.37, 0.38 | 1.21, 1.31; 0.27, 0.34 |
| Received duals are decoded and compacted on all threads | Not timed | | |

Most of these only pass the GIL less often. The first seven were in the fourth run, on slower machines: the encoding of a refresh took 1.0 to 1.7 s instead of 3.3, and its statistics 2.2 s as before.

**PREFETCHW matters.** Kernels for `NUMBA_CPU_NAME=haswell` lack it, so a record's prefetch does not take the line from other cores. A pass on Criteo-like rows took 534, 564 and 574 ns per row without it,
and 442, 469 and 528 with it. On the logs, whose shared records are rarely in any cache, it changed nothing. Native kernels have it, and the first four runs on separate machines did not.

## Ranked copies in idle time

In the fourth run (Zen 3) a refresh's pass took 18 s, and the cold job's 11 to 12.6 s on ranked copies. The copies take about 6 s there, and a worker was idle for about as long between its last backup task and the model.
So a worker with 2^25 features now makes them in that time. It abandons them if a model or an attempt arrives before half are made. The peak memory is then that of a cold job, in every refresh.
By calculation this saves 2 to 4 s, and costs about 15 core-seconds more than it saves. **It was not timed alone.** Copies that [survive a refresh](surviving-copies.md) have since replaced it.

| Alternative | Why not |
|---|---|
| Keep the copies' pages for the next refresh | The first touch is half of the cost. But the page cache would be smaller than the originals, which each refresh reads in the same order |
| Shift the ranks in place | An estimated 140 ns per row instead of 340, and no second read of the originals. It needs an allocator for the copies of added and removed blocks. This is the next step |

## What failed

In the pass on the logs, 45% of the samples are at the prefetch of a shared record, 10% in finding ranks, 7% at the atomic additions, 7% in the decoder and 6% in the probes.
The prefetch evidently does not retire before its [page walk](page-walks.md) ends.

| Attempt | Ns per row | As built |
|---|---|---|
| Adjacent records for the 1.1e7 features of a sample, through a second bitmap; for 3.7e7 | 1,004, 936, 1,000, 853; 973, 907, 887, 860 | 1,032, 938, 776, 858 |
| Bounds, with wrong results: records in half of the memory; in a quarter | 794, 768, 669, 735; 627, 694, 701, 562 | The same |
| Atomic additions after each batch of 64 rows: logs; Criteo-like | 1,049, 1,058, 1,034; 479, 510, 521 | 1,072, 1,008, 1,019; 442, 469, 528 |
| The private prefetches after the additions | 988, 1,005, 1,006; 468, 461, 462 | The same |
| A bound: no atomic addition | 1,028, 1,014, 972; 470, 446, 489 | The same |
| Statistics: prefetches for writing in a bucket's additions | 572, 568, 556 | 582, 561, 570 |
| Statistics: a bound without atomic additions | 515, 516, 507 | The same |
| Statistics: a spin lock for each bucket's range instead, with their encoding | 812, 816, 831, 829 | 661, 656, 714, 668 |

Wrong guesses: that the atomic additions cost the 20% of a Criteo-like pass that `perf` attributed to them (they waited for a line that had been prefetched for reading), and that a spin lock is harmless.
The cores were shared, so its holder was often preempted. A container's quota would do the same.

## What remains

| Cost | Finding |
|---|---|
| Decoding a refresh's model and setting the records take 14 core-seconds, on only 4 of 8 cores | The cause was not found. The decoder holds the GIL for about 6% of its time |
| The cold statistics | A fifth is the first touch of 6.6 GB of limbs. Their push starts only after all shards are encoded, which costs up to 1.5 s |
| Huge pages | The workers of the fourth run had 700 to 2,000 faults without one. Whether those were records is unknown; `MADV_COLLAPSE` was not tried |
| Half of the probes' sums serve only an interrupted pass | 3% of a pass. Computing them afterwards would slow the slowest workers |
| A tiny job's round | Its step has 8 passes, which are two thirds of a worker's solver time. Four workers used 47 and 42 ms per round, against 36 and 33 in 0.3.0 |

## Against 0.3.0

**The scans and the pass remain slower than in 0.3.0.** `benchmarks.row_stages` ran three times alternately, with 10M Criteo-like rows on 8 shared cores, at load averages of 55 to 80.
Equal runs differed by a factor of two or three, so these speedups replace none of [the earlier ones](page-walks.md).

| Statistics | Pass | Evaluation | The worker's CPU time for the job |
|---|---|---|---|
| 0.77, 0.47, 0.42 | 2.4, 0.84, 0.66 | 2.6, 0.98, 0.66 | 1.84, 1.69, 1.61 |

None of the changes above is in a row kernel. In process, these statistics took 6.2 to 6.6 CPU seconds in user mode, and 5.9 to 6.6 at 9244b626, with equal bytes.
