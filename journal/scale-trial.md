# Trial of sparse models, the feature sketch and changing columns

An independent check of [sparse models](sparse-models.md), the [sketch](feature-sketch.md) and [changing columns](changing-columns.md), on local clusters of separate
processes. It had four cores of a machine with a load average near 35.

## Finds

| Find | Decision |
|---|---|
| A job on two datasets with different columns, or on a dataset and a file, counted a grown copy twice. So it did on a dataset that had gained a column, even with the same options | Refused from metadata, unless `--append` or `accept-overlap` exempts one side. This replaces the check for equal files. Detection was rejected: a job has no files, and stored entries have no column |
| A holdout dataset that had not gained the model's new columns gave an AUC of 0.534 with status 0, where its file gave 0.674. Importing the file again with those columns changed nothing | `evaluate --dataset` and `--validation-dataset` refuse partitions that were read without a feature of the model. Checking only the dataset's current columns would miss the second case. This also refuses a training window with partitions from before an addition |
| Guess: `--overwrite` is the remedy for that, as the manual said | Wrong: an unchanged file is skipped. That stays, because a pipeline that always passes `--overwrite` for corrections would otherwise backfill its window. The manual was corrected |
| `retrain.sh` failed in the first hour in which a column had values, because only the holdout had them | It evaluates the file, and needs no holdout dataset |
| Admission assumed 80 bytes per feature on workers, where 92 were measured | 92 |
| 877,358 weights among 2^30 take 7.7 MB as `.sparse`, and 6.2 MB as Parquet | The manual gives the size of the index |

## The certificate

Each shard and the dense block count the columns that they sum, and `compute_bounds` uses only that count. The estimate reaches the default gap, the precision of products,
whose error the bounds include, an initial capacity and one message. Jobs of earlier releases count nothing and keep the nominal dimension, and no cluster mixes releases.

36 jobs had 24,000 or 36,000 rows with 66,000 to 69,000 of 2^30 features: logistic, elastic net, squared and hinge, at a gap of 1e-10 (hinge: 1e-6), with one or two shards.
They were cold, warm, or warm with kept sums. Their sketches were true, or replaced by ones that gave 3 or 216,000 columns. In each, the count was exact and the audit matched.
`primal` exceeded the objective in extended precision by 7e-12 to 1.5e-11. Except for hinge, proximal gradient steps then lowered the objective, and it stayed at least 1.5e-11 above `dual`.
The stored versions of releases 0.1.0 to 0.3.0 pass their audits in `tests/compatibility`.

## What held

| Promise | Observation |
|---|---|
| Every form has the certified weights | 413,793 generated rows at 2^30. Bit for bit: `train --output`, `.sparse`, `.parquet`, both HTTP formats (8.6 GB streamed), `model load`, `promote`, `ModelReader`, and a decoder written from the manual. ONNX predictions differed by at most 2e-16 |
| Memory follows the features that occur | Peaks: coordinators 121 MB, servers 247 MB, workers 548 MB, commands 639 MB |
| Faults cost only time | A server or a worker was killed during cold training, a server during warm training, and a worker during `evaluate` and `audit`. Exports, loads and readers ran without one of either. Every audit matched, and the metrics were equal |
| Columns may appear, be added, vanish and return | 9 hours of TSV on the client and of Parquet on workers, with grown, rewritten and truncated files. Each hour, the row counts were right, and the files gave `primal` within 2e-12 and the holdout's log loss. Workers need `--overwrite` for corrections |
| Programs for release 0.3.0 | `numpy.load` finds the same arrays. A new holdout or warm start beside an old model is refused with `--hashing-version 3` as the remedy, which works for the holdout. Files need no option |

## Costs that remain

- `train FILE --output model.npz` on 5,000 rows took 1.49 to 1.92 s and wrote 134 MB. At 5937996 it took 1.33 to 1.74 s and wrote 8 MB, in four alternating runs.
- An estimator's `coef_` is dense: 8.6 GB and 22 to 25 s for a fit at 2^30.
- `audit --on-workers` took 17 s instead of 1.5 s right after a worker was killed.
- `--validation-dataset` is refused while only the holdout has values in a column, and it takes no files.
