# Feature sets: a worker's traffic follows its features

This builds sections 1 and 2 of [exchange-formats.md](exchange-formats.md). The code is `solver/exchange/`, `worker/shard_exchange.py` and `server/model_service.py`.
[coded-models.md](coded-models.md) supersedes the encoding of the replies, and their times.

## Problem

Every worker pulled and decoded all columns in each job and the whole model in each round, although it touches a quarter of the features at the target size.
That was 65% of a refresh's worker time ([worker-load.md](worker-load.md)). In the first run at that size, the median worker spent 11 s pulling and 19 s decoding before a refresh's pass of 10 s.
A backup task decoded the whole model too, so nearly all were cancelled unfinished.

## Design

A worker announces the positions of its features to each shard. Models and the updates of passes then have one element for each position. One query covers every case:

| The worker has | It sends | It gets |
|---|---|---|
| Nothing, or a temporary set | The whole set | Weights, drifts and scales |
| One of the shard's two previous models | The set's digest | Drifts, and the differences of the weights. In a new job also those of the scales |
| That, for another set | The added and removed positions | The same, and the values of the added features |
| This model, for another set | The same | Only the values of the added features |

A server that lacks a set refuses the call, and the worker repeats it with the whole set. A server that lacks the previous model answers as in the first row.
Differences carry a checksum of the resulting weights. A worker uses a model only if the digests of all shards give `RunAttempt.model_digest`, and a shard refuses to sum
unless the leader names the same base as the workers did.

| exchange-formats.md | Built | Why |
|---|---|---|
| `OpenAttempt` to every server in every attempt, for which pulls wait | Workers name the attempt whose step gave the base. `OpenShards` precedes only a base that no step gave, and a server without either reads the manifest | No call waits for another, so a lost message or a restarted server needs no rule. A round has no further message |
| Received blocks pull their features with a temporary set, and merge them | The changed set's own pull has their values | One call and one code path, for moves and refreshes |
| Relative to the base only | Relative to two models | A job that ends with its pass need not send that pass's model. A worker that missed a round gets no scales again |
| Statistics as arrays over the set | They keep their own indices | The audit's format stays, and a cold start sends 0.4 bytes per feature more |
| Varints | A byte with escapes, packed in nibbles on the wire | A server gathers bytes without a branch, and a worker reads its frequent features without decoding the others |
| A median code as the bias of the scales | A fixed bias: one byte covers 2^-12 to 2^19 | Codes of different jobs are comparable. Others only take the longer form |

## Bytes

In process, on generated logs with 2^19 features, 4.1e6 rows and 64 workers, which each touch 46%. The earlier figures are those of [exchange-measurements.md](exchange-measurements.md) for 25%.

| Bytes per touched feature | Before | After |
|---|---|---|
| The first model of a cold job, with its scales | 17.3 | 1.59 |
| A later model | 4.1 | 0.57 to 0.72 |
| The model of a refresh, with its scales | 17.3 | 1.16 |
| A model and its scales without a known one | 17.3 | 2.2 |
| The set; its change in a refresh | In every update | 0.31; 0.01 |
| The update of a pass | 0.99 | 0.50 to 0.78 |
| **To a worker in a cold job of five passes** | 33.7 | **4.1** |
| **Both directions in that job**, with statistics of 7.7 and 2.95 | 46.4 | **10.4** |

The rounded scales and limits of shard format 5 are part of this. With exact scales, the first model took 5.2 bytes, that of a refresh 2.7, and the statistics 7.6.
A refresh's statistics also pull the weights of its two hours. By calculation that is 0.07 bytes at the target. It was 0.66 here, because a set includes all features of its blocks' dictionaries.

## Time

Core-ns per touched feature for one shard of 2^20 columns and a quarter of its features, on an AMD EPYC virtual machine at load averages of 30 to 60.
**Equal runs differed by up to a factor of two**, so each change was timed alternately with its predecessor in one process, where possible. These are ranges of minima.

| | A round | A refresh's model | Before |
|---|---|---|---|
| Worker: list and compare the sets | | 15-17 | |
| Worker: decode | 10-14 | 15-18 | |
| Worker: set the records | 15-24 | The same | 63-75, with decoding |
| Worker: encode the update | 5-7 | The same | 17-18 |
| Server: change the set, and find its ranks | | 7-8 | |
| Server: select | 6-8 | 16-19 | 0 |
| Server: add the update | 2-5 | The same | 8 |

The prototype had 9.5 for decoding and setting together. It omitted the differences, their checksum and the private records, and ran in the cache. At the target, a core-ns takes 0.034 s on workers and 0.067 s on servers.

