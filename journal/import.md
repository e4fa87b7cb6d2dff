# Import

All timings here are from one 32-core machine shared with other work (load average 25 to 65), so
wall times are upper bounds and vary by up to 1.6x between series. The data is 4M generated click
rows x 40 nonzeros, 50k features.

## One commit per command

The first idea was to commit partitions in batches, so that a failed import keeps its progress. That
lets an invalid last file leave the earlier ones stored, makes the partition order depend on timing,
and lets a job see half a dataset. One `AddPartitions` at the end avoids all three. The cost is that
a retry parses every new file again; with `--on-workers` that is the time of one file.

## Identity

A partition is identified by its content, an occurrence number, the resolved feature specification
and the sampling rate. Hashing the options as typed would make `--index-base 0` or `--format libsvm`
turn a known file into a new one and duplicate its rows. The same rows with another sampling rate
are refused for the same reason. A recompressed copy of a file has other bytes and is not recognized.

## Threads did not scale

Every kernel releases the GIL, so the first version parsed and encoded files in threads. That guess
was wrong. Without a cluster, on 400 `.npz` files:

| Work | 1 thread | 4 threads | Context switches with 4 |
|---|---|---|---|
| Hash and describe | 0.6 s | 2.1 s | 18,000 |
| Read and encode, 8,000 rows per block | 3.7 s | 4.3 s | 53,000 |
| Read and encode, 156 rows per block (400 workers) | 4.0 s | 10.3 s | 195,000 |

A small block makes several kernel calls of microseconds, and each hands over the GIL. Reading alone
also took 750,000 page faults (2.7 s of system time).

Files are now parsed by processes that are forked from one server, which initializes Numba once and
raises glibc's mmap and trim thresholds. The two changes were not measured separately.
`multiprocessing` was rejected: its fork server runs the caller's main module again, and a plain fork
is unsafe beside the client's loop thread. Wall time of `dualgap import` on 8 shared cores, 8 workers:

| Input | Threads (2 runs) | Processes (11 runs in 4 series) |
|---|---|---|
| LIBSVM, 40 files | 7.5-9.0 s | 2.3-3.4 s |
| Parquet, 40 files | 9.7-9.9 s | 3.1-4.4 s |
| LIBSVM, 1 file | 6.6-7.2 s | 3.8-6.2 s |

The two versions were not run alternately. The goal of 2 s was not reached. About 0.8 s is start-up
and hashing: importing known files takes 0.9 s. Each process imports pyarrow by itself. One large file
is still parsed by the threads of one process; encoding its next segment while the last is sent gave
3.8-4.5 s against 4.5-4.7 s in alternating runs. Splitting a text file by byte range is untried.

## On workers

One worker and one server on the same core imported a full-size partition (10M rows, 5e7 features,
3.2 GB of `.npz`) in 14 s. The worker's peak memory was 0.6 GB, and 1 GB was stored. 400 local workers
on 4 cores imported 400 small files in 38 s; on a shared directory, each worker fingerprints every file.

An operation is polled every 2 s instead of being one long call. A long timeout could not tell a
paused worker from a busy one.

## `train FILE` against 0.1.0

`dualgap train data --l2 10/n` on 4M rows in 400 Parquet files, on 6 cores, with compiled bytecode for both
releases. The variants ran in turn, five times each. The table has medians and ranges in seconds.

| Variant | Import | Job | Command |
|---|---|---|---|
| 0.1.0 | 1.66 (1.60-1.82) | 1.45 | 3.34 (3.18-3.62) |
| e322d92 | 2.77 (2.58-2.92) | 0.88 | 3.73 (3.62-4.06) |
| Without preloading | 2.23 (2.07-2.33) | 1.54 | 4.03 (3.65-4.26) |
| Blocks of about 4,000 rows instead of 250 | 2.56 (2.40-2.69) | 1.01 | 3.78 (3.57-3.87) |
| Each parser loads its kernels after the files are described | 2.81 (2.74-3.00) | 0.90 | 3.91 (3.70-4.09) |

No variant shortened the command, so none was kept, and the regression of 0.4 s remains. The import's additional
1.1 s has three parts:

- About 0.55 s is preloading, which saves the job 0.65 s.
- The parsers start about 0.3 s later. Blocks by column are encoded by a kernel, so the fork server now imports
  Numba for every input: 0.37 s of CPU time against 0.10 s in one profile. Four cores are idle meanwhile.
- The parsers take 7.2 s of CPU time against 6.2 s in that profile. Of a parser's time, pyarrow's read is 37%,
  the transposition 18% and zstd 11%. The Python code per block is 8%, so one kernel call per run could save about 0.1 s.

The last two are the price of the block format. The wrong guess was that small blocks were the cause. Untried: a
NumPy encoder for the time until Numba has loaded, which would be a second implementation of the format.
