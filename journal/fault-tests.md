# Black-box fault tests

The author of `tests/faults/` wrote none of the product. It read the HTTP handlers, the records and the leader's
loop to learn field and message names, so the tests are independent but not blind. The list of promises came from
the design, the interface and the user docs, and is `docs/promises.md`, which also has the measured times.

## Bugs

No run produced a wrong answer or lost acknowledged data. The simulator, which started earlier, found more
(`simulator.md`). All three bugs below are fixed.

| | Bug | How it was found | Fix |
|---|---|---|---|
| 1 | `status` reported 0 under-replicated blobs from a scan that predated a server's restart with an empty disk. The documented rolling replacement went on while the new server held 0 bytes, for two of three servers. Only a scan that happened to run in between saved the data | The first version of the replacement test had to watch the wire for a new scan, which no operator can do. A script then followed the manual | The counts are null from a server change until the next scan. The tests now rely on `status` alone |
| 2 | With all servers' disks full, the leader evicted every worker in a loop: 165 attempts and 3,280 evictions in 15 s | Logs of the first run on separate machines | No eviction for a full disk, and backoff. Second run: 19 attempts in 10 s, no such eviction |
| 3 | Workers cut off from only the servers were reloaded after up to 3.4 deadlines, because they missed different deadlines | Measured by the simulator and listed there as a limit. Reported as a violation of promise 5. The samples on real processes (1.1 and 1.2 s) did not hit it | Eviction after half a deadline in a transfer |

Also seen: the stored shard state changed during development without a new format version, and a newer server
answered 500 (`msgspec.ValidationError`) instead of a format error. That matters only after a release.
If no server has a free byte, not even its reserve, garbage collection stops too. A reader that disconnects during a
download makes the server log a traceback.

## Decisions

- **No search over orders.** A version number only increases, so a history is linearizable if no read returns less
  than any response that ended before it started. That is one sort. A read of an uncommitted version is caught by
  comparing its manifest with the job's final round history.
- **One proxy per node, not per link.** A node advertises one address, so the proxy finds the sender from the
  socket's inode and the nodes' descriptors. Clients bypass the coordinators' proxies, so that readers keep querying
  a deposed leader.
- **Faults start at a message**, not at a time: the proxy matches a request's name. Each test requires its pattern
  to match. The late swap is released only after the deletion of its root has passed the proxy, and the test
  requires etcd's reply to it.
- **One audit per job**: `v` accumulates, so an update that was lost or applied twice in any round shows at the end.
- **Bounds.** A reassignment fails only if a status sample that started after two deadlines still shows unloaded
  blocks. The deadline is the largest one of the rounds that overlap the fault. All other waits are 180 s.

## Mistakes in the tests

- The first disk test required file sizes after 20 jobs to be within 1.25 times those after 10. It failed with
  17.7 MB against a limit of 6.2 MB, with 5.2 MB live: on 20,000 rows, each server's open 4 MiB pack dominates. The
  replacement bounds the live bytes, and the files against them. The lead reviewed it.
- The reference optimum for L1 on 600,000 rows was 0.1400 where the dual bound was 0.1139: L-BFGS-B reported
  convergence after 9 iterations. That cannot cause a false alarm, but it made the check weak. It showed because the
  report prints `optimum_minus_best_dual`. With smaller variable scales the value is 0.1140.
- In the first run on separate machines, the replacement server received newer code than the others, and the checker
  reported five downloads with status 500. It reported nothing else in 162,000 reads. The second run used a frozen
  copy of commit 9dedb9b, which precedes the fix of bug 3.
- The test client retried on the paused leader, which cost 5 s per failover.

## Runs

| Run | Result |
|---|---|
| Random faults, seeds 92663 and 65579, 4 minutes each, 7 workers, 20,000 rows | 125 sets of up to four faults, 95 jobs and audits, 158,000 reads, no violation. Two new versions at most 3.2 s after healing |
| 30 machines, second run | No violation; see `docs/promises.md` |
| Random faults, seed 550462, after all three fixes | 54 sets, 32 jobs and audits, no violation. At most 7.6 s after healing, at a load average of 60 |
| `pytest tests/faults`, serially, on 32 cores with load averages of 35 to 70 | 72 passed in 8.5 minutes, and after the last fix in 10.6 |
| The same, pinned to 2 of those loaded cores | 69 passed in 19.5 minutes; with the faster solver, 72 in 14.1 |

