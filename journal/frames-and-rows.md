# One meaning for a cell in a file, a frame and a JSON row

At 8ed01b67, model testers found about 15 inputs whose features differed between training and scoring, or that only one of them accepted. Most had a rule that was written twice.
Each has a file in [bugs/](bugs/). `tests/client/test_equal_features.py` now draws tables of nested lists, maps and structs, and compares the file with
six kinds of frame, with rows, with `serve` and with Java.

## Frames

`import_table` and `predict_table` share `convert_column`. It returns an Arrow array where Arrow changes no cell, and otherwise the Python objects.
Scoring hashes those objects. An import needs a Parquet file for its parsers, so it must also choose a type for them.

| Option | Result |
|---|---|
| Repair pyarrow's inference case by case | Rejected: it takes the type of the first cell, and does not report what it drops |
| Store every object as the text that is hashed | Rejected: a new column would be a `string`, and scoring would then refuse its floats and timestamps |
| Choose the type from all cells, and convert them with the functions that hash objects | Built. Where objects are ambiguous, as a dict is between a struct and a map, the dataset's stored type decides. It is fetched only then |

## Absent keys

An omitted null and a misspelled key both leave a column absent. Only the other keys of the object can tell them apart.

| Rule | Problem |
|---|---|
| Every key is required | Many encoders omit nulls |
| Every key is optional | `osName` is silently missing |
| Refuse an absent key beside any unknown one | With `--feature-columns`, whole log rows have unknown keys by design, so valid requests of 0.4.0 would fail |
| Refuse within an edit distance | `user_id` and `user_ip`, or `c12` and `c21`, are real neighbours |
| Store all columns of training as known | A column that is added to the log would stop serving until the next model |

The third rule is built, except that with `--feature-columns` the unknown key must have the same letters and digits. A key with other letters is then another column, as that option states.
Tables keep the rule of files, because they have a schema and omit no nulls.

## Cost

8ed01b67 and the new code ran alternately, three times each, on three cores of a machine with a load of 60 to 90. The raw logs have 32 columns.

| | 8ed01b67 | New |
|---|---|---|
| `benchmarks.serving`, narrow rows per CPU second | 65,000 to 88,000 | 77,000 to 91,000 |
| Likewise, raw logs | 34,000 to 38,000 | 35,000 to 38,000 |
| 500 rows that each omit other keys, with `--feature-columns`, in ms | 44 to 48 | 36 to 43 |
| `benchmarks.imports logs`, a first import of 1e6 rows, core ns per row | 4,210 to 4,680 | 4,430 to 4,980: 5 to 6% more in each pair |
| Likewise, `logs-with-lists` | 7,870 to 8,330 | 7,690 to 8,330 |
| Writing the temporary file of 200,000 rows, in CPU ms: Arrow | 79 to 97 | 101 to 111 |
| pandas | 88 to 117 | 111 to 115 |
| Polars | 121 to 136 | 151 to 157 |
| pandas with text as objects | 209 to 259 | 357 to 382 |
| A dict of lists | 478 to 616 | 832 to 960 |
| 100,000 rows with nested objects, as pandas or a dict | 139 to 217 | 331 to 432 |

The import of a file with 200,000 such rows takes about 900 CPU ms. By that estimate, frames of typed columns cost about 2% more, and those of Python objects 10 to 25%, for the check of each cell's type.
The imports of files also had the other changes of that day. Their known part is the search for each column's first value, 15 ms per file, which only a first import needs.

The first version made rows with omitted keys 40% slower, because each needs its own layout, and it listed the parents of every name before looking for the name itself.
