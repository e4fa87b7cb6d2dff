# One worker's load on the row engine, and the remaining bottlenecks

`benchmarks.retrain worker --worker-options=--memory-limit=32GB`: 1.31e8 raw log rows in about 160,000 blocks, 2.77e8 of 2^30 features in 266 shards, 8 threads, and two servers on 4 cores.
The virtual machine's load average was 20 to 115 on 32 cores, and the worker had between 2 and 8 of its cores. **So compare core-seconds and memory, not seconds.**
No cgroup enforced the limit. Memory is RSS, which includes the mapped rows. Stages are from `py-spy --nonblocking`, scaled to the process's CPU time.

## Runs

| Commit | Stage | Seconds: import/train/read | Rounds | Train, worker's core-seconds | Servers' | Worker's peak GB | Server's |
|---|---|---|---|---|---|---|---|
| 6f18fd4c | Cold | 56/245/8 | 5 | 687 | 420 | 24.2 | 12.7 |
| | Refresh, on about 2 cores | 4/538/18 | 3 | 409 | 316 | 25.5 | 17.7 |
| cc841414 | Cold | 77/336/10 | 5 | 643 | 414 | 24.2 | 12.8 |
| | Refresh | 2/169/11 | 3 | 328 | 320 | 25.5 | 17.8 |
| | Refresh | 2/127/10 | 2 | 222 | 230 | 26.0 | 17.8 |
| | Refresh | 2/127/10 | 2 | 219 | 217 | 25.8 | 17.8 |
| | Audit, which matched | 93 | | 348 | 13 | 34.8, of which 25.4 anonymous | 17.8 |

The job was admitted and certified without any change. A refresh takes 31% to 45% of the cold start's core-seconds, where the aim is 12%.
A refresh's statistics read only the added and retired rows, but **all its other work is proportional to the features**.
In the first run the worker was reported absent twice, at a load average of 70 to 115. In the second it was absent only at the start of the audit: `read_duals` indexed all blocks for each link of a chain, on the event loop, for 2.6 s.

The worker's anonymous memory is 8.9 GB in the cold statistics, 22.7 GB in a pass with ranked copies, and 14.4 GB in a refresh, where admission assumes 13.5. Its disk has 8.9 GB, and the raw files 17 GB.
Each server has 4.4 GB of rows, and up to 11.7 GB of shards and duals, of which a round adds 0.7 GB.

## Changes

Each gain is that of its stage in the two profiles, unless it has a unit.

| Found | Change | Gain |
|---|---|---|
| Ranked copies used under 2 of 8 cores, because each block had three kernel calls and unmapped its whole file | One call for 8 MiB of blocks, in the order of their addresses | 27 s to 10 s |
| A refresh with two passes made copies just before its evaluation, and the next refresh discarded them. The rule assumed one pass | Copies follow four passes instead of two | About 30 core-seconds, and 8.9 GB of anonymous memory |
| A warm start scanned all rows for its dense metric | Without values above 64 or tolerances, a sample of at least 2^21 rows and 256 blocks | 14 core-seconds for all rows; now 1.6% of them are read |
| Inherited duals became one piece for each block, and every later use visited each piece in Python | Adjacent ranges are merged | `load` of the first pass: 0.64 s at a tenth of the rows before, and 0.38 s at full size after |
| Each second, the event loop sorted all block keys | Only after a change | 4% of a core while idle |
| Every worker decodes all columns and the whole model | Runs of one-byte varints use vector instructions; a kernel sums the gaps; a sample bounds the frequent columns | In ns per column, alone: positions 6.9 to 1.8, model 7.5 to 5.1, frequent columns 9.2 to 3.4 |
| An audit adds 10 GB of anonymous memory to the job's, which is 22 GB after a cold start | An audit frees the ranked copies, and none are made during it | 8.9 GB, by calculation: no audit directly followed a cold start |
| After a job that ended with an evaluation, the servers kept the last **base**, so every warm start read and decoded all shards again | They keep the last result | It followed cc841414. At a tenth of the size, f8036198 has 19.7 and 20.7 server core-seconds in two refreshes against 22.8 and 23.4, but also 9% fewer in the cold job. `push` fell from 1.6 to 1.9 s to 0.05, and `sum` rose as much on busier cores |

