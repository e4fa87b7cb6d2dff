# One record and one lookup for the file of a partition

## Problem

`--overwrite` used the resolved paths of the last listing, `dataset delete` the name at the first import, and the memory of expired files bypassed both. See [the bugs](bugs/bug-path-names-the-wrong-partition.md).

## Decision

`Partition.paths` is the record, and `protocol/file_paths.py` the lookup. An import changes a path only after it has looked at it (`client/datasets/unlisted_paths.py`).
`Partition.name` follows a moved file.

| A partition is listed under a new path, and its former path has | Result |
|---|---|
| The same content | It is a copy, and both paths name the partition |
| No file | It has moved |
| Other content | A rotation or a correction. A plain import adds that file, and `--overwrite` is refused as ambiguous unless the event times differ |
| An unknown state: another kind of machine or another bucket | The path stays |

| Option | Why not |
|---|---|
| Keep all paths ever seen | A new file under the name of an archived one would overwrite it |
| Keep a former path if it exists | A pipeline that imports `archive/` and then `incoming/` would be refused after each rotation |
| A symbolic link is always a path | `import latest --overwrite` would delete the previous hour. With other event times, a plain import adds the file |
| A link to other times is never a path | The model test showed that `--overwrite` then doubles a rerun that corrects times. It is refused |
| Match a client's relative path | It names another file in another working directory |
| Read an outdated partition again only if its file has the added column | An unchanged object is described from the stored record, which does not know its columns. So each is read once, and replaced even if its rows are equal |

## The directory of a worker's file

A worker's paths are relative, so a name is only half of the answer. Release 0.4.0 compared node ids, and took a file of a URI or of more than 8 workers for one of every worker.
That [lost and doubled rows](bugs/bug-path-in-another-import-directory.md). `WorkerDirectories.compare_paths` is now the one rule, with `FilePath.directory_key` and `is_shared`.

| The stored path has | Result |
|---|---|
| A worker that has answered | The same, if that worker lists the file |
| No such worker, and the listed key | The same if it was shared, and otherwise unknown |
| A shared key that no worker has | Unknown |
| Another key | Different |
| No key (0.4.0) | The same without workers, unknown with several former ones, and different with one. The next import that lists the file stores the key |

A match without a common node id is unknown if the file may be that of another partition with the name. That protects the records of 0.4.0, and two file systems with one key.
Unknown deletes and releases nothing, and refuses only a file that neither continues nor corrects a partition.

These options were rejected by reasoning, not built:

| Option | Why not |
|---|---|
| Store all node ids | They do not outlast spot instances, and 400 ids for each of 1,352 files are megabytes |
| A marker file in the directory | A listing writes nothing, and the mount may be read-only |
| The key alone | Machines of one image have equal paths and inode numbers |
| A device number in the key | Each machine numbers its network mounts itself |
| The heartbeat's digest of the URI | It covers the query, whose token rotates |
| Refuse every name of a former worker | Each replaced worker with its own disk would stop the hourly import |
| Use one listing for each URI | It would silently omit the files of a worker whose environment names another endpoint |

Undecidable cases remain. A former worker's unshared directory that returns under another path or inode number looks like a new disk, so only the comparison of rows notices a correction.
Two shared file systems with one key, whose recorded workers have left or were more than 8, count as one until both have had a file of the name.

## Costs

The decision about 1,600 files on 400 workers took 31, 27 and 27 ms of CPU time instead of 24, 23 and 17. By calculation, a worker's path is 23 bytes larger, or 34 if it is shared. Separate copies of one file name all their workers, also beyond 8.

A former path is hashed in each import that lists only the copy. [Links and copies](links-and-copies.md) has the later rules for a name that proves no correction.
The first `--replace` or `--overwrite` after a column was added parses the listed files again, and their duals start from zero.

## Changed tests

`test_added_feature_needs_no_backfill_and_no_cold_start` and `test_workers_compare_a_file_after_a_directory_has_become_a_feature` asserted that `--replace` keeps partitions without the added column. They now assert that for a plain import.

## Measurements

These cover this change and that of [windows](window-moves.md). 800 Parquet files of `generate --schema logs --hours 200` had 600,000 rows, and were imported with `--window 168h` on 3 cores of a loaded machine.
The versions alternated four times. A refresh adds one hour.

| Seconds | Before | After |
|---|---|---|
| First import | 7.7, 7.9, 7.2, 7.3 | 8.0, 7.7, 7.0, 7.7 |
| Refresh | 2.9, 2.8, 2.6, 2.9 | 3.1, 3.0, 2.4, 2.8 |

The decision alone takes 46 to 81 ms instead of 17 to 32 for 1,352 files with three intervals each.

## The model test

`tests/ingest/event_log_model.py` runs an hourly pipeline whose true rows are known, with stray times, wrong clocks, pauses, backtests, copies, links, reruns, rotations, changing columns, emptied files and consumed streams.
On 8ed01b67, each of 80 seeds failed, in 16 different ways. It found two mistakes in the first version of this change: the link to other times above, and a link that was forgotten once a copy had been listed.

Of the seeds 2000 to 2503 of `python -m tests.ingest.import_model`, 503 passed. In 2442, a fresh import accepted a file of 163 rows beside one of 469 that has those rows twice. That is the documented limit for cyclic files: 134 of its 306 distinct windows recur, and so did most of the 64 sampled ones, which leaves it no anchors.
A round robin of 163 requests would look the same. The model now requires a detection only if at most a sixth of each file's windows recur.

The older model now permits a refusal of any files that share 8 distinct rows, of an emptied file and of an ambiguous path. It no longer permits an emptied file to delete its partition.
