# The brief's size on the fewest machines

## Questions that one machine cannot answer

4e9 hashed rows take 256 GB, twice the memory and three times the disk of the development machine. No loss but logistic has run on more than 1e8 rows, and
[the raw logs](target-size.md) have shown a failure of the solver that only appears with billions of rows.

1. Do 16 workers with 32 GB hold 4e9 rows, and how long is the cold job?
2. Do hinge loss and the lasso certify at that size, and in how many rounds?

The smallest cluster that holds the rows has 16 eight-core workers, and 40 servers for three replicas on 24 GB disks.

## For comparison: 100 workers at 85d260c

Before release 0.2.0, the same rows and logistic job ran on 100 eight-core workers, one of them five times slower, with 64 servers and 100 readers. The import took 82 s, the cold job 37 s and 7 rounds,
a warm job after 16 new partitions 12 s plus 19 s and 3 rounds, the readers 1.9 s, and the audit 35 s. A round took 4.6 s, of which 2.4 s on the median worker. With 30 workers cut off, the job took 88 s.
Four two-core workers per machine were much slower, because each received the whole model. Neither layout has been run on the current engine.

## Method

`dualgap generate --schema criteo --format parquet --rows 4000000000 --features 50000000 --partitions 400 --shard I/16` on worker `I`, in four batches, because the files take 30 GB for each worker.
Each batch was imported with `--on-workers`, and deleted. The machines are those of [the raw logs](target-size.md#method), with three two-core coordinators. There were no readers and no injected faults.
Kernels were compiled for AVX2 without `PREFETCHW`, which a native installation has, and which makes this pass about 15% faster on the development machine. Single runs at 565b92d5.

## Results

| Job | Seconds | Rounds | A round: pass; encoding and push; tail | Result |
|---|---|---|---|---|
| The four imports | 206 | | | |
| Logistic, `l2*n = 40` | **163**, against an aim of 100 | 5 | 17 to 22; 3 to 6; 4 to 7 | Gap 4.3e-5, 36 GB sent. Not audited |
| Lasso on the clicks, `l1*n = 40` | Cancelled after 601 | 14 | 25; 3 to 4; 6 to 18 | **Not certified**: gap 6.1e-3 |
| Hinge, `l2*n = 40` | Cancelled after 195 | 3 | 57 to 75 | Not certified |
| Hinge without revisits | Stopped after 600 | 13 | 17, and 26 in all | **Not certified**: gap 5.3e-2. The servers' disks were full from about round 10 |

1. **16 workers hold the rows**, with 12 to 18 GB of anonymous memory, of which about 6 GB are rows that their disks' caches could not take.
2. **Revisits tripled a pass of hinge loss.** Their budget counts rows, but each of up to 16 decodes every tile that has a changed row. In process, with 1e6 rows on 16 workers, they saved 4 of 23 rounds at a click rate of 3%,
   and none of 32 at 20%. Large jobs now omit them (0bfc24a9).
3. **The lasso's model was ready long before its certificate.** The objective was 0.0137998 at version 9, and then rose by 2e-6. The gaps of rounds 9 to 14 were 12.4, 11.1, 9.8, 8.8, 7.3 and 6.1e-3, because the largest column sum scales all duals.
   That sum fell by about a fifth in each round, to 126, and must be under 47. At that rate it would certify near round 20.
4. **Sending the duals stalled the workers.** A request copied its blob once for each replica, with the GIL, into memory that the virtual machine had not used. Heartbeats paused for up to 8 s, and the leader stepped down twice.
   Large blobs are now sent without a copy (d6967b1c).
5. **40 servers were too few for four models.** The rows take 19 of their 24 GB, and every model keeps the duals of its last versions. Full servers refused writes, and rounds then took 80 to 100 s.

Wrong guesses: that every loss has the round time of logistic loss, and that the rows alone size the servers. This run took 138 core-hours.

## Question for a second run

[The solver's fixes](large-jobs.md) have only been tested in process. Do the lasso and hinge loss now certify with 4e9 rows? The cluster is the same, with 48 servers.

## Second run, at a7137dd7

**Both certified.** The kernels used `PREFETCHW`, and the machines were new ones. It took 120 core-hours. Neither version was audited, and logistic loss was not repeated.

| Job | Seconds | Rounds | Gaps of the last five rounds | Objective | Sent GB |
|---|---|---|---|---|---|
| Lasso | 536 | 12 | 1.2e-2, 8.5e-3, 4.7e-3, 1.3e-3, 1.6e-5 | 0.0137999 | 364 |
| Hinge | 671 | 19 | 1.2e-3, 1.2e-3, 1.5e-4, 1.1e-4, 2.8e-5 | 0.0593941 | 523 |

- Hinge loss is an easy target with 3% of clicks: the constant classifier's objective is 0.0594 too, so this shows the certificate's cost, and not a useful model.
- The lasso's first passes took 29 to 35 s, against 25 s in the first run. Whether the machines or the code caused that was not determined.
- Without any injected fault, most rounds had backup tasks for one or two owners. Several started after 2 s, for a forecast of about 45 s, which was then the length of the round. They add load and traffic, and that is not fixed.
