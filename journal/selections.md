# Extra labels, attributes and selections

One import serves a model for each label and market. The [manual](../docs/training.md#labels-and-selections) has the behaviour.
At the target size, 24 such models select 1e9 of 8.4e9 rows, beside the main job whose blocks fill the workers' caches.

## The design

Before a job is planned, the leader replaces each partition by one that has only the selected rows (`coordinator/jobs/row_selection.py`).
The planner, the solver, warm starts, audits, admission and garbage collection then see an ordinary job.

1. A worker gets some partitions, with the filters of all waiting submissions. It asks the workers that cache their blocks to filter them, and reads the blocks of any other itself.
2. A block with at least an eighth of its rows selected is only referenced: `BlockReference.row_filter` is applied at each load, and `source_key` lets the scheduler find the cached bytes.
   If all rows are selected, the kernels read the cached block in place, with another label index.
3. The selected rows of the other blocks are encoded as new blocks, with all labels, so that the models of one market share their segments.
4. The summaries come from the selected rows. The model's next job inherits all this from the certified version's plan, by `Partition.selection_key`.

So a job reads at most 8 times its selected bytes, and stores at most an eighth of the dataset.

| Option | Why not |
|---|---|
| Derive every block on the worker, and store nothing, as in [the first design](packed-blocks-format.md) | Estimated, not built. A market with 0.5% of the rows would have all 160,000 blocks and all 64 workers in each round, and a moved block would cost 200 times its selected bytes |
| Store every selection | A second label would double the dataset |
| Cluster the rows by attribute at the import | It serves one attribute, slows the main import, and changes the file order on which the detection of copies depends |
| Let each holder store its own part of a partition | 86,000 blobs of 33 KB for each selection at the target size |

## Many selections at once

The first version ran two selections at a time. In `benchmarks.retrain smoke` (336 partitions, 1M rows) each pair took 20 to 26 s, 14 of 24 models were submitted after 140 s, and one client timed out.
The causes follow, in the order of their cost at the target size. The counts are derived from 1,344 partitions of 120 blocks, which are striped over 64 workers.

| Cause | Change | Before | After |
|---|---|---|---|
| Each selection scanned all blocks, and a batch of 64 MB had one block on each holder | One scan has the filters of all waiting submissions (`selection_scans.py`), and a batch has 512 MB | 3.8e6 calls | 86,000 to 160,000 |
| Each batch stored a segment for each filter | The larger batches, and one put for equal segments | 194,000 puts | 48,000 |
| Holders replied with plain arrays for each filter | They encode the union of the copied rows once, with their attributes. The receiver filters these extracts again | About 200 bytes for each row and filter | 63 bytes for each row |
| Rows expired 20 s after their selection, even while the submission was queued. They were then selected again under the lock of all changes | Each request renews them, and nothing is selected under that lock | | |
| A `SubmitJob` that waited for new partitions, or behind 23 others, reached its `retry_timeout` | The leader replies with `RequestPendingError` after 0.75 s, and the repetition has a new timeout. This replaces the request `SelectRows` | | |
| Each submission compared all partitions for overlaps | The result is cached by the datasets' digests | 24 comparisons | 1 |
| Scans competed with the refresh | A job with a higher priority suspends a scan between its requests, unless the scan has only new partitions | | |

The first submission would start a scan alone, so a scan lingers for 30 ns per row of a worker: 4 s at the target size. The changes were measured only together.

One partition of the target size (6.2e6 rows in 120 blocks, 397 MB), with the filters of the stage `sharing`, in one process:

| Filters | Selected rows | Core-seconds of the holders | Of the receiver | MB of extracts |
|---|---|---|---|---|
| The largest market | 148,000 | 0.79 | 0.22 | 9.1 |
| The smallest | 8,000 | 0.29 | 0.02 | 0.5 |
| All 24 | 748,000 | 1.5 to 1.7 | 1.5 to 1.8 | 23.7 |

So a worker's 21 partitions need 70 core-seconds, or 9 s, without its calls and digests. It sends 2 GB, which takes 18 s, so the links should be the limit. The leader plans a model in 0.11 s, and its plan has 2.5 MB.

`smoke` ran three times with all nodes and clients on three cores, which other programs used too (load average 90 to 200). Its selections have a few rows per partition, so it measures the fixed costs.

| Seconds | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| The scan with the first filter, and that with the other 23 | 15, 42 | 11, 36 | 16, 36 |
| Until all 24 models had finished | 98 | 71 | 90 |
| The refresh beside them | 16.5 | 13.6 | 13.3 |
| The 99th percentile of version reads, and that in the refresh before | 1.24, 0.04 | 0.27, 0.10 | 0.51, 0.10 |

The refresh before took 6.4 s in run 1 and 7.8 s in run 3. So on shared cores neither the refresh nor the reads keep their time: the refresh's import suspends no scan, and its job no request that has started.

Each model adds a block list for each partition to the root's references. With 24 models of 1,344 partitions, the commit of any submission compared them for 90 to 100 ms without yielding.
In slices, which run 3 had, its longest callback takes 5 ms.

**Wrong guess:** that pending rows can hold a write sequence. That stops all garbage collection, and a suspended scan can wait for as long as the main job writes states. They now share a lease, as an import has.
An expired partition can then disappear during a scan, so an error of a scan refuses a submission only if its datasets are unchanged.

One blob for each worker, instead of one for each partition and filter, was not built. A partition refers to its block list by digest, and a shared segment would outlive most of its rows in a moving window.

## Meanings

- **A missing extra label** removes the row from that label's models. Treating it as 0 could not express conversions per click, while a user can write the 0.
- **Negative sampling** is by the first label. Its offset would be wrong for another one: conversions per click are not sampled at all, yet would be predicted at `rate` times their odds.
  So those jobs weight the first label's negatives by `1 / rate`. They equal a separate import with that weight column, not one with the same `--negative-sampling-rate`.
- **A row's identity** includes its extra labels and attributes, by position. Otherwise a file whose conversions arrived late would be skipped as a copy.
- **An added column** is missing in the stored partitions, as an added feature is. The job warns, and `--overwrite` fills it in.
- **Extra labels are stored as ignored columns**, also in the model. So they are no features of later files, even in a warm start on files.

## Measurements

`python -m benchmarks.selections`, once each, with 6 workers on 8 cores of a shared machine. The dataset has 5.6e6 raw log rows in 23 files and 300 MB, and the main job takes 4.4 s.
The objectives of both columns agree within the gap.

| Selection | Rows | Selected: seconds, of which submission; core-seconds; MB to workers | Separate files: import + train seconds; core-seconds of training; MB to workers |
|---|---|---|---|
| click, `se` | 120,000 | 1.4, 0.7; 6.0; 50 | 1.6 + 0.6; 2.8; 17 |
| conversion, `se` | 120,000 | 1.4, 0.9; 5.2; 36 | 1.5 + 0.6; 2.8; 13 |
| click, `us` | 2.2e6 | 4.9, 1.1; 25.7; 102 | 4.0 + 2.9; 16.1; 175 |
| conversion, all | 5.6e6 | 7.2, 1.5; 36.9; 99 | 3.4 + 5.0; 24.6; 359 |
| click, `se`, warm with one more file | 128,000 | 0.75, 0.16; 3.3; 12 | |

| Core-ns per stored row to filter and summarize | Blocks of 290 rows, one call each | The same, one call for 4 MB | Blocks of 52,000 rows |
|---|---|---|---|
| 2% selected | 1,450 | 112 | 72 |
| 40% | 1,860 | 390 | 375 |
| All | 2,110 | 790 | 714 |

The label `conversion` and the attribute `market` add 0.55 bytes to a row of 50. Parsing and encoding took 1,825 to 2,126 core-ns per row with them, and 1,776 to 2,003 without,
in four alternating runs. Reading dictionary columns without expanding them gained less than that noise. With 75,000 rows, the job on `se` takes 0.5 to 0.7 s through `Client`, and 1.0 to 1.2 s through the CLI.

## Wrong guesses

- The first version decoded block by block. Datasets below 1e8 rows have small blocks, so a 2% selection cost half of the main job. `BlockSequence` decodes a run in one kernel call.
- Taking the first holder of a block sent all work to one worker once the caches overlapped. The key now selects among the holders.
- A timeout of 5 s for a holder expired while it compiled the decoder, so every worker read all rows from the servers. A probe now tells a busy holder from a failed one.
- `evaluate --dataset` divided the blocks without regard to the caches, and read 204 MB for the 120,000 rows of `se`. It now starts each split on its holder, and reads 6 MB.

## What remains

- A scan costs about 17 core-ms for each partition, whatever its size, and each further filter adds its summary and up to two puts. 1,280 files with 2e6 rows took 6 s on 4 workers; a warm start that adds 8 takes 0.2 to 0.9 s.
- The summaries of an extra label decode all its rows once. An import could store them, at a cost to the main job.
- A failed scan keeps none of its results, and an import that runs during a scan shares the workers with it.
- No cluster has run them at the target size, and the simulator has no selections. `tests/faults/test_selections.py` fails holders on real processes.
