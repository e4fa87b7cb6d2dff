# Performance of release 0.1.0

The measurements of the previous solver and scheduler, as its manual gave them. Some of their commands no longer exist.

## One machine

The job has 4,000,000 generated click rows with 40 nonzeros each, 50,000 features and 400
time-ordered partitions. It uses the logistic loss, `l2 = 10/n`, an unpenalized intercept and a
target gap of 1e-4. Every round is committed with fsync, on SQLite with one replica.

The machine is an otherwise idle 32-core AMD EPYC virtual machine on a shared host, with
Python 3.11. Times are seconds, as the median and range of three to nine alternating runs at commit
`9683b59`, on a seed that no constant was chosen on. Files are in the page cache, and kernels and bytecode
are compiled. Rows marked *separate* are from another series on the same data and kind of machine.

### Against other solvers

All solvers run on the same 8 cores. A peer's rows are in its memory before its training time starts.
dualgap's **first job** includes moving them from servers to workers. Its **repeated job** also starts
from the constant model, but the workers [still hold the rows](../docs/storage.md).

| Solver | Within 1e-4 of the optimum | Gap of 1e-4 | Effort for each |
|---|---|---|---|
| **dualgap**, 8 workers, first job | | **1.36** (1.15-1.46) | 6 rounds |
| **dualgap**, repeated job | | **1.00** (0.90-1.06) | 6 rounds |
| dualgap at the `baseline` tag, first job | | 7.8 (7.2-8.8) | 27 rounds |
| Preconditioned L-BFGS, custom Numba gradient | 1.66 (1.44-1.79) | 4.5 (3.3-4.9) | 15 iterations; about 44 |
| Preconditioned L-BFGS, SciPy 1.17 in 8 threads | 2.2 (1.9-2.5) | 5.5 (4.8-6.4) | the same |
| Snap ML 1.17, dual solver | 4.7 (4.2-5.1) | 22.3 (21.1-23.0) | 25 epochs; 128 |
| Multicore LIBLINEAR 2.50, `-s 0` | 9.6 (7.7-11.0) | 28.6 (19.1-35.6) | `-e 0.011`; `-e 0.00024` |
| Spark MLlib 4.3, local mode, *separate* | 12.7 (12.2-13.3) | 16.3 (15.6-17.1) | 12 iterations; 40 |
| Vowpal Wabbit 9.11, `--bfgs`, one run, *separate* | not reached: 1.1e-2 at 130 s | not reached | 1 + 20 passes |

From the start of the process until the model file exists. Peers have two medians, one for each
target above. dualgap exits 0.1 s later, after it has removed its cluster.

| Solver | LIBSVM text, 1.3 GB | Parquet, 0.4 GB |
|---|---|---|
| **dualgap** | **3.0** (2.8-3.3) | **3.0** (2.9-3.3) |
| dualgap at the `baseline` tag | 15.9 (15.4-17.5) | 16.8 (16.7-18.2) |
| L-BFGS, Numba gradient | 16.0; 18.9 | 3.5; 6.5 |
| L-BFGS, SciPy | 15.7; 19.3 | 3.6; 6.2 |
| Snap ML | 18.6; not run | 6.7; 24.4 |
| LIBLINEAR | 25.6; not run | 12.6; 31.2 |
| Spark MLlib, *separate* | 32.9; 36.3 | not run |

dualgap certifies 3.3 times sooner than the faster L-BFGS in a first job, 4.5 times in a repeated job,
and 2.0 times from Parquet. Its first job certifies 12 to 21 times sooner than Spark, Snap ML and
LIBLINEAR. If no certificate is needed, L-BFGS takes only 1.2 times as long as that job.

How the comparison works:

- One SciPy function recomputes every objective in float64. The optimum is known to within 1e-6.
- A peer's gap is computed from its weights, at the duals that they imply. A search finds each
  peer's effort beforehand, so no peer pays for a stopping rule. Snap ML's gap of 1.12e-4 counts as
  reached. Spark's second effort was searched in steps of 8 iterations.
- Column 0 is constant. Every solver has an unpenalized intercept except Snap ML, which cannot. It
  penalizes the weight of column 0 instead, which costs it 6e-6.
- L-BFGS starts from the best constant model. Its preconditioner and history were tuned on another seed
  of this job. The schedule of dualgap's first rounds was also tuned on this generator.
- L-BFGS, Snap ML and LIBLINEAR read text with scikit-learn in 8 processes (13 to 18 s) and Parquet
  with pyarrow in 8 threads (about 2 s). The Parquet column shows what a faster parser would give.

