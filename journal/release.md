# Checks of release 0.2.0

All times are from a shared 32-core machine at a load of 40 to 70, on which equal runs differ by 30% or more.

## Interfaces against 0.1.0

`python -m benchmarks.interfaces DIRECTORY --rows 50000 --seed 4242`, once for each release, at the same time on three cores
each. Most of the 48 cases were within that noise. Imports cost the nodes 3 to 8 times as much CPU, because workers now load
the rows during them. Two cases were clearly slower:

| Case | 0.1.0 | Before | After | Cause |
|---|---|---|---|---|
| Audit of 500,000 rows in blocks of about 300, client CPU s on six cores | 0.46 to 0.70 | 3.9, 4.4 | 1.4 to 1.6 | Each block was decoded and packed alone, and the threads waited for the GIL: one core needed only 1.2 s. It now uses the workers' groups of blocks |
| `predict_table` of 100 rows and 26 categorical columns, as a multiple of 0.1.0 | 1 | 1.9 | 1.1, 1.8 | Arrow compiled the pattern of typed categories for every column and call. A search for its literal parts now precedes it |

The audit remains three times slower. It numbers the features like a worker, whereas 0.1.0 used arrays of all features,
which did not fit at full size.

`import dualgap` takes 0.04 CPU seconds, and `Client` 0.37 (0.35 before). `Client`, `ModelReader` and `status` import neither Numba nor the solver.

## Upgrade

An etcd cluster of 0.1.0 with 11 node processes was upgraded in the documented order, once, while a client downloaded the model ten
times a second. The longest time without a download was 1.6 s for the metadata nodes, 0.2 s for the servers and 1.7 s
for the coordinators, which stop together. Every download had the same bytes. The first new server needed 35 s to become ready,
probably to compile. Clients of 0.1.0 can read, export and submit jobs on the new cluster; `import`, `evaluate --dataset`
and `audit` exit with status 2.

## Variants of text files

LIBSVM has no misread variant. In CSV and TSV, ten variants give other keys or features, and were left so:

- Dates that are not ISO 8601, and categories in another letter case or width, are other text. Within the files of one source this
  only renames features, and `01/02/2024` cannot be resolved without a guess.
- An extra column is a feature of a new dataset, like every other column. Scoring skips it.

## Source size

The goal of 32,000 lines was missed. A scan of the syntax trees, vulture and a search for duplicates found about 100 removable lines, and the
rest are features. Three pieces of plumbing that were to become public interfaces stay. Numba's own cache keeps stale code
after a change in another module, and raises on a truncated file. Hiding pandas and SciPy's BLAS saves every process 0.2 s. The parsers'
fork server now serves the workers too.

## Tests that the new solver broke

Several tests kept a job running with an unreachable gap. The new solver reaches the rounding error within a few rounds, and then ends
the job as unreachable, so these tests failed only when the job won a race. They now use a penalty that is too weak to converge.
Two equal jobs also store equal weights, so one's retained version kept the other's from being collected.

## Second pass: plumbing, size and the test suite

All times are from two cores of the shared machine.

### Plumbing

| Piece | Decision | Figures |
|---|---|---|
| The parsers' RPC | Replaced by a stream of replies to one request. No router, batch or prefetch request remains | About 80 lines fewer. Imports were not slower than 0.1.0's beyond the noise |
| The parsers' fork server | Kept. The pools of `multiprocessing` run the caller's main module again or fork a process with threads, and cannot stream | Not measured |
| The launcher | Kept, as a plain process that imports and then forks. One socket replaced its input file, pipe and thread | |
| The temporary failure of `import pandas` | Now permanent, and only in dualgap's own processes. `sys.modules[name] = None` was tried first: Cython reads that entry without raising, and pyarrow then fails with `'NoneType' object has no attribute '__version__'` | Without it, loading the kernels took 0.59 s of CPU time against 0.45 and 0.49 |
| The patch of Numba's cache | Kept. With the public cache, concurrent processes can store two signatures under one name, and a truncated file raises at every start | Not measured again |

### Deletions that were tried and undone

| Deletion | Lines | Cost |
|---|---|---|
| Connecting ahead with TLS. Wrong guess: loading rows during the import opens those connections anyway | 55 | First job of 40 workers and 8 servers: 5.6, 6.8, 7.7 s against 3.7, 2.5, 3.1 s |
| Deleting the registration of a port that another program has taken | 22 | With a silent program on the server's old port, the cluster was not ready after 180 s |
| The kernel of `compute_margins`, for `take` and `reduceat` | 10 | 400,000 rows: 0.056 s against 0.016 s. It would save small commands the import of Numba, but cost more above about 2M rows |

SciPy's sum replaced the kernel of `merge_entries` at equal speed (0.106 s against 0.099 s for 1M rows). One `rm` per
server replaced the threads that deleted a temporary cluster's blobs. With one server and 4M rows, a stop took 0.21, 0.17
and 0.11 s against 0.12, 0.16 and 0.14 s.

These changes removed about 330 lines, not the 600 that were asked for. Reading `data/formats`, `client`, `storage`,
`transport` and the leader's operations found no piece of more than about 15 lines that could go without a feature.

### `train FILE`

On 20,000 rows, the whole command took 2.2 to 2.5 s against 2.4 to 2.7 s with 0.1.0, so the start, export and stop are
not the regression. On 4M rows, the job was submitted after 8.0 and 9.1 s against 5.3 and 5.1 s, because workers load
rows during the import, and the job itself was hardly shorter (3.9 s against 4.0 and 6.3 s). That was before this
round's work on the import and the kernels.

### Interfaces

`python -m benchmarks.interfaces DIRECTORY --rows 40000 --seed 9151`, once for each release. At 400,000 rows only
`import npz` (0.83 s against 0.63 s) was more than 10% slower than in 0.1.0. The audit took 1.09 s against 1.42 s.
The slowest call per row that used only one core was `predict_table` (1.17 s). It now scores its batches on several threads:
0.9 to 1.0 s against 1.3 to 1.7 s in one series, and no gain in another at a load average of 80. Smaller batches were slower.

### The test suite

On two cores, the tests outside `tests/faults` took 751 s with two processes (without the six of etcd 3.5), and the fault
tests 1,039 s. No test took more than 65 s. Replaying those durations under work stealing gives 171 s with 10 processes and
275 s with 4, against ideals of 146 and 259 s. The installation adds about 70 s. `--dist load` would gain 20 s in the replay,
but sets up the clusters of module fixtures in every process, so it was not used. Passed tests now delete their
directories, and each session left about 400 MB.
