# Row kernels at a full-size worker's load

This continues worker-compute.md. "Large" is 16M rows of `--schema criteo` with 26M of 5e7 features, and "small" is the 4M-row job.
Times are ns of CPU per row on a shared Zen 5 virtual machine, compiled for Zen 3 (no AVX-512). Identical code varies by 2x there, so
each comparison is of processes that took turns for 5 to 25 passes, and gives their medians. Compare only within one row of a table.

## Roofline

| Measured with C loops | |
|---|---|
| A prefetched random access to 1 GB, on 1; 8 threads | 6.1; 7.7 ns |
| The same with an atomic addition | 7.9; 9.2 ns |
| A cache line from one core to another | 335 to 475 ns |

A large row has 31 binary entries. Even the best 65,536 features leave 7.2 of them, and the best 8,192 leave 10.5. With all records in
the cache, the small pass costs 110 to 130 ns. So this algorithm needs about 120 + 8 x 9 = 190 ns for a large row. It takes about 265:
22% at the prefetches of shared records, 16% at their atomic additions, and 30% in the batch loops.

## Result

| | Statistics | Pass | Evaluation |
|---|---|---|---|
| Large, 8 threads | 421 to 314 | 276 to 266 | 112 to 120 |
| Small, 8 threads | 195 to 137 | 389 to 171 | 92 to 70 |

**The large pass and evaluation did not get faster**, within the noise. A large row takes 62 bytes less, including the numbering.

## Which features threads share

The private features were the frequent ones of the first rows. In the small job, keys drift: those rows leave 8.3 shared entries per row,
where the best set of that size leaves 2. Each shared entry cost about 40 ns, so 8 threads were only 2.4 times faster than one.

| Option | Small pass | Large pass | Rounds, one worker with 8 threads |
|---|---|---|---|
| Frequent in the first rows (before) | 339 | 279 | Book-Crossing 14, Goodbooks 9 |
| The first 65,536 numbers are private, with a gain of min(threads, occurrences) | 160 | 244 | **60, over 60** |
| The same, but every entry selects the shared offset unless its feature is spread | 46% more than the above | 30% more than the above | 15, 10 |
| Each row lists the entries that were not spread when it was packed, and only those select (**chosen**) | 183 | 280 | 15, 9 |

The second option fails because a user's rows are consecutive. One thread gets them all, and damps them as if it had an eighth. Only
real data showed this; tests/solver/test_threads.py now does. A feature is spread once it has occurred in two runs per thread, in a sample
of every eighth row. A sample of every 64th row left too many entries to select: the large pass took 398 against 369 before.
The flags only steer the steps, and the sums are private either way, so the counts need no synchronization.

With 16 and 48 workers of 8 threads on 24M Criteo-like rows, 8,192, 32,768 and 65,535 private numbers took the same rounds at `l2*n` = 40
and 4. On 16M rows, `l2*n` = 4 took 8 rounds against 7, where the seventh gap was 1.6e-4 against 9.7e-5.

## Other changes

| Change | Effect |
|---|---|
| Prefetch a row's private records that are probably not cached, which it lists first | Large pass 274 (all prefetched) to 237; with none, 14% slower than before |
| Inline the step loop: a call copied several hundred words of flattened arguments | Small pass 200 to 181, large 341 to 325 |
| Round products by adding 1.5 x 2^52, because AVX2 has no conversion to int64; prefetch the slots | Together, large statistics 295 to 261 and pass 222 to 203 |
| float32 labels and dense values in each row where that is exact | 56 bytes less per large row |
| A numbering table of 4-byte slots that stops growing at the largest feature | 268 MB for 5e7 features, in place of 520 to 830 MB. Loading 16M rows on 8 threads 13.5 s to 9.3 and 10.2 s, with parallel run counts (consecutive runs) |
| One allocation for the rows of a load's batch, so that it has huge pages | Not measured alone, and reverted. Its memory was freed only with the last of its blocks, and a batch mixes partitions, so a moving window would have kept expired rows |

About 40% of a load's CPU time is the kernel zeroing new pages.

## What did not help

| Attempt on the large pass | Result |
|---|---|
| Atomic additions after the batch, so that they do not serialize the rows | 269 to 300 |
| Prefetches in bursts of 8 rows, with the above | 290 |
| No atomic additions, which is wrong, as a bound | 237 to 204 |
| A prefetch distance of 3 rows in place of 6; 4 private prefetches in place of 8 | 259 and 261 against 269; 4 and 4 were adopted |
| 32,768 private numbers | 254 against 269. With 16,384, small statistics take 6 times as long |
| Store all four float32 fields, so that the next row's vector load is forwarded | 288 to 292 |
| Batches of 128 rows; LLVM without runtime unrolling | Within 4% |
| A compact copy of the private weights for the evaluation | 110 to 106 |

Wrong guess: that contention limited the large pass as it does the small one. One thread took 262 to 296 ns on a third of the rows, and 8 took 330 to 360.

## Small real datasets

With 8 workers the pass is a small part of a round, except on Goodbooks. Median milliseconds, in the middle of this work:

| Job | Pass | Rest of the slowest worker | Sum | Shard step | fsync | Commit |
|---|---|---|---|---|---|---|
| Criteo, L1 | 9 | 19 | 6 | 18 | 7 | 7 |
| Book-Crossing, `l2*n` = 1 | 16 | 28 | 12 | 27 | 13 | 6 |
| Goodbooks, `l2*n` = 1 | 74 | 40 | 4 | 8 | 7 | 7 |

A Goodbooks row has two entries and still costs 60 to 95 ns, with no instruction above 6% of it. An L1 job of 50 rounds would need rounds of
20 ms to take one second, which the fsync and the commit nearly use up. Faster kernels cannot meet that target.

## The one-machine figures against earlier code

Alternating runs on 8 cores of the busy machine, in seconds.

| | Earlier | Now |
|---|---|---|
| 4M rows, 8 workers, against 3a6c01a, five runs: import | 1.52 (1.44-1.64) | 2.66 (2.50-2.72) |
| First job | 1.74 (1.45-1.85) | 1.06 (0.97-1.08) |
| Repeated job | 0.87 (0.82-0.96) | 0.90 (0.87-0.94) |
| 8M rows, 100 workers, against 6a57002, two runs: import | 5.7, 6.1 | 6.7, 6.8 |
| Repeated job | 5.1, 5.2 | 5.1, 6.0 |
| Warm starts | 2.5 to 2.6 | 2.6 to 2.8 |

The slightly slower jobs with 100 workers were not diagnosed. [import.md](import.md) explains the import.

The 4M-row job hides a slower pass behind less overhead. With 12M rows and 150,000 features, at 13779a2 against 3a6c01a (three alternating
runs): import 4.20, 4.33, 4.12 against 2.40, 2.27, 1.97; first job 2.30, 2.07, 2.14 against 3.17, 2.96, 2.43; repeated job 1.93, 1.88, 2.02 against
1.70, 1.64, 1.14. In an earlier series a round took about 1.5 times as long, and the job had five of them instead of six.
