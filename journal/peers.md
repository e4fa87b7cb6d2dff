# One machine, against peers

docs/performance.md has the third series, at `9683b59` on seed 5081:

| Target | Result |
|---|---|
| Certified 4x sooner than any peer is certifiable | **Missed by a first job**: 3.3x (1.36 s against 4.52 s). Met by a repeated job, whose rows are in memory like a peer's: 4.5x (1.00 s), and 3.7x to 4.7x in the nine single pairs |
| No later than any peer is within 1e-4 | Met: 1.36 s against 1.66 s, and in each of the nine pairs |
| File to model 2x faster | Met from text (5.2x against an uncertified model). From Parquet 2.03x against a certifiable one, **within the noise** (2.06, 2.18 and 2.02 in the pairs), and **1.2x** against an uncertified one |
| Pass at 5 ns per nonzero | Met: 4.1 ns, and at most 4.8 with the objective sums, which now overlap the push |
| Empty rounds; 30,000 rows | Met: 0.11 s and 0.26 s; 1.25 s (a9a 1.21 s) |

Most of the gain is the solver's opening: 7 passes instead of 12, of which the last only evaluates. The
first load and the import take about as long as in the second series, despite the changes in
pipeline.md. There are now 160 blocks per worker instead of 64, and the machine is another instance.

Each peer's effort was searched again on the new seed. LIBLINEAR's first effort overshoots (errors of 3e-5
to 6e-5), because the next smaller one gave 1.4e-4. Spark and Vowpal Wabbit alternated with `d0bfa85`, where
one of six first jobs took 7 rounds. One repeated job on a single worker took 8. Budgets that interrupt a
pass on a suddenly slower core are the likely cause, which was not confirmed. The baseline (76ed1a2) refuses
`train --dataset`, so it has no repeated job, and `measure` fails there after printing the first one.

The second series was at `03f5e43` (pipeline.md has the changes):

| Target | Result |
|---|---|
| Certified 4x sooner than any peer is certifiable | **Missed**: 2.3x against the fused L-BFGS, 2.7x against SciPy's. Met against the others |
| No later than any peer is within 1e-4 | **Missed**: 2.0 s against 1.4 s and 1.7 s |
| File to model 2x faster | Met from text (4.4x against an uncertified model). **Missed** from Parquet: 3.8 s against 3.1 s uncertified and 6.4 s certifiable |
| Read p99 of 50 ms; training slowed by under 5% | 36 to 39 ms; **6% and 8%**. A run at `a16f64f` had -1% and 1% |

dualgap's clock now stops when the model file exists, as the peers' always did. Its exit adds 0.1 s.
Machines of the same kind differed by up to 30%, for dualgap and the peers alike.

The rest of this file is about the first series: dualgap and L-BFGS at `39c0243`, the other peers in an earlier
series that alternated with dualgap at `50ef860` (2.37 s against 2.42 s later). All are from an idle
virtual machine. Its host is shared, and the same pass took 70 to 130 ms, so changes below about 10%
of the training time are visible only in their own phase.

| Target | Result |
|---|---|
| Certified 4x sooner than any peer is certifiable | **Missed**: 2.9x against SciPy L-BFGS, 2.0x with a fused kernel. Met against Snap ML (6.8x), Spark (7.0x), LIBLINEAR (9.3x) |
| No later than any peer is within 1e-4 | **Missed**: 2.4 s against 2.1 s and 1.5 s for L-BFGS. Met against the others |
| File to model 2x faster | Met from text (2.8x), mostly because the peers' parser is slow. **Missed** from Parquet: 5.7 s against 3.2 s uncertified and 6.6 s certifiable |
| 30,000 rows in 3 s | Met: 2.1 s (baseline 2.9 s) |
| Pass at 5 ns per nonzero | Met with 1 worker (4.7 ns for the whole round); 4.4 to 6.5 ns with 8 at once |
| Empty round: 0.3 s on 400, 1 s on 1,000 | Met: 0.12 s and 0.28 s, with no change needed |

## Making the peers strong

