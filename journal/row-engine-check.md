# Independent check of the row engine

A model that had not written them checked `solver/local`, the packed arrays, the audit on them and their tests, against the proofs in `fixed_point.py` and `bounds.py`.
**It found no false bound and no inexact sum.** It read 2c28de24, and the changes up to 5d3c9e52. The baseline is a536513, the last commit with the earlier engine.

## Findings

| Finding | Cause | Result |
|---|---|---|
| `test_square_sums_follow_added_and_removed_blocks` failed in 1 of 13 runs with 3 threads, with a total that was 1.05% too small | Threads added to shared square sums without atomics. Usually they lost 3e-6 of the total, but a preempted thread can overwrite all additions to a feature since its load. The sums outlive jobs, and a lost subtraction lengthens steps | The additions are atomic. That scan takes about 380 core-ns per row instead of 320 (1.5M rows, 3.8M features, 3 threads, two alternating series of 8 on a loaded machine). A cold start does not run it. The test now checks every sum |
| One worker with 3,000 columns, each with entries of 1 and other values, takes 1.2 times the rounds (12 jobs) | An uncoded feature of that kind has two records, each of which acts as a worker. With a dictionary of all rows, two hinge jobs went from 98 and 47 rounds to 73 and 34, against the baseline's 52 and 32 | Left. With 2 or 5 workers the ratio is 1.00 to 1.02 for those columns |
| `test_hinge_loss_certifies_a_small_gap` needed 1,555 rounds at df82a518, with a limit of 1,500. The baseline needed 1,261 | The seed of the shuffle. With 12 other seeds, the baseline took 999 to 1,697 rounds and the new engine 1,016 to 1,654 | No fault of the engine |
| An audit shares the decoder and the scans with training, and does not compare `row_digests` | It is not built | Left. `tests/solver/test_mixed_blocks.py` and the other users of `oracles.py` compute from unpacked rows |

## Runs

The reference is `tests/solver/oracles.py`, in extended precision and Python integers, on rows that were never packed.

| Run | Size | Result |
|---|---|---|
| Up to three consecutive jobs on the same workers, with other rows, losses and penalties, and absent and slow workers. Random choices of up to 4 dictionaries, empty and foreign ones among them, ranked copies, streamed windows, both numberings, 2 to 2^18 private numbers, 1 or 3 threads, and every trait of `random_jobs.py`. Weights were scaled by 1e-25 to 1e22, and values by 1e-25 to 1e20 | 388 seeds: 4,390 bounds, 1,019 checks of all limbs, 1,004 audits | All hold |
| The same with interval factors and expired rows. A quarter had 280 numeric columns | 225 seeds: 2,494 bounds, 596 checks of all limbs, 576 audits | All hold. Two seeds raised `ValueError` because every positive row had expired, which planning refuses |
| One worker with 138M rows and 2.35 billion entries, in 300 copies of a block, and features up to 2^30 - 1, on 3 threads | Statistics and two passes | The binary dual limbs equal NumPy's. The primal bound exceeds NumPy's value by 4e-8 at most |
| A block of 2^20 rows, and a row of 2^22 entries, with ranked copies | Statistics, three passes and an audit | The same, by 8e-10 |
| Random jobs that the baseline certifies at a gap of 1e-4 | 142 | All certify, and neither engine's dual bound exceeds the other's primal value. The geometric mean of the ratio of rounds is 1.00 for logistic, 1.02 for squared and 1.04 for hinge loss. Single hinge jobs range from 0.5 to 1.9 |
| `benchmarks.hard_inputs` with seed 4242, logistic and squared loss, 1 to 16 workers | 150 cases | All certify, in 3,287 rounds against 3,305 |

## Portability

- With `NUMBA_CPU_NAME=generic`, three single-threaded jobs gave the same block bytes, duals, limbs, bounds and round counts as on Emerald Rapids, over up to 300 rounds.
- LLVM 22 emitted aarch64 code from the bitcode of all 178 kernels of those jobs. The only x86 intrinsic in it is an atomic subtraction, which the x86 backend had inserted and which was renamed. **Nothing ran on arm64.**
- `file_maps.py` was only read. Its constants and its layouts of `sigaction` and `siginfo_t` are those of Linux on both architectures.

## Tests

No limit in tests/solver or tests/rows was relaxed. Seven tests of old blocks moved to tests/migrations or tests/rows/test_packed_blocks.py. [feature-space.md](feature-space.md) and [row-pass.md](row-pass.md) name the other five deleted ones, whose scenarios are ported.
