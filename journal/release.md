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