| Change | Gain by itself |
|---|---|
| Nibbles before zstd, unless a quarter of the values exceed 7 | Encoding an array: 3.8-4.5 to 1.4-1.7, and 8% to 13% fewer bytes. Decoding takes 0.6 more. zstd had spent its time on matches of four bytes. For absolute values they cost 2.5 |
| Reciprocals in the table of constants, and no NaN in the kernel that sets records | 12.0 to 7.7, in the cache |
| One kernel for a model's changes | Samples that hold the GIL: 355 of 3,024 to 160 of 2,298 |
| One loop in it for prediction, difference and checksum | 13.6 to 10.1 |
| One thread for each 8,192 features of a shard | The temporary set of a refresh at the target, in 1,024 shards on 8 threads: 2.0 s to 1.0 s for listing, weights and statistics |
| Differences are computed at the first pull | The step's own work per column: 46-58 to 8-10 in a new job, and 11 to 5 otherwise |
| No prefetch of a large model after a pass with probes | Not timed. By calculation, a refresh's commit no longer shares the servers with 0.6 bytes and 7 ns per touched feature |
| Records are set while other shards arrive | Not timed. It can hide the shorter of the two, about 0.7 s at the target |

Wrong guesses:

- That scalar kernels without branches would beat NumPy at widening and narrowing. They were up to twice as slow. They remain only because a fused kernel calls them.
- That more threads are never slower. A shard's Python code takes 25 to 170 us, and passing the GIL tripled the time of small shards.
- That a smaller hash table or a larger `target_length` would stop zstd's matching. The first changed nothing, and the second disables the entropy coder.

## Stalls of the event loop

In the second run at the target size, with 1,024 shards, the heartbeats of workers with several backup tasks took 2 to 5.6 s, and the leader evicted them. Those workers used only 1.5 to 2 of 8 cores, and held the GIL for 50% to 73% of the time.
Each task put a call for every shard into the thread pool's queue. All threads of the pool then competed with the event loop for the GIL, other work queued behind those calls, and a cancelled task still ran them all.
Sets below 32,768 features per shard were decoded on the loop itself, however many shards there were.

Now a job's tasks share one semaphore for `thread_count + 1` calls, which only the loop releases, and more than 32 shards are always decoded in threads. Beyond 256 shards, shards grow to 2^21 columns, so the target has 512.

A script ran `ShardExchange` against 128 sockets with prepared replies: one changed set of 1.3e8 features and three backup tasks of 2.1e7 each. The load average was 80 to 140, and the process got about one core, so the durations of the tasks say little.

| | Longest heartbeat, s | Core-seconds |
|---|---|---|
| Before, 1,024 shards | 2.5-5.1 | 7.0-13.6 |
| A switch interval of 0.5 ms alone | 3.0-3.6 | 7.4-7.8 |
| glibc's default number of arenas alone | 2.2-3.4 | 6.8-7.5 |
| No decoding on the loop alone | 3.3-3.7 | 9.5-14.1 |
| 256 shards alone | 1.4-1.7 | 6.0-6.6 |
| The semaphore and no decoding on the loop, one run each: 1,024 shards | 0.46 | 10.2 |
| **The same with 512 shards** | **0.49** | **6.5** |
| The same with 256 shards | 0.36 | 6.9 |
| The same with 1,024 shards and a switch interval of 0.5 ms | 0.65 | 10.6 |

The switch interval was a wrong guess: the threads release the GIL long before it ends. Shards of 2^22 columns gained no more, and a server that replaces another would have half as much work again instead of a quarter.
The calls in flight have no bound, because a slow server would then delay the calls to the others. Heartbeats still share the event loop and the GIL with everything else.

## What remains

**The leader's and the servers' time per round grow more than twofold from 100 to 1,000 workers**, unless the shards' work dominates. The requests no longer grow with the shards, but each worker has a fixed cost.

| CPU seconds per round | 25 workers | 100 | 1,000 |
|---|---|---|---|
| `leader_load` on 3 busy cores, with one shard: the leader; each of two servers | 0.15; 0.04 | 0.34; 0.12 | Not run: about 49 GB |
| The simulator, with its checks and 2,000 blocks: the leader; all servers | | 0.11; 0.25 | 1.22; 1.24 |
| One shard of the target, from the times of its kernels: select and add for all workers | | 0.28 | 0.28 |

With 0.2 ms for a worker's two calls and 0.08 s for the step, that shard takes 1.5 times as long, by calculation. In the simulator, 44% of the leader's time was the check of all workers after each of the last 16 reports.

A job of four workers with 512 rows each had rounds of 35, 41 and 33 ms before the first commit of this design, and of 40, 36 and 37 ms after it. One thread switch per round and a fifth of the fixed cost of decoding were removed later.

Not built: one call for all shards of a server, which would save at most 0.2 s of a target worker's event loop per round; sending each update while the next is encoded, at most 0.2 s; weights without scales for the temporary sets of scans.