Wrong guess: that the 8.7 s before the first pass at a tenth of the size were a compilation. They were the ranked copies. `py-spy --native` slowed the worker fivefold, and its profile was useless.

## The remaining bottlenecks

The refresh with two passes and an evaluation, at cc841414. The target's figures are **estimates**: its workers have the same rows and features, but the model has 3.8 times as many columns,
and each of its 128 servers has 6% of the columns of one of these.

| Rank | Cost | Core-seconds | At the target | Removed by |
|---|---|---|---|---|
| 1 | Decoding all columns and locating them in a numbering, twice: for the statistics' few blocks, and for the new job | 35 | About 120 | Feature sets and relative scales |
| 2 | Decoding the whole model: three times for records, with the last update, and twice for scans, with their scatter | 28 + 22 | About 140 | Selections of the model |
| 3 | Two passes, at 455 ns per row | 120 | The same | The Newton step, if one pass then suffices. The later refreshes took one, with gaps of 5.1e-5 and 6.3e-5; the first missed with 1.2e-4 |
| 4 | Setting the records, three times, at 50 ns each. A shard's records are 1.1 KB apart | 42 | The same | Stripes |
| 5 | The final evaluation, at 280 ns per row | 37 | The same | The certificate from one pass. It also removes a third of rank 4 and about half of rank 2: the worker prepares a pass that never runs, and then decodes the model again |
| 6 | Encoding the updates | 21 | The same | Stripes and feature sets |
| 7 | The rest: duals 5, the event loop 5, moving the square sums 3, Python for each block 3, the two hours' rows and the metric 4 | 23 | Less, with 2,500 blocks | |
| | **Worker** | **328** | **About 500, or 63 s on 8 cores** | |
| | Servers, statistics: tables are merged and all five parts encoded again for a change of 2% | 600 ns per column | 2.5 s | Format 5. Its largest part is zstd, with a sixth |
| | Servers, each pass: sum and step | 280 ns per column | 1.2 s, and 64 updates | The fused step |
| | A reader decodes the whole model | 14.5 | 55 | `WeightChanges` |

**The limit of 60 s for a refresh is therefore missed before any transfer.** With today's payloads a target worker would also pull 3.3 GB of columns for each job and 0.5 to 0.8 GB for each model, which takes
17 s and then 3 s per round at 230 MB/s. Admission omits those payloads: about 4 GB more than here, and 3.3 GB more while a refresh has two sets of columns.
Ranks 1, 2, 4 and 6 are 45% of this refresh and 65% of the target's, so packages 1 and 2 of [exchange-formats.md](exchange-formats.md) gain more than the certificate from one pass.

The cold job's 643 core-seconds: four passes 202, statistics and evaluation 92, encoding 84, records 82, decoding models 70, ranked copies 30, columns 23, numbering 22, and the rest 38.
The import takes 2.8 to 2.9 core-microseconds per row on the worker, against a roofline of 1.7.

**Small refreshes** have a fixed cost. In the `smoke` preset, the four workers use 1.8 to 2.4 core-seconds, against 1.2 to 1.4 in 0.3.0. An eighth of their busy samples sort a dictionary's features
(`_add_dictionaries`, `Targets.get_tables`), mostly for the statistics' temporary space, and about a sixth are NumPy on the private numbers. Sharing those tables between spaces was not tried.

## Rows beyond memory

400M rows with 5e7 features in 32 GB need 55 GB of disk, which the machine lacked. A fifth of that size ran: 80M Criteo-like rows, 1e7 features and `--memory-limit 6.4GB`, **without a cgroup**.
The first job certified in 5 rounds and 210 s at a load average of 85. The worker peaked at 5.96 GB and read 6.5 GB from the disk. The repeated job was stopped, to free the disk.
