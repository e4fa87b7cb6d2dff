# Extra labels, attributes and selections

One import serves a model for each label and market. The [manual](../docs/training.md#labels-and-selections) has the behaviour.
At the target size, 24 such models select 1e9 of 8.4e9 rows, beside the main job whose blocks fill the workers' caches.

## The design

Before a job is planned, the leader replaces each partition by one that has only the selected rows (`coordinator/jobs/row_selection.py`).
The planner, the solver, warm starts, audits, admission and garbage collection then see an ordinary job.

1. A worker gets some partitions. It asks the workers that cache their blocks to filter them, and reads the blocks of any other itself.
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

- A partition costs about 17 core-ms, whatever its size: a call to each holder, its summaries and two puts. 1,280 files with 2e6 rows took 6 s on 4 workers; a warm start that adds 8 takes 0.2 to 0.9 s.
- The summaries of an extra label decode all its rows once. An import could store them, at a cost to the main job.
- Admission counts a referenced block with all its stored bytes, which its worker caches.
- Nothing was measured at the target size, and the simulator has no selections. `tests/faults/test_selections.py` fails holders on real processes.
