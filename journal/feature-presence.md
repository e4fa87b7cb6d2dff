# Which features a job's rows have

A model had the column types of its dataset, which only grow. Scoring therefore hashed a column that no training row had, and
[multiplied a price by the weight of a user](bugs/bug-untrained-column-gets-colliding-weights.md). Stored entries have no column, so the rows cannot tell which columns they have.

## Decision

The parser records in `Partition.feature_presence` which columns and crosses have an entry in each group of rows. It groups by interval, by each attribute, by the presence of each extra label,
and by all of them. Any window, `--where` and label selects whole groups of the last table. A table is omitted if all its groups are equal, and the last one if it has over 1,024. The others then give a superset.
A plan omits the types of the columns that its rows lack, which every scorer and released reader already skips. `validate_dataset` uses the same record for the evaluated rows.

All other options were rejected by reasoning.

| Option | Why not |
|---|---|
| One list of columns for each partition | A file has several markets and intervals |
| Look for a column's index among the stored entries | A category has no known index, and a colliding entry is exactly the case that matters |
| A hidden attribute with each row's columns, which the selection's scan reads | Exact for any number of values, but it changes the bytes of blocks, which row identities and the repair of stored partitions reproduce |
| Combinations without a limit | Each attribute may have 4,096 values in each file, and every request for a dataset reads the record of all partitions |
| A new field of the model that lists the skipped columns | The readers of 0.3.0 and 0.4.0 would ignore it |

A numeric column that is 0 in all rows has no entry and no trained weight either, so it is skipped too.

## Holdouts

A holdout's stored rows cannot omit a column, so its loss is wrong or it is refused. `--validation-dataset` refuses only what the training dataset has never had, and no longer looks at expired or unselected holdout rows.
Refusing all that the job's rows lack would stop an hourly pipeline whenever a field returns after an outage.

**Failed attempt.** `examples/pipeline.sh` imported its holdout with only the features of the unexpired rows. By the rules of imports, its kept holdout dataset would refuse that shorter list, so it was reverted.

**Later.** A wrong loss was the worse result, so the job's rows now decide for `--validation-dataset` too. The pipeline deletes its holdout dataset when the list gets shorter.

## Cost

These are CPU seconds to parse and hash 1e6 Parquet rows with 26 integer columns, of which 13 have missing cells. Each is the least of three reads, in three alternating runs on a machine with a load average near 40.
A whole import, which also encodes and uploads the rows, was not timed.

| Import | Before | After |
|---|---|---|
| With an event time | 1.32, 1.21, 1.26 | 1.37, 1.36, 1.40 |
| Also with two attributes, of 30 and 3 values | 1.30, 1.26, 1.40 | 1.47, 1.44, 1.55 |

The first version took 1.58, 1.66 and 1.59 s with the attributes. It sorted 64-bit codes and indexed with boolean masks. The record of a batch of this file has 111 bytes.

## A bound on the bytes

A model tester imported 504 files with an attribute of 4,000 UUIDs. Each partition's tables took 90 kB, and at 100 Mbit/s the dataset's record could not be read within its timeout.
The largest tables are now omitted until a partition has at most 16 KiB. For such an attribute, a selection keeps the columns of all rows, as in 0.4.0.
Short hashes of the values would be exact, but conditions compare values by their type. The test is `test_long_attribute_values_do_not_enlarge_the_record`.
