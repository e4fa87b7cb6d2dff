# Independent trial of event time, the upgrade and files in parts

A model tester that had written none of these features used them from the manual, on real processes, at 2ed83f99 and 3aa1eecc. It looked for lost rows and wrong answers.
The machine had a load average of up to 100, so no time was recorded.

## What was corrected

| Finding | Cause and correction |
|---|---|
| With directories that Polars had written, `--time-column dt` silently gave all rows of a day the time of midnight, and made `hour` a feature. `--time-column hour` was refused | Polars also writes the partition columns into the files, and only directories without such a column completed a time. Now all do |
| One file of 10 rows, dated 10 days ahead, deleted a whole dataset with status 0 | The guard needed a gap of over 30 days, so a wrong day or exchanged day and month passed it. It now needs 7. In return, logs that really pause for over a week and over the window need `--replace` once |
| A file in parts named an invalid line other than its first | The part that failed soonest decided. A failing part now waits for the earlier ones |
| `retrain.sh` undid a rollback | See [below](#retrainsh) |

## What held

**The hourly pipeline.** A reference kept the rows of each path, and applied the manual's rules for windows and ages. After each refresh it compared the partitions, the row count,
the objective of the downloaded weights (to 1e-6, and within the certificate), the dual bound against L-BFGS for smooth L2 jobs, and `evaluate`, and audited the new version and a retained one.
A refresh had one or two of: a new, late, corrected, grown, touched or removed file, a file of five hours, a jump, another window, another half-life.
Runs drew from Hive directories, 9 spellings and units of times, `--replace`, `--on-workers`, all losses, L1, weights, offsets, negative sampling, and up to 40,000 rows per file.

| Cluster | Refreshes | Killed and restarted nodes | Differences |
|---|---|---|---|
| SQLite | 73 | 0 | One refusal, by the guard against wrong clocks: 4 future rows were 1% of a small hour |
| etcd | 96 | 41 workers, servers and coordinators | 0 |
| SQLite | 48 | 21 | 0 |

The simulator has the new extension `event_time`, in which each warm start has a partition that is both current and retired. 320 seeds with 882 warm starts had no violation.
An expired file that moved to a later Hive directory was read again, although its content was remembered.

**The upgrade.** Release 0.3.0 trained 9 models: all losses, L1, click rates, zero weights, offsets, dense columns, a row of 70,000 entries, and a table with a cross and a half-life.
All its nodes were killed in round 4 of a tenth job, and in a second cluster with a warm start still queued. After the upgrade, both jobs certified, the weights and both exports were equal,
the metrics agreed to 1e-9, and all audits matched. Two slides of each window, with blocks of both formats, gave the objective of the raw rows.

**Files in parts.** 31 imports of TSV, CSV and LIBSVM files of up to 280 MB and Parquet files of up to 1.7 million rows covered CRLF, quoted line endings, invalid rows at a part's bound, and prefixes, suffixes and grown files.
A client and 3 workers gave the same counts, row identities and decisions. So did a536513, except for the refusal of a total, which it lacks. A Parquet file of 3 parts and 8 unordered hours gave the reference's objective with two windows.

Of 70 variants of a CSV file with times, none got a wrong time. Local dates were refused with their line, and only changed strings or columns changed the features.

## retrain.sh

The manual of 0.3.0 promised that a repetition does not undo a rollback, and schedulers repeat runs unattended. The rewritten script released the bad model again. It also validated and released `certified` instead of a number,
so two overlapping runs could release a version that neither had validated. It uses `run_state.py` and the version's number again, and its test has the assertion about the rollback again.

The lock stays in `$TMPDIR`. Without a shared lock, the worst case is now a validated model that is one run old, and the changelog has the step.
The script of 0.3.0 kept working on an upgraded cluster. The new one is refused on the old dataset and staging model, which the changelog says to delete.

## Open

- **Rows far in the future never expire, and neither does their partition.** With one such row in each file, a dataset grows without a bound. If they share a value, they accumulate in one interval:
  with one row of 2038-01-19 in each file of 2,000 rows and a window of 6 hours, 19 partitions were stored, and the twentieth import was refused. A half-life without `--window` has no guard, and would count from that interval.
  Dropping such rows with their partition would make the result depend on how rows are divided into files. The manual advises server times.
  The accumulation was then limited: rows after a gap of 366 days must also be 1% of all unexpired rows. At one row in 2,000, a half-life without a window never counts from them, and with a window
  the refusal comes after 20 windows instead of 20 hours. A gap of 7 days was rejected, because a long history would then not decay for days after a real pause.
- A file that is up to 7 days ahead, and has 1% of the largest interval's rows, moves the window as real logs would.
- A row such as `Total` with only numbers is also refused as the last row of a chunk or part, not only of the file.
