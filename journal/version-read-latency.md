# The latency of version reads

## Problem

On separate machines, a version read had a median of 40 to 50 ms and a 99th percentile of 118 to 356 ms, against an aim of 50. Both were the same with 48 workers as with 400.

## The median is round trips

A round trip there takes 4 to 5 ms. A read had one from its client, up to 10 ms behind an earlier batch, about three in etcd with an fsync, and then one to the witnesses.

| Change | Removes |
|---|---|
| The first read of etcd is a range request instead of a transaction | The fsync on a majority of members, and an entry in their logs |
| If the last read began within 1 s, the witnesses of its record are queried beside etcd | One round trip. The read takes the longer of the two, not their sum |
| A batch waits until the previous one is 10 ms old, instead of for 10 ms | Up to 10 ms |

**Reads remain linearizable.** A result needs a majority of witnesses that have it as their newest record, asked after the read began. That excludes a later acknowledged commit
whatever etcd returns, which is why they exist. A member that was paused can return an old record. The witnesses then name a newer one, and the read continues through etcd's log as before.
To the witnesses, a query for a superseded record is a late message of the last read. The limit of 1 s keeps a coordinator from sending them a record of a history that a restore has discarded.

[round-overhead.md](round-overhead.md) had rejected the range request, on one machine, where it gained nothing. Its objection holds: if a majority of witnesses has old disks
and runs without a catch-up, beyond the promises, a paused member is no longer a second protection.

The simulator's range requests are never stale. In a second reader's experiment, every third one returned a record up to seven values old, and 400 seeds passed. That needed the checker's rule for rollbacks,
under which a swap counts as committed once something depends on it. With the swap itself as the commit, one of 200 seeds failed: a request that began before any witness had a swap's record got its parent, which is linearizable.

| Rejected | Why |
|---|---|
| A serializable read, which saves two more round trips | Reads would succeed while etcd has no quorum, unlike all changes |
| A store request with an empty record as the witnesses' query | A witness with an empty disk would catch up from no peer |
| A thread for reads | A long decode or collection holds the GIL just the same |

## The leader's stalls

These are from the setup of [planning-cost.md](planning-cost.md), where a timer recorded each delay of the event loop with its stacks.

| Cause | Stall | Change |
|---|---|---|
| Full collections of reference cycles, 9 in a minute and 4 of them within one submission | 23 to 163 ms | One per minute, on a timer, and a larger young generation. It takes 60 to 100 ms |
| Decoding plans and datasets, and comparing partitions | 45 to 130 ms | Removed |
| Creating a job's pool of workers | 200 to 275 ms | Workers are admitted 32 at a time. 130 ms remained in one run with large workers |
| A call to every worker or shard in one iteration: probes, spare copies, preloads, sums and steps | 100 to 320 ms | Eight at a time |
| Ranking the servers for 4,032 block lists | 77 ms with 16 servers | In slices |
| A read needs about 25 iterations of the loop, and each ran a slice of other work | | Eight iterations follow each slice |
| A planning thread kept the GIL for 0.5 ms after each system call of the loop | | 0.1 ms |

The last two were not measured alone. The blob collector was a wrong suspect: it already ran in slices, and its stalls were the collections that its listings started.

A coordinator now keeps cyclic garbage for up to a minute. A young generation of 5,000 objects took 10 to 50 ms to collect, so it has 2,000.

## What remains

With 400 workers on separate machines, the median was then 15 to 22 ms and the 99th percentile 35 to 140 ms in most stages, so **the aim is met only in some**.
From the start of the cold job until after the first refresh, they were 40 to 50 and 150 to 270 ms. Both followers were nearly as slow as the leader, also between jobs,
so the cause is common to all three: the witnesses' machines, etcd or the poller. It was not found, because that run did not log the calls of reads.

The leader still has single stalls of 30 to 100 ms: encoding a dataset, the end of a job, the start of many backup tasks, and a rebalancing. A read also waits for the third fastest of five busy servers.
