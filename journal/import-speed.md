# Reading and hashing tables

Keys and rows had to stay the same, bit for bit. The encoder's side of an import is in [import-pipeline.md](import-pipeline.md).

Times are ns of CPU time per row, on one thread, for 1M rows. The machine had a load average of 25 to 50 on 32 virtual cores, a dependent multiplication
and addition took 2.1 to 2.3 ns, and identical runs differed by up to 50%. So the variants of one comparison took turns in one process where the table says "in turns".
"Logs" is `generate --schema logs` (10 integer ids, 11 strings, 8 counters, 3 crosses), "lists" adds its two list columns, and "Criteo" has 13 counters and 26 strings.

## Roofline

pyarrow's decoding alone takes 860 for logs, 1,700 for lists, 1,200 for Criteo, and 1,400 for index lists. XXH64 of a short cell takes 15 to 19 in a loop that stays in the cache. It has up to
19 multiplications of 64 bits, which AVX2 lacks, so I did not vectorize it. With decoding, hashing and an estimated 250 for sorting, logs cannot go below about 1,500 while pyarrow decodes them.

| `read_source` | Before | After | With the type scan of a first import, before | After |
|---|---|---|---|---|
| Logs, Parquet | 5,850-6,020 | 2,150-2,610 | | |
| Lists, Parquet | 15,700-15,900 | 4,880-5,420 | | |
| Criteo, Parquet | 7,360-7,780 | 2,170-2,270 | | |
| Criteo, TSV | 8,050-8,480 | 3,260-3,620 | | |
| Logs, TSV | 8,220-9,050 | 2,590-2,970 | 5,310-5,500 more | 1,480-1,740 more |
| Index lists, Parquet | 2,090-2,140 | 2,130-2,330 | | |

The columns were measured half an hour apart, and "after" has the best three of five runs.

## Each change

| Change | Gain |
|---|---|
| One kernel transposes tiles of 128 rows, ranks each row's entries by counting smaller ones in 16 lanes, and splits them. Integers are hashed without an array of text | Logs 5,900 to 3,600, lists 15,800 to 6,000-7,600. These two were not measured apart |
| Rows without equal indices skip the sums: the key has the part in its top bits, and the sum of the ranks shows a duplicate | Merging 32 entries: 900 to 495 |
| The logarithm's loop is vectorized, with the same operations | 23 to 4 per value |
| Digits come from a table of 10,000 groups, instead of arithmetic within a word | 41-46 to 29-34 per 19-digit id |
| The next tile is prefetched while rows are sorted | Merging, in turns: logs 463 to 379, Criteo 759 to 707 |
| A string column with under 4 bytes per cell in its first row group is read as a dictionary, whose values are hashed once | In turns, with a limit of 5 bytes: logs 2,440 to 2,130, Criteo 3,130 to 2,390 |
| Batches of 2^22 values instead of 2^20 | In turns: logs 2,930 to 2,150, lists 5,470 to 4,880, Criteo 2,550 to 2,170 |
| Text without quotes is split by a kernel | 700 to 1,000 for Criteo, where pyarrow took 1,490 to 1,830 in an earlier measurement |
| A column of plain integers skips the regular expression of the type scan, the search for other spellings, and Arrow's cast to numbers | Not measured apart; it is most of the scan's gain |

`predict_table` shares the code. The best of many calls on logs, in three alternating runs: 20,000 rows 148-154 to 42-47 ms, 100 rows 3.2-3.4 to 1.8-2.5 ms. A batch of 100 rows of `serve`
took 1.6-2.0 and takes 1.1-1.6 ms. The cost is the first compilation of the hashing kernels, 16 s instead of 7. It was 21 s with `np.argsort` for rows of over 1,024 entries, hence the Shellsort.

The digests of the rows equal those of a536513 for the seven inputs above, for 136 spellings of a CSV and a TSV file with three sets of options, and for real datasets (Criteo, Goodbooks, Frappe).

## What failed

| Attempt | Result |
|---|---|
| Dictionaries for all string columns | 2 to 2.6 times slower for user ids and URLs, because pyarrow inserts each value into a hash table again |
| Prefetching the text and the cell bounds of the next tile | 965 against 841 without |
| Text chunks of 2 MB, which fit the cache | Splitting halves, but the Python calls per column cost as much: 3,430 against 3,260 for the whole read |
| Removing Numba's reference counts from the loop over rows | I expected a large gain from the atomic operations in the assembly, and it was within the noise. The cache misses on the keys were the cost |
| Index lists: single row groups, batches of 1,024 to 8,192 rows, a memory map | 950 to 1,400 against 1,320 in the second-best runs; not kept. Over half of that read is pyarrow's handling of list levels and its copies |
| One pass that validates, sorts and splits index lists | No gain over NumPy's passes. It is kept because tables share it |

Index lists need a decoder of Parquet pages to get much faster, and so do the integer ids of logs, whose dictionaries pyarrow does not expose. I did not write one: it would duplicate a format's
encodings, checksums and corruption handling. In lists, counting is quadratic, and a row with a repeated id is ranked twice: merging takes 2,000, of which 470 is that second path.

## Whole imports

`python -m benchmarks.imports`, at 777e5d3c against 5937996, alternating, in core-ns per row of 20M rows. The load average was 50 to 78, so 0.3.0 took 1.4 to 1.6 times its figures on a quieter machine.

| Input | Cores | 5937996 | 777e5d3c | Ratio | Target |
|---|---|---|---|---|---|
| Logs, Parquet | 8 | 13,524; 13,073 | 4,765; 2,446 | 2.8; 5.3 | |
| Criteo, Parquet | 24, shared | 11,537; 12,769 | 4,619; 5,648 | 2.5; 2.3 | 3 |
| Index lists | 3 | 5,475; 5,266 | 3,844; 3,980 | 1.4; 1.3 | 2 |

The logs were measured by the busy time of otherwise idle cores, and the others by sampling the processes, which also works on shared cores. I do not know why the first run on logs took twice as long.

At 806ffc58, on 24 shared cores with a load average of 45 to 98, and with fewer rows, so that the start of the processes counts more:

| Input | Rows | Baseline | 806ffc58 | Ratio |
|---|---|---|---|---|
| Criteo, TSV | 8M | 5937996: 13,649; 17,071 | 5,359; 5,551 | 2.5; 3.1 |
| Logs with lists, which 0.3.0 cannot read | 4M | a536513: 21,515; 19,955 | 10,247; 8,922 | 2.1; 2.2 |

The targets of 3 for raw tables and 2 for index lists are not shown to be met. Each pair ran twice, and should be repeated on an idle machine.

The warning about integer columns moved from the readers to the importing client, which prints it once. `test_warning_lists_only_integer_columns_that_are_inferred` moved with it,
and lost its case of a read without a warning.
