# Monitoring and the read path

## Reads with 100 readers

`python benchmarks/readers.py` repeats the whole measurement (by default with 16 workers and 4M rows).
**All numbers here come from a shared 32-core machine at a load average of 25 to 60**, with the readers,
3 coordinators, 3 servers and 3 etcd members on it. They must be repeated on a quiet machine.

One run of `--workers 1 --rows 1000000 --repeats 4 --seconds 8`; p50 / p99 of a version read in ms:

| Situation | Poll interval 1 s (`ModelReader`'s default) | 0.1 s |
|---|---|---|
| Idle | 7 / 18 | 17 / 50 |
| During training | 10 / 28 | 26 / 130 |
| Leader killed during training | | 23 / 105; 63 failed attempts were repeated at another coordinator |
| Leader paused, reads at the followers only | | 21 / 67 |
| All download a 0.4 MB model back to back | | 35 / 146; a download 86 / 335 |
| The same with 40 MB (two runs with `--cluster`) | 14 / 72 and 12 / 81; downloads total 1.15 and 0.96 GB/s | |
| Training seconds (2.48, 2.70, 2.49, 3.58 without readers) | 2.64, 3.22, 2.82, 3.33: median +17% | 3.89, 4.26, 4.54, 4.55: +70% |

No read was refused or unanswered. The target of 50 ms is met at 1 s and missed at 0.1 s. The target of 5%
slowdown is **not demonstrated**: at 1 s the ranges overlap, and at 0.1 s it is clearly missed on this machine.
An earlier run with 2 workers and everything pinned to 3 of the busy cores was worse: p99 during training of
108 and 247 ms, slowdowns of +100% and +221%, and 22 to 26 rounds instead of 19 to 20.

## Where the CPU goes

The expected waste was in HTTP and JSON. It is in the quorum read, which goes through etcd's log so that a paused
member cannot answer it. At 100 reads/s hardly any reads share one, and each costs about 10 ms of CPU in all.
Medians of 3 alternating runs of 3 s on an idle cluster:

| Variant | 100 reads/s: cores of etcd, coordinators | p50 / p99 | 1,000 reads/s: cores | p50 / p99 |
|---|---|---|---|---|
| Current | 0.87, 0.31 | 8 / 37 | 1.31, 0.81 | 15 / 105 |
| A: at most one batch per 20 ms and coordinator | 0.84, 0.33 | 8 / 27 | 0.91, 0.62 | 47 / 124 |
| A with `GOMAXPROCS=1` for etcd | 0.59, 0.30 | 8 / 48 | 0.64, 0.56 | 52 / 155 |
| B: skip etcd if two holders still have the last record read | 0.21, 0.21 | 3 / 27 | 0.18, 0.49 | 7 / 122 |

- A (commit 7c924d4) was removed. It gains nothing at the default poll interval, where reads reach a coordinator
  30 ms apart, and triples the median at the higher rate. Pinned to 3 busy cores it saved no CPU at all.
- B was a three-line prototype at the top of `RootRegister._read_marked_pointer`, and is not in the product. No pointer
  is returned before a majority has marked it, so B should be linearizable while the holders keep their state. But the marks
  become the only safeguard: two holders restored from old disks could confirm an old record although etcd has a newer one.
  A safe version must return to etcd whenever a holder has restarted, and needs simulator runs. Reads would also
  succeed without an etcd quorum, which the design and the tests now exclude.

## Metrics and dashboard

- Gauges are computed at each scrape from `GetStatus` and the root. Rounds contain no instrumentation, followers report
  the same values as the leader, and a failover resets nothing. The cost: rounds between scrapes are not sampled.
- `job` is Prometheus's own label and job ids are unbounded, so job series are labelled by model. The limit of 200
  keeps the oldest models: keeping the most recently trained would drop exactly the stale model that should alert.
- Importing `prometheus_client` takes 16 ms. A scrape with one model has 8 kB.
- The page sends the digest of each section that it has, and fetches rounds with `after_round`. It fetches the last round
  again, because a round's gap and commit time arrive with the next commit.
- Screenshots showed negative bar widths in a very narrow viewport and units wrapped away from their numbers. They also
  showed that blocks keep moving on overloaded cores: in 7 of 15 rounds without a fault, the median `load` was 54 to 147 ms,
  against a pass of 17 to 49 ms.
- `POST /v1/jobs` did not handle deeply nested JSON (`RecursionError`) or integers beyond 64 bits, which msgpack cannot
  encode. Both were found by reading, and are now 400.

## The health line

The page had only a banner for a missing leader or quorum. With its only server dead, an idle cluster has both, because the
coordinator has cached the root, so the page stayed green.

- The coordinator computes the causes from the snapshot that the metrics use. The page adds only "does not answer".
- The job used to come from `GET /v1/jobs/{id}`, which needs a leader and could hold a poll for 10 s. It is now part of the
  one state request and is read from the committed state.
- A stall is measured from the last commit of any job, so a job that resumes after a higher priority does not look stalled.
- Slow workers are marked, but do not degrade the health: the main job always has some.
- Replacing changed table rows lost focus, selections and clicks. Nodes are now patched in place and matched by key, and
  jobs are ordered by submission, because moving a node also loses its focus.
- The first screenshots of an outage began with a blob digest and repeated it. Causes are now ordered from nodes to effects.