```sh
job="--rows 4000000 --features 50000 --partitions 400 --seed 5081"
dualgap generate data/libsvm $job --format libsvm --index-base 1
dualgap generate data/parquet $job --format parquet
python -m venv peers && peers/bin/pip install -r benchmarks/peers/requirements.txt
compare="taskset -c 8-15 peers/bin/python -m benchmarks.peers"
$compare calibrate data snapml     # optional: finds a peer's two efforts
$compare measure data lbfgs-fused=15,1000 lbfgs=15,1000 snapml=25,128 spark=12,40 \
    liblinear=13,24 vowpal-wabbit=20 > results.jsonl
$compare report results.jsonl
```

### Where the time goes

Of the 3.0 s from Parquet, the import takes 1.6 s (1.5 s from text), during which the cluster also
starts. Parsing keeps all cores busy, and half of it is pyarrow's reader. A file of 30,000 rows takes
1.25 s (1.22-1.29) in all. Training consists of these phases:

| Phase | Count | Milliseconds each | Limited by |
|---|---|---|---|
| Fetch and decode 240 MB of blocks, build the local matrices | 1 | 400 (347-428); repeated job 11 (8-11) | Page faults, copies and zstd |
| Sum the columns, and commit | 1 | 125 (109-136) | One pass over the entries |
| Pull and decode the model | 5 | 3 | |
| Pass of the median worker, 20M nonzeros | 5 | 83 (57-89) | The core: 4.1 ns per nonzero, or 4.8 with the next row |
| Sum the objective while the update is encoded, pushed and synced | 5 | 14 | A logarithm per row, and one fsync |
| Wait for the slowest worker | 5 | 33 (13-37) | Probably virtual cores of unequal speed |
| Sum, step and sync the shards | 5 | 7 | One fsync |
| Commit | 5 | 3 | Two fsyncs in sequence |
| Plan the job, evaluate the last version, commit its certificate | 1 | About 125, by subtraction | One pass that only reads |

    taskset -c 8-15 python -m benchmarks.main_job data/libsvm --workers 8 [--tls]

### Worker count and TLS

The same job on all 32 cores, except for the rows with 8 workers. Hundreds of workers on one machine
only share its cores, so those rows show rounds and overhead, not a speedup.

| Workers | Rounds | First job | Repeated job | Median round | Sent in the first job |
|---|---|---|---|---|---|
| 1 | 6, once 8 | 4.8 (4.6-5.2) | 3.8 (3.8-4.5) | 0.57 | 251 MB |
| 8 | 6 | 1.35 (1.18-1.44) | 0.94 (0.89-1.03) | 0.14 | 264 MB |
| 8, mutual TLS | 6 | 1.45 (1.40-1.53) | 1.00 (0.96-1.06) | 0.14 | 264 MB |
| 400 | 12 | 4.2 (4.2-4.3) | 2.9 (2.8-3.1) | 0.22 | 622 MB |
| 400, mutual TLS | 12 | 5.5 (5.1-5.5) | 3.5 (3.4-3.6) | 0.25 | 617 MB |
| 1,000 | 13 | 9.4 (8.5-9.4) | 6.7 (6.0-7.0) | 0.44 | 987 MB |

With 400 workers, all nodes together peak at 7.4 GB of proportional set size (`--memory`, one run).
TLS adds 8% to the first job of 8 workers, and 31% to that of 400. Nodes open their TLS
connections before the first job, so those 400 also take 3.6 s to start instead of 2.2 s.

With almost no data (64 rows per worker, 1,000 features, 8 servers), the median of 30 rounds is 0.11 s
on 400 workers and 0.26 s on 1,000. The slowest rounds took 0.14 and 0.36 s.

    python -m benchmarks.round_overhead --workers 1000

### Readers

These figures are from one run with etcd, on 8 cores of a busy machine: one for the 100 readers, three for
workers, and four for the other nodes. Job times are the median and range of 11 alternating jobs.

| Situation | Each polls every | p99 of a version read, ms | Job, s |
|---|---|---|---|
| Training without readers | | | 7.7 (6.1-8.8) |
| Training | 1 s, the default | 18 | 7.4 (6.7-8.4) |
| Training | 0.1 s | 40 | 8.3 (6.2-8.8) |
| Idle | 1 s; 0.1 s | 16; 28 | |
| All readers download weights, on their one core | 0.1 s | 138 | |
| The leader is killed; paused | 0.1 s | 32; 36 | |

Polling every 0.1 s slows the median job by 8%. etcd, coordinators and servers then use 3.2 cores, against
1.7 at the default. With only two cores for them, and earlier code, a job of 2 s was 67% and 19% slower.

    taskset -c 24-31 python -m benchmarks.readers --workers 3 --worker-cores 3 \
        --rows 6000000 --features 75000 --seconds 5 --repeats 11

