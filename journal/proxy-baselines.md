# Baselines of the two one-machine proxies

## The problem

Work on the main job needs figures of release 0.3.0 (5937996) to compare with, and the cost of the correctness fixes since then (row identities,
hashing version 4, the type scan) was unknown. All runs used the benchmark of af21bf1 with `--product`, on an otherwise idle AMD EPYC virtual machine with
32 cores and 128 GiB on a shared host. The files were generated once beforehand, kernels were compiled, and there was no warm-up run.

## Faults without a control channel

The benchmark used to answer each supervisor's UDP report with `running`, `slow` or `preempted`, so a datagram could kill a node and delete its data.
Now a supervisor only sends. It selects stragglers from a seed and the wall clock, and derives the stage from `GET /v1/jobs`.
The preemption should count from the import's commit, but no route of the HTTP API shows a dataset. It counts from the job's `submitted_at`, which is later by the
expiry (0.4 s) and a command's start. Other costs: runs select different stragglers, a state changes up to 0.5 s late, and up to 19 supervisors poll twice a second.

## The miniature

Runs are in their order. Slashes separate import, expiry (not when cold), training, readers and the total. Suspensions and absences count transitions in `GET /v1/status`, of any role.

| Commit, run | Stage | Seconds | Core-seconds | Sent GB | Rounds | Peak GB, worker/server | Workers in rounds | Read p99, s | Refused reads | Suspensions | Absences |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 5937996, 1 | cold | 39.6/40.5/5.6/85.6 | 1064/768/136/1967 | 19.6/13.1/1.0/33.7 | 6 | 1.05/0.73 | 64 | 3.96 | 122 | 0 | 97 |
| 5937996, 1 | refresh | 1.9/0.4/14.0/2.8/19.0 | 10.4/1.2/277/75.1/363 | 0.2/0.0/4.8/0.8/5.9 | 3 | 1.15/0.74 | 64 | 0.66 | 0 | 0 | 0 |
| 5937996, 1 | refresh | 1.8/0.4/14.8/3.4/20.4 | 12.4/1.8/292/85.0/392 | 0.2/0.0/5.1/1.1/6.5 | 3 | 1.13/0.74 | 64 | 0.61 | 0 | 0 | 0 |
| 5937996, 1 | refresh | 3.3/0.5/15.9/2.5/22.1 | 15.1/1.4/300/61.9/378 | 0.2/0.0/4.8/0.8/5.9 | 4 | 1.22/0.74 | 64 | 0.49 | 0 | 0 | 0 |
| 5937996, 1 | undisturbed | 1.8/0.5/11.6/2.8/16.7 | 12.5/1.8/284/66.7/365 | 0.2/0.0/5.0/0.8/6.1 | 3 | 1.17/0.74 | 64 | 0.61 | 0 | 0 | 0 |
| 5937996, 1 | preemption | 2.1/0.4/21.4/2.5/26.3 | 15.0/1.0/349/64.3/429 | 0.2/0.0/6.4/1.0/7.7 | 3 | 1.20/0.74 | 51,48 | 0.46 | 0 | 29 | 16 |
| 5937996, 1 | audit | 11.0 | 271 | 2.5 | 0 | 1.52/0.74 | - | 0.16 | 0 | 0 | 0 |
| af21bf1, 1 | cold | 32.7/33.5/2.3/68.6 | 663/645/60.7/1369 | 19.3/10.1/0.8/30.2 | 8 | 1.18/0.78 | 64 | 3.60 | 0 | 0 | 1 |
| af21bf1, 1 | refresh | 2.6/0.4/15.0/2.9/20.9 | 11.7/1.0/286/80.1/379 | 0.2/0.0/5.7/1.5/7.5 | 3 | 1.16/0.78 | 64 | 2.34 | 0 | 0 | 0 |
| af21bf1, 1 | refresh | 1.4/0.4/14.6/3.7/20.2 | 7.2/1.4/288/72.7/369 | 0.2/0.0/5.2/1.3/6.7 | 3 | 1.13/0.78 | 64 | 0.69 | 0 | 0 | 0 |
| af21bf1, 1 | refresh | 1.4/0.5/15.0/2.4/19.4 | 6.9/1.4/291/64.3/363 | 0.2/0.0/5.8/1.0/7.0 | 3 | 1.15/0.78 | 64 | 0.85 | 0 | 0 | 0 |
| af21bf1, 1 | undisturbed | 1.5/0.5/11.3/3.2/16.6 | 7.8/1.8/275/63.7/349 | 0.2/0.0/5.1/0.9/6.1 | 3 | 1.18/0.78 | 64 | 1.11 | 0 | 0 | 0 |
| af21bf1, 1 | preemption | 1.6/0.4/22.0/2.4/26.3 | 8.3/1.2/375/63.6/448 | 0.2/0.0/10.4/0.9/11.5 | 3 | 1.21/0.78 | 53,48 | 0.44 | 0 | 32 | 16 |
| af21bf1, 1 | audit | 11.0 | 269 | 3.2 | 0 | 1.61/0.78 | - | 0.37 | 0 | 0 | 0 |
| 5937996, 2 | cold | 28.6/30.8/2.8/62.2 | 656/653/73.0/1383 | 18.5/11.8/0.9/31.2 | 7 | 0.99/0.79 | 64 | 2.90 | 36 | 0 | 0 |
| 5937996, 2 | refresh | 1.8/0.4/14.6/3.0/19.7 | 9.5/1.1/283/69.7/363 | 0.2/0.0/4.8/1.0/6.0 | 3 | 1.15/0.79 | 64 | 0.52 | 0 | 0 | 0 |
| 5937996, 2 | refresh | 3.9/0.4/14.7/3.0/22.1 | 13.3/1.1/278/67.7/360 | 0.2/0.0/5.2/1.1/6.5 | 3 | 1.19/0.79 | 64 | 1.07 | 0 | 0 | 0 |
| 5937996, 2 | refresh | 1.9/0.5/15.0/3.3/20.7 | 11.3/1.3/287/74.6/374 | 0.2/0.0/5.2/1.1/6.6 | 3 | 1.21/0.79 | 64 | 0.78 | 0 | 0 | 0 |
| 5937996, 2 | undisturbed | 1.8/0.5/10.8/3.0/16.1 | 10.7/1.1/265/67.5/345 | 0.2/0.0/4.8/0.8/5.9 | 3 | 1.15/0.79 | 64 | 0.60 | 0 | 0 | 0 |
| 5937996, 2 | preemption | 2.0/0.4/18.1/3.1/23.6 | 13.8/1.0/337/63.0/415 | 0.2/0.0/7.3/0.9/8.4 | 3 | 1.22/0.79 | 55,48 | 0.48 | 0 | 31 | 16 |
| 5937996, 2 | audit | 10.6 | 252 | 2.6 | 0 | 1.57/0.79 | - | 0.14 | 0 | 0 | 0 |
| af21bf1, 2 | cold | 24.4/34.0/2.5/60.9 | 621/649/63.3/1333 | 19.4/9.2/0.9/29.5 | 7 | 1.06/0.67 | 62 | 2.48 | 22 | 0 | 0 |
| af21bf1, 2 | refresh | 2.3/0.4/14.0/2.6/19.3 | 10.2/1.2/271/66.7/349 | 0.2/0.0/5.1/1.0/6.3 | 3 | 1.20/0.67 | 64 | 0.53 | 0 | 0 | 0 |
| af21bf1, 2 | refresh | 1.4/0.4/14.8/2.2/18.9 | 7.3/1.1/267/57.1/333 | 0.2/0.0/4.9/0.8/5.9 | 3 | 1.32/0.67 | 64 | 0.70 | 0 | 0 | 0 |
| af21bf1, 2 | refresh | 1.5/0.3/14.8/2.4/19.0 | 9.4/1.0/279/64.1/354 | 0.2/0.0/5.0/0.9/6.2 | 3 | 1.21/0.67 | 64 | 0.45 | 0 | 0 | 0 |
| af21bf1, 2 | undisturbed | 1.4/0.4/11.0/2.5/15.3 | 6.7/1.5/264/63.5/336 | 0.2/0.0/4.9/0.8/5.9 | 3 | 1.25/0.67 | 64 | 0.68 | 0 | 0 | 0 |
| af21bf1, 2 | preemption | 1.6/0.3/18.8/2.6/23.4 | 8.4/0.9/351/64.8/425 | 0.2/0.0/7.4/0.9/8.5 | 3 | 1.20/0.67 | 52,48 | 0.37 | 0 | 31 | 16 |
| af21bf1, 2 | audit | 10.3 | 254 | 2.6 | 0 | 1.58/0.67 | - | 0.12 | 0 | 0 | 0 |
| 5937996, 3 | cold | 38.3/36.4/2.5/77.3 | 782/743/65.8/1591 | 20.9/11.7/0.9/33.5 | 7 | 1.00/0.85 | 64,63 | 2.87 | 113 | 0 | 18 |
| 5937996, 3 | refresh | 2.3/0.4/15.2/2.6/20.5 | 12.9/1.3/287/66.9/368 | 0.2/0.0/4.8/1.0/6.1 | 3 | 1.23/0.85 | 63 | 0.60 | 0 | 0 | 0 |
| 5937996, 3 | refresh | 3.0/0.4/16.5/3.2/23.0 | 12.6/1.0/310/71.1/395 | 0.2/0.0/5.7/0.9/6.9 | 3 | 1.22/0.85 | 63 | 0.61 | 0 | 0 | 0 |
| 5937996, 3 | refresh | 2.0/0.4/16.0/2.8/21.3 | 12.8/1.2/302/65.2/381 | 0.2/0.0/4.9/0.9/6.1 | 3 | 1.23/0.85 | 63 | 0.68 | 0 | 0 | 0 |
| 5937996, 3 | undisturbed | 1.8/0.5/11.8/3.0/17.1 | 11.7/1.5/282/64.0/359 | 0.2/0.0/4.8/0.9/5.9 | 3 | 1.20/0.85 | 63 | 0.49 | 0 | 0 | 0 |
| 5937996, 3 | preemption | 1.8/0.4/20.4/2.4/25.0 | 11.6/1.3/341/61.2/416 | 0.2/0.0/7.4/0.8/8.4 | 3 | 1.32/0.85 | 51,48 | 0.60 | 0 | 31 | 16 |
| 5937996, 3 | audit | 10.0 | 250 | 2.5 | 0 | 1.49/0.85 | - | 0.25 | 0 | 0 | 0 |
| af21bf1, 3 | cold | 35.3/40.8/2.7/78.7 | 662/880/72.2/1615 | 19.0/12.7/1.0/32.8 | 8 | 1.07/0.67 | 64 | 3.06 | 41 | 0 | 16 |
| af21bf1, 3 | refresh | 7.4/1.0/16.0/2.8/27.2 | 21.6/2.2/327/75.9/426 | 0.2/0.0/5.2/1.1/6.6 | 3 | 1.15/0.67 | 64 | 2.06 | 115 | 0 | 0 |
| af21bf1, 3 | refresh | 1.4/0.4/14.9/2.5/19.2 | 7.0/1.1/299/64.0/371 | 0.2/0.0/4.8/0.9/5.9 | 3 | 1.26/0.67 | 64 | 1.05 | 0 | 0 | 0 |
| af21bf1, 3 | refresh | 2.6/0.5/15.1/2.6/20.8 | 11.5/1.4/309/68.4/390 | 0.2/0.0/5.0/0.9/6.1 | 3 | 1.19/0.67 | 64 | 1.12 | 0 | 0 | 0 |
| af21bf1, 3 | undisturbed | 1.5/0.4/13.0/2.5/17.4 | 9.3/1.4/316/65.7/393 | 0.2/0.0/4.8/0.9/6.0 | 3 | 1.30/0.67 | 64 | 1.26 | 0 | 0 | 0 |
| af21bf1, 3 | preemption | 1.6/0.5/22.5/2.4/27.0 | 9.6/1.7/399/63.4/473 | 0.2/0.0/7.2/0.8/8.3 | 3 | 1.28/0.67 | 53,48 | 1.02 | 0 | 19 | 16 |
| af21bf1, 3 | audit | 11.1 | 273 | 2.7 | 0 | 1.57/0.67 | - | 0.35 | 0 | 0 | 0 |