- The first measurements that we were given had L-BFGS at 38 and 135 evaluations, on other data.
  Here it starts from the constant model and uses that model's Hessian diagonal. Evaluations to
  "within" / "certifiable", by the exponent of the diagonal and for histories of 10 and 30:

  | Exponent | History 10 | History 30 |
  |---|---|---|
  | 1 | 18 / 58 | 18 / 63 |
  | 0.85 | 14 / 67 | 14 / 55 |
  | 0.75 | 14 / 58 | 14 / 44 |
  | 0.6 | 22 / 77 | 19 / 46 |

  Its gap oscillates, and the first crossing depends on rounding (52 iterations with another
  split of the rows). A fixed iteration count would be unfair, so it stops at that crossing.
- The plan was to give everyone a penalized constant column and no intercept. But all peers except
  Snap ML can leave an intercept unpenalized, and that is our default. On the way, `--no-intercept`
  took 28 to 32 rounds, which was reported and now takes 10 (2.3 to 2.7 s).
- Peers get dualgap's repair of the duals for the intercept, without its second-order cost.
- Single runs on a loaded machine that were not better: Snap ML on shuffled rows, on 1 thread
  (16 epochs, 30 s), on 4 threads (1.0e-4 after 16 epochs and 23 CPU s: about the wall time of 8),
  and its primal solver (6.5e-4 after 48 epochs); LIBLINEAR `-s 7` (126 s, single-threaded);
  Vowpal Wabbit without the online pass (6.8e-3 after 32 passes). Vowpal Wabbit got the least
  tuning: one of its passes takes twice as long as our job. Spark had no native BLAS, and its
  second fit ran on a warm JVM.
- Snap ML's own text loader read 98 MB/s, but takes one file and one thread. scikit-learn's read
  13 MB/s in each of 8 processes, so they tie. LIBLINEAR's C program is not in its PyPI package.

## What each change gained alone

Medians of six runs. Rows 1, 3 and 5 compare the same two commits, each in the phase that it affects.

| Change | Before | After |
|---|---|---|
| Read batches of 2 MB per server instead of 64 MB, so that decoding overlaps the transfer | loading 525 ms (490-568) | 461 ms (412-597): the ranges overlap |
| Two servers for 8 local workers instead of one | loading 461 ms | 304 ms (289-343) |
| No rebalancing for an imbalance below half a rebuild | 6 of 6 runs moved blocks; round 170 ms (159-188) | 0 of 6; 159 ms (155-171) |
| Release a parser before its file's last two fsyncs | import 2.23 s (2.17-2.39) | 2.02 s (1.79-2.12) |
| Parse the LIBSVM value `1` directly | import 2.38 s (2.20-2.46) | 2.23 s: the ranges overlap. Kernel alone, best times: 12.3 to 7.6 ns per entry |

The rebalancing rule at first made the job *slower*: 19 rounds in every run, against 9 to 19.
Accidental block moves reset the local momentum, and had hidden a plateau of the dual bound in
rounds 9 to 14. Fixes in the solver then gave 12 and finally 10 rounds, the largest gain of all.

## What did not help

- Pinning each worker to a core, or using every second core: the slowest worker still ends about
  30 ms after the median. The likely cause is the host's other tenants, not the guest's scheduler.
- Prefetching feature records at 50,000 features: 164 ms per round against 157 ms.
- Huge pages for the heap (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`): 60 to 80 ms less loading, 3% of
  the job. Not adopted, because its memory cost with 1,000 processes was not measured.
- Not tried after measuring: merging the three fsyncs of a commit (4 ms in all), and a faster block
  format (zstd is 77 ms per worker, once).

## What remains

Start-up and exit are 1.3 s of the 5.8 s, mostly imports of Numba and aiohttp. The import takes 2 s
for 1.1 s of parsing and encoding per core. The last pass only needs to evaluate, but also solves.
With 400 workers the servers and the leader spend about 60% of their profile in socket writes.
TLS costs the 8 servers of a new 400-worker cluster 20 CPU seconds, probably mostly in handshakes
(5 ms each in transport.md). Workers could open those connections before their first job.