The suite misses its goal of 8 minutes under that load. It uses about 14 CPU minutes, and was never timed on an idle
machine. Three tests wait for the 15 s grace period of garbage collection, which has no option.

## Release check

A second checker, who wrote neither the product nor these tests, compared the promises with the checks again.

- **Bug 4, which lost acknowledged data.** A copy of a SQLite cluster directory that was started beside its running
  original joined the original's leader under the same node ids, in 4 of 4 tries: its lease and registrations held
  the original's addresses. After the copy stopped, 3 of 5 acknowledged imports into the original were gone. It was
  found by asking which ports the compatibility fixture stores. The launcher now deletes those entries when a port
  has been taken, and 5 of 5 survive. The cause remains: nodes have no cluster id, so nodes that are started by hand,
  or a running cluster whose stopped node's port another cluster takes, are not protected.
- `docs/promises.md` claimed too much. An audit cannot see whether a commit was durable on a majority; only the
  simulator does. An etcd member without a quorum does vote from an old disk. `P(w)` is recomputed only for downloaded
  versions, which were 286 of 3,802 gaps in the second run on separate machines. No history covers SQLite or TLS.
- The new values of `test_block_count` follow by hand from the rule of commit 081280e: 400 partitions times 400 workers
  is 160,000 blocks, 400 per partition, and the limit is 200,000. The tolerance is unchanged, and a new case keeps 64
  blocks per worker. No case has its count decided by `MIXED_BLOCK_ROWS` alone.
- At commit 6e5b8e9, `pytest -n 4 tests/faults tests/compatibility` on 8 cores passed all 76 tests in 5.9 minutes.
- **The run on separate machines was not repeated**, because no machines were available. Its result holds for commit
  9dedb9b, which precedes the fixes of bugs 3 and 4 and the last changes to the solver and to server suspension.

## Second release check

A third checker listed the promises again, after cluster identity and `declare-lost` were added. Those had no recorded
history, and identity was tested on real processes only with SQLite. Eleven new cases cover them, and all passed at once.

- **Bug 5, availability, fixed in 32b54a7.** With one silent coordinator, a client called the other two once and then
  waited for the silent one until its retry timeout. It exited with 4 after 15.4 s, although a second client succeeded
  after 7.4 s. It was found by reading the error of a test in which a lost machine was paused instead of killed.
- **A restarted holder waits for both peers.** That stops a cluster in two ordinary situations: after a power loss from
  which a holder does not return, and (by the docs; not run) with three servers of which one is down and another restarts.
  The 503 and the CLI name the command and the node, also if the machine is silent. The command took 0.3 to 3.4 s,
  it refuses a running server, and a holder that returns afterwards does no harm. Until someone acts, reads are refused.

| Run on 30 machines and a client | Result |
|---|---|
| c9a5bfc, no added delay | No violation in 138,000 answered reads and 65 audits. Reloads after 0.77 to 0.84 s |
| 2769d6b, the same faults, round trips of 20 ms | No violation; see `docs/promises.md`. No node exited or logged a traceback |

Weaknesses of these runs:

- `record --train` waits for an audit, about 4 s, and a job took about 1.5 s. So a job was active for only 41% of the
  first run. The added delay raised that to 75%. In the second run, the power loss without a holder still fell between jobs.
- The reference optimum for L1 is imprecise: 0.115517 and 0.115547 in the two checks of the same problem. A dual
  bound that is too high by less than that error would pass, unless it exceeds a recomputed `P(w)`.
- The times for 40 local workers were not measured again, because only three cores were available.

## Third release check

A fourth checker tested the retained matrix, the opening, the leader's slices and the proof of a cluster id. The old
workload used one dataset, too small for an opening, so it could not have seen a stale matrix. `record --retrain`
slides a window while jobs run, and changes datasets and objectives. To test the check itself, each of 39 jobs was
attributed to the previous window, and all 39 were reported.

Random faults rarely land in a step of a few milliseconds. So the roles ran under a wrapper, not in the repository,
that pauses or restarts its process at a matrix reuse, the overlapped objective sum, an evaluation-only attempt, or
the commit of an opening step or a roll-back. Two `ModelReader`s were compared with the downloads.

| Run | Reads answered | Jobs, audits | Faults | Violations |
|---|---|---|---|---|
| a891294, 4 local workers, 200,000 rows | 21,000 | 80, 69 | 31 random sets, 41 aimed | 0 |
| 32d268e, the same | 30,000 | 110, 103 | 52 random sets, 58 aimed | 0 |
| 4d9ec3b, 30 machines and a client | 161,000 | 197, 177 | `docs/promises.md`, 30 s of packet loss, 33 aimed | 0 |

