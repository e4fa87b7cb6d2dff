# Readers, blocks and the generator

All timings are single runs on a 32-core AMD EPYC VM that other jobs loaded (load average 8 to 50).
Repeats differed by up to 2x, most of all with 4 threads. Measure again on an idle machine before quoting them.

## Reading

Every format is a sequential reader that yields parse tasks, which run in order in a bounded thread pool.
One huge file therefore uses several cores, also when compressed, and errors come in file order.

| Input | Size | 1 thread | 4 threads | Peak RSS |
|---|---|---|---|---|
| LIBSVM, 10M rows x 40, 5e7 features | 4.2 GB | 10.3 s (406 MB/s, 26 ns per nonzero) | 4.0 s | 315 MB |
| `.npz`, same rows | 3.4 GB | 2.9 s | 2.9 s | 262 MB |
| Sparse Parquet, same rows | 1.5 GB | 10.6 s | 5.2 s | 400 MB |
| The same three with 1M rows | | 1.25, 0.45, 1.17 s | 0.73, 0.42, 0.76 s | |
| LIBSVM with 17-digit values | 199 MB | 0.65 s | 0.52 s | |
| Criteo-shaped TSV, 1M rows: plain, gzip, zstd | 243 MB raw | 5.4, 6.8, 6.3 s | 3.6, 4.0, 4.1 s | |
| Criteo-shaped Parquet, 1M rows | 78 MB | 4.4 s | 3.7 s | |
| `a9a`; `criteo_tiny.csv` | | 15 ms; 16 ms | | |

- **The worst gap was TSV**: 7.9 s per 1M rows, 3.0 s of it in pyarrow's tokenizer. An 8 MB chunk parsed as one
  block ran at 75 MB/s, and as 1 MB blocks at 150 MB/s. That change alone gave 5.4 s, and sets the 1 MiB row limit.
  Smaller *chunks* were a wrong guess: with 1 MB chunks, 4 threads took 14 s against 3.2 s, probably because each
  chunk makes several hundred short calls that release and reacquire the GIL.
- Tables are still 6x slower per nonzero than LIBSVM. The profile is now flat: tokenizer 1.1 s, dictionary encoding
  0.7, sorting rows 0.6, `mmh3` 0.4, casts 0.3. `mmh3` has no array call, so each distinct cell of a chunk is hashed
  from Python; that is half of the time that holds the GIL. Untried: MurmurHash3 in a kernel over Arrow's buffers,
  which would also remove the dictionary. We kept the library's hash.
- Parquet row groups were first decoded in the reader thread (1.10 s; 0.94 s with 4 threads). Decoding small groups
  inside the tasks gave 0.72 s. Large groups are still streamed, to bound memory.
- `.npz` does not scale with threads: reading and the CRC are sequential.
- LIBSVM numbers: the kernel converts mantissas up to 2^53 with exponents up to 22, which is exact, and passes the
  rest to pyarrow's cast. Results equal Python's `float` on 20,000 random numbers.
- `predict` on `a9a` takes 1.8 s, nearly all of it start-up. pyarrow imports pandas (0.3 s) if it is installed.

## Bugs that tests found

- With one corrupt byte in a Parquet file, pyarrow returned no rows and no error. Row counts are now compared with the footer.
- `RowGroupMetaData.column()` aborts the process on corrupt metadata (an uncaught C++ exception). Batch sizes now come
  from the row group's byte size.
- pyarrow prints a traceback when it passes a row that is not UTF-8 to `invalid_row_handler`.
- A ZIP member with the encryption flag raised `RuntimeError`.

We also read about 200 re-saved variants of a CSV, two TSV and a LIBSVM file. None crashed, and each rejection named
its cause. These change the features silently, on purpose: an added column, and letter case, punctuation or Unicode
normalization in a category. Identifiers in logs are case-sensitive, and servers in other languages must reproduce the key.

## Column kinds

Treating every column of numbers as numeric makes user IDs feature values. Treating none as numeric makes every
price a category. So columns with fractions are numeric, and integer columns are categorical with a warning. The
inference can differ between files; that is refused as a specification mismatch. TSV has no multi-line quoting,
because two stray quotes in one column would join rows and still give the right cell count.

## Blocks

Index gaps as byte planes in one zstd frame at level 1. No other codec was tried.

| Rows per block | Bytes per nonzero, 5e4 features | 5e7 features | Decode, ns per nonzero |
|---|---|---|---|
| 64 | 1.75 | 2.82 | 24 to 50 |
| 2,000 | 1.62 | 2.65 | 5.5 to 11 |
| 150,000 | 1.47 | 2.57 | 5.0 to 20 |

The target of 5 ns is met only in the best run. zstd is 60% of it. Encoding takes 7 to 27 ns.

## Generator

Random numbers and true weights are hashes, so nothing is model-sized and batches are independent. A partition of
10M rows with 5e7 features takes 31 s and 2.3 GB in memory on one core. Written to a file: `.npz` 31 s and 183 MB,
Parquet 40 s and 291 MB, LIBSVM 66 s and 311 MB.

Rounds of the prototype solver (logistic, `l2*n = 10`, 1M rows, 12,500 features, 400 workers, mixed; seeds 0 to 2):

| Data | Rounds |
|---|---|
| The prototype's generator | 22, 21, 20 |
| By hour | 20, 21, 21 |
| By region | 20, 21, 21 |
| By advertiser | 21, 21, 20 |

With `positive_rate=0.2, signal=3`, a rescaled logistic model has a held-out hinge loss of 0.296, against 0.397 for
the constant classifier. With the defaults it has 0.081 against 0.060.

## Variants, judged again for 0.2.0

Of 70 variants of a CSV file, 8 gave other rows without a message, and the same 8 in TSV. The earlier verdict, that another
spelling only renames features, overlooked scoring: a file that a spreadsheet has saved again loses its date features silently.

| Variant | Verdict |
|---|---|
| Five local date formats | A fault. Refused with the column's name, unless it is in `--categorical-columns`. Converting needs a guess between day and month, and every server in another language would have to repeat it |
| Dates as serial numbers | Cannot be told from numbers |
| Curly quotes, or another letter case, in a category | Another value: identifiers in logs are case-sensitive |
| An extra column | A feature of a new dataset. An existing dataset refuses it, and scoring skips it |

Two siblings were faults too. `\N`, the null of Hive's and MySQL's text exports, was a category, while the same null in Parquet was no
feature. And a sparse Parquet file's identity ignored its label and weight columns, so `--replace` with another label kept the old labels.
