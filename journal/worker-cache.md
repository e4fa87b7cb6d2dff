# The worker's cache, its memory, and rows beyond it

This is how section 7 of [packed-blocks-format.md](packed-blocks-format.md) was built, and where it differs. All figures are from 60M Criteo-like rows
(3.83 GB in 61,000 blocks, 4.2M features) on one worker, on a virtual machine with 32 cores and a load average of 40 to 140. Times are therefore high, and only their ratios count.

## Files

**Wrong guess: one file for each block.** The design expected blocks of 3.4 MB. But an import makes up to 160,000 blocks whatever the worker count, so one worker's blocks had 64 KB,
and Linux allows 65,530 maps. A file now has the blocks of one segment that one read fetched, up to about 4 MiB, after an index of their digests, lengths and keys.
The blocks of a stripe are not consecutive, so a name with an offset could not describe them. The name has the index's digest, and a start deletes each file whose index or size differs,
which includes those of earlier releases. No temporary name or rename is needed.

| Load of 20M rows, in core-ns per row | Worker | Server |
|---|---|---|
| From the servers, with the write and the map | 205 | 92 |
| From the worker's disk, in the page cache | 62 to 68 | |

That is mostly Python for each block of 1,000 rows. It excludes the numbering, which the first step does. Writing a file in one call let ext4 map 57% of it in pages of 2 MB.

**Writes are no longer in the background**, because the map replaces the received buffer. The capacity of three jobs is gone too: only the limit of half the free space remains.

**Converted blocks have no name.** They are on the heap or in unnamed files, and the cache has the stored block. That needs no index of local dictionaries and no rule for their deletion.
The cost is a conversion at each load of an old dataset, about what every load cost before. Dictionaries are not on the disk either, so they need no expiry.

**A truncated file.** The design compared sizes before each step, and let SIGBUS end the worker otherwise. That leaves most of the time unguarded, and every read error of the disk.
Instead a handler maps zeros over the file, as Wayland's compositors do, so the tile's checksum fails. It is Python code behind ctypes. That is safe here because the signal is synchronous,
and is raised only where a kernel, a hash or a copy reads the map.

## Loads

The solver gets loaded blocks at its next call, so a load never waits for a step. Preloaded blocks stay outside the solver until a job names them. Preloads need no dense layout any more.

## Admission

A job needs memory for its duals and features, and memory plus disk for its rows, on the smallest 70% of the workers. That refuses some jobs that would run while nothing fails.
The alternative, to admit them and wait after a loss, breaks the fifth promise.

**Wrong guess:** a quarter of the memory for blocks on the heap. It took the memory of the duals of blocks that arrived later, and a job of the simulator stopped. The heap's share is now
taken from what the duals and features leave, and if that shrinks, its blocks are opened again.

## Duals

The design had int32 duals in the kernels, if a bound proves them exact. That needs the bound, a second form of every kernel's argument, and wide duals again after any statistics that clip a dual.
Instead only the working copy is int64. Committed duals are in pieces of 65,536 values, each shifted by its common trailing zeros and held in the narrowest type. That is lossless for any job.
All pieces of the logistic jobs were int16, so a pass has 10 bytes per row instead of 16; the design had 8. Compacting costs 6 ns per row, and expanding 3.9 instead of a copy's 2.7.

## Streaming

Rounds on 200,000 time-ordered rows, with `l2*n = 10` and one block for each partition, which is the worst case:

| Data | Resident | Half streamed, windows of 16 | All streamed, 16 | 32 | 64 | All streamed, 16 from evenly spaced periods |
|---|---|---|---|---|---|---|
| Ads, 100 partitions | 6 | 7 | 14 | 16 | 13 | 16 |
| Ads, 400 partitions | 6 | 8 | 14 | 10 | 9 | 13 |
| Criteo-like, 400 partitions | 6 | 6 | 6 | 7 | 7 | 7 |

Spacing a window's files evenly in time gained nothing, and was removed. The resident tiles in each window matter more than its size.

Under a cgroup of 1.91 GB, half of the rows' size, these changes were needed in turn:

| State | Anonymous memory in a pass | Result |
|---|---|---|
| int64 duals, and pages only unmapped | 1.66 GB | Repeated reads of the same files. With 1.7 GB, the kernel killed the worker in round 3 |
| Compact duals | 1.67 GB | The same: the threads' arenas kept the 0.57 GB that a trim then freed |
| A trim of the heap before each step | 1.21 to 1.30 GB | Still 1 GB/s of reads with little progress |
| `MADV_PAGEOUT` for visited files | 1.21 GB | No gain by itself: about 17 reads of each file in a pass |
| Windows of files, instead of runs of consecutive blocks | 1.21 to 1.35 GB | One read of each file in a pass |

**Wrong guess:** that the page cache evicted the resident files. The leader loads blocks in an interleaved order, so a file's blocks alternate with those of others, and each run read its whole
file again. `MADV_PAGEOUT` stays, because it keeps the page cache within `--memory-limit` where nothing enforces that. It was not measured alone afterwards.

| Limit, 3 threads, single runs | First job, seconds | Repeated job | Rounds | Peak RSS, GB | Read from the disk, GB |
|---|---|---|---|---|---|
| 15 GB | 88 | 74 | 5; 5 | 6.8 | 0 |
| 1.91 GB | 140 | 132 | 5; 5 | 1.6 | 23.7; 19.3 |

That is 1.6 and 1.8 times the time in memory, where the aim is 3. The resident job also has ranked copies. The disk gave about 1 GB/s, and its host may have cached it. With 8 idle cores the ratio will be higher.
Before ranked copies and compact duals, the resident job peaked at 5.6 GB, or 93 bytes per row with the process and the features. The aim of 70 is missed: a row takes 64 and its duals 10.

**400M rows with 5e7 features in 32 GB were not run**, because the machine lacked the 55 GB of disk. Admission counts 8.4 GB for their duals and features, so about a fifth of the 25.5 GB of rows would be streamed.

## Tests

Withdrawn with their mechanisms: `test_blocks_are_not_cached_while_the_disk_is_behind`, and the defects `load_duplicates`, `replace_layout` and `keep_state_after_exception`
of `test_worker_state.py`. Its defects are now a changed tile and an incomplete numbering. The tests of memory limits size their workers by duals instead of rows.