- The fixes have no cost in wall time that three runs resolve. The preempted job is the exception to watch: its median of 22.0 s is above 0.3.0's range of 18.1 to 21.4,
  and it used 351 to 399 core-seconds against 337 to 349. Cold jobs took 7 to 8 rounds against 6 to 7, and the largest worker 1.06 to 1.18 GB against 0.99 to 1.05.
- The slowest refresh uses 19 to 28% of the core-seconds of the cold start. The aim is 12%.
- In the second refresh of each run, the rounds' `pass` times add up to 1.5 to 2.0 s of a 15 s job, and `decode` to 1.6 to 2.6 s. Stragglers cost 3 to 4 s.
- In the cold stage of both commits, nodes that nobody killed were reported absent, and reads were refused (which includes the poller's timeout of 5 s).
  About 190 processes share 32 cores and one disk, so this may not occur on separate machines. The cause was not examined. The host delayed the first run most.
- In the third run of 0.3.0, one worker was missing from the cold job's last round and from all of the next four jobs, including the one without stragglers.
  The benchmark saw 64 live workers before each. One cold job of af21bf1 ran on 62 workers, and its next job on 64. With three workers, both commits lost one during the cold job.
- Killing 16 workers caused 19 to 32 suspensions, so surviving workers were suspended too, or the same ones twice.
- Every audit passed, no version went backward, and no node logged a traceback.

## One worker's load

`worker --features 268435456` on 5937996. Three complete runs were planned, at an estimated 12 minutes each. That was wrong: the cold stage alone takes 9 to 12 minutes,
and a complete run would take about 13 to 18. The first run was stopped after 850 s and the second after 664 s. There was no third, and none of af21bf1.

| Run | Stage | Seconds | Core-seconds | On the worker | Sent GB | Rounds | Worker's peak GB | Server's peak GB |
|---|---|---|---|---|---|---|---|---|
| 1 | cold | 380/330/3.5/714 | 2315/1862/18/4195 | 2214/1314/0.1/3528 | 20.7/7.4/0.2/28.3 | 5 | 36.1/50.8/50.3 | 10.0 |
| 1 | refresh, stopped | 15.2/0.3/over 109 | 36/0.5/654 | 32/0.1/337 | 0.2/0/4.3 | | 51.2 | 14.4 |
| 2 | cold | 387/143/2.3/531 | 2266/881/9/3156 | 2196/542/0.1/2738 | 20.7/6.4/0.2/27.2 | 5 | 35.9/41.7/41.6 | 10.0 |
| 2 | refresh | 13.4/0.3/68.4/2.3/84.4 | 29/0.4/421/9/459 | 27/0.1/220/0.1/247 | 0.2/0/4.2/0.2/4.6 | 2 | 42.9 | 14.2 |
| 2 | refresh, stopped | 13.1/0.3/over 17 | 28/0.5/122 | 26/0.2/39 | 0.2/0/1.6 | | 44.5 | 14.2 |

- The import dominates: 16.8 core-microseconds per row on the worker, ten times the roofline, and 5.7 of 8 cores busy. The miniature's import costs 10 to 16 in all roles.
  A refresh's import uses only two cores for 13 s.
- The worker needs 42 to 51 GB with a quarter of the target's features, where the target's machines have 32 GB. The reader peaked at 4.5 GB.
- Run 1 had one suspension and five absences in the cold stage, without any injected fault. Its rounds ended at 188, 228, 260, 291 and 322 s, and those of run 2 at 32, 62, 86, 111 and 136 s.
  A reload of the rows would explain the late first round and the 9 GB more, but the logs were not kept.
- The rounds of run 2 add up to: `workers` 69 s (`pass` 39, `decode` 17, `encode` 7, `push` 5), `step` 39, `sum` 14 and `fsync` 12. Two servers do the work of the target's 128.

## The miniature at 1c7a353

One refresh instead of three, and a busier host, which delayed the first two runs most. Run 1 of 5937996 failed: its import exited with status 4 after 57 s, with 465 refused reads.

| Commit, run | Cold import/job/read, s | Refresh | Undisturbed | Preemption | Audit | Rounds | Core-seconds | Cold: refused reads, absences | Preemption: suspensions |
|---|---|---|---|---|---|---|---|---|---|
| 1c7a353, 1 | 41.9/45.4/13.5 | 4.3/22.7/10.7 | 2.2/20.3/9.0 | 2.8/30.7/7.9 | 18.8 | 6/3/3/3 | 1797/561/509/680/396 | 207, 0 | 16 |
| 5937996, 2 | 40.9/41.9/4.2 | 2.3/18.6/2.9 | 3.1/15.3/4.1 | 4.5/31.8/2.8 | 12.6 | 7/3/3/3 | 1742/418/448/638/294 | 86, 12 | 26 |
| 1c7a353, 2 | 37.2/50.1/8.7 | 2.8/21.6/8.8 | 2.5/12.7/7.7 | 2.2/33.5/7.9 | 16.7 | 7/3/2/4 | 2039/645/489/833/393 | 87, 0 | 32 |
| 5937996, 3 | 43.5/42.5/3.2 | 3.4/18.0/3.4 | 2.2/17.1/4.1 | 2.7/28.9/3.6 | 15.3 | 6/3/3/3 | 1890/453/493/649/362 | 95, 35 | 27 |
| 1c7a353, 3 | 37.8/31.8/8.8 | 2.1/15.9/6.2 | 2.2/11.8/5.9 | 1.4/20.8/5.9 | 11.2 | 6/3/3/3 | 1638/496/445/589/259 | 38, 5 | 16 |

The read phase regressed: 151 to 253 core-seconds against 65 to 85, for the same bytes. It was not profiled. Every audit passed, and no node logged a traceback.

## The miniature at cce960e

The first series with the row engine, backup tasks and event time. Both sides ran the benchmark of cce960e with `--stages cold,refresh,preemption`, alternately, on an otherwise idle machine as above.
The `smoke` preset had compiled each side's kernels. Slashes separate import, expiry (only in a refresh of 0.3.0), training, readers and the total. Every preemption fell within its job.

| Commit, run | Stage | Seconds | Core-seconds | Sent GB | Rounds | Peak GB, worker/server | Read p99, s | Refused reads | Suspensions | Absences |
|---|---|---|---|---|---|---|---|---|---|---|
| 5937996, 1 | cold | 44.0/31.4/5.6/81.0 | 1097/658/133/1887 | 19.7/9.0/1.1/29.8 | 7 | 1.15/0.75 | 2.97 | 15 | 0 | 5 |
| 5937996, 1 | refresh | 2.0/0.5/15.6/3.2/21.3 | 12/2/312/87/411 | 0.2/0.0/5.3/0.9/6.5 | 3 | 1.14/0.75 | 0.58 | 0 | 0 | 0 |
| 5937996, 1 | preemption | 2.0/0.5/27.7/2.7/32.9 | 10/2/511/66/589 | 0.2/0.0/11.0/0.9/12.1 | 4 | 1.18/0.75 | 0.49 | 0 | 32 | 16 |
| cce960e, 1 | cold | 19.8/30.1/3.5/53.4 | 372/632/96/1100 | 15.2/8.0/2.4/26.2 | 6 | 0.87/0.59 | 2.47 | 0 | 0 | 0 |
| cce960e, 1 | refresh | 1.4/18.2/2.8/22.4 | 6/376/72/454 | 0.3/4.8/0.9/5.9 | 3 | 0.93/0.59 | 1.36 | 0 | 0 | 0 |
| cce960e, 1 | preemption | 1.4/25.6/3.3/30.3 | 6/619/79/705 | 0.1/8.4/1.7/10.2 | 3 | 0.96/0.59 | 1.50 | 0 | 0 | 16 |
| 5937996, 2 | cold | 27.6/30.5/2.8/60.9 | 687/648/69/1404 | 17.6/11.5/0.8/30.0 | 6 | 0.97/0.69 | 4.04 | 0 | 0 | 1 |
| 5937996, 2 | refresh | 2.0/0.5/14.3/2.5/19.3 | 12/2/283/64/360 | 0.2/0.0/4.7/0.9/5.9 | 3 | 1.10/0.69 | 0.67 | 0 | 0 | 0 |
| 5937996, 2 | preemption | 2.3/0.6/29.3/2.6/34.8 | 14/2/521/66/603 | 0.2/0.0/9.0/0.9/10.2 | 4 | 1.16/0.69 | 0.49 | 0 | 17 | 16 |
| cce960e, 2 | cold | 24.4/32.8/3.6/60.7 | 405/745/102/1251 | 15.4/9.0/2.7/27.4 | 6 | 0.85/0.62 | 1.44 | 32 | 0 | 4 |
| cce960e, 2 | refresh | 2.7/20.0/2.8/25.5 | 12/433/73/518 | 0.2/4.8/0.9/5.9 | 3 | 0.93/0.62 | 1.54 | 0 | 0 | 0 |
| cce960e, 2 | preemption | 1.1/35.9/3.1/40.0 | 5/824/75/904 | 0.1/8.6/1.5/10.2 | 3 | 0.94/0.62 | 1.39 | 0 | 0 | 16 |
| 5937996, 3 | cold | 37.8/33.1/2.6/73.5 | 747/659/65/1472 | 18.7/11.2/0.9/30.8 | 7 | 0.98/0.84 | 5.55 | 174 | 0 | 16 |
| 5937996, 3 | refresh | 2.0/0.5/15.8/2.5/20.8 | 11/2/300/66/379 | 0.2/0.0/5.3/1.0/6.5 | 3 | 1.11/0.84 | 1.13 | 0 | 0 | 0 |
| 5937996, 3 | preemption | 2.2/0.5/25.0/2.5/30.1 | 12/1/450/62/525 | 0.2/0.0/9.2/0.8/10.3 | 5 | 1.18/0.84 | 0.54 | 0 | 16 | 16 |
| cce960e, 3 | cold | 20.4/27.6/3.3/51.4 | 366/628/93/1087 | 15.2/7.9/1.6/26.2 | 6 | 0.88/0.62 | 1.84 | 0 | 0 | 0 |
| cce960e, 3 | refresh | 1.4/18.6/2.9/22.9 | 7/404/71/482 | 0.2/4.8/0.9/6.0 | 3 | 0.94/0.62 | 1.79 | 0 | 0 | 0 |
| cce960e, 3 | preemption | 1.3/32.8/2.7/36.8 | 6/698/67/770 | 0.1/7.9/1.5/9.6 | 3 | 0.93/0.62 | 1.87 | 0 | 0 | 16 |

The cold start is 1.4 times as fast, nearly all through its import. **A refresh's training takes a third more core-seconds than in 0.3.0, with the same rounds**, and with preemption 37% more, in fewer rounds.
In the cold job, the median worker's statistics took 2.2 to 2.5 s against 1.4 to 1.5, and its pass in round 3 took 1.0 to 1.1 s against 0.8 to 0.9. The refreshes were not profiled.
The stages `undisturbed` and `audit` did not run.

## The miniature at c248369f

The same method and columns, on a new machine of that size that ran nothing else. Both sides ran the benchmark of c248369f. Every preemption fell within its job, every job certified, and no node logged a traceback.
0.3.0 has no extra labels or attributes, so only c248369f stored the second label and the market's values. In the first run the virtual cores waited 36 s for the host, and in the others under 5.

| Commit, run | Stage | Seconds | Core-seconds | Sent GB | Rounds | Peak GB, worker/server | Read p99, s | Refused reads | Suspensions | Absences |
|---|---|---|---|---|---|---|---|---|---|---|
| 5937996, 1 | cold | 43.5/37.3/4.7/85.5 | 1086/735/123/1944 | 20.9/11.5/0.9/33.3 | 6 | 1.08/0.65 | 3.65 | 131 | 0 | 84 |
| 5937996, 1 | refresh | 2.1/0.4/16.9/3.5/22.9 | 15/1/298/95/410 | 0.2/0.0/5.2/1.0/6.4 | 3 | 1.19/0.65 | 0.94 | 0 | 0 | 0 |
| 5937996, 1 | preemption | 1.8/0.5/22.6/2.5/27.5 | 9/2/390/68/469 | 0.1/0.1/8.0/1.1/9.5 | 3 | 1.19/0.65 | 0.38 | 0 | 32 | 16 |
| c248369f, 1 | cold | 19.4/21.4/4.3/45.1 | 374/491/121/985 | 15.4/5.7/2.4/24.1 | 6 | 0.80/0.69 | 4.21 | 9 | 0 | 0 |
| c248369f, 1 | refresh | 1.4/6.8/3.8/12.1 | 6/142/99/246 | 0.1/1.2/0.9/2.2 | 2 | 0.96/0.69 | 1.23 | 0 | 0 | 0 |
| c248369f, 1 | preemption | 1.0/9.6/3.9/14.5 | 4/184/104/292 | 0.1/2.4/1.8/4.4 | 2 | 0.99/0.69 | 2.08 | 0 | 0 | 16 |
| 5937996, 2 | cold | 30.9/31.1/3.0/65.1 | 773/649/72/1493 | 20.5/11.3/0.8/32.7 | 7 | 0.99/0.84 | 4.07 | 27 | 0 | 16 |
| 5937996, 2 | refresh | 1.8/0.4/14.0/2.5/18.7 | 10/1/278/61/351 | 0.2/0.0/4.8/0.8/5.9 | 3 | 1.11/0.84 | 0.72 | 0 | 0 | 0 |
| 5937996, 2 | preemption | 2.9/0.4/21.5/2.4/27.3 | 12/1/385/58/457 | 0.2/0.0/8.8/0.7/9.8 | 3 | 1.10/0.84 | 0.84 | 0 | 24 | 16 |
| c248369f, 2 | cold | 21.9/21.6/5.0/48.5 | 378/480/118/975 | 16.4/5.1/3.0/24.5 | 6 | 0.81/0.67 | 1.68 | 29 | 0 | 19 |
| c248369f, 2 | refresh | 2.2/7.6/3.8/13.6 | 6/148/96/250 | 0.2/1.4/0.9/2.5 | 2 | 0.95/0.67 | 1.76 | 0 | 0 | 0 |
| c248369f, 2 | preemption | 1.2/8.6/4.0/13.8 | 6/184/108/297 | 0.1/2.5/1.3/4.5 | 2 | 1.00/0.67 | 2.02 | 34 | 0 | 16 |
| 5937996, 3 | cold | 27.9/28.5/2.6/59.0 | 683/616/65/1364 | 17.8/11.1/0.7/29.7 | 6 | 0.97/0.78 | 3.22 | 39 | 0 | 1 |
| 5937996, 3 | refresh | 1.9/0.4/14.7/2.6/19.5 | 10/1/293/62/366 | 0.1/0.1/4.8/0.8/5.9 | 4 | 1.13/0.78 | 0.71 | 0 | 0 | 0 |
| 5937996, 3 | preemption | 1.9/0.4/22.7/2.6/27.6 | 11/1/378/64/454 | 0.2/0.0/8.1/0.9/9.3 | 3 | 1.15/0.78 | 0.43 | 0 | 31 | 16 |
| c248369f, 3 | cold | 20.1/19.8/4.2/44.0 | 359/470/116/945 | 15.6/5.1/2.1/23.6 | 6 | 0.81/0.72 | 3.19 | 0 | 0 | 0 |
| c248369f, 3 | refresh | 3.3/7.7/4.1/15.0 | 8/154/104/267 | 0.2/1.5/1.3/3.2 | 2 | 0.95/0.72 | 1.10 | 0 | 0 | 0 |
| c248369f, 3 | preemption | 1.0/8.7/4.1/13.8 | 4/185/106/296 | 0.1/2.5/1.7/4.5 | 2 | 1.01/0.72 | 1.56 | 0 | 0 | 16 |

By the medians, the cold start and a refresh are 1.4 times as fast as in 0.3.0, and a preempted refresh twice as fast. The worst run of c248369f beats the best of 0.3.0 in each stage. A refresh takes 26% of the cold start's core-seconds, or 18% without the readers.

**Two things are worse.** The readers take 3.8 s instead of 2.6 after a refresh, and 99 core-seconds instead of 62. The miniature's model has just under 2^23 weights, so it gets neither the kernels, nor changes, nor [a download during the pass](model-delivery.md#downloading-during-the-pass);
that is the probable cause, and it was not profiled. The 99th percentile of a version read in the refreshes is 1.1 to 2.1 s instead of 0.4 to 0.9, and one preemption refused 34 reads. Its cause was not found.

## Against the first working version

76ed1a2 cannot run the miniature, so both trained from the same hashed files, with the commands of [performance.md](../docs/performance.md#proxies-of-the-target-size): 1.6e7 rows, 1e6 features and 32 workers. The machine ran nothing else,
but its host was busy, which cost 76ed1a2 more: the last column is the time for which the virtual cores waited. Runs are in their order, and the first pair is the warm-up. Core-seconds are the host's.

| Commit | Whole command, s | Import | Training | Rounds | Gap | Sent GB | Core-seconds | Waited, core-s |
|---|---|---|---|---|---|---|---|---|
| 76ed1a2, warm-up | 49.0 | 16.8 | 19.0 | 21 | 9.7e-5 | 2.13 | 347 | 98 |
| c248369f, warm-up | 17.0 | 6.7 | 9.4 | 5 | 9.98e-5 | 0.62 | 176 | 81 |
| 76ed1a2 | 38.8 | 17.7 | 17.5 | 20 | 9.0e-5 | 2.22 | 308 | 126 |
| c248369f | 11.3 | 4.5 | 6.1 | 6 | 5.2e-5 | 0.47 | 136 | 21 |
| 76ed1a2 | 46.8 | 20.5 | 23.0 | 22 | 9.4e-5 | 2.50 | 364 | 206 |
| c248369f | 11.7 | 5.3 | 5.5 | 6 | 5.2e-5 | 0.51 | 139 | 45 |
| 76ed1a2 | 34.3 | 19.2 | 11.5 | 20 | 9.7e-5 | 1.98 | 237 | 74 |
| c248369f | 9.8 | 5.0 | 4.0 | 6 | 5.2e-5 | 0.27 | 127 | 16 |

The medians differ by a factor of 3.4, and the worst run of c248369f from the best of 76ed1a2 by 2.9. The bounds of all eight runs overlap.
