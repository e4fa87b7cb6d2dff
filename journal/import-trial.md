# The rules of an import in hourly pipelines

An independent trial of [the import's decision](import-decision.md) and [row identities](row-identity.md), through the CLI and `Client` on local clusters.

## Promises

An absent file deletes nothing. Equal files and prefixes count once, other shared runs and rewritten paths are refused, and a refusal changes nothing and
names a remedy. A corrected file keeps its position, and `--replace` equals a fresh import. An import is one commit. Datasets of earlier releases continue.

## Scenarios

About 170 imports, each followed by a read of the stored rows and a comparison of the partitions' row counts and order.

| Setting | Steps |
|---|---|
| Local files, and a directory that two workers share | Renames, Spark rewrites, Hive directories, Parquet to compressed CSV, late labels, four rotations, cut and truncated logs, a `latest` link, reused names, stale backups, relative and absolute paths, a lost directory, dry runs |
| Mock S3, from the client and from workers | A shuffled rewrite, a removed object named in three ways, a sliding window |
| Faults | Two kills of the client and two restarts of the leader during an import of 40 files; four concurrent imports of versions of one log |
| Datasets of 3a6c01a, f43e12c and 5937996 | LIBSVM, CSV and Parquet: the same files again, corrections, growth, and duplicates that the release had stored |

Jobs on several datasets, on files beside a dataset and with `--half-life` were checked only for their exit status. Workers with their own disks were
covered by the reproductions below.

## Finds

| Find | Cause | Fix |
|---|---|---|
| **Lost rows with status 0.** A log rotates and is imported while an earlier plain import is delayed. A later `--overwrite` of the log deletes the rotated hour | The delayed import kept its listing, and returned the path to the older partition | It lists again if another import has changed which partition has one of its paths. Listing again after every import would let concurrent imports of growing logs starve each other |
| 3a6c01a and f43e12c stored a grown log beside its shorter version. Jobs were refused, `--on-workers --replace` called the file gone, and other imports kept both | Stored partitions were never compared as prefixes | They are while one has not been listed by this release. An import of the file then deletes its shorter versions |
| If stored partitions overlap and their files are gone, a job needed a deletion of rows | `--append` needs a file | `dataset accept-overlap` sets the same flag |
| The refusal of a Spark rewrite named `--overwrite`, which needs an equal path, and a deletion, which loses the position | One message for all overlaps | It also names `--replace` and `--missing delete` |
| The refusal of two overlapping files of `train` named options that only `import` has | The same | Two new files have their own message |
| A job's refusal of a file and its correction showed equal names and row counts | It printed nothing else but identities | It prints their positions |
| The earlier partition of a reused path was "gone", although the path exists | Two states for three cases | A third state |

Not changed: a renamed file's partition keeps its first name, and Hive columns are part of a row, so equal files in two Hive directories are distinct.
By reading only: while the leader hashes an old dataset, its kernels release the GIL, and commands on that dataset wait after one message.

## Time

Seconds of a whole command, for files of 100 rows on two workers. One run each, on three cores of a machine with a load average near 45, so only the order of magnitude holds.

| 10,000 partitions | 5937996 | Now |
|---|---|---|
| First `--on-workers --replace` | 31.5 | 37.1 |
| Unchanged | 12.6 | 9.2 |
| Eight more files | 14.5 | 9.8 |
| One local file | 1.9 | 1.3 |
| A job of one round | 2.4 | 1.9 |

With 1,344 partitions and more load, an unchanged import took 6.0 s, and the job 2.6 s.

## Reproductions of earlier bugs

Of 91, 80 pass. One is a solver's failure to certify wide separable data, which imports do not affect. Ten end with a refusal that a new contract states:

| Scenario | Remedy | Result with it |
|---|---|---|
| A lost disk: with a moved file, behind a `latest` link, with all names reused, or with one reused name of 3a6c01a | `--missing keep` | Passes |
| A reverted disk; a lost directory of nine workers | `--missing keep` | Passes |
| A drained worker with partitions of 3a6c01a | `--missing keep` | All rows stay after the drain. The last step, once `status` omits the worker, was not reached in 200 s |
| A window that slides by `rm`, also after `chmod`, `touch` or a new node id (two) | `--missing delete` | Passes |
| A float is scored against a text column with `7,5` | Pass the text | Passes |
