# Hashing version 4: text is never reinterpreted

[docs/hashing.md](../docs/hashing.md) has the rule. This file has the reasons.

## Problem

Version 3 had no column types, so it gave every spelling of a value one key by rewriting all text. The Parquet strings `17.1` and
`17.10` became one feature: app versions with click rates of 3.1% and 19.9% both scored 0.115. The rule needed shortest-digit float
printing and Unicode normalization, which a scorer in another language omitted, and it refused lists, structs, maps, binary cells and UUIDs.

## Decisions

**Every typed value is hashed as the decimal digits of an integer.** Eight raw bytes would spare the conversion. With digits, the integer 7 and
the string `7` have one key, so an id that is int64 in Parquet and text in CSV needs no decision, and a type only says how text is parsed.
Timestamps are nanoseconds as digits, because 9999-12-31 overflows 64 bits. Floats are their bits, so no scorer prints a float.

**Types are outside `ColumnHashing`.** Partition identities hash that record, and must not change when a column without values gets its
type. A key depends only on the column's name and type, so a column or cross can be added to a dataset later.

**A text file is scanned for its types**, because a sample of 1,000 rows would merge `17.0` and `17` in a column whose later cells are words.
The scan covers only columns without a stored type whose sample is not evidently `string`, and ends when none is left.

**A later cell that does not fit the stored type** had three candidates:

| Option | Why not |
|---|---|
| An invalid row | One `unknown` among ids stops the hourly import and raises in serving, and the raw files for a new dataset may be gone |
| Widening the dataset to `string` | After one such cell, the `7.0` that pandas writes would silently be another feature than the stored `7` |
| Hashing it as a string | Chosen. It merges nothing, and is a total function in another language |

The third option hid a wrong file, so a file whose sample has several values and none of the type is refused. That check first exempted
`predict`, to keep a row's result independent of other rows. An independent trial then scored serial dates as 0.651 instead of 0.594. It now applies
to every file, and a number in a timestamp column is invalid by itself, since a daily file has only one.

**`007` makes a new column a string, but is 7 in an integer column.** The first rule kept it apart in both. Spark and pandas read the directory
`hour=03` as 3, so that column must be an integer, and then `predict_row` lost the weight of `"03"` without an error. The cost is that ids
which first differ in leading zeros in a later import merge; `--string-columns` prevents that.

**That merge was silent, so `007` and `+7` are now invalid in an integer column.** Either key can be wrong: as 7, it merges two identifiers that another order
of the files keeps apart; as a string, it loses the weight of the postal code 01234 that Parquet stored as 1234. Only the reader of a Hive directory still
removes zeros, so `predict_row` needs 3 or `"3"` for `hour=03`, and says so.

**Spaces belong to a cell.** Trimming only text files would give `" a"` two keys, and trimming everywhere reinterprets strings. Padding is
therefore a property of a whole file. Spark's doubled backslashes are too, and a file that fits both dialects takes the dataset's.

**XXH64, chained through its seed.** Each step is one C call in Python, and Java has it in lz4-java. A 32-bit state is too small for 4e9 ids:
equal states would collide in every cross that they enter. Combining hashes with Python's own integer arithmetic was not built,
because it would have slowed `predict_row`.

**Struct fields are columns**, so that they have their own roles and can be ignored or crossed. **The periods and intervals of pandas are refused**,
because Parquet stores them as numbers and CSV as text.

**A new dataset no longer inherits an earlier version** from stored ones with its columns. That would have kept the merged strings on every
cluster that has one old dataset, whereas a mix of versions is refused with the option to pass. `tests/client/test_hashing_inheritance.py`
asserted the withdrawn behaviour and is deleted; `tests/client/datasets/test_column_types.py` has its remaining scenario.

## Measurements

CPU time on a machine with a load average near 30, in three alternating runs of 500,000 synthetic rows. "Strings" has 13 counters and 26 string
columns. "Ads" has 8 counters, 11 string and 10 integer columns, and 3 crosses.

| | 5937996 | Version 4 |
|---|---|---|
| Strings, Parquet, ns per row | 3,130-3,250 | 3,030-3,170 |
| Strings, TSV | 4,130-4,250 | 3,680-4,410 |
| Ads, Parquet | 2,360-2,420 | 2,100-2,670 |
| Ads, TSV | 3,600-3,790 | 3,230-3,620, and 1,880-2,670 for the scan of a first import |
| `predict_table` of 100 rows, strings; ads, ms | 3.2-3.4; 4.5-5.8 | 1.8-3.0; 1.5-2.0 |
| `predict_row`, best run: strings; ads; ads as text, us | 20.4; 41.6; 27.1 | 19.2; 19.7; 20.5 |

With versions 2 and 3, rows and predictions had the digests of 5937996. `predict_row` on version 3 takes 21.7, 41.7 and 27.9 us.

I expected the kernel to speed up the reader severalfold, and it did not: hashing is now 160 of 3,300 ns per row. The rest is decoding (670),
the transposition into rows (1,060), sorting and splitting them (740), and logarithms. Transposing in tiles of 128 rows saved 200 ns there and lost
more on the zeros that it kept. Converting slices of 4,096 to 16,384 rows was within the noise. Neither is kept.

At a modulus of 2^30, 2e9 consecutive integers in two columns left 166,553,420 indices empty, against 166,710,656 +- 9,624 for a random function:
0.09% fewer, which is significant but means fewer collisions. With 2e9 crossed pairs added, 25,884,667 were empty, against 25,883,729 +- 4,789.

Of 78 spellings of one CSV file, 32 give the clean file's rows, against 35 in version 3. The three others are decomposed accents (twice) and spaces
around a single cell, which are now other strings on purpose.

## Withdrawn and open

- A float 7.5 for a column that training read as the text `7,5` is refused. Version 3 gave both one key.
- The tests of version 3's spellings now state that version. `test_documented_test_vectors` is replaced by `tests/formats/test_hashing_cases.py`.
- Of 76 files of apache/parquet-testing, 62 are read by default. The others need a role, have an infinite value or a wrong checksum, or fail or
  yield no rows in pyarrow too. One file with very large strings was not tried.
- [hashing-trial.md](hashing-trial.md) has the later changes to UUIDs, columns without values and groups.
