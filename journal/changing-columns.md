# Columns that change

## Problem

A new column in the logs ended the hourly import, a dropped one was refused, and a new feature needed a new dataset with the whole window.

## Decision

`--feature-columns` sets `has_optional_columns` in the specification. Keys of hashing version 4 depend only on a column's own name and cells, so a column that rows lack
is exactly a column of missing cells. Two specifications are therefore compared after each has adopted the other's columns and crosses, and merging gives their union.
Roles, types and the modulus must still agree. Warm starts needed no change.

A dataset's features only grow. When they do, the leader records the previous specification for the options digests of the stored partitions, which their identities
already end with. No partition grows. An import reads each file of unknown content once more for each such specification that still has partitions, and looks for
equal rows, prefixes and shared runs in that version. A lost partition is restored with its own columns.

| Option | Result |
|---|---|
| Identify rows by the first import's columns only, so that no file is read twice | Rejected by reasoning. A prefix check hashes a stored block, whose entries have no column. Once the logs have dropped those columns, only labels would identify rows |
| Read only the first rows under the earlier columns | Rejected by reasoning: it finds copies and grown files, but a compacted file that starts with other rows would count twice |
| Hash both versions in one pass, and upload only one | Not built. It would remove most of the cost below, but a prefix check then needs the file again |
| Let `--feature-columns` remove a column | Refused instead. Old partitions would keep its weights, and serving would use a column that new rows lack |
| Treat any unknown reference as an absent column | Wrong for `c1-c26` without `c26`, which would make 25 columns missing. A range with one known end, and a position, stay errors |

Importing 606,060 generated rows with 28 columns in 4 Parquet files took 1.73, 1.82 and 1.97 s. With a 29th column, beside partitions without it, it took 3.00, 2.92 and 3.39 s.
Importing the unchanged window again took 0.47 to 0.67 s in both cases. These are alternating runs on three cores of a machine with a load average near 45.

## Two finds of the [trial](hashing-trial.md)

- **A column that was empty in training** added the weights that its keys collide with in `evaluate --dataset`, and none in other scoring. An added column has the same effect on
  an older model. Stored entries have no column, so the evaluation is refused. Adding those weights in file scoring too would have made the paths agree on worse predictions.
- **A struct column of the null type** is stored as a column without a type. It is now replaced by its fields, also without `--feature-columns`.

## Holdouts with other columns

Both refusals stopped `examples/pipeline.sh` in the hour in which a column appeared: the holdout is the newest hour, so it has the column first, and a holdout that is kept lacks it afterwards.

| Case | Decision |
|---|---|
| The holdout lacks a feature | It is missing, as in the older training rows and in a scored file without the column. `evaluate` reports it. Reading the stored files again under `--replace` was rejected, because the same command would backfill a whole training window |
| The holdout has an unknown feature | A validation accepted it, until [a model tester showed wrong holdout losses](bugs/bug-holdout-column-gets-colliding-weights.md). The reasoning was this. Its keys collide as unseen values of any column do, and the job only ranks penalties. `evaluate --dataset` still refuses it, because a release gate must see the metrics of serving |
| Two training datasets differ in their columns | Accepted if their event times do not overlap, because they then share no row |

## Open

- Comparing an older model with a holdout dataset that has gained a column needs the files.
- The [trial](scale-trial.md) added two refusals for partitions with different columns, and lists their costs.
