# What the corrections of 0.3.0 cost

`python -m benchmarks.main_job DATA --workers 8 --threads 1` on 8 cores of an idle 32-core AMD EPYC machine. DATA has 4,000,000 generated rows,
50,000 features and 400 partitions. The commits alternated, with one warm-up and three timed runs each. Seconds:

| Store | Step | f43e12c | 9aeecd5 |
|---|---|---|---|
| SQLite | Import | 2.27, 2.11, 2.14 | 2.23, 2.49, 2.48 |
| | First job | 1.04, 1.15, 1.15 | 1.09, 1.14, 1.01 |
| | Repeated job | 0.94, 0.87, 0.86 | 0.93, 1.04, 0.92 |
| etcd, 3 servers | Import | 2.33, 2.53, 2.37 | 2.95, 2.57, 2.59 |
| | First job | 1.01, 1.16, 1.09 | 1.16, 1.28, 1.22 |
| | Repeated job | 1.04, 1.08, 0.82 | 1.12, 1.13, 1.02 |

The median CPU time of both runs together rose from 60.7 to 67.1 s. The fixes were measured together, not one by one, and not at full size.

The same method after the fixes of what testers found in those fixes:

| Store | Step | f43e12c | 9201cd6 |
|---|---|---|---|
| SQLite | Import | 2.54, 2.14, 2.31 | 2.53, 2.60, 2.72 |
| | First job | 1.18, 1.12, 1.19 | 1.25, 1.20, 1.22 |
| | Repeated job | 1.04, 0.89, 0.99 | 1.01, 1.05, 1.05 |
| etcd, 3 servers | Import | 2.53, 2.48, 2.74 | 2.87, 2.83, 2.94 |
| | First job | 1.14, 1.10, 1.34 | 1.10, 1.35, 1.31 |
| | Repeated job | 1.06, 1.06, 1.04 | 1.02, 1.13, 1.20 |

The median CPU time rose from 66.8 to 69.9 s. This includes the later publication of versions, the copy of the SQLite root and the comparison of
stored rows. The job has no stragglers, uses neither `--on-workers` nor `--replace`, and reads no CSV file or object store.
Between aba9e37 and b8ce960, the median time of both runs together was unchanged (14.4 and 14.3 s).

An earlier measurement, at 2b61750, included 2,000,000 quoted CSV rows of 15 columns. Their import took 2.25, 2.23 and 1.95 s, against 1.66, 1.79
and 1.96 s at f43e12c.

The same method for the fixes after b5d6df8: the check of old SQLite blobs, the gap of withheld models, probes of server links, earlier worker trials,
reused import plans and the offset bins. The CSV rows are 16 files of 250,000 rows, with offsets and 8 numeric columns, imported with 4 workers.

| Store | Step | b5d6df8 | ef3a711 |
|---|---|---|---|
| SQLite | Import | 2.33, 2.46, 2.36 | 2.36, 2.54, 2.30 |
| | First job | 1.15, 1.01, 1.04 | 1.16, 0.95, 0.97 |
| | Repeated job | 0.99, 0.94, 0.99 | 1.00, 0.92, 0.75 |
| | CSV import | 1.85, 1.89, 1.96 | 2.14, 1.98, 1.95 |
| | CSV import, `--on-workers --replace` | 2.65, 2.59, 2.55 | 2.72, 2.69, 2.58 |
| etcd, 3 servers | Import | 2.66, 2.64, 2.71 | 2.80, 2.70, 2.38 |
| | First job | 0.98, 0.96, 1.18 | 1.12, 1.05, 1.04 |
| | Repeated job | 0.90, 0.90, 1.12 | 1.06, 1.00, 0.99 |

The median time of a whole run was 20.8 s for both. Object stores were not measured.

All corrections up to 7318ebf, which adds concurrent mark writes, the rotation of the shared pack and the repeated worker listing:

| Store | Step | f43e12c | 7318ebf |
|---|---|---|---|
| SQLite | Import | 2.35, 2.30, 2.65 | 2.30, 2.89, 2.26 |
| | First job | 1.16, 0.99, 1.14 | 1.00, 1.07, 0.95 |
| | Repeated job | 1.00, 0.91, 0.99 | 0.94, 0.99, 0.82 |
| | CSV import | 2.16, 1.92, 1.73 | 2.43, 2.02, 1.94 |
| | CSV import, `--on-workers --replace` | 2.82, 2.83, 2.65 | 2.76, 2.95, 2.61 |
| etcd, 3 servers | Import | 2.71, 2.67, 2.79 | 2.85, 2.86, 2.53 |
| | First job | 1.11, 1.04, 1.22 | 1.07, 1.15, 0.85 |
| | Repeated job | 1.06, 0.95, 1.15 | 1.04, 1.11, 1.08 |

The ranges overlap in every row, unlike the imports of the earlier measurements. No file was removed, so no worker listed its files twice.

The fixes between ad4e4e2 and 0f2dfbe, which include idle timeouts of calls, relayed copies and the count of unevaluated models:

| Store | Step | ad4e4e2 | 0f2dfbe |
|---|---|---|---|
| SQLite | Import | 2.78, 2.69, 2.88 | 2.61, 2.95, 2.79 |
| | First job | 1.14, 1.17, 1.18 | 1.07, 1.16, 1.16 |
| | Repeated job | 1.06, 1.01, 1.06 | 0.98, 1.07, 1.06 |
| etcd, 3 servers | Import | 3.02, 3.03, 2.99 | 2.92, 3.11, 3.18 |
| | First job | 1.20, 1.28, 1.32 | 1.17, 1.30, 1.19 |
| | Repeated job | 1.16, 1.05, 1.10 | 1.10, 1.15, 1.16 |

The total cost of all corrections. The source changed after 3dd42c1 only in the handling of an import's conflict, which these runs do not have.
The imports on workers read the main job's 400 files with 4 workers.

| Store | Step | f43e12c | 3dd42c1 |
|---|---|---|---|
| SQLite | Import | 2.41, 2.35, 2.49 | 2.72, 2.36, 2.76 |
| | First job | 1.10, 1.15, 1.25 | 1.19, 1.19, 1.12 |
| | Repeated job | 0.94, 0.91, 1.04 | 1.11, 1.06, 1.06 |
| | `--on-workers --replace` | 2.58, 2.26, 2.88 | 3.19, 3.00, 3.35 |
| | The same again, without changes | 1.03, 0.87, 1.04 | 1.31, 1.20, 1.19 |
| etcd, 3 servers | Import | 2.68, 2.50, 2.77 | 3.09, 2.68, 3.43 |
| | First job | 1.15, 1.02, 1.09 | 1.27, 1.08, 1.39 |
| | Repeated job | 1.09, 0.97, 1.16 | 1.21, 1.14, 1.24 |

The medians of imports are 13 to 23% higher, and those of jobs 3 to 17%. A whole run took 23.1 s instead of 20.0 s, and 10% more CPU time.
The fixes were not measured singly.
