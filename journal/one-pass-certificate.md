# A certificate from one pass

This builds section 5 of [exchange-formats.md](exchange-formats.md#a-certificate-from-one-pass). [docs/algorithm.md](../docs/algorithm.md#a-certificate-from-one-pass) has the proofs.

## Problem

A refresh took the statistics, a pass and an evaluation, and usually a second evaluation after its calibration. A pass evaluates `w1` and writes `alpha2`,
but only `alpha1` was compared with `w1`, and that gap is 3 to 25 times the target.

## What differs from the design

| Design | Built | Why |
|---|---|---|
| Probes at `d = 2^-8` | Each fraction is that of a repair of the mean dual by `sqrt(gap * curvature)` | A chord loses `s * d * curvature`. With a fixed `d` that exceeds any target below about 1e-6. The same rule serves squared loss |
| `t * sum` for the second repair | A fourth probe with L1 | `t * sum` loses `(1 - t)` times the whole dual sum, where the true loss is only about `(1 - t)` times the penalty |
| Probes in every pass | In a warm start's first three, and below four times the target | They are six more sums per row in a pass. In 18 cold jobs of the round table, 16 had such an estimate before their last pass |
| A worker scans all its new duals | The pass sums them before and after each visit. An interrupted one reports the change | A slow worker has no time for its unvisited rows |
| A late worker evaluates its unvisited rows | Not built | That takes 70% of the time of finishing the pass |
| `exp(abs(e)) * e^2 / 2` | `exp(abs(e)) - 1 - abs(e)` | The integral of the same inequality, with a smaller excess |
| A Newton step with `f = 1.5` | `f = 2` | See below |
| The commit also publishes the base with its own gap | It publishes one version | The simulator found numbers that no root ever had, with a retention of one version |

A pass whose base is certified by its own duals is still discarded, as in 22 of the 336 refreshes below. If a warm start's first pass has a gap below 1.3 times the target, an evaluation of `w2` follows instead of a pass.

## The Newton step

Exchanges of a warm start after a window step, summed over 9 seeds of 4 logistic L2 cases of the round table (200,000 rows, 20 workers). The last column is the gap of the logs in
peak hours (2^17 features, 20 workers, one of them slow; 3 seeds of 4 hours), relative to `f = 1.5`.

| Variant | Exchanges | Jobs with more than before | Gap on the logs |
|---|---|---|---|
| Before | 143 | | |
| Probes and calibration only | 124 | 0 | No hour certifies ([exchange-measurements.md](exchange-measurements.md#the-certificate)) |
| `f = 1.5` | 133 | 5 | 1 |
| `f = 1.5`, from `v` after the intercept's repair | 126 | 2 | 0.96 to 1.00 |
| The same, with a step of the intercept | 125 | 1 | 0.96 to 1.00 |
| **`f = 2`** | 125 | 1 | 1.01 to 1.02, in two hours |
| `f = 3` | 119 | 0 | 1.17 to 1.29 |

I expected the overshoot of the columns' common mode to dominate on the logs, and removing it gains almost nothing there. Of a gap of 8.1e-5, 3.0e-5 is `P(w1) - P*` and 5.1e-5 is `P* - D(alpha2)`.
The first pass's settings are near their optimum: `hessian_fraction = 0` gains 2% to 7%, a first gain of 0.7 another 4% to 6% (but it costs warm jobs with a counter column up to 3 rounds), and other values of `warm_rho`, the curvature factor and the weights' grid nothing.

## The miniature hides the frequent columns

At the target size, `|v - L2*w|` was 290,000 after a refresh's statistics. That is a column term of 1.1, and a certificate needs a norm below 2,000. An hour's drift grows with `n`, and that tolerance with `sqrt(n)`,
so the miniature has to remove a factor of 2, and the target one of 150. I injected such a drift into 8e6 rows with 3,343 features, on 8 workers:

| | Column term | Largest `abs(v)` | Gap |
|---|---|---|---|
| After the statistics | 1.5e-2 | 1,288 | |
| A pass with `hessian_fraction = 0.04` | 1.8e-5 | 36 | 3.5e-5 |
| A pass with `hessian_fraction = 0` | 6.4e-7 | 15 | 1.9e-5 |
| The same, with one worker absent | 2.3e-4 | 163 | 2.6e-4 |

A pass leaves `rho_j` times the weight's change, which is harmless at every size only if `rho_j` grows like `sqrt(H_j)`. **An absent fraction `a` of the rows leaves `a^2` of the column term.**
At the target, 5% leave 2.6e-3, however well others evaluate those rows. So one pass suffices there only if every row takes its step, on its owner or in a backup task.

Two other remedies were not built. Giving the whole slope of the 700 most frequent columns to one fast worker would cost an estimated 1e-5, and fail whenever that worker is late.
Extrapolating the pass's change by `a / (1 - a)` would leave the duals' limits.

## Results

| Run | Result |
|---|---|
| `benchmarks.refresh_series`: 336 hours on a cluster of 4 workers, 2^17 features, 1.0e6 rows | All kept their sums and weights, and took one pass. The largest gap of a pass's duals was 5.4e-5. The 15 audits matched |
| `benchmarks.refreshes`: 2^17 features, 20 workers, another one slow in each pass | Of 308 hours, 302 took one pass, and 6 two. All kept their sums |
| The same with 2^20 features and 64 workers, 3 of them slow, in 4 peak hours of another seed | **1 of 4** took one pass, and the others two |
| Those hours without slow workers, and with the first `hessian_fraction` of `choose_first_fraction` | **2 of 4**. In the others, `w2` had 9.1e-5 and 9.3e-5 with its own duals, so an evaluation suffices |
| Random jobs of all losses and traits with absent and slow workers, against extended precision | 98 seeds beyond the tests' 36, with 1,854 bounds from probes: none was false |

**One pass does not suffice in every peak hour.** The first of those two misses has 1.15e-4. A step of the intercept with `f = 1.5` from the repaired `v` gives 1.10e-4,
damping the frequent columns 1.21e-4 to 1.30e-4, and `f = 3` gives 1.29e-4. The gap grows with the number of workers: the cluster of 4 has about half of that of 20.

`benchmarks.retrain worker` at an eighth of its size (1.6e7 rows, 2^27 features, 8 cores; one run). Core-seconds with the import:

| | Cold, 4 passes | Three refreshes | Fraction | Target |
|---|---|---|---|---|
| The worker | 139 | 19.7, 21.7, 20.1 | 14% to 16% | 12% |
| All processes | 205 | 47, 50, 48 | 23% to 24% | 12% |

**That misses the target.** The cold job has lost its evaluation too, and the refresh's pass alone is over a tenth of it. The second row overstates the servers, which here have a quarter of the features for a 64th of the rows.

## The sequence on the leader

A refresh is now the submission, the loads, two attempts, two steps and two commits. The second commit also publishes the version and ends the job. In the run above, a commit took 0.02 to 0.08 s, and the leader's waits for the loads 0.4 to 0.8 s.

| Option | Why not |
|---|---|
| Evaluating omitted rows during the step | Built, and it passed the simulator. It needs workers to keep a pass's updates across an evaluation. It hides about 4 s at the target, but only in a pass that cannot certify there |
| Starting the pass before the statistics' commit | Workers already pull and apply the model while the shards are stored, which takes about as long. It would also end the promise that no worker uses an uncommitted model |
| Publishing before the shards of `M2` are stored | The version's dual bound would have no durable duals' sums for an audit or a warm start |
