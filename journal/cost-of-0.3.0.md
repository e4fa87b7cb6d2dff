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

An earlier measurement, at 2b61750, included 2,000,000 quoted CSV rows of 15 columns. Their import took 2.25, 2.23 and 1.95 s, against 1.66, 1.79
and 1.96 s at f43e12c.
