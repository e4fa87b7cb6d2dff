# What a refresh's import costs besides its rows

On 400 one-thread workers, 24 Parquet files of 1.6M rows took 10 to 12 s to join a dataset of 4,032 partitions. The limit is 2.7 s, to parse one file. Both loads were reproduced on 3 cores:
a dataset of 4,032 files of about 750 rows, whose record has its true 12 MB, and one file of 1.67M rows on one worker. The load average was 30 to 95, so CPU times are more reliable than wall times.

## Timeline before these changes

| Phase | Seconds | Cause |
|---|---|---|
| Python's imports | 0.3 | NumPy is a quarter |
| Reading the record | 0.2 | The leader decoded it for `HashOldPartitions`, and a coordinator encoded it. On a link of 130 MB/s it needs 0.1 more (computed) |
| Listing and describing | 0.1 | The file was in the page cache |
| A new dictionary | 1.1 | Four pieces on one worker. Separate workers share them, and one refresh in 21 needs it |
| Parsing and storing | 4.3 | 2,570 ns per row |
| The decision | 0.35 | Every step visited every partition |
| Reading the record again, and comparing it | 0.13 | |
| The commit, estimates and exit | 0.2 | |

On separate machines, the linearizable read of a version took about 45 ms, and an import made seven such reads in sequence. It now makes five.

## Each change

| Change | Gain |
|---|---|
| `GetDatasetDigest` returns the response count and the record's digest from one root. The client reads the record from a server, and again only if the digest differs | Before the commit: 10 ms instead of 100 to 190. No coordinator encodes the record |
| `HashOldPartitions` runs beside `OpenImport`, and the estimates beside the commit | One linearizable read, and 50 ms |
| The decision skips partitions without a listed name, and sorts only the range sums that may equal a new one | 4,032 partitions: 0.39 to 0.16 s |
| Each partition's last regular interval is cached | With three intervals each, 0.43 to 0.23 s for 4,032, and 1.7 to 0.96 for 16,800. Before both changes they took 0.6 and 2.2 to 2.5 |
| Presence tables need no sort, and stop at the first row of each group | They were 6.7% of a parser's time. None of their lines now has 0.4% |
| Crosses of scalar columns have their own loop | 2.1% to 0.7% |
| A cell of 36 bytes is tested for its hyphens first, and its digits come from a table | 78 to 15-21 ns for a URL, and 78 to 21-25 for a UUID |
| The fork server loads every kernel of a parser | Each parser loaded some from the cache. Not timed alone |
| The last queued parts of a file get the threads of the idle parsers | 5 parts on 3 cores, in seconds: 2.20, 2.58, 2.47, 2.56, 2.78 before, and 1.97, 2.08, 1.98, 3.02, 2.42 after. Not measured on 8 cores |
| The client loads Numba while the parts run | 0.5 s if they end together, as on several workers (the load's duration; not timed in an import) |
| A listing resolves each directory once, instead of each file three times | 4,464 files: 1.35-1.59 to 0.78-0.87 s. [Shared listings](bugs/bug-shared-listing-grows-with-workers.md) has the client's side |

## Together

Each cell has alternating runs. "Before" is 8e58e4e6. The later runs include the leader's cache of the record that it has stored.

| | 0.4.0 | Before | After |
|---|---|---|---|
| 24 small files into 4,032 partitions, seconds | | 2.09, 2.39, 2.30, 2.66 | 1.40, 1.68, 1.74, 1.83 |
| The large file, with a new dictionary, seconds | | 10.5, 9.1, 8.8, 8.6 | 10.0, 7.2, 8.2, 7.7 |
| `dataset delete` of one partition, seconds | | 0.72, 0.72, 0.68, 0.56 | 0.76, 0.63, 0.65, 0.68 |
| First import of the 4,032 files, seconds | | 36.4, 47.5 | 34.9, 47.0 |
| Parser, CPU ns per row, all three at once | 2,860, 3,170, 3,080 | 2,980, 3,430, 3,100 | 2,810, 2,960, 2,800 |
| A small file of a first import, ms to describe | 2.2, 2.3, 2.4 | 5.7, 6.2, 7.1 | 4.9, 5.5, 5.7 |
| The same, ms to parse | 11.5, 11.7, 12.4 | 13.4, 13.7, 14.2 | 11.8, 13.3, 14.1 |

Segments, row digests, sketches, summaries, presence tables and the dictionary have the same bytes as before. That comparison also showed that a new field of `BlockReference`
had changed the digest of every block list, because msgspec writes all fields of an array-like struct. It is now a field of `RowFilter`.

## Parsing while the files are hashed

With the changes above, three refreshes on 400 workers took 8.9 to 10.4 s. The first part started after 1.4 to 2.2 s, the median file took 4.6 to 5.5 s and the last 6.3 to 7.6, and the end took 0.6.
In two of them, every worker waited 0.55 and 1.4 s for the slowest hash, which read its file from the disk. I had dismissed this overlap, because hashing took 0.1 s in the page cache.

The dictionary and the block size depend on which files are new, and only the digests tell. So the client guesses that files under new paths are new, and starts the first third of their parts.
A part is used only if its whole plan, apart from the digests, equals the final one. There is no guess if a stored partition has a file's row count, as after a move, or if two files have one name and row count.
A wrong guess costs a third of the parsing, and leaves blobs to the garbage collector. The last part starts after the hash, so its check for a modification still covers the hash.

Locally, with the file evicted from the page cache, sampling began 0.06 to 0.08 s after the listing instead of 0.17 to 0.23. The gain on separate machines is not measured.
Each table above 8 MiB costs one more request, and a worker one more process.

## What failed, or was not built

| Option | Result |
|---|---|
| Batches of a whole row group, 131,000 rows instead of 52,000 | 7% to 10% less CPU time. Not kept: an attribute's 4,096 values are counted per batch, so it would refuse files that are accepted now |
| No thread of Arrow, or no read buffer | Within the noise. I had blamed them for the gain above |
| Hashing each distinct integer once | Half of a batch's ids are distinct, so I estimate 2.5%, and a loss for unique ids |
| The footer's null counts instead of `_find_first_values` | pyarrow aborts the process for corrupt column metadata unless a read has checked it, and the counts include neither NaN nor empty text. A first import of small files thus remains slower than in 0.4.0 |
| Recognizing an unchanged local file by its fingerprint, as for objects | A command that names the whole directory hashes every unexpired file: 4.6 s for the small files above. But a write through a memory map need not change a file's times, so a correction could be skipped |

## What stands in the way

**One core parses a file that only one worker has.** That is 4.2 of the 6.3 s on separate machines, and a worker at a fifth of its speed made the import take 21 s. The parser's profile is flat:
pyarrow 23%, hashing 17%, encoding 15%, merging 12%, and the sketches 6%.

Idle workers could parse its parts only after receiving 123 bytes per row instead of 57. That is 1.5 s for a file, or 6 s if the four workers of a link each have one, so it could only
repeat a slow worker's parts. It would also send ignored columns over the network. Files that several workers can read already have neither limit.