**Bug 6, which cost rounds but kept the gaps true.** On the machines, 7 of 64 default jobs took 80 to 221 rounds,
and the other 57 took 6. If a worker had missed the previous job and the window slid, the other workers filled their
shares with cached blocks, so that worker received the whole new partition. Later jobs inherited the assignment.

- No fault is needed. With 19 workers, drain one for a job, undrain it, and replace one of 24 partitions: the gap is
  1e-2 after 80 rounds, and 7e-3 in the next job.
- With 4 workers the slowest jobs took 25 to 36 rounds, and the first guess was the opening's small `rho`. That was
  wrong: a squared-loss job, which has no opening, took 104 rounds instead of 11. Draining alone, or sliding alone,
  keeps 6 rounds.
- The checker has no bound on rounds. The bug showed in a listing of round counts by job options.

The scheduler now spreads new blocks before workers take their cached ones, and the reproduction takes 6 rounds. In a
plain slide, that moves 2 old blocks beside 126 new ones on 19 workers, and 33 beside 1,066 on 400; before, it moved none.
With the fix, a local run (82 jobs, 31 random sets, 40 aimed faults) had no violation, and default jobs took at most
13 rounds.

The run on separate machines, repeated at 56134b0, had no violation in 181,000 reads, 243 jobs and 225 audits. Of 81 default
jobs, 79 took 6 rounds and two, which lost a worker, took 10. The slowest job took 84: a warm start from the other dataset to a
gap of 1e-6, with four worker losses. A killed leader cost 3.7 s, against 2.0 s at 4d9ec3b; the cause was not determined.

## Fourth release check

A fifth checker reviewed the product changes after ef71354, mostly by running the same job on both sides of a change.
It found no false gap, no wrong audit and no stored data that failed to open. Every finding cost time or convergence.

| Finding | Measurement | Outcome |
|---|---|---|
| Newton rounds were outside the CoCoA family: the stored dual was no input, and a step ignored the deadline | Dense hinge jobs took 77 s against 57 s, and 132 s against 82 s. A rotating straggler caused 17 evictions. With 2,040 columns a trial took 33 s | Removed in 8c8a344. Their certificates were true in all fuzzed jobs |
| A first deadline of 3 s in every job | With 3 of 10 workers paused at submission, the first commit came after 1.7 to 2.4 s, against 0.5 to 0.8 s | 2fce8b7 limits it to large jobs, which still pay that second |
| A warm start inherited two shards, so new shared sentinels got no pivots (also at ef71354) | 9 of 120 fuzzed jobs took over 150 rounds, against 12 to 37 cold | Fixed in d3c0765 |
| A warm start kept its weights when a column got its first outliers | Uncertified at 250 rounds, against 214 cold | f5a7e0d starts cold |
| 512 large columns | Planning took 17 s. In 3 of 3 runs most workers were evicted in round 2, in which each allocated 186 MB | Fixed in 4aec934, by its author's measurement |
| Divergence detection on a one-class sentinel of 1e15 | 1,447 and over 1,500 rounds, against 246 and 229 | Fixed in 5dcf788: 193 and 225 |
| 999999999 in 99.5% of the same rows of four columns, logistic loss | Uncertified before and after. At round 1,500 the objective is 8.9e14, against 0.573 at ef71354 | Open. Disabling divergence detection, the fallback, relaxation or revisits alone does not help |
| A worker that is interrupted in every round, in the simulation, which does not rebalance | With 1 of 20 workers: logistic 20 rounds against 15, hinge 240 against 160 (sampled every 5 or 20 rounds) | Open. A cluster moves such a worker's blocks |

One apparent false gap, of 4e-30, was the reference's: it rounded the margin to long double before subtracting the label.

The recorded runs at 4aec934 are in `docs/promises.md`. They had no violation, and no node logged a traceback.
Of 29 default jobs on the window, 25 took 6 rounds and none more than 10. Commits resumed at most 4.3 s after a random
fault set ended. Also at that commit:

- Seeds 7,400,000 to 7,403,999 pass. They have at most 4 workers and 8 rounds, so they hardly reach the new code.
  300 more seeds pass with 4 to 7 workers, random interruptions, larger shares for backup evaluation and postponed
  workers, and in a quarter of them early damping. They ran 18 backup evaluation calls and 374 budget revisions.
