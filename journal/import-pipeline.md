# Dictionaries, the encoder, parts and small files

[packed-blocks-format.md](packed-blocks-format.md) specifies what an import writes, and [import-speed.md](import-speed.md) covers the readers. This is the rest of an import.

Times are CPU times on a shared machine with a load average of 40 to 60, where identical runs differed by up to a factor of 2. Stages are therefore also given
in units of `sketch_rows`, which did not change and ran in the same process. "Lists" are Criteo-like index lists with 39 nonzeros, and "logs" are `--schema logs` with its suggested options.

## Changes to the specification

| Change | Reason |
|---|---|
| The header's reserved word is `has_time` | `decode_block` could not tell a time from another first attribute without the partition's record |
| Parsers return counts, not sampled rows | Decoding a sample would load Numba in the client, and with `--on-workers` rows would pass through it. The pieces are also counted in parallel |
| Pieces have 2^15 rows, instead of 16 equal ones | A reader parses a whole chunk, so 16 pieces parsed a third of an import of 48 small files twice |
| `train FILES --warm-start` keeps the dictionary of each file of the last version | Each such job imports into a new temporary dataset. A new dictionary would change every block key, and the warm start would lose its duals |
| Parquet has at most 64 parts | Each part's reader parses the footer, and scans columns of whole floats again for their roles |
| A part of text is located by its byte offset in warnings | Counting the earlier lines for every part is quadratic. An error, which ends the import, does count them |

## The dictionary's life

A block list references its dictionary, so commits, repair and garbage collection needed one line. With that line removed, a test of commits fails, and so does 1 of the first 20 seeds of the simulator,
whose partitions share dictionaries in pairs. With it, 200 seeds pass. An import puts a reused dictionary again under its own write sequence, because a concurrent deletion can release it.

Importing a file again used to reproduce a lost blob exactly, which also restores old versions. That holds while the dictionary exists. A lost dictionary is chosen again from the listed files
that had it, after the same earlier partitions, so repeating the original import reproduces it. Otherwise those partitions get new blocks.