### Stragglers

Each worker has a fixed quarter of a core (half with 8 workers), and the pass is over half of a round. There are 80 rows per
feature. A ratio divides the median time by that of undisturbed jobs, which alternate with the others. Rows are in memory,
except in a first job. **Bold ratios miss the target.**

| Workers, rows | Commit, seed | Jobs | Undisturbed seconds | 1% are 5x slower | Another 5% in each round | 30% paused from round 5 |
|---|---|---|---|---|---|---|
| Target | | | | 1.15 | 1.4 | 2 |
| 100, 40M | `4f837ee`, 8401 | 3 | 9.9 (9.6-12.3) | 1.09 (1.08-1.31) | 1.32 (1.19-1.55) | 1.49 |
| 100, 40M | `2047baa`, 8301 | 3 | 10.4 (10.3-10.8) | **1.155** (1.15-1.36) | **1.55** (1.31-1.57) | not run |
| 100, 40M, first job | `2047baa`, 8301 | 3 | 13.2 (12.5-15.7) | 1.01 (two jobs) | 1.30 (1.22-1.31) | not run |
| 32, 8M | `2047baa`, 11 | 6 | 3.7 (3.4-4.2) | **1.28** (1.16-1.34) | **1.60** (1.46-2.34) | 1.88 |
| 20, 10M | `2047baa`, 8302 | 6 | 3.3 (2.8-5.2) | 1.10 (0.99-1.39) | **1.51** (1.28-2.26) | 1.52 |
| 20, 10M, first job | `2047baa`, 8302 | 3 | 4.0 (3.9-4.9) | 1.11 (0.98-1.11) | **1.56** (1.17-1.78) | not run |
| 8, 8M | `2047baa`, 11 | 6 | 4.2 (3.9-4.4) | **1.40** (1.29-1.64) | **1.67** (1.61-1.79) | **2.01** |

- Shares are rounded up to whole workers. One slow worker of 8 is 12.5%, and three paused ones are 37.5%.
- The margins on 100 workers are smaller than the host's noise. The maxima of the first row all come from one noisy run.
- The host was noisy in the runs at `2047baa`, and those on 8 and 32 workers shared the machine with other programs. Noise
  raised the undisturbed time on 20 workers: against its faster jobs, one slow worker costs about **1.2**.
- Rotating stragglers cost a second sweep and more passes: 12 to 17 rounds against 11 on 100 workers,
  and 7 to 10 against 6 on the smaller clusters. One slow worker costs about a round, in which its blocks move.
- The last column has three jobs on 20 and 100 workers. Virtual cores share physical ones, so the remaining workers probably
  run faster when 30% are paused.
- On 400 workers and separate machines, the first two ratios were **1.24** and **1.51** at `56134b0`, which has no revised budgets
  and no backup evaluation. That run uses `python -m benchmarks.stragglers`, and has not been repeated.

Simpler policies, on 100 workers at `2047baa`, each against its own undisturbed time:

| Scenario | Target | dualgap | Waiting for every worker | Fixed deadline |
|---|---|---|---|---|
| 1% of workers 5x slower | 1.15 | **1.155** | 2.8 | 2.3 |
| Another 5% slower in each round | 1.4 | **1.55** | 3.1 | 3.2 |
| Partition sizes 10x apart, against equal ones | 1.2 | 0.79 | 0.91 | 0.86 |
| 30% paused from round 5 on | 2 | 1.49 at `4f837ee` | would never finish | 1.1 |

Both other policies have one job per scenario, and three for the sizes. The fixed deadline still reassigns the blocks of absent
workers. Workers get equal shares of blocks under every policy, so sizes cost nothing; the data with equal partitions takes 13 rounds.

```sh
dualgap generate data --rows 40000000 --features 500000 --partitions 400 --seed 8301 [--size-ratio 1]
python -m benchmarks.stragglers.local data --workers 100 --worker-cores 25 --servers 6 [--policy wait|fixed]
```

The benchmark needs `CAP_SYS_NICE`. `--no-preload --repeats 1 --scenarios slow` times a first job. The smaller clusters use
`--worker-cores` 8, 5 and 4, with 3, 4 and 3 servers.

## Many machines

These runs use AMD EPYC virtual machines with 4 GiB per core, etcd, three replicas and no TLS.
Processor speeds differ by up to 2x, and traffic passes through tunnels that use the machines' cores.
Each worker generates one of 400 time-ordered partitions, with 40 nonzeros per row:

    dualgap generate IMPORT_DIRECTORY/rows --rows N --features D --partitions 400 --only INDEX
    dualgap import rows --on-workers --dataset clicks
    dualgap train --dataset clicks --l2 10/n --json

