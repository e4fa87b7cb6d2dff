# Which rows count, and which values are equal

Model testers found wrong holdout losses, metrics and models wherever the window, `--where`, the label or the sampling had a second implementation.

## One implementation of each rule

| Rule | Implemented by | Used by |
|---|---|---|
| Conditions, the label, and the sampling of an extra label | `RowFilter` and the functions of `rows/row_filter.py` | A selection's scan, the loading of a job's blocks, audits, and evaluations of datasets and files |
| The window and decay | `Decay`, applied by the block scanner | Jobs, audits and evaluations of datasets |
| Whether a model fits a dataset | `validate_dataset` | `evaluate --dataset` and `--validation-dataset` |

Workers had two evaluators. One scanned packed blocks with the kernels of a job, and the other decoded the selected rows and applied the window itself. Only the first remains:
an evaluation encodes the selected rows as blocks, as a job does when it loads them.

| Option | Why not |
|---|---|
| Repair the second evaluator's window | The first block of a request would still choose between two implementations |
| Keep only the evaluator that decodes rows | Every plain evaluation and holdout would lose the kernels |
| Scan all rows with the kernels, and mask the margins | A small market would cost as much as the dataset, and the weights of an extra label need two labels |

The cost is the encoding. These are seconds of `evaluate_version` on 3e6 generated log rows, with one worker of two threads, in three alternating runs on a shared machine.

| Evaluation | Release 0.4.0 | Now |
|---|---|---|
| All rows | 0.98, 0.89, 0.90 | 0.89, 0.88, 0.96 |
| `--where market=se`, 2% of the rows | 0.59, 0.40, 0.41 | 0.71, 0.74, 0.81 |
| `--where market=us`, 40% | 1.08, 0.90, 0.90 | 1.34, 1.38, 1.57 |
| An extra label | 1.82, 1.58, 1.62 | 2.10, 2.19, 2.38 |
| `--group-by market` | 2.23, 1.92, 2.21 | 1.31, 1.58, 1.57 |
| For comparison, a job's scan for both markets | 1.51, 1.31, 1.47 | 1.30, 1.52, 1.52 |

`tests/client/datasets/test_random_selections.py` draws the window, conditions, label, loss, sampling, decay, a holdout and each file's format together. It compares jobs with cold jobs on plain files,
and holdout losses and evaluations with pandas.

## Values

An attribute stores the text that a file had, so stored datasets have both `true` and `1`. A condition and a group therefore compare **keys**: the bytes that hashing gives a text of the column's type.

| Option | Why not |
|---|---|
| Store one spelling at the import | Stored partitions would keep theirs, and the identities of their rows would no longer match those of their files |
| List all spellings in the condition, as before | A timestamp or a number has no finite list |
| Keep the attributes' types in a model's `column_types` | They would refuse warm starts and evaluations on datasets whose features agree |

Sparse Parquet stores no types, nor do hashing versions 1 to 3, nor a model of release 0.4.0 for its attributes. A value is then parsed as an integer, a boolean or a timestamp if it can be.
So the strings `17` and `17.0` are one value there, which seemed rarer than a boolean that one exporter writes as 1.

A stored condition without a type still compares bytes, because an audit must find the rows that its job had.
**Wrong guess:** that msgspec omits the trailing defaults of an array. It does not, which would have changed the key of every stored block with a filter. `RowFilter.list_key_fields` now fixes what is hashed.

## Values without rows

A market without traffic and a misspelled one look alike: `lu` and `ul` both have no row.

| Option | Result |
|---|---|
| Refuse every such value | Stops an hourly evaluation, or a job on one hour's files, in each quiet hour |
| Refuse it unless the model's previous job matched it | The same for evaluations, temporary clusters and new models, which have no previous job |
| Refuse it if a stored value is within one edit | `de` and `dk`, or `site1` and `site2`, are distinct |
| **Chosen:** refuse it if an unlisted stored value differs only in case, Unicode form, spaces, quotes or leading zeros, or consists of listed values joined by commas. Report any other | A quiet hour passes. `ul` is not refused, but a warning and the result name it |

A warm start scans only new partitions, so each selected partition records its matches in the plan. They are bits, because a list may have 65,536 characters and a plan 1,344 partitions.
