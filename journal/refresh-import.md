# The import and the planning of a refresh

A refresh imports 9.1e7 rows in 8 Parquet files of 1.4 GB, into a window of 1,344 partitions and 160,000 blocks. Its budget, with the job's planning, is 6 s.
[import-fixed-costs.md](import-fixed-costs.md) continues this for 4,032 partitions.

## At the target size, before these changes

64 workers and 128 servers on separate machines, one run. Each file was on one worker's disk.

| Phase | Seconds | Limit |
|---|---|---|
| Listing | 0.25 | |
| Hashing the files | 0.2 to 0.6 | |
| A new dictionary, which one refresh in 21 needs | 0.45 | |
| Parsing and storing 22 parts on each of 8 workers | 4.4 to 4.8 | 3.7: 848 MB at 230 MB/s. The 24 core-seconds need 3.0 |
| Deciding the import, twice, and its commit | 0.7 | |
| Starting the second command | 0.55 | |
| Planning the job | 1.9 | |

**With one copy of each file, the importer's link is the limit.** It already sends one copy, which a server relays. Sending raw row groups to idle workers costs 123 bytes per row
instead of 65, so it would lengthen the phase, and was not built. A worker at a fifth of its speed takes five times as long, and no other can help. A deployment that needs less must let
several workers read the files.

## What remains, on 16 workers

The logs of [run 3](target-size.md) and a local cluster with the window's 1,344 partitions show no further large gain:

| Part of a refresh | Seconds | Finding |
|---|---|---|
| Starting two commands | 0.45 each | A new import of the client loaded Numba, for 0.25 s more each. It no longer does |
| Hashing, and a new dictionary | 0.5 and 0.5 | Only the first of the two refreshes needed a dictionary |
| Parsing and storing | 5.0 | The link needs 3.7 s and is idle for the first 1.1, but the cores need over 4 s too. An importer with the injected slowdown would take five times as long, and with 3 of 64 slow, a third of the refreshes have one. Only a second copy of each file helps |
| Submission | 0.3 to 0.4 | 0.45 locally, with 1,344 partitions |
| The servers' step after the statistics | 3.1, for 9 shards each | The target has 4 each. The profile of both steps is flat: encoding 31%, the step's and the solution's kernels 26%, merging the updates 10%, the summary 10%. Fusing NumPy's passes would gain an estimated 8%, and was not built |
| A version read's 99th percentile | 0.07 to 0.11 | Wrong guess: the leader's event loop. The followers' calls to the witnesses are as slow, in the same seconds, while backup tasks load rows. Witnesses on servers without shards or blobs were not tried |

The cold import's median worker, at 77 s, is at the limit of the servers' links: three replicas of 65 bytes per row through 48 links of 110 MB/s take 78 s. Writing the third replica after the import would shorten it, but would lower durability, and was not built.

## Files that every worker can read

Parts were already divided among workers, but one worker read each whole file for its sequential digest: 6.1 s at 230 MB/s, against 0.8 s for all links (computed).

- The digest of a table above 8 MiB is now that of its chunks' digests, and up to all workers read them. That needs hashing version 4, which no release has stored, so every known file is still recognized.
  Locally, threads hash the chunks. A digest of the Parquet footer alone would miss changed values.
- Parts, samples and chunks go to the worker with the fewest running, instead of equal shares in advance. An idle worker repeats one that has taken 1.5 times the mean.
  In virtual time, with one of 8 workers at a fifth of its speed, 24 parts of 1 s take under 2.7 s instead of 5. None of this was timed on separate machines.

## The cold import

It took 169 s: half of the workers had finished after 89 s, 90% after 111, and the last after 155. Three replicas of 65 bytes per row need 117 s of the servers' links of 110 MB/s, so the aim
of 100 s is below this cluster's limit. The last workers sent three copies each through one link while the servers were idle. A part's `traffic_fraction` is now its worker's share of the unwritten rows,
so a worker that falls behind relays. Its gain at that size is not measured.

## The leader

Version reads had a median of 37 ms and a 99th percentile of 440 ms. On a follower they had 25 and 81 ms, of which the witnesses took 4 and 38: the rest is mostly a read through etcd's log, which safety requires.

One local cluster with that window's partitions and blocks, but few rows, on 3 loaded cores:

| Cause | Change | Gain |
|---|---|---|
| Full collections of Python's garbage visited 9 tuples for each partition of every cached record | Summaries and partitions are untracked structs | A collection: 80 to 110 ms, now at most 26 |
| `np.union1d`, `np.isin` and admission on the event loop | A sort, in a thread | With the row above and cached hashes, a submission: 1.0 to 1.2 s, now 0.6 |
| Every callback waited 5 ms for a thread that ran Python | A switch interval of 0.5 ms in coordinators | Not measured alone |
| A storage scan merged all listings on the loop, and planned repairs in a thread | Slices of 1 ms | 75,000 blobs on 128 simulated servers: the longest wait for ten callbacks fell from 750-830 ms to 32-68 |
| Each worker asked every server for all its remaining segments, every 10 s | It first asks the server that had a segment | One digest for each segment, instead of about 30 at 128 servers (computed) |
| The client decided an import twice | The first result is kept if the dataset and the listing are unchanged | About 0.2 s (estimated from the table above) |

Wrong guess: that hashing partitions as cache keys was the cost. It takes 3 ms for a plan; the profiler had attributed the collections to whatever allocated.

A parser takes 2.0 microseconds per row alone: hashing 0.8, encoding 0.45 and pyarrow 0.33. Its first part takes 0.5 s more, for page faults. A segment is now sent without waiting
for the next run of blocks, if another of that size would not fit.
