# Page walks and first touches in the row engine

At the target size a pass took 585 core-ns per row and the cold statistics 1,350, against rooflines of 270 and 550 that assumed 7 ns for a random line.
**Those rooflines do not hold on the measured virtual machines**, whose hosts evidently map the guest's huge pages with pages of 4 KiB.

## Measurements

Zen 4 virtual machines. Ns per prefetched random access of a C loop on 3 threads, while other work loaded the machine:

| Array | Unsorted | Among 20 ns of arithmetic | In bursts of 64, with that arithmetic | 1M accesses in 256 ranges |
|---|---|---|---|---|
| 268 MB | 10 | 19 to 28 | 25 to 29 | 5 |
| 840 MB | 9 to 13 | 24 to 35 | 22 to 23 | 6 |
| 4.3 GB | 31 to 43 | 100 | 55 to 61 | 8 to 10 |
| 4.3 GB, 8 threads on an idle machine | 10 to 22 | 22 to 80 | 18 to 39 | 10 to 16 |

The explanation is inferred, because the guest has no performance counters: 4.3 GB have 8.6 MB of the host's page table entries, which do not stay in a shared L3 cache.
The first touch of memory took 0.12 ns per byte if the guest had just freed it, and otherwise 1 to 3.

Kernel variants ran as processes that took turns every 60 ms, because identical runs differed by 50%. A cell has the CPU ns per row of three runs. Compare only within a row.
"Logs" are 14.6M log rows with 9.6 uncoded entries each. "Large" adds random features to their numbering, until it has 3.1e8. "Criteo" is 14.6M Criteo-like rows with 22M features.

With all records and words in the cache, a pass on the logs took 345 to 397 where the real one took 686 to 963. The words accounted for about 100, and the records for 300.

## What was kept

| Change | Measure | Before | After |
|---|---|---|---|
| A tile without exceptions has its own merge loop; targets are skipped if the largest code is its own target | Evaluation, Criteo | 235, 232, 246 | 209, 206, 222 |
| That, and compact records are summed in one vector | Pass, Criteo | 453, 497, 536 | 416, 485, 503 |
| The first change, and a private entry adds its dual and its limit as one pair | Statistics, Criteo | 633, 600, 640 | 517, 470, 556 |
| The statistics' shared entries go through buckets (`buckets.py`) | Statistics, large | 1,068, 1,081 | 739, 733 |
| | Statistics, Criteo | 529, 536 | 518, 509 |

These were chosen from profiles of the target size, and were not timed alone:

| Change | Cost before |
|---|---|
| Records, limbs, square sums and the working duals keep their pages (`reusable_memory.py`) | 3.1 core-seconds in each pass to expand 1 GB of duals, and a part of the 20 to set 4.3 GB of new records |
| Square sums move to new ranks in place, by inserting the added ranks | 4.2 core-seconds in each refresh |
| Tiles are shuffled in strided slices; the bits of special features need no array of flags | 0.2 s in one thread, for each |
| Square sums and ranked copies are made while the statistics are committed | 7 s before the first pass of a cold job |
| An audit also frees the job's records and working duals | 5.4 GB |

`benchmarks.retrain worker --worker-options=--memory-limit=32GB`, one run of ed8a0e89 on an idle machine. It has the first three rows of each table, the audit's change, feature sets and the certificate from one pass:

| Stage | Worker's core-seconds | At cc841414 | Peak GB | At cc841414 | Seconds of a pass |
|---|---|---|---|---|---|
| Cold job | 568 | 643 | 21.6 | 24.2 | 6.7 to 8.3, with ranked copies |
| Refresh with two passes; with one | 194; 120 | 328; 219 to 222 | 21.9 | 26.0 | 9.0 to 10.3 |
| Audit | 632 | 348 | 28.4 | 34.8 | |

The audit was not profiled. The version now has a second manifest to recompute.

Against 0.3.0, `benchmarks.row_stages` at 19343046 gives speedups of 0.75 for the statistics, 0.93 for the pass and 0.66 for the evaluation, where they were 0.56, 0.92 and 0.46.
**The aims of 1.8, 1.4 and 1.5 are missed.** That run also had 64 bytes per row of mapped files beside the ranked copies. The row sample of the Newton step reads the originals, which are now unmapped after it.

## What failed

**No prefetch scheme made the pass faster.** On 8 threads of a fully loaded machine:

| Variant | Large | Criteo |
|---|---|---|
| As built: one loop for a chunk's ranks, and a record's prefetch for writing within the sums | 936, 934, 857 | 531, 558, 497 |
| Ranks and prefetches into level 2 in bursts of 8 rows; rare private records prefetched by the decoder | 1,010, 1,037, 928 | 645, 666, 589 |
| That, with a second prefetch into level 1 | 935, 947, 861 | 566, 580, 527 |
| Bursts of 2 rows with the second prefetch, and private records as built | 960, 931, 864 | 571, 555, 511 |

Non-temporal prefetches, which should spare the page table entries in the cache, took 957 against 794 on the logs. The C loop had predicted that bursts would halve the cost.
A row's prefetches are already a short burst, so its time is the number of misses times their latency, in any arrangement.

## Not built

| Idea | Estimate |
|---|---|
| Buckets in the pass | A step must see the earlier ones, so a window needs a gather, a search for repeated features and a scatter: about 40 ns per entry, against 25 to 55 now |
| Ranked copies that survive a refresh, by shifting their ranks in place ([built later](surviving-copies.md)) | Copies take a large pass from 1,110, 1,232, 1,013 to 865, 904, 771. Shifting costs about 100, but could run during the statistics' commit. Removed blocks would have to free their part of the copies |
| Adjacent records for the 2^20 most frequent uncoded features | They have 35% of the uncoded entries, so about 140 of 900 |
| A lock for each bucket instead of atomic additions | Up to 85 of the statistics' 735 |
