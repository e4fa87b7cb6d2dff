# Rows that count twice without a shared run

## Problem

The [identity of rows](row-identity.md) depended on their order, their file boundaries and their read options. Model testers showed four ways to count rows twice with status 0:
a rerun of an upstream job (another order, other file names, another number of files), a file that starts with the last 20 rows of its predecessor,
one file in two Hive directories, and one log in two datasets with other time options.

## Decision

Each has evidence that cannot arise by chance, so each is refused like a shared run. `RowIdentity.overlap_keys` holds it.

| Case | Evidence | Against chance |
|---|---|---|
| Rerun | `row_sum`, the sum of the row hashes modulo 2^64. Two disjoint ranges of partitions with equal sums have equal rows | One of the files has 32 distinct rows and is not cyclic |
| Repeated end | Windows of 12 runs: the first 16 of a file, and 16 at a stride of 16 from its end. Every overlap of 12 to 267 rows has one of each in common | All 12 are distinct, and a file's end excludes its start |
| Hive copy | `Partition.byte_digest`, the content digest without the directories | As for a rerun |
| Other options | Anchors of the features alone: both end windows and the 16 lowest ranks. They are compared only if `compute_read_digest` or the label columns differ | As for other anchors |

`compute_read_digest` hashes the whole specification except three named fields, so a future option counts by default. The temporary dataset of `train FILE` has it in its name.

## Options and wrong guesses

| Option | Result |
|---|---|
| The stored `feature_digest` is already additive, and would need no new field | Rejected. Daily tables of the same keys have equal feature sums, and equal click totals are common, so it would refuse them. Confirming by a read would read most of such a dataset for each job |
| A bottom-k sample of rows, which also finds a rerun with a few more rows | Rejected by reasoning. Single rows recur in real logs (a9a has 5,789 equal ones), so it needs a threshold on the containment, and a quiet hour has no samples below a peak hour's bound |
| Any subset of partitions | That is subset sum. The files of one run are consecutive in the import order, or, if both runs are listed at once as `part-0-A`, `part-0-B`, in the order without the part number |
| All ranges | n^2/2 sums: 450 million for 30,000 partitions. The count is limited to 2^22, which allows any range up to 2,048 partitions |
| "Has anchors" as the test of diversity | Rejected by calculation. Among 8 uniform rows, two files of 75 have equal counts with probability about 1e-7, and there are 1e6 pairs |
| Refuse every job whose datasets differ in time options | Safe, but the manual advises a new dataset to change them, and a job on the old and the new one would need `accept-overlap` |
| Anchors without times for all comparisons | Hourly tables of the same keys differ only by their times |
| Wait for the keys of 0.4.0's partitions, as for the identities of earlier releases | At the measured 4M rows per second, the first refresh of 8.4e9 rows would wait 35 minutes. The first request waits 5 s, and the leader continues beside later ones. A copy that enters meanwhile is refused by the first job after that |

## What stays undetected

- **Fewer than 12 shared rows, or fewer than 32 distinct ones in another order.** No test can decide these. Two hours of a log with 10 kinds of rows repeat any given 8 rows with probability 1e-8,
  and a week has 1e6 pairs of files with 256 alignments each. The bytes of such a coincidence equal those of a duplicate.
- **A rerun in another order that also adds or changes rows**, and an interior run below a tenth of a file. These are decidable in principle, but only with a hash of every stored row: 8 bytes per row,
  67 GB at the target size, read by each import.

## Measurements

Five real datasets were cut in file order into files of 1, 10, 40, 100, 1,000, 10,000 and 100,000 rows, as far as they have them: at most 30,000 files of 100 rows, and 3,000 of each other size.
For each size from 40, three consecutive files were then shuffled into two new ones.

| Dataset | Cuts | False refusals | Reruns found |
|---|---|---|---|
| AG News | 6 | 0 | 4 of 4 |
| Book-Crossing | 7 | 0 | 5 of 5 |
| Criteo sample | 6 | 0 | 4 of 4 |
| Frappe | 7 | 0 | 4 of 4 |
| Goodbooks | 7 | 0 | 5 of 5 |

On a loaded machine, `find_overlap` took 0.02 s for 1,200 partitions, 0.10 s for 3,000 and 0.35 s for 30,000. It was recorded at 0.005 s for 1,344 and 0.2 s for 30,000.
An identity grows from 593 to about 1,010 bytes, so `test_identity_of_a_large_partition_is_small` allows 1,050 instead of 600. Plans omit the new fields.

## Corrections after an independent test

| Find of a model tester | Correction |
|---|---|
| A regression: daily tables of the same keys were refused if their datasets differed in the resolution | Equal features are no overlap if one time column gives the partitions disjoint spans |
| `--overwrite` of 4 files by a rerun with 2 kept the other 2 | The new files are also compared with the partitions before the import |
| The error named one file of a run. Omitting it hid the others | It names all files and partitions |
| Three late rows sorted a file apart from its run, and a date before the part number did too | The interval with the most rows decides, and a third order omits all separate numbers |

Still undetected: a rerun that differs in both its time options and its files, and the files of a rerun that were imported before its last one arrived.

## A rerun that also changes rows

A bottom-k sample was built in 95ec46f9, and [undone](bugs/bug-same-keys-are-refused-as-a-rerun.md). This section describes that commit. `OverlapKeys.row_samples` has the 32 lowest row hashes of a partition, as 4 bytes each.
A sample scores 1 if exactly one other partition has it, 0 if it recurs in its own file, and -1 if two others have it. So logs whose rows recur by chance score low, whatever their number of distinct rows. A score of 24 is refused.
Scoring the stored partitions too finds a rerun with smaller files than the original.

The Frappe and Criteo samples, and 60 projections of Criteo onto its label and 1 to 6 columns, were cut into files of 40 to 50,000 rows. In 1,365 sets of 2 to 3,000 files the highest score was 11.
Three consecutive files of the two whole samples were then shuffled into two new ones, 180 times for each fraction of changed rows.

| Changed rows | Reruns found |
|---|---|
| 1% | 180 |
| 10% | 180 |
| 20% | 176 |

The samples take 1 ns of CPU time per row in batches of 65,536 distinct rows, and up to 28 ns if there are 1,000 distinct rows or fewer. Comparing them takes 0.6 ms for 1,344 partitions, 1.9 ms for 4,032 and 0.1 s for 30,000.
An identity grows by 130 bytes.

The wrong guess was that only tables without event times would be refused by mistake. None of the measured files had one row per key.
