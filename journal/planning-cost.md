# The leader's work before a refresh

## Problem

On 400 workers with 4,032 partitions and 161,000 blocks, a refresh's submission took 1.6 to 2.7 s and its loads 1.9 s, although 1% of the rows had changed.

## Method

One coordinator on its own core had that dataset with 15 rows per block, etcd and 16 servers. One process ran 400 workers that answered `LoadBlocks` at once,
and another sent 100 version reads per second. Each run deleted a partition and submitted a warm start. Other work shared the machine, and single times vary by 30%.

400 real workers on two cores did not finish a round in two minutes, because they raced each other. A sampling thread overstated NumPy, which releases the GIL to it.

## Changes

| Cost | Change | Before | After |
|---|---|---|---|
| The leader read back each plan four times, and each dataset twice | It keeps what it has written, with the references of each | 6 reads of 6 to 12 MB, each with 30 ms of decoding | 0 |
| A table's key hashed and compared every field of every partition | Three fields identify a partition | 45 to 70 ms for each of 3 lookups | Not visible in a profile |
| A table was joined from 4,032 small ones | It is gathered from the last table | 94 ms | 30 ms |
| The index of block keys used a stable sort | A quicksort, then the first id of each key | 23 ms | 7 ms |
| The features were merged for the labels, for the weighted rows, and again with a decay | Labels, targets and features merge separately | `create_plan`: 370 ms | 270 ms, with the same bytes |
| `find_max_factor` visited every interval, in each commit | Only a partition's last interval can have it | 10 ms with one interval each | 4 ms with any number |
| The comparison of all partitions preceded the submission | A change of a dataset that a job has used starts it | 180 ms | Hidden by the start of the command |
| Each load scanned 64-bit worker indices of all blocks six times | 16 bits, and an early return | 280 ms | 130 ms |
| One slow worker made the leader sort all blocks | Only those of releasing workers, with the group in the sort key | 96 ms | 8 ms |
| Every worker probed every server 0.4 s into a job, during its loads | That time grows with the heartbeat interval, to 2.5 s for 470 nodes | | Not isolated |

## Results

Four refreshes of each version on the shared machine, in two alternating pairs of runs. The times are from the start of `dualgap train`.

| | Before | After |
|---|---|---|
| The job is committed, s | 2.7, 2.9, 5.3, 2.8 | 1.4, 1.5, 1.7, 3.5 |
| The first `RunAttempt`, s | 4.6, 5.2, 10.7, 5.9 | 3.5, 3.0, 3.4, 5.6 |
| The leader's CPU seconds, with the reads | 4.1, 4.0, 7.5, 4.5 | 2.8, 3.1, 3.2, 4.9 |
| Median version read meanwhile, ms | 68, 74, 256, 73 | 17, 16, 21, 57 |

With 400 workers on separate machines, three submissions took 0.95 to 1.07 s, and the loads 1.0 to 1.3 s. That run also had other changes, and its rows had event times.
The aim of 1 s for both together is missed by a factor of two.

A cached plan can hide that its blob is lost, so a warm start asks the servers for it, together with the duals and shards.
The early comparison is wasted if another change follows, as when a deletion follows an import.

## What stands in the way

**A refresh still costs time in proportion to its window, not to the change.**

| Part | Seconds | Untried |
|---|---|---|
| The command's imports | 0.45 | Lazy imports of the client's modules |
| `create_plan` | 0.27 | The profile is flat, with about 20 loops over the partitions. Partial sums by group of partitions would change the rounding, which now depends on no order |
| Storing the plan | Three copies of 5.7 MB | A plan that names its partitions by the dataset's digest |
| Finding each worker's blocks | 0.1 | |
| 400 `LoadBlocks` | 0.5, and an estimated 50 KB each | Only ids and scales for retained blocks. It needs a second request for a worker that has lost them, and would save about a third |
| `Feedback.assign_blocks`, before a pass with other owners | 0.06 to 0.09 | Arrays instead of a dictionary of all blocks |
| The comparison of all partitions, if no command starts meanwhile | 0.2, and 0.6 on the separate machines | Comparing only the new ones, as an import does. A deletion can join two ranges |
| A rebalancing in which most workers release blocks | 0.03 to 0.1 on the event loop | |