- A cluster directory of ef71354, with 27 versions and a running job, opens, passes its audits, resumes and warm-starts.
- 60 fuzzed jobs have true gaps against exact margins. One, L1-only logistic with two sentinel columns, is uncertified
  after 2,000 rounds, as at ef71354.

Weaknesses of this check: it used one machine, so no unsynced write was dropped outside the simulator. Postponing
workers needs 50 of them, so only the modified simulator could reach it. SciPy finished only 4 of the 30 optima of
the largest run in the available time; its other dual bounds were compared only with recomputed objectives.

## Fifth release check

A sixth checker reviewed the product changes after f9996d4. It derived each changed bound again, and found no false one.

- About 5,000 fuzzed job runs, spread over the commits as they landed, had gaps of 1e-4, 1e-7 and 1e-10. Their tables
  had sentinels up to 1e29, nanosecond timestamps, labels near 1e9 and up to 90 columns. The exact `P(w)` was computed in
  the first 40 rounds, then in every fifth and near the target. The best dual bound of all rounds was compared with
  those values and with a long-double Newton solution.
- 6,825 move lengths and 2,489 projections on nearly singular Gram matrices hold in rational arithmetic.
- 120 cold and warm openings with random slow and absent workers certify 1e-7, and their steps replay bit for bit.
- 57 CLI jobs on sliding windows of CSV and Parquet files certify with true gaps and pass their audits. Some files had
  no sentinel, one class, one row or none.

| Finding | Measurement | Outcome |
|---|---|---|
| **A wrong answer.** Weights are derived, so removing the linearized penalty of outliers changed versions that f9996d4 had stored | 7 of 61 jobs with outliers gave other weights. In one, `P(w)` exceeded the stored bound by 3.6e-2 at a gap of 7e-3 | 7522e26 refuses every such version with L1, also those whose weights would be equal |
| `audit` used the unrounded weights of a job without an intercept, and workers the rounded ones | The primal bound of correct versions differed by up to 3e-2 in regressions | Fixed in e6e4c71 |
| `audit` rounded margins differently with labels near 1e9 (also at f9996d4) | 1.3e-9 on a cluster, against a tolerance of 1e-10 | Fixed in e6e4c71 |
| The projected dual bound depends on the order of summation | Up to 8e-10, in 4 jobs | 6aa33ea adds a tolerance |
| That order can also change the projected bound by far more, probably by deciding which columns move | 0.3 in one uncertified round, in about 2,400 later job runs. Both bounds were true | Open: `audit` would report a mismatch |
| Slower than f9996d4 | 3 of 140 regressions and 3 of 130 sentinel tables went from 9 to 136 rounds to 279 or over 400 | The sentinel tables were measured again and are fixed. The regressions are, by their author's measurement |
| Still slower at 4f837ee | 9 to 131 rounds, and 61 to 323. Of the 130 sentinel tables, 115 certify within 400 rounds, against 96 | Open |

The compatibility tests passed despite the first finding. It showed in a comparison of downloads from both sides of
the change. The fuzzer's first run reported dozens of false bounds, because its reference kept the rows of weight 0
that the import drops, and so selected other rows for each window.

Of 40 models in a cluster directory of f9996d4, the 23 without outliers have the same bits at 2f82a20 and pass their
audits. Five with outliers and no L1 have the same bits and fail their audits. Twelve with outliers and L1 are refused.
A running job and a warm start of that kind fail with a message that names the remedy. Queued jobs run.

The recorded runs at 2f82a20 are in `docs/promises.md`. They had no violation. Of 16 default jobs that certified on
the window, 14 took 6 rounds and two took 7. Commits resumed at most 5.3 s after a random fault set ended.

- Seeds 9,100,000 to 9,102,999 pass. With at most 8 rounds and no large value, they miss most of the new solver code.
  300 more seeds pass at 4f837ee, which only moves code, with an opening at any size, random interruptions and early
  Anderson steps, and in 100 of them a sentinel. Their shard steps included 1,167 with skipped shares, 1,190 with
  Anderson snapshots and 684 with projected duals.
- All 192 reference runs certify, with true bounds in every round. The rcv1 lasso on 4 workers takes 457 rounds
  at 1e-6. At ac1cce8 no run with those settings took more than 243.

Weaknesses of this check: it used one machine, so no unsynced write was dropped outside the simulator. SciPy finished
4 of the 22 optima of the largest run; its other dual bounds were compared only with recomputed objectives. Only 14
updates of that run came from an interrupted pass of the opening.

## Results that the manual reported for release 0.1.0

