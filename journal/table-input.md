# One key per value, and column roles that do not depend on accidents

All times are from one 32-core machine that nine engineers shared (load 12 to 59), so the same code
varied by a factor of two between runs. The rows are Criteo's: 13 counters and 26 hashed columns.

## Problem

A model trained on a CSV file with `True` scored a DataFrame with the key `true`, and its AUC fell
from 0.89 to 0.50. Timestamps differed by unit and zone. Roles came from each file's first 1,000 rows
or from its Parquet type, so one null turned an identifier into a quantity.

## Keys

`data/categories.py` canonicalizes text, and every typed value is first cast to text. Arrow applies
the same pattern as a filter, so only typed or non-ASCII distinct cells reach Python. Reading 100,000
rows takes 0.34 s at best and 0.41 s at the median, against 0.31 s and 0.35 s for version 1 (8
alternating runs).

- Leading zeros stay (`007`), except in Hive directories, where Spark and pandas drop them.
- `12e4` stays text, because Criteo's identifiers are hexadecimal. The version string `1.10` does merge
  with `1.1`: a merge loses little, and a mismatch with a float column loses the feature.
- Dates such as `01/02/2024` stay text, because they are ambiguous. `variants` lists these as
  different results; the categories are the same up to their keys.
- `np.log1p` gave different bits here with and without NumPy's AVX-512 code. A series of basic
  operations gave one digest compiled for this CPU, for a generic CPU and interpreted, within 2 ulp.
  Version 1 keeps `np.log1p`, so its partitions have a second digest ([bug-rows-count-twice.md](bugs/bug-rows-count-twice.md)).

The identity of a stored partition hashes the JSON of its specification. A new field with a default
would have changed it, and `--replace` would have taken known files for others and deleted them. New
fields are therefore omitted at their defaults. A model of the release gave bit-identical predictions
in both versions on CSV, Parquet, INT96, a DataFrame and lists.

## Roles

| A float column of whole numbers is | Silent fault |
|---|---|
| numeric (the release) | identifiers with a null |
| categorical only if it has a null | identifiers after `dropna` or `fillna`; prices in cents with a null |
| always categorical, like integers | Spark's double counters, which the release read correctly |
| **refused**, unless another file or the dataset decides | none |

Scanning a whole text file for a late fraction would parse it twice. The reader instead refuses the
first fraction in a column that it took for integers or empty.

## Directories

Hive columns are the `key=value` directories directly above a file. Taking those below the named
directory, as Spark does, would give one file different rows in `import logs` and `import logs/day=3`.
Taking all ancestors would add a column for `/runs/rate=0.1/data/`.

Sorting all arguments naturally would reorder `mon tue fri`, so only numbers are sorted, and differing
text keeps its order. `predict` stays lexicographic, because callers align its output with their own
listing.

pyarrow's `escape_char` also applies outside quotes, where Spark writes `\N` and `c:\d` raw. A chunk
with `\"` is therefore rewritten if Spark's grammar explains more of it than RFC 4180 does. The first
attempt allowed bare quotes in unquoted cells, so `"a\",b"` fitted both. A chunk whose only escapes
are `\\` fits both, and is read as RFC 4180.

## Times

| | 1,000 rows | 1M rows |
|---|---|---|
| Reading, one core, CPU seconds | 0.034 to 0.038 | 5.0 to 5.6 |
| with an offset column | 0.029 to 0.031 | 3.5 to 4.5 |
| with 5 crosses | 0.032 to 0.041 | 5.4 to 6.9 |
| with 10 invalid rows | 0.14 to 0.15 | 5.5 |
| with 1,000 invalid rows | | 26 to 35 |
| Import from disk, three cores, seconds | 0.6 to 0.8 | 3.3 to 4.9 |
| from moto's S3 server on the same cores | 1.0 to 1.1 | 5.6 to 7.2 |
| from that server, on two workers | 0.8 to 1.3 | 5.2 to 8.0 |

An invalid row costs about 20 ms, because the ranges around it are converted separately. A remote file
is downloaded twice, for its digest and for its rows.

`predict_row` takes a median of 20 to 36 microseconds (99th percentile 54 to 89), against 3 ms for a
table of one row, which is the fixed cost of the calls to Arrow.

`decode_block` takes 6 ns per nonzero, of which zstd takes 4, and 7 ns per thread with three threads.
Fusing its kernels gained nothing measurable. Blocks of 500 rows contend for the GIL (13 to 24 ns).
