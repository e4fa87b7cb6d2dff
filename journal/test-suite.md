# The duration of `make test`

The limit is 10 minutes on 8 cores in a fresh clone. It took 14.7 on a loaded machine.

All figures are single runs on at most 4 cores of a 32-core virtual machine with a load average of
30 to 40. CPU time per test came from sampling the process tree every 0.4 s. No run on 8 cores is
recorded here.

| Fresh clone, after the changes | 4 cores | 2 cores |
|---|---|---|
| Installation, kernels and lint | 73 s | about 90 s |
| Tests outside `tests/faults` | 325 s | 735 s |
| `tests/faults` | 576 s | 1,249 s, with a kernel compilation |

## Wrong guess: the fault tests mostly wait

They keep 3.6 of 4 cores busy. An otherwise idle cluster with the 100 readers (250 reads per second)
uses 1.3 cores: etcd 0.62, coordinators 0.41, the recorder 0.17 and servers 0.10. That cost accrues per
second of wall time, so a test that is slowed down also uses more CPU time. Three tests took 243 s
and 232 s of CPU time on one core, but 88 s and 154 s on two. Adding processes therefore lengthens the
suite. The fault tests now run in a second pytest session with one process per two cores.

## Each change

| Change | Before | After |
|---|---|---|
| `pip --no-compile`; then bytecode, kernels, development tools and lint in parallel | 159 s (sum of the steps) | 73 s |
| Bytecode for `src`, which `PYTHONDONTWRITEBYTECODE` had prevented: loading a node's code | 1.87 s | 1.38 s |
| One BLAS thread: CPU time of `test_centering.py` | 71 s | 18 s |
| The storage fake no longer polls per paused delivery: CPU time of five tests | 98 s | 1 s |
| `GOMAXPROCS=1`: etcd under the readers, on 4 cores | 0.62 cores | 0.55 cores |
| `gc.freeze()` after collection: CPU time of the 150 simulator seeds | 77 s | 61 s and 69 s |

Not measured alone: compiling the generator's and the LIBSVM parser's kernels at installation,
uvloop in the recorder, and `os.listdir` in place of `pathlib` in the proxy.

## Rejected

- `GOGC=400` for etcd: 0.64 cores against 0.62.
- Running the in-process tests under `nice` beside the fault tests. Not tried: only a tenth of the
  CPU time is idle then, and on a loaded machine they could starve until their timeout.
- A minimum interval between quorum reads would batch more reads, but adds to the read latency. Not tried.

## What remains

The largest CPU times outside the fault tests are the scikit-learn checks (170 s, in the rounds of
tiny jobs) and the seed searches of `test_safeguards.py` (120 to 155 s). A simulation of work stealing
with the measured durations and 10 processes ends about 35 s after the ideal schedule.

## Bugs

- The test of `load_kernels` asserted nothing. Its replacement found that a server loaded or compiled
  `measure_shared_movement` during a round.
- Sharing `wait_until` broke every fault test for eight minutes, because the change was pushed after
  only the other tests had run: a positional timeout collided with the keyword that `partial` had bound.

## The etcd fixture

etcd stores its members' addresses, and the store id derives from them, so the fixture needs fixed
ports. A bound socket serializes its tests across processes. Without the preallocated zeros of the
logs it has 740 kB. etcd's data and the marks restore each other, so one test opens it without each.

## On 8 cores

`.ci/run` in a fresh clone of 56134b0, with the other 24 cores busy, took 9 min 22 s in one run: about 70 s to install
and lint, 177 s for 1,911 tests, and 314 s for the 84 fault tests. etcd and Chromium were already installed.

## After merging the work of 9c1aceed to 6c60e467

Each change had passed the tests of its own package. Together they failed 19 of 7,058 tests, in a run at a load average of 100 to 190 on 32 cores.

| Failure | Cause |
|---|---|
| A test required that 1,000 correlated columns diverge | The Newton step solves them. Trying 2,000 found that it overshot there: 39 rounds had become over 120 ([newton-step.md](newton-step.md)) |
| Two fault tests saw no version in 180 s | The endless job's penalty had fallen to `0.001/n`, so CoCoA+ published its second version in round 198 instead of 63. Those jobs have `0.01/n` again |
| The round series of a cancelled job | One change had adapted the metric, and another its test |
| A mutation was never caught | Its wrapper lacked a new argument, so all 500 seeds failed with a `TypeError` instead of a false gap |
| An election reported an error | The test lost its messages, and half of those reset their call. It now delays them |
| An empty SQLite server was admitted | The test had stopped the new cluster before that server became a witness |
| A discarded solver stayed in memory | A task's progress callback referred to it |
| The lasso on prices, and logistic L1 with overlapping sentinels, did not certify | `surplus_decrease = 0.67` took the lasso's `rho_scale` to 1e-8 before any repair, and it diverged. Of 9 seeds, 8 certified at 9c1aceed (97 to 233 rounds), and 4 with 0.67. With 0.2 all do (22 to 41), which jobs with large values now use. A higher `bias` or `movement_weight` gave 7 and 6 |

Wrong guess: that small rounds had become slower. 150 rounds on 7 workers took 6.1 and 6.7 s before, and 6.0 and 6.9 s after.

## A unit tier, and support modules

Test modules imported each other in 106 places. A script moved each imported definition, with those that it uses, to a support module; the number of tests stayed 7,136.
`tests/test_layout.py` allows one exception: the mutation tests, which rerun other modules' tests with a safeguard removed.

The packages without a cluster have 3,200 tests that take about 1,800 s in total. Convergence on hard inputs is nearly half of that, so those modules and six other tests are marked `slow`.
Selecting by a marker alone was rejected, because each process needs 11 s to collect the whole suite.
The remaining 2,515 tests took 65 s and 770 core-seconds with 20 processes, on 24 cores at a load average of 17 to 31. At a load of 56 to 127, later runs took 126 s with 24 processes
and 197 s with 8. No run had 32 idle cores, on which those core-seconds would take about 30 s.
