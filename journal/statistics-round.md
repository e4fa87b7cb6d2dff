# The statistics round of a refresh

**Problem.** It covers 2% of the rows, but took 14 s on 400 workers: 2 to 3.4 s to pull, 0.2 s to scan, and 4.5 to 5.6 s for the phase `sum`, which took 8 to 10 s in cold jobs.
At the target size the median worker took 2.7 s, and one that was five times slower 14 s. The limit is about 1 s.

**Method.** Three scripts replay one node's load over TCP, against stubs of the other roles. The payloads come from `benchmarks.refreshes`.

| Node | 400 workers | Target size |
|---|---|---|
| A server, on two cores | One shard of 7.8e5 columns; sets of 4.2e5 features | Eight shards of 2^20 columns; 64 workers |
| A worker | 1.1e5 rows, 64 shards, one thread | 1.4e6 rows with 7.5e6 features, 1,024 shards, four threads |
| The leader | 400 reports, 64 shards | 64 reports, 1,024 shards |

The machine was shared, with a load average of 25 to 120 on 32 cores. It is several times faster than the separate ones were, and the stubs have no link.

## What `sum` was

Not the leader, whose part takes 20 ms with 400 reports, and not the sum, which takes 0.06 s on an idle server. A worker announces its changed feature set as soon as it has pushed.
A server queued the decoding of all 400 sets, 1.7e8 positions, for its two threads, and the sum came last. Selections already had a bound on their queue, which the sets now share.
The sets still need their time before the pull, but no longer delay the step and the commit.

In a cold job, one thread also decoded all updates of a shard, at 35 ns per row: 8 for zstd, 12 for the varints and 15 to merge. Threads now decode at the same time, and add in turn.

## Each change by itself

Times are in seconds, from alternating runs. A test suite shared the cores during those with an asterisk.

| Change | Measured | Before | After |
|---|---|---|---|
| The bound on sets | A refresh's `sum`, 400 workers | 0.90, 0.89, 1.45* | 0.49, 0.52, 0.98* |
| Several threads for one shard's updates | A cold job's `sum`, 400 workers | 6.7, 7.5*, 7.0*; 5.6 on free cores | 4.3, 5.1*, 7.7*; 2.8 on free cores |
| The columns are stored after the sum | The statistics' step at the target, with a modelled link and 0.4 s until the leader's decision | 1.25, 1.26, 1.25 | 0.93, 0.92, 0.85 |
| A temporary set gets each weight's grid index and exponent, not its scales | MB that a worker pulls: target; 400 workers | 27.5; 2.8 | 13.2; 1.4 |
| The scan's threads decode those, instead of one thread switch per shard | The target worker's pull, one run | 0.32 to 0.41 | 0.10 |
| Four threads instead of one for the shards' weights and updates | The target worker's task, one run | 2.35 | 1.89 |
| A temporary numbering stays a bitmap | The same, with the changes above | 1.62, 1.62 | 1.14, 1.06 |
| The last four together | The same, on shared cores | 2.5*, 3.1*, 3.7* | 3.7*, 2.9*, 2.4* |
| The leader sorts only its candidates for frequent features, and counts each server's shards once | Its time per statistics round at the target | 0.47 to 0.50 | 0.39 to 0.45 |

The target worker's gains are mostly in parallelism. Its CPU time fell from 3.9 to 3.0 s on free cores. The small worker's stayed at 0.25 to 0.3 s.
A scan has a thread for each 2,048 features of a shard, which gives three at the target, where the runs above had four. [An earlier run](feature-sets.md) found eight slower than one, and only four cores were available here.
The earlier columns free the link, not the cores: the last model reached the workers no sooner in the replay, which does not limit the replies' rate.

`OpenShards` now carries the two fields of the plan that a server needs. Before, every server downloaded the plan from its three replicas and decoded all partitions on its event loop, while the first pulls waited. That was not timed.

With 8 workers and hardly any rows, the servers' CPU time per round was 16 to 18 ms before the threads for updates, and 17 to 18 ms after.

## Failed, or not built

| Option | Result |
|---|---|
| Adding statistics in place, by position, once the sum is dense | 10% less time in a cold job, and none in a refresh at the target. The scatter is bound by memory too. Removed |
| A thread for each 256 features of a shard | A backup task with a sixteenth of the rows took 0.56 s instead of 0.40 |
| One message for all shards of a server | A target worker's event loop needs 0.17 s for all 2,048 calls, and the leader's 0.12 s for a step's 1,024. A shard moves and is retried by itself, so a batch would need its own recovery |
| No weights for the expired rows, which need none | It would halve the remaining pull, but needs a second numbering |
| Opening the shards before the loads | A continued shard opens at once, now that it needs no plan |
| A faster step | A column takes 240 ns in the statistics and 145 in a pass. The largest parts are the merge with 37, zstd with 28 to 34, and `step_shard` with 31 |

Wrong guess: that the target worker's time was a fixed cost of its 2,048 messages. Of 2.2 s, 1.6 were work on one thread, because its 7,300 features per shard were below the 8,192 that two threads required,
and its numbering's density of 1/143 was just below the 1/128 of a bitmap.

## What stands in the way

Between the last push and the last model, a target server computes for about 6 core-seconds: the sets, the sum, the step and the selections. It also sends three replicas of 5 bytes per column.
The sums and the step rewrite every column, because a refresh changes the scales and the weights of most. A worker with 2e6 to 8e6 uncoded entries sorts and hashes its features on one thread, which takes 0.3 s.
