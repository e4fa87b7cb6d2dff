# The fixed cost of a round

## Threads for small shards

At the baseline, with 400 local workers, 50k features and 13 shards, the median worker waited 200 ms
for its model, although the pass took 5 ms. Each of a server's 400 pulls ran in a thread, for a few
microseconds of work. Work on fewer than 2^17 elements now runs on the event loop, and a shard has at
least 16,384 features instead of 4,096. The machine's load rose from 40 to 68 between the two runs,
and the round got slower (0.5 to 0.8 s), so neither change has a measured gain of its own. The
profile afterwards showed the coordinator spending half its samples in `send`, waking workers.

## Page faults

On separate machines with 9.2M rows per worker, concatenating 74 MB of duals took 280 ms. The
arithmetic is not the cost: glibc maps and unmaps every large array, and a first touch is slow in
these virtual machines. Three array operations, four repetitions each, in milliseconds:

| Elements | Default allocator | Freed memory reused |
|---|---|---|
| 100,000 | 2.5, 2.5, 2.5, 2.5 | 2.1, 0.3, 0.3, 0.4 |
| 1,000,000 | 82, 9, 10, 78 | 6.5, 3.5, 2.5, 2.3 |
| 10,000,000 | 898, 886, 34, 177 | 897, 32, 24, 29 |

Nodes now call `mallopt` (`cluster/allocator.py`). The cost is up to 512 MB of free heap per node.

## Not tried

Starting the next attempt before the commit. On 100 machines the commit was 40 ms of a 600 ms round,
and speculation on an uncommitted base complicates every fault path.