At commit `2f82a20`, the checker found no violation in four runs on local etcd clusters with 100 readers. Each used
4 or 5 shared cores of a 32-core machine with a load average of 18 to 70. All data is generated.

| Load | Workers | Faults | Reads answered | Jobs, audits | Gaps, recomputed |
|---|---|---|---|---|---|
| `--retrain` on about 880,000 rows: all losses, lasso, 6 warm starts | 12 | 78 slow workers, 34 random sets, 40 targeted | 33,460 | 66, 57 | 593, 317 |
| `--retrain` on up to 5,000 rows with overlapping sentinels, prices and timestamps | 10 | 33 slow workers, 27 random sets, 13 targeted | 19,322 | 35, 33 | 844, 280 |
| Lasso on 4,000 prices without an intercept | 4 | 27 targeted during Anderson steps, on all three roles | 11,660 | 3, 3 | 405, 191 |
| Two long jobs on 229,000 rows | 10 | 3 workers paused, cut off or killed, 6 times | 6,849 | 2, 2 | 258, 116 |

A slow worker runs 5 or 10 times slower for up to 5 s. A random set fails up to four nodes of any role. A targeted
fault pauses or restarts a process at a short step, such as a backup evaluation or a revised budget. In the last run,
blocks were loaded elsewhere after 0.58 to 0.83 s, with a deadline of 1 s. The reference optimum was computed for 4 of
the first run's 22 problems, and for all problems of the other runs. At the same commit, 3,000 new simulator seeds pass.

### What faults cost

`python -m benchmarks.faults --cases pause partition failover` uses 4M rows, 50,000 features, 40 workers and 100
readers. These are three runs each, on 16 to 22 cores of a 32-core machine with a load average of 31 to 94.

| Fault | Measure | Seconds | Round deadline, seconds |
|---|---|---|---|
| 12 workers paused | Until all blocks are loaded | 1.09, 1.40, 1.63 | 1.00 |
| 12 workers cut off | Until all blocks are loaded | 1.79, 1.91, 1.43 | 2.02, 1.65, 1.70 |
| Leader killed | Until readers see a new commit | 1.91, 1.99, 1.87 | 1.00 |
| Server killed | Longest round minus the median round | 0.28, 0.19, 0.08 | 1.00 |
| Server paused | Longest round minus the median round | 0.66, 0.62, 0.65 | 1.00 |

With `--cases disk --rows 400000 --features 5000 --workers 8`, each job writes about 8 MB. After 5, 10, 15 and 20
jobs and a garbage collection, the servers hold 89, 93, 93 and 94 MB. `--cases random` injects overlapping random
faults for four minutes.

At the earlier commit `56134b0`, the checker found no violation on 30 one-core virtual machines (3 metadata members,
3 coordinators, 5 servers and 19 workers), in 181,000 answered reads, 243 jobs, 225 audits and 3,471 gaps, of which
466 were recomputed. The load was `record --retrain` with a window of about 880,000 rows, or one long job for the
last row. Half of the clocks were two or three hours off. Each fault ran once, over a tunneled network, and
times vary between runs. Of 81 certified jobs on the window with `l2=10/n` and otherwise default options, 79 took
6 rounds and two took 10. An asterisk marks a time that spans a change of jobs, so it includes the client's delay.

| Fault | Longest time without a new version |
|---|---|
| The leader killed, or paused | 3.7 s, 3.8 s\* |
| The leader, a member and a server cut off from the rest for 6 s | 6.1 s\*. A new leader started after 3.1 s |
| Another coordinator, a member and a server cut off for 6 s (twice) | Under 1.5 s, and 5.5 s\* when the client's request to that coordinator timed out after 5 s |
| The leader and another coordinator cannot send to the workers | 5.4 s |
| A server cannot send to the workers | 4.5 s\*, about the transfer timeout |
| Power loss, which drops unsynced writes, of a server, a member or 6 workers for 3 s | Under 1.5 s |
| Power loss of all servers, or of all machines, for 3 s | 6.2 s\*, 5.9 s |
| Power loss of all machines, after which a holder stays down | Until `declare-lost` |
| A server's disk limited to 20 operations per second. A server without its cluster id | Under 1.5 s |
| Old disks on a server and a member | 2.0 s\* |
| Full disks on a server, a member and a worker. Empty disks on a server and a member | Under 1.5 s |
| 6 workers paused, cut off, or cut off in one direction | At most 0.6 s. Their blocks were loaded after 0.56, 0.54 and 0.46 s, with a deadline of 1 s |
