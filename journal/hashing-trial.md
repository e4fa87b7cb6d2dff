# Hashing version 4 and the upgrade in hourly pipelines

An independent trial through the CLI and `Client`, on local SQLite clusters with two or three workers.

## Promises and results

| Promise | Trial | Result |
|---|---|---|
| A value has one key everywhere, or is refused | 13 columns, written by pyarrow, pandas, Polars and DuckDB as Parquet and as CSV or TSV; files, `predict_table`, `predict_row` | Held except for UUIDs. Lists and maps that pandas and DuckDB print in CSV are refused as not JSON |
| Hourly imports keep one specification | 8 Hive hours from 8 writers, alternately local and on workers, with a cross, a holdout dataset and penalty selection | Files and `ModelReader.predict_row` agree within 2e-16; a dataset and its file have equal metrics |
| All files of an import decide its types | Two workers with different files, one of them with only whole numbers and an empty column | Held |
| Conflicting types are refused | 15 pairs of a first and a second hour, as one dataset and as a holdout | Held; finds 2 and 3 |
| Stored data keeps its predictions | The example pipelines of f43e12c and 5937996, before and after the upgrade | Identical predictions; audits and warm starts pass |
| Old programs are refused | Clients of both releases, a worker of 5937996, and their `cluster start` | Status 2 for the clients; each names the version |
| A reader of 0.3.0 stays current | One process across the upgrade | It loads the next model of version 3, and keeps it and sets `last_error` at one of version 4 |

`retrain.sh` with a window of 2 hours failed its calibration gate after both upgrades, with equal numbers. With 8 hours it passed, which was run for 5937996.

## Finds

1. **Polars reads a UUID column as binary cells, which had other keys.** Predictions differed by up to 0.145 with status 0. Now a UUID's text
   is hashed as its 16 bytes, which merges no two strings. Three options failed on paper:
   - A `uuid` type does not help a model that was trained on CSV, or on files that Polars rewrote.
   - Treating every binary cell of 16 bytes as a UUID breaks text in binary columns.
   - Treating only invalid UTF-8 so misses the nil UUID, and an estimated one in 20,000 others.
2. **A column that was empty in the first import blocked every later import with fractions**, and an empty holdout hour could not be evaluated.
   A column without a type has stored no feature, so it now takes the numeric role of the other specification. Stored partitions are found by
   their content, so a repeated import adds nothing. A model without values in the column still refuses a dataset in which it is numeric.
3. **A refusal for another role or hashing version named no remedy.** It now ends with the option and its value.
4. **`--group-by` merged `17.1` and `17.10`** in a text file's column without the stored type `string`, such as an ignored one. It also named
   the directory `hour=03` as `03` in an integer column, split a UUID's text from its bytes, and advised `--ignore-columns` for a list.

## Kept

- **A new dataset inherits no hashing version.** The examples reuse their datasets, so they keep running. A pipeline with a new dataset per hour
  stops with the option to pass, whereas inheritance would keep merged strings on every upgraded cluster.
- **`007` is 7 in a stored integer column.** Ids of a fixed width cannot merge. A merge needs ids that differ only in leading zeros, none of which
  was in the first import, while `hour=03` beside the integer 3 is ordinary.
- **Headerless `predict` scores a total row** whose cells are valid, so each line keeps its prediction. A separator in a numeric column and a header are refused.

## Open

- A holdout dataset infers its own types. If its first hour has only digits in a string column, it must be imported again with `--string-columns`.
- A struct column of the null type in the first import blocks later imports that have its fields.
- If a categorical column has values in a holdout dataset but had none in training, workers add the weights that its keys collide with, and scoring
  of files adds none. This follows from the code and was not measured.
- The Java scorer has 65 lines without imports and comments, against an aim of 50.