A dictionary outlives deleted rows, with their frequent feature indices and numbers. Rewriting it at a deletion would rewrite an eighth of the dataset and lose its duals, so
[the manual](../docs/storage.md#blocks-and-dictionaries) states the limit instead. Nothing that occurred only once in the sample is stored.

## The encoder

| Lists, ns per row | Lookup of 31 binary entries | Their lists | 8 valued entries | Numbers and packing | All | In units of `sketch_rows` |
|---|---|---|---|---|---|---|
| The prototype's kernel, with linear probing | | | | | 1,284 | 7.9 |
| A table without branches, counters in one register, and up to 4 values per append | 281 | 264 | 181 | 321 | 1,235 | 6.6 |
| Separate loops that vectorize, cursors in memory, one lookup for each number, and none for a field of 0 and 1 | 170 | 97 | 168 | 165 | 724 | 4.0 |

I expected mispredicted probes and stalls on the cursors to be the cost, and the second row removed both for little gain. The cores ran about one instruction per cycle, probably because
their sibling threads were busy, so the count of instructions decided. LLVM left the fused lookup scalar, with 15 instructions per entry. Splitting off the load made the other loops vectorize: 166 to 98 ns by itself.
Only 0.43 entries per row need the second table. The changes of the last row were not measured apart otherwise.

A partition has up to 1,024 blocks, often of 500 rows. One kernel call now encodes a run of them: the whole of `encode_segments` on logs took 540 ns per row more with such blocks than with large ones, and takes 50 more.

## Parts

A file is divided by its content alone. Each part is stored like a file, and the client joins the block lists, row digests and sketches. A block's key has its index, so a part is announced only after all earlier ones.
Joining sketches loads Numba in the client, which takes about 1 s while other parts are parsed. A worker now has one parser per core, and uses threads only for the cores that remain.

One process still reads and hashes the whole file first, because the content digest of stored partitions is sequential. That took 0.3 s of 5.5 s for 0.7 GB, which bounds the gain from more workers near 20.
Tables no longer have that limit: see [refresh-import.md](refresh-import.md).

## Small files

A Parquet file of 200 rows cost 25 ms of CPU time, of which 14 were in the readers. No single cost was large:

| Change | Share of the profile before it |
|---|---|
| The client imported Numba through the requests of audits, in every import | 0.8 s of each command |
| A thread sent each reply, and each request had the dictionary | 5%; 4% |
| The check for concatenated files opened the file again | 4% |
| Summaries: a list of 128 slices, merges of a single part, zlib's default buffers | About 4% |
| Among over 256 files, those under 2,048 rows are not announced | One of three calls, and the worker's preload of each |
| Workers describe up to 64 small files per request | Half of the client's calls to workers |

What remains for each file is two inspections of its schema, pyarrow's read, about 30 calls for its columns, a summary, and two puts. Converting several files as one table would remove an estimated third of that.
Packing several into one segment would remove the puts, but deleted rows could then not leave the disks. Neither is built.

## Whole imports

`dualgap import` on 8 otherwise idle cores, with one worker and two servers, alternating three times. CPU time is that of the client and its parsers, including their start.

| Input | 5937996: seconds; core-seconds | a4db3de6 | Ratio of the median CPU times |
|---|---|---|---|
| 480,000 rows of logs in 48 files | 2.2, 2.3, 2.5; 8.2, 8.2, 9.7 | 1.9, 1.9, 2.0; 4.5, 4.7, 5.1 | 1.7 |
| The same in 2,400 files | 10.9, 12.3, 11.9; 57, 65, 63 | 10.1, 9.0, 9.9; 46, 39, 44 | **1.4** |
| 8M rows of lists in 16 files | 8.3, 8.2, 7.6; 44, 46, 41 | 10.2, 6.7, 6.4; 59, 38, 34 | **1.2** |

**Small files still cost 17 ms each, and lists miss their target of 2.** pyarrow's read is 44% of an import of lists, the encoder 21%, and summaries and row identity 13%.
I do not know why the first new run on lists was slow. The worker's preload of them fell from 8-10 to 2-3 core-seconds, and the servers' time rose from 1.2 to 2.

8M rows of logs in one file took 102 and 102 core-seconds on 0.3.0, and take 31 and 32, on shared cores, so without comparable wall times. On the 8 otherwise idle cores, at 1fbdcaa8, that file took 7.6 s, and the same rows
in 16 files 8.5 s. Parts on several workers are tested for their result, but were not timed on separate machines.

## Fewer bytes through the servers

Measured on segments of 250,000 rows, with a dictionary from another file. The Reed-Solomon code is ISA-L's, through PyECLib.

| | Lists | Logs, 2^30 features |
|---|---|---|
| Bytes per row | 63.5 | 56.6 |
| With zstd at level 1; its ns per row | 61.3; 257 | 56.5; 199 |
| At level 9 | 59.2; 3,589 | 54.1; 2,617 |
| Encoding 4 + 2 fragments, in ns per row; decoding without two | 75; 69 | 51; 47 |

**Compression does not pay.** The following is computed, not measured, with the model that gave 79 s for an import that took 82 s: bytes received by all servers, over links of 130 MB/s.
It assumes 8.4e9 rows of 64 bytes, 128 servers, and 3,000 core-ns per row on 512 cores.

| Import at the target size | Three replicas | 4 + 2 fragments | CPU |
|---|---|---|---|
| Cold | 97 s | 48 s | 49 s |
| A refresh, with twice the mean hour's rows | 1.2 s | 0.6 s | 0.6 s |

**Erasure coding would save up to 48 s of a cold start, whose aim is 300 s, and 0.6 s of a refresh.** It is not built, for these reasons:

- To survive two lost servers as three replicas do, a write needs six servers, and a seventh to hedge. Three zones suffice only with exactly two fragments in each. Smaller clusters would keep replicas, so both mechanisms would exist.
- A range has one copy. After a server fails or slows down, reading a block moves four times its bytes, and so does a repair. Reloading after a failure is on the critical path of a refresh, which recurs, and a cold start is not.
- Commits, repair, draining and garbage collection all count copies of one digest.

Waiting for two replicas and copying the third later would save a third, but confirmed rows would meanwhile survive fewer faults. Links of 260 MB/s, or twice the servers, give the same gain as the code.