| Job | Workers | Two-core servers | Import | Training | Rounds | Gap | Commit |
|---|---|---|---|---|---|---|---|
| 3.99e9 x 5e7 | 399 with two cores | 90 | 152 s | **245 s** | 15 | 5.6e-5 | before `020b6eb` |
| 4e8 x 5e6 | 400 on 100 machines | 50 | 22 s | **22 s** | 12 | 5.2e-5 | `56134b0` |
| The same, repeated twice | | | | 14 s, 13 s | 12 | 5.2e-5 | `56134b0` |
| The same, warm start with 16 partitions replaced | | | 8 s | 10 s | 4 | 5.8e-5 | `56134b0` |
| 4e8 x 5e6, rows cached on disk | 1,000 on 175 machines | 50 | 23 s | 31 s | 12 | 9.5e-5 | before `9967ddd` |

Each time is one run, on data that no constant was chosen on. Workers have one core each, except in
the first row. Training includes the first load of the rows: 33 s in the first row, and 7 s in the second.

- The full job ran once, with slower kernels, and without one partition whose machine failed to start. Its
  model was not audited. Its phases and the sizing table below come from that run.
- 1,000 workers took 30 rounds and 64 s on blocks that had been imported for 400. Import again after
  adding many workers.
- With 1,000 simulated workers and 200,000 blocks on one machine, killing the leader pauses a job for
  5.2 to 6.9 s (three runs of `python -m benchmarks.leader_load --workers 1000 --blocks 200000 --rounds 7`).

On 4e8 rows and 400 workers, before `9967ddd`, elastic net (`l1*n = l2*n = 10`) took 15 s and 9 rounds, lasso
(`l1*n = 20`) 24 s and 15, and hinge 51 s and 35. With 3% positives, these are easier than the
problems of the [round table](../docs/convergence.md). `dualgap audit` of a logistic model matched. It reads
all rows on the client, which took 6.5 minutes on four cores.

### A round of the full job

Rounds 3 to 12 took 8.4 to 10.5 s. The median worker is done after 4.5 s, and the round then waits
for the slowest. `dualgap job show ID --json` reports these phases.

| Phase | Measured, s | Roofline, s |
|---|---|---|
| Pull the model | 0.6-0.8 | 0.05: 60 MB per server at 10 Gbit/s |
| Decode it | 0.3-0.4 | |
| Pass over 4e8 nonzeros, and encode the update | 2.9-3.4 (7-8 ns per nonzero) | 2 at 5 ns |
| Encode duals, push, sync | 0.2 | 0.08 |
| Wait for the slowest worker | 3.4-4.9 | 0 |
| Sum and step | 0.1-0.2 | |
| Sync the shards | 0.5-0.9 | |
| Commit | 0.1 | |

At `56134b0`, one such worker's pass and update took 6.4 ns per nonzero (5.2-10.4) on a busy machine
(`python -m benchmarks.kernel`).

The full job's rounds sent 15 to 20 GB each, replicas included, against 80 GB for one dense float32 vector per
worker. That is 1.2 to 1.6 bytes per touched feature for the model, 1.0 to 1.1 for updates, and 0.3
to 0.6 bytes per row for duals. The first model after an assignment takes 6.5 bytes per feature.
Training sent 0.79 TB with the first load, and the import 1.24 TB. No server received more than 1.1
times the mean, and no worker more than 1.3 times.

Over the whole 4e8 job, first round included, the model takes 1.9 bytes per touched feature and round,
and updates 1.3. The warm start has fewer rounds to share its first model, and takes 3.0 and 2.0.

### Lost workers

With 120 of 400 workers cut off by the network in round 6, under 100 readers, a job on 384 of those partitions
took 22 s (before `9967ddd`). Their blocks were reloaded within 5.8 s (1.7 deadlines). The promise checker,
without the rows, found no violation in that run or in one with 1% slow workers.

### Sizing

| Resource | Observed on one node of the full job | Provide |
|---|---|---|
| Worker memory | 4.4 GB peak for 10M rows | 20 bytes per nonzero, which allows for losing 30% of the workers |
| Worker disk | | 8 bytes per nonzero, for the cache |
| Server memory | 0.9 GB peak for 560,000 features | 1 GB plus 400 bytes per feature of its shard |
| Server disk | 14 GB | 12 bytes per nonzero over all servers, for each retained dataset |
| Coordinator memory | 0.4 GB | 1 GB |
