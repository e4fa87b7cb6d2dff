# Times from named parts

## Problem

0.4.0 joined the values of a time's columns with hyphens, and parsed the text with one pattern whose separators were optional. A skipped or reordered part moved the others to the wrong unit,
and the pattern backtracked into digits. `--window` then deleted real rows, with exit status 0. See [parts](bugs/bug-time-parts-joined-by-position.md), [digits](bugs/bug-time-digits-split-by-guess.md) and [lake tables](bugs/bug-lake-partition-times.md).

## Decision

`time_values.py` parses one whole time. `time_parts.py` turns each part into fields of known units and merges them; a gap or a disagreement is an error.
`time_columns.py` chooses the partition columns, and `times.py` applies all of it to each distinct value. Directories, lake partitions and cells take the same path.

| Choice | Rejected |
|---|---|
| The units come from the names, at every read. No stored format changes | Storing the units: datasets of 0.4.0 would need the rule for names anyway |
| The first import fixes the columns | Completing each file again. New names such as `min` would change the features and digests of stored files, so they would be imported twice |
| A stated Hive column whose dataset omits a nonzero `hour` directory is refused | Continuing at midnight, which discards rows each day. A lake table does continue, because it looks the same after a change of its partitioning |
| All files of a table are completed from one sample of every partition column | The columns that all files share: one old file would make an hourly table daily |
| `hour` joins a timestamp whether or not that is midnight | Deciding by the value, which gives the files of hours 0 and 1 different columns |
| `m` and `mm` have no unit | They are months in some layouts and minutes in others |
| `dt,` gets only the parts that 0.4.0 added, and no refusal for an omitted hour | An option. Each refusal of a doubtful hour needed a way to say no |
| A part must belong to the date, by its other words or by its position. Beyond the names of 0.4.0, it is added only for a missing unit that the resolution needs | Adding every name with a unit, which [joined other dates' hours and removed features](bugs/bug-unrelated-time-partitions.md) |
| An epoch outside 1991 to 2049 is invalid only if most cells are doubtful | Refusing each: one device with a wrong clock would stop an hourly import. A comparison with the present would make rows depend on a clock |

.NET ticks read as 1990, `YYMMDDHHMMSS` as 1978, and `YYMMDDHHMM` as 2052, which gave those bounds. `DDMMYYYYHHMMSS` needed [its own check](bugs/bug-ambiguous-times-are-guessed.md). `YYMMDDHHMM` before April 2025 still passes as seconds.

## Wrong guesses

- The majority was first that of a batch. A file's last line without a line end is a batch of its own, so one wrong clock there refused the file. The file's first cells now count too.
- The bound of 2049 refused a later file of two rows from a wrong clock, which the window is meant to ignore. After the first import, which shows the encoding, the bound is 2286, where epochs gain a digit.
- A comparison with 0.4.0 on 1,255 spellings and layouts showed that the first version gave `hour` to `load_date` in `dt=D/hour=H/load_date=L`, and completed an epoch directory by `dt`.

## Cost

Seconds for `dualgap import` of 2,000,000 rows with 10 features and one day of times, on 3 cores of a shared machine. The versions alternated.

| Time column | Before | After |
|---|---|---|
| Milliseconds, Parquet | 2.71, 2.58, 2.32 | 2.40, 2.60, 2.39 |
| Milliseconds, CSV | 2.25, 2.40, 2.25 | 2.42, 2.43, 2.30 |
| A date and an hour | 2.51, 2.62, 2.62 | 2.30, 2.30, 2.21 |
| A date and a clock, 86,400 distinct | 3.11, 3.01, 3.18 | 3.54, 3.53, 3.80 |

The last is 17% slower, because each distinct combination is assembled in Python. With one feature, a model tester measured 36 to 46%.
The results are now cached across batches, up to 100,000 of them, or 33 MB in a parser. Seconds for 2,000,000 unsorted rows with one feature and 86,400 distinct clocks:

| File | 8ed01b67 | With the cache |
|---|---|---|
| CSV | 9.14, 9.85, 8.55 | 6.16, 6.12, 6.03 |
| Parquet | 3.51, 4.27, 4.48 | 5.53, 4.95, 5.03 |

Parquet has only two batches, and remains 18% slower in the median, and 58% in the worst pair. The cache does not hold the clocks of several days that are shuffled together.
