# A new user's trial of 0.4.0

A model that wrote none of the code followed the README and the manual as an ad platform's engineer would, from a4f1b3cb on, with local clusters on 3 shared cores. No time here is a benchmark.

## Method

The tables had 60,000 rows of `generate --schema logs` in 40 hours, with an extra label, an attribute, a cross, a window of 24 h and a half-life of 12 h. Each change of a table was followed by an
import and a warm start. The oracle read the snapshot with deltalake or pyiceberg, applied the window and the decay in NumPy, and scored the rows with `predict_table`. It required the same row count
and log loss as `evaluate --dataset`, and an objective between the certified bounds. It shares the hashing with the product, but not the listing, the window, the decay or the selection.

| Subject | Steps | Result |
|---|---|---|
| The tutorial | All, as written | Works |
| Delta Lake: local from the client, and on moto from the workers | Appends, compaction, Z-order, updates of both labels, a delete, vacuum, a checkpoint, a restore, a longer and a shorter window, a new column | All 34 accepted imports match. The log loss differs by at most 3e-17 |
| Iceberg, likewise | Appends, an overwrite, a delete, partition evolution, a rollback, a write to a branch, added and renamed columns; on moto also dropped ones | All 22 match |
| Layouts of other writers | INT96 timestamps, a time from the partition columns `dt` and `hour` with three sets of types, Iceberg's hidden `hours(event_time)` | Match |
| A writer that commits every 0.2 s | Six imports on workers | Each has one whole snapshot |
| `import_table` | pandas with Arrow, nullable and categorical types, Polars, Arrow and a dict, with missing values and lists | The stored rows and the predictions equal those of the Parquet file |
| Four models of one table | Two markets and two labels | The objectives are within 3e-12 of the oracle's |
| Backup and restore | To a directory and from it into another layout; to moto, and `--verify-only` | The restored mirror skips its files, warm-starts in one round and passes the audit. Protection and retention stay |
| `protect`, `retain` | Eight hourly releases, and a rollback to a version with only weights | The same predictions, bit for bit. Training, deleting and another label are refused |
| `serve`, ONNX | Rows from `json`, from pandas and as strings; random indices in onnxruntime | Within 2e-16 of `predict_table` and of NumPy |
| The container page | `certs`, and `helm template` with its values | Renders. No container was run |

## Findings

In the order in which the platform would meet them:

| Finding | Change |
|---|---|
| The directory of a catalog's Iceberg table could stand for an uncommitted write | [Refused](lake-tables.md#the-directory-of-an-iceberg-table). `import_table` takes a pyiceberg `Table` or a `DeltaTable`, and a path may have Hadoop's `s3a://` or `file:/`, as catalogs store them |
| A column or cross that was added to a mirror's options was missing in its stored files, although they had the values. A later compaction filled it in, so the model depended on the table's maintenance, and only deleting the dataset could backfill it | The files that have the feature's columns are parsed again. Parsing all of them would be one line, but a column that is new in the table would then cost a cold start |
| A new column stopped the hourly import with two lists of over 20 names that differed in one | The message names the difference, and `--ignore-columns` |
| A DataFrame with late conversions was refused with the advice `--overwrite`, which `import_table` lacked | Its `name` is its path, and `overwrite` replaces it in one commit |
| The tutorial showed the output of a job without its `--half-life`: an objective of 0.125 for 0.132. Its test masks all numbers | Replaced by this run's |
| pandas turns an id column with a missing value into floats. That is refused, rightly, but the manual had no remedy | Documented |
| `--replace` without `--window` imports a table's whole history | Documented beside the tables |
| `import TABLE/dt=...` answered that only `import` and `train` read tables. An unknown numeric column was "for a role" | Both messages say what to change |

## Other spellings of a CSV file

Of 74 variants of a file of 40 rows with an event time, 30 gave the same rows, 18 were refused with the cause, and 19 changed a value on purpose. Seven gave other features without a message, as the manual
states: six change the letters, case or spaces of a category, which is hashed as it is, and one adds a column.

## Left as it is

- `evaluate`, `predict` and `explain` read no table, so a holdout hour needs a dataset of its own, or `predict_table`.
- A renamed feature column is missing from then on, with a warning, until `--feature-columns` lists its new name.
- `nonzero_count` includes the expired rows of a partition, unlike `row_count`.
- `from dualgap import *` imports nothing, because the names are loaded on first use and some need scikit-learn.
- No table of Spark, Flink or Trino was read, and no real object store.
