# Event time

## Problem

A half-life and `--keep-last` counted files. With 100 Spark files per hour, `--half-life 12` was 7 minutes, and a late or corrected hour needed care to keep its position.
Sliding a window took two commits, or a list of exactly the files that stay. [packed-blocks-format.md](packed-blocks-format.md) had fixed how times are stored.

## Decision

**Age is a property of a row.** A partition has a `Weighting`: a scale, and a `Decay` if its intervals have different factors or have expired. Most partitions have one interval and only a scale, as before.

| Choice | Rejected |
|---|---|
| A block carries its `Decay`, three integers, and the worker computes the factors | A table of factors for each block: 3 kB for each of 160,000 blocks of a shuffled week |
| Powers of two come from `decimal` | The C library's `pow` may differ between machines, and retired rows must be subtracted with the same bits |
| A partition whose factors change is both retired and current in the warm start's statistics, with one key and the same duals | Computing all statistics again. Hourly files with a few late and early rows change some factor in every refresh |
| That is decided for whole partitions, so `BlockList.interval_ranges` was not built | By block, it would save at most 2/7 of one scan with daily files |
| Expired rows keep their duals' positions, and count in `Problem.row_count` and in the bounds of values | Dropping them changes the duals' layout, and so the block's key |
| The resolution is in the feature specification, so later imports inherit it like any read option | `Dataset.time_resolution` |
| `min_interval` follows each `--window`, also backwards | Only raising it: a longer window would silently lack rows that are stored or listed |
| The ages of a job count from the newest interval of all its datasets | From each dataset's own: last month's dataset would weigh as much as today's |

**Warm starts.** The factor between two jobs' weights is the median over their shared rows. Partitions that agree with it keep their weighting bit for bit. The duals are discarded only if half of the rows disagree.
With a half-life, the sums have a headroom of 32. When that is used up, one refresh computes all statistics with weights of at most 1 again, and divides the duals by the same factor.
The plan asked for a power of two there, which is unnecessary because the statistics round every dual anyway. `MAX_WEIGHT_SCALE` is deleted.

**Expired files** are remembered by two 64-bit keys: name and fingerprint, which spares the read, and content digest, which spares the parsing of a touched or copied file. Each has the file's last interval, so that a longer window reads it again.

**Wrong clocks.** The rule of 1% does not cover a whole file: one of 100 files of an hour with the wrong year would have deleted the dataset. The first guard refused a step of the newest interval by 30 days,
except with `--replace`. That was wrong: with `--on-workers --replace`, partitions whose files are gone would have expired unnoticed, and a first import had no guard. It now looks for such a gap in the rows themselves, and refuses if most rows precede it. A [later trial](event-time-trial.md) reduced the 30 days to 7.

**Numbers.** The magnitude gives the unit. Numbers below 1e8 are invalid, because a column of hour indices would silently be one interval of 1970. `2026013103` is both an hour and a second of 2034, so it is an hour in a
directory's name, and refused if all cells of a batch look like that. The first version converted to float64, which rounded the last nanoseconds of an hour into the next.

## Measurements

All ran on a shared machine with a load average of 30 to 55.

The case of the problem: `generate --schema logs --hours 24 --files-per-hour 100 --rows 960000`, `--l2 10/n`, evaluated on hour 24. The logs on which a trial had found 0.591 against 0.662 came from another generator.

| `--half-life` | AUC | Log loss |
|---|---|---|
| None | 0.7324 | 0.10555 |
| `12`, which counts files | 0.6651 | 0.11276 |
| `12h` | 0.7282 | 0.10580 |
| `1200`, which is 12 hours of files | 0.7282 | 0.10579 |

Decay does not pay on one day of these logs, whose effects drift slowly.

Seconds for a window of 24 hours with 2 Parquet files each, on 4 workers and 8 otherwise idle cores. The variants alternated in one cluster, three times for the small input and twice for the large one, each with two refreshes.
A refresh names all directories. The small runs were disturbed by other load.

| Rows | Interface | Import | Cold job | Refresh: import | Refresh: job |
|---|---|---|---|---|---|
| 48,000 | CLI, `--replace` and a half-life in files | 1.8 to 2.4 | 1.2 to 1.4 | 1.5 to 4.7 | 1.0 to 4.4 |
| | CLI, event time | 1.8 to 5.7 | 1.0 to 4.4 | 1.2 to 3.5 | 0.6 to 1.9 |
| | `Client`, event time | 0.5 to 2.3 | 0.8 to 4.2 | 0.3 to 2.5 | 0.5 to 2.9 |
| 6,000,000 | CLI, `--replace` and a half-life in files | 5.3 to 5.7 | 7.8 to 8.2 | 2.2 to 2.7 | 5.0 to 6.8 |
| | CLI, event time | 5.1 to 5.3 | 7.6 to 9.8 | 2.3 to 2.7 | 5.3 to 6.3 |
| | `Client`, event time | 3.2 to 4.5 | 7.7 to 7.9 | 1.3 to 1.4 | 5.0 to 6.5 |

The large jobs took 5 rounds cold and 3 warm in every variant.

| Cost, in core time | |
|---|---|
| Converting a timestamp; integer milliseconds; either as text | 17; 26; 110 to 140 ns per row |
| Text that Arrow cannot cast, such as a suffix ` UTC` | 1,130 ns per row |
| Interval summaries of a file whose rows are shuffled over 168 hours | 11,000 ns per row at first, and 830 without their features, which no factor changes |
| Planning a job on 1,344 partitions with 1 and with 3 intervals each | 0.16 and 0.24 s |
| The same on 1,000 partitions with 168 intervals each | 7.5 s |

## The examples

`retrain.sh` is four commands. An import with `--window` and without `--replace` gives the same dataset in any order, so only the release needs a lock, which is now one private file in `$TMPDIR`.
No caller's lock on the log directory can conflict with it. The script no longer uses `run_state.py`, so a repeated run trains and releases again, also after a rollback;
`test_sliding_window_from_raw_logs_to_rollback` no longer asserts the opposite. Runs in separate containers are no longer serialized. `pipeline.sh` keeps both properties.
A [later trial](event-time-trial.md#retrainsh) restored the first.

## Open

- A first import parses and uploads every listed file, also if its Hive directory shows that it will expire.
- Planning merges one summary for each interval of each partition in Python, about 45 µs each.
- The class labels come from all stored rows, so a third label in an expired row refuses a classification until its partition is deleted.
