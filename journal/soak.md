# A soak of 1,000 refreshes

**Problem.** No test ran long enough to show growth. `python -m benchmarks.soak` runs 11 nodes, each in its own memory cgroup and on a tmpfs, with a window of 48 hours and 300,000 rows.
Eleven other operations have coprime periods, so their overlaps vary. Refreshes follow each other at once, so no expiry by time hides a leak.

**Results.** Medians of anonymous memory in MB, by quarter of the run, on 4 shared cores. No run had a killed node or a failed operation.

| Code | Leader | A server | A worker |
|---|---|---|---|
| At first (stopped after 469 refreshes) | 114 to 198 | 121 to 164 | 241 to 710 |
| [Superseded jobs](bugs/bug-workers-keep-superseded-jobs.md) are released | 137, 149, 206, 208 | 138, 156, 173, 189 | 374, 505, 519, 522 |
| Also deleted models | 186, 207, 226, 234 | 136, 140, 144, 150 | 319, 378, 381, 376 |
| Also [the leader's free pages](bugs/bug-leader-keeps-a-fragmented-heap.md), and the workers' memory budget | 160, 217, 212, 174 | 127, 135, 138, 142 | 317, 385, 383, 380 |

The last run took 877 s, with a median refresh of 0.8 s and a longest one of 2.6 s. A server's disk use had medians of 115, 160, 160 and 158 MB.

**The criterion.** The leader now alternates between about 150 and 230 MB with its collections, so a median depends on their phase. The benchmark therefore compares first deciles.
Those are 134, 167, 167 and 168 in the last run, and 160, 198, 219 and 226 in the one before, which still fails.

**What still grows.** A server gains about 4 MB in 250 refreshes, in two bounded caches: 4,096 shard references, and the feature sets of closed jobs, up to 15% of its memory.
Expiring sets after a number of jobs was rejected, because many small jobs would then cost a large hourly one its sets.

**Wrong guesses.** The servers' growth was first attributed to feature sets, and a worker's to a large fixed size of each solver. Forty small jobs took only 1.5 MB each.

## Repetition at a78450f1

On a loaded machine, all 1,000 refreshes and the other operations succeeded, and no node was killed. Memory, descriptors and disk use were level.
**The run still exited with 1**, because one worker's threads grew from 24 to 30 between the second and the last quarter. The other two had reached 28 and 31 earlier, and stayed there.
Thread pools that start their threads on demand probably explain it, which was not verified. The criterion is unchanged.
