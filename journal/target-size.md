# The main job at the target size: where the time goes

## Questions that one machine cannot answer

[One worker's load](worker-load.md) ran on 32 cores, but with a quarter of the model, two servers and no network. The miniature has 64 workers, but they share cores, so every wait looks like computing.

1. Does the job certify at all with 8.4e9 rows and 1e9 features, within 32 GB of memory and disk for each worker, and 8 GB for each server? In how many rounds?
2. With 64 workers on 128 servers, is a phase limited by the workers' cores, the servers' cores, the links, or the leader? How long is the tail behind three slow workers?
3. What do the import, the planning and the readers cost with 1,344 partitions?

Each depends on the full model and on all links at once, so no smaller cluster answers it. A cluster of 15 small machines first checks the deployment scripts.

## Method

`benchmarks.retrain target` on 203 virtual machines (AMD EPYC, shared hosts, no TLS): 64 workers with 8 cores and 32 GB, 128 servers with 2 cores and 8 GB, three coordinators and five metadata nodes.
Each had 24 GB of free disk, not 32. The cold start's raw files are deleted after their import. Traffic passes a tunnel that uses the machine's cores; it is most of the column `System`. Kernels were compiled for AVX2.
Nodes logged at the level debug, and `benchmarks.retrain.timeline` made the tables from those logs and from each machine's counters, sampled five times a second.
Three workers are stopped for four fifths of the time, selected again every 30 s. In a trial such a worker was seven to eight times slower in an import, not five.

**The limit** is that of [roofline.py](../benchmarks/retrain/roofline.py). It is counted from kernel prototypes and measured links, not from the product:

| Phase | Counted as | Cold | Refresh |
|---|---|---|---|
| Import | The larger of 1,700 core-ns per row on 512 cores, and 3 x 57 bytes per row through 128 links of 130 MB/s | 86 s | 0.9 s, if all workers could read the hour's 8 files |
| Train | Per round, 270 core-ns per row, 39 per touched feature and 40 per feature, plus 68 GB through those links. 7 rounds and the statistics; one round | 77 s | 10.0 s |
| Readers | 1 byte per weight for each of 100 readers, through those links | 6.4 s | 6.4 s, or less for changes |
| **Total** | | **170 s** | **17.3 s** |

## Run 1: the engine of 9c1aceed

One run, with 8 readers instead of 100, and 100 clients that poll the version. It took 359 core-hours, of which 90 were spent starting the machines and copying the installation.

**The cold start certified in 862 s, 5.1 times the limit**: import 169 s, 9 rounds in 663 s, and readers 31 s. The gap was 9.35e-5, with 1,069,390,952 features. It was not audited.
The refresh was stopped 190 s after its submission, in the step of its first pass.

Times are seconds from the step's start. The shares are those of the machines' core time until 90% had finished. `Serial` is idle while the node computes on other cores, and `Waiting` is idle for other machines.
No step spent over 3% on the disk, or over 7% in injected faults. The last machine's core-seconds are relative to the median machine's.

| Step | 50% | 90% | Last | Computing | System | Network | Serial | Waiting | Why the last was last |
|---|---|---|---|---|---|---|---|---|---|
| Import, from 9.7 s on | 89 | 111 | 155 | 34% | 19% | 34% | 0% | 9% | A slower machine: 1.5x the core-seconds for 1.1x the bytes |
| Statistics: workers | 31 | 44 | 74 | 49% | 8% | 6% | 9% | 25% | The injected slowdown |
| Statistics: servers' step | 6.8 | 8.0 | 8.9 | 22% | 45% | 32% | 0% | 0% | A slower machine. Each moved 1.5 GB |
| First pass: workers | 42 | 58 | 88 | 35% | 9% | 14% | 9% | 28% | The injected slowdown |
| A later pass, round 5: workers | 19 | 30 | 36 | 41% | 8% | 3% | 10% | 34% | It was mostly idle. In five of the six other later passes, the injected slowdown |
| Round 5: servers' step | 3.1 | 4.2 | 4.6 | 21% | 39% | 33% | 0% | 7% | A slower machine. Each moved 0.7 GB |
| Round 7: backup tasks | 23 | 40 | 69 | 22% | 11% | 7% | 12% | 45% | The injected slowdown |
| Last evaluation: workers | 9.2 | 15 | 23 | 41% | 8% | 4% | 9% | 34% | The injected slowdown; backup tasks extended it to 40 s |
| Readers | 30 | 31 | 31 | 62% | 13% | 7% | 17% | 2% | No tail |
| Refresh: import, on 8 workers | 4.4 | 4.8 | 4.8 | 58% | 15% | 17% | 0% | 9% | No tail |
| Refresh: statistics | 16 | 28 | 70 | 29% | 8% | 1% | 36% | 21% | The injected slowdown |
| Refresh: servers' step | 7.5 | 9.5 | 12 | 22% | 44% | 34% | 0% | 0% | A slower machine. Each moved 1.5 GB |
| Refresh: first pass | 45 | 73 | 108 | 28% | 11% | 10% | 15% | 32% | A slower machine: 1.9x the core-seconds |

| Request in the cold start | Count | Median, ms | Slowest 1%, ms |
|---|---|---|---|
| A version read over HTTP; none was refused | 85,804 | 38 | 437 |
| A worker stores a blob | 147,710 | 308 | 2,260 |
| A worker reads rows or duals | 340,786 | 182 | 2,610 |
| A worker pushes a shard's update | 588,304 | 145 | 2,340 |

What it showed, in the order of the time that each cost:

1. **The tail is half of every round.** Only the pass obeys the time limit, so the leader waits while a slow worker decodes and encodes. Of 2,009 backup tasks, 1,923 were cancelled: each first decoded the whole model, for 10 to 15 s.
2. **Work per feature**, as [the proxy](worker-load.md) predicted. A first pass pulls for 9 to 11 s and decodes for 14 to 19 s, beside a pass of 10 s (585 core-ns per row). The cold statistics take 1,350 core-ns per row.
3. **Storing the shards** takes 3 to 4 s per pass, and 7 to 12 s after the statistics, also in a refresh. It is bound by the bytes.
4. **The gap lags behind the model.** In round 6 it was 6.6e-3 while the rows' residual was 1.7e-4. The rest came from frequent columns, whose largest sum fell from 27,842 to 7,290 and 423 in three rounds, with `l2*n = 10`.
5. The leader collects garbage on its event loop, which also serves the version reads.

A worker peaked at 32.9 GB of resident memory including mapped rows, and a server at 2.4 GB. No process ran out of memory.
Wrong guess: the proxy's estimate of 63 s for a refresh counted only the median worker's cores. The tail alone was longer.

## Questions for run 2

Stripes, feature sets, shard format 5, the certificate from one pass and backup tasks that take steps have replaced most of what run 1 measured. Locally, none of them meets the target's sums or links.

1. Does one pass certify a refresh, although the frequent columns' term starts 70 times higher than in any local test?
2. Do backup tasks end near the median, with 1,024 shards and real transfers?
3. Do 48 workers hold the job after a preemption, and does the audit fit in 32 GB?

## Run 2: 6c60e467, which did not certify

The same machines, with 8 four-core readers. It took 271 core-hours. **It answered none of the three questions, because the cold job was slower than in run 1, and was stopped in round 6.**

| Step | 50% | 90% | Last | Computing | System | Network | Serial | Waiting | Why the last was last |
|---|---|---|---|---|---|---|---|---|---|
| Import, from 25.5 s on | 126 | 136 | 182 | 35% | 20% | 35% | 0% | 6% | A slower machine: 1.3x the core-seconds for 0.6x the bytes |
| Statistics: workers | 26 | 42 | 64 | 49% | 15% | 13% | 10% | 10% | More work: 1.4x the core-seconds |
| Statistics: servers' step | 2.8 | 3.6 | 4.6 | 53% | 32% | 13% | 1% | 1% | A slower machine. The median one moved 0.28 GB instead of 1.5 |
| First pass: workers | 34 | 48 | 54 | 41% | 9% | 6% | 7% | 32% | The injected slowdown |
| Round 5: workers | 32 | 41 | 60 | 47% | 11% | 7% | 14% | 17% | More work: 1.3x the core-seconds |
| Round 5: servers' step | 1.6 | 2.2 | 3.2 | 53% | 31% | 12% | 1% | 2% | A slower machine. The median one moved 0.16 GB instead of 0.7 |

| Request | Count | Median, ms | Slowest 1%, ms |
|---|---|---|---|
| A worker pulls a shard's base | 439,296 | 1,170 | 4,610 |
| A worker pushes a shard's update | 726,016 | 152 | 1,980 |
| A backup task; 580 were cancelled | 987 | 8,340 | 44,600 |

The five rounds took 73, 59, 54, 66 and 65 s. What gained: a server's step takes half the time, one worker's undisturbed round took 15.7 s, and with all rows in each pass the frequent columns' largest sum was 869
after four passes, where run 1 had 27,842. What lost:

1. **Backup tasks fed themselves.** With 1,024 shards, decoding selections holds the GIL for 50% to 73% of the time, and a worker's heartbeat then took up to 5.7 s. The leader treated a gap of about a second as lateness for the whole attempt.
   The backup tasks that it started, for up to 22 owners in an attempt, stalled further workers. One costs at least 6 s for 0.7 s of steps.
2. **A new leader made it a livelock.** The coordinators were restarted in round 6 with a longer silence threshold. The new leader evicted the stalling workers and moved their blocks, and committed nothing in the remaining two minutes.
3. **The import took 211 s instead of 169.** One worker needed 20 s to describe its files. The client used half a core, twice as much as before, probably because each of 1,000 running parts polled for a hedge that no other worker could take.

Wrong guess: that the simulator and 24 local workers, where the new backup tasks cost 1.29 times an undisturbed job, predict this size. They have neither 1,024 shards nor a backup task's fixed cost.
One worker with the full number of shards would probably have shown the stalls without a cluster.

## Question for run 3

Do the fixes for the stalls and the cascade hold, and how long is a refresh? Both need each worker's full load and real links, but not 64 workers. So it has a quarter of the rows, 16 workers and 48 servers.

## Run 3: a quarter of the rows, at 01fade1e

2.1e9 rows and 2^30 features on 16 workers with their full load, one of them slow, 48 servers and two four-core readers. One run. The fixes are in [backup-passes.md](backup-passes.md) and [feature-sets.md](feature-sets.md).
A server has about twice the target's columns, and a quarter of its callers, so this shows that the cascade has ended at 16 workers, but not at 64.

**The cold start took 268 s, 1.9 times its limit of 139 s**: import 106 s, 6 rounds in 155 s, readers 7 s. That limit counts 7 rounds. No worker was absent or evicted, and no heartbeat took a second.
**The first refresh took 68 s, 5.8 times its limit of 11.7 s**, and one pass certified it with a gap of 4.0e-5. It used 15.6% of the cold start's core-seconds.

| Step | 50% | 90% | Last | Computing | System | Network | Serial | Waiting | Why the last was last |
|---|---|---|---|---|---|---|---|---|---|
| Import, from 3.8 s on | 77 | 92 | 101 | 42% | 16% | 30% | 0% | 7% | Not found: its core-seconds and bytes were the median's |
| Statistics: workers | 19 | 29 | 31 | 57% | 11% | 4% | 10% | 13% | More work: a backup task |
| Round 4: workers | 11 | 16 | 17 | 51% | 6% | 14% | 12% | 12% | The injected slowdown |
| Round 4: servers' step | 1.9 | 2.3 | 2.6 | 61% | 29% | 8% | 1% | 2% | A slower machine |
| Refresh: import, on 2 workers, from 1.4 s on | 4.6 | 5.0 | 5.0 | 63% | 17% | 12% | 0% | 8% | No tail |
| Refresh: statistics, from 8.7 s on | 2.2 | 5.4 | 13 | 26% | 7% | 18% | 41% | 2% | The injected slowdown. Backup tasks closed the attempt at 11 s |
| Refresh: servers' step, from 20 s on | 3.1 | 3.8 | 5.6 | 62% | 27% | 8% | 1% | 2% | Its machine's other load |
| Refresh: pass, from 26 s on | 17 | 21 | 32 | 54% | 6% | 6% | 10% | 18% | The injected slowdown. Its backup tasks ended no earlier |
| Refresh: servers' step, from 58 s on | 1.7 | 2.3 | 3.7 | 43% | 26% | 15% | 1% | 14% | A slower machine |
| Refresh: readers, from 63 s on | 3.7 | 5.3 | 5.3 | 44% | 7% | 21% | 8% | 19% | |

| Request | Median, ms | Slowest 1%, ms |
|---|---|---|
| A version read in the cold start; in the refresh | 24; 27 | 70; 108 |
| A worker pulls a shard's base in the refresh | 62 | 772 |
| A worker pushes a shard's update in the refresh | 38 | 863 |

**The second refresh did not converge in 9 rounds and 309 s.** Its first pass left a column term of about 2e-4, a narrow miss. Every pass had all rows, and each had backup tasks for one to three owners.
A row has the parameters of the pass after that round, the largest column sum, and the `F` that the round's pass measured for the previous model.

| Round | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
|---|---|---|---|---|---|---|---|---|---|
| `rho_scale` | 2.9 | 2.9 | 2.1 | 1.4 | 2.5 | 1.8 | 1.6 | 2.7 | 2.2 |
| `hessian_fraction` | 0.0011 | 0.041 | 0 | 0 | 0.046 | 0.0004 | 0 | 0.027 | 0.0001 |
| Largest sum | 52,500 | 1,750 | 39,400 | 2,830 | 3,720 | 141,000 | 9,040 | 11,200 | 206,000 |
| `F` | | 4.9e-5 | 9.8e-5 | 4.2e-5 | 5.0e-4 | 1.0e-3 | 1.3e-4 | 9.0e-3 | 2.6e-3 |

The oscillation grows, with the period of the controller's cycle. Each peak of the fraction multiplies the column sums by 18 to 38, and the models of rounds 4 and 7, from passes with a fraction near 0, are far worse than their predecessors.
The cold job had such passes too, and converged, at a `rho_scale` of 3.8 to 8. **The cause is not isolated.** The candidates are that low scale, the first peak, which no rule limits after a narrow miss,
the [Newton step](newton-step.md), which large jobs take from their second pass, and the backup tasks' missing momentum. The job was cancelled after 11 rounds, with a gap of 5.9e-3.
No local job has shown it. The bad models' `F` is about proportional to the square of the column sums that the preceding peak left, so a warm job with 2^27 entries or more now limits its peaks
like its first fraction (098d0f29).

**That limit removes the large swings, but is not enough.** The same refresh ran again with it, for a gap of 2e-5 and beside an audit. After three passes the largest sums had been 2,030, 4,100 and 2,160,
and the last two gaps 3.3e-4 and 3.2e-4. So the first pass's miss is reproducible, and something else keeps the frequent columns' sums at ten times those of the cold job.

The audit of the first refresh, on the workers, had not ended after 8 minutes, of which it shared five with that job. Both were then stopped. This run took 101 core-hours.

### What stood in the way after run 3

| Of a refresh | Seconds | Measurement |
|---|---|---|
| Later passes of a warm job diverge | Over 250, after a miss | The second refresh above |
| The tails of the statistics and of the pass | 9 + 15 | From the median to the close. A backup task of the pass loads for 3.9 s and decodes for 1.8 s, to take steps for 0.75 s |
| The median worker's pass, with its pull and push | 17 | 10 s of steps beside backup tasks, against 6 s on the cold job's ranked copies. It seems bound by [page walks](page-walks.md) |
| Two steps of the servers | 10 | 62% computing in the first |
| Import and planning | 8.7 | Each file is on one worker, whose cores parse it and whose link sends it |
| Readers | 5.7 | 9 core-seconds each |

Without any tail this refresh would take about 44 s, so 30 s needs a faster pass and overlapping phases too.

## Questions for run 4

The divergence has been reproduced in process and fixed, the audit has been restructured, and races start earlier. A quarter of the rows is the smallest cluster with each worker's full load and real links.

1. Do three consecutive refreshes certify in one pass each, and how long is their tail?
2. Do 12 of 16 workers hold the job after a preemption?
3. Does the audit end, within 32 GB?

## Run 4: a quarter of the rows, at cd72ca32

16 workers, one of them slow, 40 servers and two readers. One run, which took 101 core-hours, 38 of them lost to updating machines whose disks [the previous test](brief-size.md) had filled.
These hosts were Zen 3, and a third of a worker's anonymous memory had no huge pages. The same pass of the cold job took 11 s instead of 6, so the times do not compare with run 3.

| Stage | Seconds | Limit | Import; train; readers | Passes | Gap |
|---|---|---|---|---|---|
| Cold | 313 | 158 | 124; 181; 8.5 | 5 | 4.3e-5 |
| Three refreshes | 59, 64, 55 | 12.8 | 7; 47 to 56; 0.4 to 0.8 | 1 each | 6.1e-5, 7.3e-5, 3.3e-5 |
| Preemption | 227 | | 6; 220; 0.7 | 3 | 9.9e-5 |
| Audit | 167 | | | | It matched |

| Step of the first refresh | Start | 50% | 90% | Last | Computing | System | Network | Serial | Waiting | Why the last was last |
|---|---|---|---|---|---|---|---|---|---|---|
| Import, on 2 workers | 1.4 | 4.7 | 5.1 | 5.1 | 64% | 20% | 13% | 0% | 4% | No tail |
| Statistics | 8.2 | 2.4 | 3.4 | 7.0 | 35% | 3% | 16% | 37% | 4% | The injected slowdown. Backup tasks closed the attempt at 6.5 s |
| Servers' step | 15.5 | 3.7 | 4.1 | 4.5 | 61% | 31% | 5% | 1% | 1% | A slower machine |
| Pass | 20.2 | 22 | 28 | 35 | 63% | 3% | 5% | 4% | 19% | A slower machine that also ran a backup task |
| Servers' step | 55.3 | 2.4 | 2.8 | 3.1 | 52% | 29% | 11% | 1% | 7% | A slower machine |
| Readers | 59.3 | 0.06 | 0.07 | 0.07 | | | | | | They had [downloaded the weights during the pass](model-delivery.md#downloading-during-the-pass) |

1. **The divergence has ended.** Its cause was none of the four suspects, but a biased rounding of the hour columns' sums of squares in single precision (9f81f656, eae700fa).
2. **The pass is the bottleneck**: 18 s of steps, or 1,100 core-ns per row, against 11 to 12 s on the cold job's ranked copies.
3. **After the preemption, the first pass missed the gap**, with errors of up to 2,070 in three hour columns. A backup task had consecutive blocks, so its share of an hour differed from its share of the rows.
   Its blocks are now interleaved (e02f6880). That pass also took 64 s, because tasks on busy workers were raced again.
4. The audit ended, but a worker's resident memory reached 32.7 GB, including mapped rows.

## Questions for run 5

The current exchange and scheduler have never completed a job on 64 workers, and run 2 has shown that 16 do not predict them.

1. Does one pass certify a refresh with four times the rows, and three raced owners in each pass?
2. How long are the cold start, a refresh and a preemption, with 100 readers?
3. Does the audit match at that size?

## Run 5: the target size, at a7137dd7

All of the target: 64 workers, 128 servers, and 100 readers on 20 eight-core machines. One run, which took 389 core-hours. The cluster was idle for 15 s before each refresh, so there were almost no spare copies.
The kernels used `PREFETCHW` too. The log lines of the shards' and blobs' requests were not kept.

| Stage | Seconds | Aim; at least | Limit | Import; train; readers | Passes | Gap | Core-seconds | Sent GB |
|---|---|---|---|---|---|---|---|---|
| Cold | **438** | 300; 600 | 170 | 160; 248; 31 | 5, and an evaluation | 8.7e-5 | 85,189 | 3,252 |
| Refresh 1 | **86** | 30; 60 | 17.3 | 9.3; 58; 18 | 1 | 7.8e-5 | 12,237 | 216 |
| Refresh 2 | 70 | | | 7.4; 62; 1.1 | 1 | 6.5e-5 | 13,464 | 238 |
| Refresh 3 | 82 | | | 11; 70; 1.1 | 1 | 5.6e-5 | 13,425 | 217 |
| Preemption of 16 workers | **111** | 75; 120 | | 8.4; 102; 1.0 | 1 | 8.0e-5 | 18,161 | 481 |
| Audit | 158 | | | | | It matched | 22,710 | 492 |

**Every stage certified, each refresh in one pass, and the audit matched. The refresh misses both its aim and its minimum, at 4.1 to 5.0 times the limit.** No version read was refused or went backward.

| Step | Start | 50% | 90% | Last | Computing | System | Network | Serial | Waiting | Why the last was last |
|---|---|---|---|---|---|---|---|---|---|---|
| Cold: import | 18 | 101 | 105 | 139 | 36% | 22% | 37% | 0% | 2% | Its machine's system time |
| Cold: statistics | 163 | 24 | 32 | 47 | 54% | 16% | 10% | 6% | 11% | The injected slowdown. Backup tasks closed the attempt at 39 s |
| Cold: round 4 | 283 | 19 | 24 | 35 | 48% | 10% | 9% | 5% | 24% | The injected slowdown |
| Cold: readers | 408 | 18 | 23 | 31 | 53% | 17% | 9% | 2% | 20% | Five readers share 8 cores, and each needs 20 core-seconds |
| Refresh 2: import, on 8 workers | 1.2 | 4.3 | 5.6 | 5.6 | 49% | 17% | 21% | 1% | 11% | A slower machine |
| Refresh 2: statistics | 9.7 | 2.7 | 4.7 | 14 | 32% | 12% | 12% | 36% | 3% | The injected slowdown. Backup tasks closed the attempt at 12 s |
| Refresh 2: servers' step | 23 | 1.6 | 2.1 | 3.4 | 55% | 33% | 9% | 1% | 2% | A slower machine |
| Refresh 2: pass | 26 | 24 | 34 | 40 | 46% | 12% | 11% | 9% | 19% | The injected slowdown. Its backup tasks ended no earlier |
| Refresh 2: servers' step | 67 | 1.1 | 1.4 | 2.1 | 35% | 27% | 18% | 1% | 19% | A slower machine |
| Refresh 2: readers | 69 | 0.6 | 0.9 | 1.2 | | | | | | Their polling interval |
| Preemption: loading the lost rows | 16 | 34 | 35 | 40 | 20% | 17% | 36% | 10% | 13% | The injected slowdown |
| Preemption: pass | 53 | 35 | 40 | 53 | 59% | 9% | 15% | 11% | 3% | The injected slowdown |

### What stands in the way

| Of a refresh | Seconds | Cause, and what is untried |
|---|---|---|
| The tails of the statistics and of the pass | 5 to 9, and 11 to 18 | A backup task loads for about 4 s without spare copies, and delays the pass of the worker that runs it. An hour of idle time would have cached them, if the disks had room |
| The median worker's steps | 14 to 15 | 850 core-ns per row against a limit of 270, bound by [page walks](page-walks.md). Several [kernels](worker-round.md) gained nothing |
| Its pull | 6 to 9 | 2 to 4 s in run 4, and 2 to 5 s in the cold job. The readers' 35 GB of prefetches start about 2 s into it, and the worker makes its ranked copies at the same time. Neither was isolated. A later prefetch is untried |
| Import and planning | 10 to 14 | Only the worker that has a file can parse it |
| Two steps of the servers | 7 to 11 | Each waits for the slowest of 128 machines, at two to three times the median |
| The readers of refresh 1 | 18 | Three readers on one machine downloaded more than the others, and then waited with idle cores. The other 97 took about a second. The cause was not found |

Without any tail a refresh would still take about 45 s, so 30 s needs a pass that is twice as fast, and the statistics merged into the import or the pass.
The refreshes' gaps are also near the target of 1e-4. A miss costs at least one more pass of 40 s.

Wrong guess: that the suspects of run 3 included the cause. It was a rounding error, which [a job in one process](large-jobs.md) reproduced once it had enough rows in one column.

## Questions for the 400 workers

[48 of them](backup-budget.md#the-small-cluster) take 27 s for a refresh in which all 400 took 70, with the same load on each machine. So the difference lies in the numbers of servers and callers, and no smaller cluster shows it.

1. Has the cascade of backup tasks ended, and how long is the tail?
2. What remains of the pull, the statistics' step, the planning and the version reads, now that each has been profiled at one node's load?

## The 400 workers, at 5fdbc4fa

`benchmarks.retrain small_workers`: 4e9 raw rows in 4,032 files, 5e7 features and 64 shards. 100 four-core machines had four pinned workers each, with `--memory-limit 3700MB`, beside 64 two-core servers. One run, which took 142 core-hours.
Four workers were slow throughout, also in the imports, and the cluster was idle for 15 s before a refresh. The figures of 0.4.0 are from a run with the same layout but another generator, whose refreshes had a gap of 5e-5.

| Stage | Seconds | 0.4.0 | Limit | Passes | The first pass's gap | Sent GB of the job |
|---|---|---|---|---|---|---|
| Cold job, without the import | **106** | 185 | 50 | 6, and an evaluation | | 262 |
| Refresh 1 | 53 | 70 to 74 | 12 | 3 | 1.5e-4 | 92 |
| Refresh 2 | **33** | | | 1 | 8.1e-5 | 44, against 78 |
| Refresh 3 | **69** | | | 3, and an evaluation | 1.25e-4 | 109 |
| Audit, which matched | 56 | 73 | | | | 71 |

| Step of refresh 2 | Start | 50% | 90% | Last | Computing | System | Network | Waiting | Why the last was last |
|---|---|---|---|---|---|---|---|---|---|
| Import, on 24 workers | 2.2 | 5.2 | 6.9 | 7.6 | 57% | 17% | 8% | 17% | A slower machine |
| Loading the new blocks' list | 12.3 | 0.3 | 0.6 | 0.7 | 2% | 5% | 3% | 89% | The leader |
| Statistics | 13.2 | 1.4 | 3.8 | 6.5 | 41% | 10% | 11% | 38% | Its pull from one slow server |
| Servers' step | 19.6 | 1.0 | 1.1 | 1.4 | 42% | 25% | 27% | 6% | That server |
| Pass | 21.4 | 7.4 | 8.9 | 10.7 | 68% | 9% | 7% | 15% | That server, and then a slower machine |
| Servers' step | 32.1 | 0.3 | 0.3 | 0.6 | 22% | 17% | 43% | 17% | |

1. **The cascade has ended.** A pass raced 4 to 23 owners, and repeated at most 12 tasks. It closed after 10 to 15 s, instead of 38 to 42.
2. **Two refreshes missed their certificate**, and their second pass hardly improved the dual. These logs have 80 rows per feature, ten times as many as at the target size.
3. **Every pull waited for one server**, whose machine spent twice as long in the system as in the server, while the median server was mostly idle. [Its shard now moves](slow-servers.md).

Wrong guess: that the pull's tail was the congestion of all servers.

## Questions for run 6

The ranked copies, the coded models and the scheduler have changed, and none has met 1,024 shards on real links, 2.8e8 features on a worker, or 100 readers. Run 2 has shown that fewer workers do not predict them.

1. How long is a refresh, and does one pass still certify it?
2. Do the copies survive a refresh within 32 GB, and does the audit match?
3. Do the readers finish with the certificate, although they start later?

## Run 6: the target size, at 2d27d530

The layout of run 5, with 40 idle seconds before each refresh, and without a preemption. One run, which took 470 core-hours. **It is slower than run 5 in every stage, and shows no gain.**
The hypervisor took a median 18% of the workers' busy time, and 3% to 42% by machine; run 5 did not record that. The audit, whose code has hardly changed, took 34% longer, and so did the cold job.
That suggests slower machines and an unchanged product, but the two versions have not run side by side at this size, so a regression is not excluded.

| Stage | Seconds | Run 5 | Limit | Import; train; readers | Passes | Gap | Core-seconds | Sent GB |
|---|---|---|---|---|---|---|---|---|
| Cold | 598 | 438 | 179 | 195; 334; 69 | 5, and an evaluation | 8.8e-5 | 115,103 | 3,415 |
| Refresh 1 | **136** | 86 | 18.7 | 37; 98; 1.0 | 1 | 8.0e-5 | 18,298 | 240 |
| Refresh 2 | 96 | 70 | | 13; 82; 1.1 | 1 | 6.4e-5 | 18,265 | 236 |
| Refresh 3 | 97 | 82 | | 13; 83; 1.1 | 1 | 5.6e-5 | 18,234 | 235 |
| Audit, which matched | 211 | 158 | | | | | 28,139 | 373 |

These limits count [353 ns per row](surviving-copies.md#the-limit-of-a-pass) instead of 270.

| Step | Start | 50% | 90% | Last | Computing | System | Network | Serial | Waiting | Why the last was last |
|---|---|---|---|---|---|---|---|---|---|---|
| Cold: import | 9.8 | 123 | 136 | 181 | 34% | 22% | 34% | 0% | 6% | Its machine's system time |
| Cold: round 4 | 359 | 28 | 35 | 40 | 53% | 11% | 5% | 6% | 22% | A slower machine |
| Cold: readers | 529 | 22 | 39 | 69 | 36% | 22% | 6% | 3% | 33% | Its machine's system time, beside the fetches of spare copies |
| Refresh 2: import, on 8 workers | 3.4 | 5.6 | 8.9 | 8.9 | 45% | 15% | 12% | 1% | 27% | A slower machine |
| Refresh 2: statistics | 16 | 4.3 | 10 | 16 | 24% | 16% | 7% | 32% | 17% | Its machine's system time. The next were the injected slowdown |
| Refresh 2: servers' step | 32 | 2.5 | 3.0 | 3.7 | 51% | 34% | 12% | 1% | 2% | A slower machine |
| Refresh 2: pass | 36 | 33 | 43 | 54 | 53% | 13% | 9% | 8% | 13% | A slower machine with a backup task |
| Refresh 2: servers' step | 90 | 2.2 | 3.0 | 4.3 | 27% | 31% | 16% | 1% | 26% | A slower machine |
| Refresh 2: readers | 95 | 0.6 | 1.0 | 1.1 | | | | | | Their polling interval |

What gained: the pull took 2.4 to 4 s instead of 6 to 9, all readers had each refresh within 1.1 s, and no node was evicted or loaded a kernel late. A version read took 28 to 52 ms, and the slowest 1% 109 to 287.

### What stands in the way at the target size

| Of a refresh | Seconds | Measurement |
|---|---|---|
| Backup tasks beside a pass | 8 to 10 on the median worker | Steps that took 16 to 19 s alone took 23 to 24. Nearly every worker had a task: three are slow at a time, others after each 30 s, and a machine that lost a third of its time looked slow too |
| The tail of the pass | 21 to 38 | **A backup task takes about 20 s for 3 to 4 s of steps**: it loads for 3 to 15, numbers its features for 2 to 6, and pulls for 4 to 9. A worker that becomes slow late costs all of that |
| The steps | 16 to 19 | 1,000 to 1,150 core-ns per row. Most workers had no ranked copies: the raw files had filled their disks during the import, so 4 to 5 GB of rows stayed on the heap, and left no room |
| The statistics | 12 to 16, with a median of 4 | A third of the time is serial. Numbering the new blocks took 8 s on a slow worker, and its backup tasks 3 to 7 s. A replaced owner then pulls for 12 to 17 s in the pass, and is raced again |
| The import | 13, and once 37 | Only a file's worker parses it. In refresh 1, one worker's disk was saturated for 27 s, and all parts waited for its file's sample or hash |
| Two steps of the servers | 7 to 8 | Each waits for the slowest of 128 machines |

Repeating whole tasks cannot reach 34 s: without any slow worker, these phases' medians add up to about 45 s. Untried are a late owner that keeps its finished rows while others take the rest, which needs passes in block order;
helpers that keep a numbering and a model for their spare copies, which needs memory and disk that these workers lack; and statistics that are computed during the import.

Wrong guess: that a model with links would predict this size. It assumed 9 s for a backup task, and had no stolen time.

## Questions for the second run of 400 workers

Both remedies depend on the numbers of rows and servers, and have run only in one process or with four servers.

1. Do three refreshes certify in one pass with [the new first pass](first-warm-pass.md)?
2. Is a slow server found, and no healthy one?

## The 400 workers, at 236b0d8d

The same layout, on other processors. The median steps of a refresh took 3.4 s instead of 4.5. The hypervisor took a median 4% of the workers' busy time, and up to 34%. One run, which took 131 core-hours.

| Stage | Seconds | 0.4.0 | Aim; at least | Import; train | Passes | The first pass's gap | Sent GB of the job |
|---|---|---|---|---|---|---|---|
| Cold job, without the import of 142 s | **104** | 185 | 100; 130 | | 6, and an evaluation | | 266 |
| Refresh 1 | **44** | 70 to 74 | 24; 40 | 12.6; 31.5 | 2 | 1.8e-4 | 64 |
| Refresh 2 | **27** | | | 8.6; 18.7 | 1 | 7.7e-5 | 44 |
| Refresh 3 | **45** | | | 9.2; 36.1 | 2, and an evaluation | 1.08e-4 | 63 |
| Audit, which matched | 79 | 73 | | | | | 152 |

| Step of refresh 2 | Start | 50% | 90% | Last | Computing | System | Network | Waiting | Why the last was last |
|---|---|---|---|---|---|---|---|---|---|
| Import, on 24 workers | 1.5 | 4.9 | 6.4 | 6.6 | 59% | 19% | 10% | 12% | A slower machine |
| Loading the new blocks' list | 10.4 | 0.3 | 0.5 | 0.6 | 2% | 5% | 0% | 92% | The leader |
| Statistics | 11.0 | 1.0 | 2.4 | 3.5 | 57% | 11% | 11% | 20% | It mostly waited |
| Servers' step | 14.5 | 0.6 | 0.7 | 0.9 | 42% | 27% | 27% | 4% | Its machine's system time |
| Pass | 15.8 | 6.5 | 8.5 | 10.4 | 58% | 10% | 10% | 21% | A slower machine, with 1.7 times the core-seconds |
| Servers' step | 26.2 | 0.3 | 0.3 | 0.8 | 20% | 18% | 46% | 16% | Its machine's system time |

1. **One pass still certifies only one refresh of three.** The first gaps were 1.5e-4, 8.1e-5 and 1.25e-4 before, so the gain of 30% in one process did not carry over, and the first hour's is worse. The second pass now certifies, which saves one pass.
2. One server was avoided, at the end of the cold job. A refresh's pass raced 0 to 11 owners, and no node was evicted or loaded a kernel late.
3. A version read took 15 to 17 ms, and the slowest 1% 44 to 89 ms.
4. The audit sent twice the bytes of the first run's, and took 23 s longer. The cause was not investigated.

### What stands in the way on 400 workers

| Of a refresh | Seconds | Measurement |
|---|---|---|
| A missed certificate | 10 to 15 | Two of three refreshes in both runs. The rows' residual before the first pass was 8e-5 in the two that missed, and 5.6e-5 in the third |
| The import | 8.6 to 12.6, against 2.7 | One core parses a file of 1.6e6 rows in 3.8 core-seconds, while 376 workers are idle |
| The pass's tail | 3 to 4.5 | Machines with 1.7 times the median's core-seconds. A backup task takes about as long as their delay |
| The pull | 2.3 to 2.9 | [About 1.5 bytes per feature](coded-models.md) through the servers' links take 1.8 s |
| Submission, loads and statistics | 6.5 to 9.4, against 1 | The median worker needs 1 s. The leader's plan and 400 loads take 2.4 s, and the last worker 2.5 to 4 s more |

## Questions for the elastic net on 400 workers

With `l1 = l2 = 1/n`, release 0.4.0 still had the trivial gap after nine rounds on 4e9 rows. One machine holds a sixtieth of those rows, and the job's settings depend on the rows per worker and per feature.

1. Does the job certify with the new cycle, and in the predicted 7 to 11 rounds? Does an audit match?
2. Does admission accept it, and do the workers stay within 3,700 MB?
3. How many passes does its refresh take?

## The elastic net on 400 workers, at f0c43417

Eight workers shared each machine and its link, and there were 48 servers, because the usual 173 machines were not available. So the times do not compare with the runs above. One run, which took 186 core-hours.

| Round | 1 | 3 | 4 | 6 | 7 | 9 | 10 | 11 |
|---|---|---|---|---|---|---|---|---|
| Seconds | 26 | 67 | 87 | 134 | 151 | 187 | 202 | 219 |
| Primal | 0.13499 | 0.11862 | 0.11828 | 0.11787 | 0.11787 | 0.11782 | 0.11782 | 0.11781 |
| Gap | 0.135 | 0.119 | 0.043 | 0.041 | 1.2e-3 | 1.2e-3 | 8.2e-4 | 9.6e-5 |

1. **The job certified in 11 rounds and 233 s**, the upper end of the prediction. It needed two cycles instead of one. The time left was shown from round 9 on, as 55 to 64 s where 45 to 12 remained.
   **The audit's verdict was not recorded.** Its command ended after about 150 s, and the driver had printed no error 25 s later, but the machines were returned before it printed the result.
2. Admission accepted the job, and no node was evicted or killed. Workers peaked at 3.74 GB of RSS in the cold job and 4.04 GB in the refresh, mapped rows included, without an enforced limit. Servers peaked at 5.4 GB.
3. The refresh took four passes and 130 s, of which 9 were the import. Its first pass took 48 s, with a median pull of 12.

The audit had 800 splits, each with a worker's rows. This version's dual bound is that of the next round, so an audit scans the rows twice. That probably explains the doubled traffic of the last run's audit.
Nearly every worker's second split waited for the memory of its first. One server was absent for a moment during the audit.
The import took 231 s. For its last 40 s or more, only a few workers parsed their own files, and the one that was examined was a slowed one.
