# Moving rows: the import, version reads and the audit

Unless a figure says "separate machines", it is from 4 cores of a 32-core virtual machine whose other cores were busy.
The same code varied by 20% between runs there. The figures for the full size are calculations.

## Roofline

A server handles 100 to 145 MB/s, and is bound by the kernel's CPU time for the tunnel and the page cache. So I count both
directions against one budget of 140 MB/s. A worker sends up to 230 MB/s.

| | 76 bytes per row | 55 | 55, with relays |
|---|---|---|---|
| 4e9 rows on 64 servers: 3 writes and 1 read, or with relays 2 more sends | 136 s | 98 s | 147 s |
| The worker with a new file of 25M rows | 25 s | 18 s | 6 s |

Relays therefore cannot be the one write path, which was the plan. They would also raise the servers' traffic for duals from
3 to 5 copies. A file is relayed if it exceeds 2 / server_count of the import's new rows, which is where the two rows of the
table cross. Letting a busy server decline to relay was rejected without a trial: the writer would wait for its answer, and a
server cannot see the bytes that are still in its sockets. The relay runs the ordinary quorum write, so the rule for
acknowledgements exists once. A worker sent 572 MB for 557 MB of blocks.

## Bytes per row

| Binary indices of 32,000 Criteo-like rows | Bytes per row |
|---|---|
| Gaps within each row, as byte planes (format 1) | 61.3 |
| One sorted set of feature * rows + row: entropy-coded gap lengths, raw mantissas | 49.0; 45.2 with differences of lengths |
| By column, byte planes (**kept**) | 46.2 |
| The same, with columns ordered by their counts | 44.3 |
| By column, Rice codes | 43.8 |

A dictionary of numbers takes the values from 11.9 to 7.9 bytes; their entropy is 6.8. About 6 features per row occur once in
their block, and cost 23 bits each in any of these. The rest of the possible gain is in pairs of fields that determine each other.

| Rows; rows per block | Bytes per row, before and after | Encoding, ns per row | Decoding |
|---|---|---|---|
| Criteo-like; 32,000 | 76.3, 55.8 | 840, 570 | 360, 350 |
| Click logs with 50,000 features; 254 | 68.4, 40.9 | 490, 520 | 270, 240 |
| Criteo sample; 74 | 97.9, 53.5 | 1,070, 780 | 460, 310 |
| AG News, with nearly distinct values; 80 | 548, 545 | 2,340, 2,400 | 510, 1,070 |

The first encoder used only NumPy, so that a parser could start without Numba. It took 840 ns at both block sizes on a quiet
machine, and made the import of 4M rows 0.8 s slower; 32-bit sort keys changed nothing. The kernel replaced it.

## One large file

Four processes parsed 40M rows in 16.5 s, but four threads took 9.5 s for 10M. On separate machines, one file reached
0.25 to 0.37M rows per second on 3 of 8 cores. A thread that waits for the GIL halts its virtual CPU, and waking it is slow.

| 10M rows, 4 threads | Seconds | Context switches |
|---|---|---|
| A pool for each of two stages, row groups of 8,192 rows | 9.5-12 | 160,000 |
| One pool alone | 9.0 | 57,000 |
| Four row groups per task alone | 8.7 | 32,000 |
| One pool and three row groups per task | 7.7 | 22,000 |
| And the encoder kernel | 6.6 | 18,000 |

One malloc arena, and pyarrow on glibc's allocator, gained nothing. Several processes per file would be about 1.5 times faster
still. They were not built: the digest that recognizes equal rows is a sequential xxh3 whose state cannot be passed on, so 250
bytes per row would have to reach one process, and the line of an error depends on all earlier chunks.

No partition is written before the digests of all files are known, which took 15 s on separate machines. Here a cold read
of 1.2 GB takes 0.3 s into recycled pages and 3.5 s into pages that the host must supply, all of it system time. Threads now read
the chunks. I could not reproduce the slow case at will, so that gain is not measured.

## Preloading

Workers loaded a partition only when it was complete, so a third of the loading remained after the import. Writers now
announce each segment. On 6 separate workers the job then waited 0.16 s. The leader keeps one summary per partition: a running
merge of small samples drops a column near the density threshold for good, and the job would then load all rows again.

The import of 4M rows on one machine is slower than in 0.1.0 because it includes this loading, which is a third of its CPU
time. The work left the first job, and deferring it would only move it back. Seconds with 4 workers, in alternating runs:

| | Import | First job |
|---|---|---|
| 3a6c01a | 2.09, 1.78, 1.69 | 2.81, 1.48, 2.46 |
| Format 1 with preloading | 3.01, 3.70, 2.76 | 1.75, 1.61, 1.56 |
| Now | 3.45, 4.02, 3.46 | 1.31, 1.71, 1.26 |

The encoder kernel adds 0.28 s for importing Numba before the first file is read. Not fixed.

## Absent servers and slow reads

libuv reads a socket up to 32 times per iteration, which is 4 MB. With 100 writers of 12 MB on a server that had a quarter of a core:

| | Slowest small call | Runs in which writers lost their connection |
|---|---|---|
| Before | 0.56, 0.73, 1.2 s | 3 of 3 |
| At most 8 large frames per iteration | 0.08, 0.16, 0.18 s | 0 of 3 |

The CPU time per byte is equal. Starved connections had a zero window for 5 s, which `TCP_USER_TIMEOUT` counts as a failure.
`TCP_WINDOW_CLAMP` of 1 MB cut the delay of a call behind a large put on its own connection from 0.13 to 0.03 s. It was not kept,
because it limits a connection with a round trip of 50 ms to 20 MB/s.

A version read needs a majority of witnesses, which are busy servers. It could wait for three of their round trips: the
previous batch of reads, its own, and the new root. Batches now overlap, and the root is fetched during the vote. With all
three changes, the 99th percentile on 6 workers and 8 servers was 0.03 to 0.05 s; they were not measured separately.

## Audit

One worker with 4 threads, 10M rows and 17M features, where a round takes 3.3 s: 16.3 and 16.7 s before, 8.5 to 10.6 s after.
The hash table of feature numbers grew serially, into new pages. A direct table for the audit removed that. The workers' own
numbering then became nearly as fast (8.5 and 9.3 s, against 7.9 and 8.8 s), so the audit uses it again.
Not measurable on one machine: a shard could be audited by the slow worker, and each worker built all 160,000 blocks.
In the client, 1M rows take 1.25 to 1.35 s of CPU, against 1.0 to 1.25 s in 0.1.0.
