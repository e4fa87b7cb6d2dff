# Ranked copies that survive a refresh

## Problem

At the target size, the median worker's steps took 14 to 15 s in a refresh, and 6 to 11 s on the cold job's ranked copies. Any change of a worker's blocks discarded the copies.
A worker with 2^25 features [made them again](worker-round.md#ranked-copies-in-idle-time) while it pulled the model, and a smaller one ran its pass without them.

All figures are CPU time on 4 cores of an Emerald Rapids virtual machine with 300 MB of shared L3 cache, at load averages of 10 to 90. Only one paragraph below is from separate machines.

    python -m benchmarks.retrain worker --rows=1050000000 --features=134217728 --threads=4 --worker-options=--memory-limit=4GB --stages=cold,refresh,refresh
    python -m benchmarks.retrain worker --rows=640000000 --features=50000000 --threads=1 --worker-options=--memory-limit=3700MB --stages=cold,refresh,refresh

The first is an eighth of a target worker, with its planner patched to give 1,024 shards and 2,500 blocks. The second is one of 400 small workers, with 64 shards and 500 blocks.
Core-seconds in the second refresh, in three alternating runs of 8e58e4e6 and of these changes:

| Work | Eighth: before | After | Small: before | After |
|---|---|---|---|---|
| Feature sets | 0.60, 0.62, 0.68 | 0.58, 0.52, 0.68 | 0.34, 0.39, 0.32 | 0.28, 0.33, 0.36 |
| Moving the square sums | 0.13, 0.11, 0.12 | 0.14, 0.10, 0.17 | 0.07, 0.10, 0.08 | 0.08, 0.08, 0.10 |
| **Copies, while the servers step** | 2.25, 2.60, 2.75 | 1.63, 1.63, 1.87 | None | 0.91, 1.03, 1.01 |
| **Steps** | 7.0, 7.4, 8.5 | 6.3, 7.6, 8.8 | 5.0, 5.3, 5.7 | 4.1, 4.5, 4.5 |
| The worker's whole job | 15.7, 16.4, 18.7 | 14.0, 15.2, 17.8 | 8.3, 8.8, 9.3 | 8.2, 8.9, 9.2 |
| Its peak GB | 4.0, 4.9, 3.9 | 3.1, 3.1, 3.1 | 2.6, 2.1, 2.1 | 2.2, 2.0, 2.2 |

The large worker had time to finish its copies here, so its steps are unchanged. **The small one uses the same CPU time, but a second of it moves from the steps into its wait for the model.**
Its anonymous memory grows by its rows, which it no longer maps.

**On separate machines, small workers showed no clear gain.** The median steps of a refresh took 4.5 s on 400 workers with these changes, and 4.5 and 4.8 s on 48 other workers without them. The shift took 0.85 s on one profiled worker.
A cold job's steps took about 3.6 s in both runs. Locally, three probes of the certificate add 50 to 75 ns to a row's 300 to 350, and a second dictionary in 1 of 168 blocks at most 25, so the probes probably explain that difference.

## What was built

| Change | Reason or gain |
|---|---|
| A new numbering shifts the ranks of the copies in place. Each tile is verified before it gets its new checksum | 89 to 95 ns per row, with no new page and no read of the originals. A copy takes 120 to 160 on pages that the guest has used, and took 450 on others |
| The shift's table has a word for 128 old ranks, with the offsets of the first four insertions | 17 MB instead of the bitmap's 268, and one branch that is rarely taken |
| Copies are in segments of 64 MiB. Removed blocks are compacted within theirs, and added ones fill the ends | A segment wastes at most one huge page of memory |
| An idle worker makes missing copies, and numbers its blocks anew once a tenth of the entries were removed | Otherwise one refresh in 42 reads all rows twice more, on all workers at once. A job that arrives meanwhile waits for the numbering, as it would later |
| A stopped job's copies are freed when a running job lacks spare memory | Only its own next step had freed them |
| The workers divide the sample for a warm start's metric, with at least 8 blocks each | A small worker read 256 blocks after its pass, for 0.5 s. One of 400 now reads 8. Not timed, because a single worker still reads 256 |

`benchmarks.refresh_series --feature-bits 17 --hours 200` ran with copies for every numbering and a shortened idle time. Of 820 passes, 812 had copies, which stayed between 12.3 and 12.7 MB per worker.
Each worker numbered its blocks anew 11 times. All audits matched, and the counts of rounds were those of a run without copies.

## Several dictionaries

**They do affect the main job.** After a week, its window has eight, although a benchmark with a few refreshes has two. On 8.2e6 rows of the target's logs, with ranked copies and 4 threads:

| Ns per row of a pass | One dictionary | Eight |
|---|---|---|
| Before | 321, 290, 350, 344, 356 | 483, 447, 433, 455, 434 |
| **Recoded copies** | 356, 336, 334, 349, 292 | 341, 378, 334, 322, 308 |

In a run with a difference of 165, the 1.2 aliases of a row cost 85, the lookups of targets 40, and the ranks of codes that are not spread 14.
A copy now lasts for days, so it can be rewritten: its tiers get private numbers, and other features go to its uncoded list. That needs no lookup and no alias, and the copy is 1% smaller.

It costs about 350 ns per row more than a plain copy, so a cold job on eight dictionaries gains only from its fourth pass on. A filter of 2^21 bits before the hash table saves 130 of that.
A worker with one dictionary does not recode. Neither is a block with a binary entry of a dense feature recoded, or a copy that exists already, until the next idle numbering. Aliases still serve those.
Rows are summed in another order, so a job's bits can now depend on whether its worker had copies. Its sums of duals remain exact.

| Attempt in the pass instead | One | Eight |
|---|---|---|
| As built | 354, 377, 389, 406 | 506, 550, 570, 572 |
| Prefetch an alias's private record 16 entries ahead | 383, 397, 405, 416 | 468, 521, 530, 535 |
| Move a chunk's aliases to its private list before the steps | 424, 436, 443, 469 | 485, 524, 551, 552 |

## The limit of a pass

Ns per random record of 16 bytes, prefetched 32 ahead, in a C loop on 4 threads:

| Records | Read | Read, and an atomic addition | The latter without huge pages |
|---|---|---|---|
| In the cache | 1.6 | 9 to 10 | |
| 0.35 GB, as on a small worker | 12 | 14 to 16 | 19 to 21 |
| 4.5 GB, as on a target worker | 13 to 14 | 16 to 18 | 27 to 29 |

The roofline of 270 ns per row assumed 7. With 16 for each of 9.2 uncoded entries, **it is 353**, which adds 1.4 s to a pass at the target size. It remains an estimate: [Zen 4 machines](page-walks.md) took 10 to 22 when idle, and 31 to 43 under load, which gives up to 600.

Variants took turns within four passes over 7.8e6 rows, with all 2.8e8 records:

| Mapped blocks | Copies | Copies whose records are all in the cache | Copies, with private records on huge pages |
|---|---|---|---|
| 581, 558, 518, 539 | 477, 466, 441, 446 | 404, 406, 380, 388 | 483, 466, 438, 455 |

So on this machine the misses of the shared records are only 60 ns of a pass on copies, which is at 1.3 times its limit.

## Huge pages

With 2.8e8 features, the records, the square sums, the bitmap and the copies had them for 99% or more. What lacks them is the heap, with 2.4 GB of models, sets and updates, which are read in order.
That was a fifth to a third of a worker's anonymous memory in the runs with copies, so it may explain the third of [run 4](target-size.md). This machine had no fault that fell back to small pages, and that run had 700 to 2,000 on each worker.
A refresh at the target size now allocates about 140 huge pages, for its bitmap and its shift, where the copies took 4,400 more. `MADV_COLLAPSE` was not tried, because there was nothing to collapse.

## What remains

**A refresh's work outside the steps is still proportional to the rows and the features.** Core-seconds for a target worker; all but the shift were measured with its 2.8e8 features and 1,024 shards:

| Numbering | Feature sets | Comparing them with the last ones | Square sums | Shift, scaled from an eighth | Setting the records | Encoding the update |
|---|---|---|---|---|---|---|
| 0.3 | 2.6 to 2.9 | 2.5 to 2.8 | 0.4 | 13 | 5.5 to 6.3 | 2.9 to 3.0 |

The first five follow the push of the statistics, and take about 2.5 s of the wait for the model. The last two must visit every feature. Tables of blocks and duals took about 0.1 s on the eighth, with 2,500 blocks.

| Idea | Why not |
|---|---|
| Stable ranks: added features follow the others until the worker is idle | It would remove the shift. But every array by rank, the runs of the shards and the search in both row kernels rely on ascending ranks. This is the next step if the wait for the model falls below 2 s |
| Number and shift when the import preloads blocks | They arrive in several batches without a job, each would need a shift, and the last could delay the statistics |
| A gather of the shift's words, followed by vector arithmetic | 40 to 50 ns per row, as before: it waits for the L3 cache |
| Set the records in vectors, from constants that are copied for 256 features | 10.4 ns per feature instead of 18.4, but only as a second kernel for compact records without L1 or momentum. It would save 0.3 s |
| A longer prefetch distance there | No change. The loop takes as long with all records in the cache |

One uncoded binary entry of a dense feature still leaves a worker without copies, as before these changes. It tries again after each change of its blocks, which costs up to one copy of its rows per job.

Wrong guess: that a shift would be several times cheaper than a copy. On this machine, whose L3 cache can hold the bitmap, it saves little more than the first touch.

## Tests

`test_sums_are_exact_while_threads_share_coded_features_and_blocks_move` now expects copies in every pass. The two tests of copies in idle time use the time between jobs instead of the wait for a model.
