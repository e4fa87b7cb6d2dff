# Independent check of the promises before 0.2.0

The solver, the round engine, scheduling, the metadata store, priorities and serving were rewritten after `3a6c01a`.
A model that wrote none of that code ran this check.

## Promises and how each was checked

| Promise | Check on the recorded history |
|---|---|
| 1. The model follows from durable duals; 2. an update is applied once | `dualgap audit` after every job, locally or on the workers, across power losses. The audit is product code; its independent counterpart is the check of promise 4 |
| 3. Reads never go backward, and return only committed versions | Real-time order of all reads at all coordinators. Every version that any client saw is a round of its job. No number is skipped, and no version changes |
| 4. Every gap is a true bound | Every version is downloaded, and SciPy computes `P(w)` from the original files. `P(w) <= primal`, and `dual` is at most the `P` that L-BFGS-B reaches from the best model. Relative tolerance 1e-13 |
| 5. Rounds continue without 30% of the workers | Status samples every 50 ms while 5 of 17 workers fail |
| A job trains on the rows of its submission; a warm start's gap is true | The window moves during each job, and the gap is checked on the files at submission |
| Jobs, imports and `--replace` persist; results are final | Every response is compared with the earlier acknowledgements |
| One job runs; a higher priority suspends it at its next commit | At most one commit of a job while a higher priority is active |
| `ModelReader` holds exactly one certified version | Its weights equal a download's, and its numbers increase |
| One member and one server may be down while others restart with old or empty disks | Longest time without a read |

## Method

`python -m tests.faults.mixed record`, `evaluate` and `check`, on 32 virtual machines: 5 members, 3 coordinators,
6 servers, 17 workers with two threads, and a client. The window has 16 of 20 generated partitions (866,000 rows in all,
about 40,000 features). One job runs alone for 78 s. Then, for 290 s, retrains of the window (three losses, l1, decay,
no intercept, gaps down to 1e-7) compete with a background job and with `train --priority 5`. Imports, promotions,
audits and 100 readers run throughout.

Faults, in order: 5 workers are paused, cut off, and lose power; the leader is killed, then paused; a member and a server
lose power while another member, server and worker restart with old disks; two partitions each isolate two members, a
server, coordinators and workers; all nodes lose power; a member and a server are paused while others restart empty;
5 workers cannot send to the servers; the servers' packets are lost, duplicated and reordered; 12 workers lose power;
all servers lose power; all members restart empty; a server restarts empty; the leader is killed; all nodes lose power.
A power loss drops unsynced writes.

The checker reported each of six errors that were planted in a recorded history: an objective 1e-9 higher (relative), an
optimum 1e-6 lower, a stale read, an invented version, other weights in a reader, and reversed priorities.

## Results

### First run, at `3668ed7`

No wrong answer and no loss, in 97,000 answered reads (4,721 were refused), 2,310 gaps (all recomputed), 89 jobs and audits,
40 warm starts and 78 suspensions. `primal` exceeded `P(w)` by at most 1.7e-10 (relative). The blocks of 5 of 17 workers were
reloaded in 0.70 to 0.79 s, with a deadline of 1 s. The longest time without a read was 5.1 s, when all nodes lost power.

Seeds 8,640,000 + 20,000 k + i, for k < 10 and i < 10,000, broke no safety check in 2.2 million commits, at 0.30 CPU-seconds
each. A variant of the workload, with random priorities and a window move before each warm start, ran 3,600 more.

| Finding | Outcome |
|---|---|
| 83 of the 100,000 seeds, and 3 of the variant, failed `progress`. In the three like them that were traced, one lost `LoadBlocks` stalled a job with healthy workers for 30 deadlines | Other workers now load a late worker's blocks. All 83 pass at `9424e70` |
| One seed of the variant crashed a job: the controller took the logarithm of a rounding residual of -6e-16 | The residual is now at least 0 |
| When 5 workers could not send to the servers at a job's start, no version was committed for 9.0 s, or 2.2 deadlines. Only the end of the fault, after 8 s, or the last eviction ended that | Timed again in the second run |
| The checker reported that the single job failed: after 625 rounds its target of 1e-15 was declared unreachable | The product was right. The job now has a tenth of the penalty, so that it does not converge; the check is unchanged |

### Second run, at `df14c8e`

After the fixes, on the same layout, but only for 145 s, and with 40 iterations of L-BFGS-B instead of 100. Faults: 5 workers
paused; 5 workers unable to send to the servers, for 7 s and for 15 s; a leader kill; a member and a server paused while others
restart with old disks; a partition; power loss of all nodes; a member, a server and a worker restarted empty.

No violation, in 40,934 answered reads (1,818 were refused), 1,036 gaps (all recomputed), 42 jobs and audits, 19 warm starts
and 40 suspensions. The blocks of 5 of 17 workers were reloaded in 0.72 s when paused, and in 0.63 s when cut off from the
servers, with a deadline of 1 s. The 15 s fault, during competing jobs, caused no interval above 4 s without a version.
The longest times without a read and without a version were 3.9 s (power loss) and 5.5 s (partition). During the
partition, the same absent workers were logged as evicted every 0.1 s.

The 100,000 seeds were not repeated after the fixes. Without a failure ran 5,000 new seeds at `df14c8e` (from 9,000,000),
and at `9424e70` 5,000 (from 7,400,000) and 2,000 of the variant.

### Third run, at `8565a35`

Its raw records are lost, so this is only what its tester reported: on 32 machines, no violation in 78,204 reads and 1,614 gaps,
and 30,400 seeds passed. It found a liveness defect: `gather_results` lost a cancellation. `82a8a89` fixed that.

### Fourth run, at `69c9d65`, on one machine

**The final source was not checked on separate machines**: the tester missed the time reserved for them. The same 31 nodes ran as
processes on 24 cores instead, for 225 s, with 947,150 rows. That covers no partition and no power loss; since `8565a35`, only the
simulator has dropped unsynced writes.

Faults: 5 workers paused; 5 killed; the leader killed, then paused; a member and a server killed while another member, server and
worker restart with old disks; all nodes killed; a member and a server paused while others restart empty; 12 workers killed; all
servers killed; all members restarted empty.

No violation, in 67,729 answered reads (3,361 were refused), 2,096 gaps (all recomputed), 61 jobs and audits, 24 warm starts and
28 suspensions. `primal` exceeded `P(w)` by at most 2.3e-10 (relative). The blocks of 5 of 17 workers were reloaded in 0.62 s when
paused and 0.25 s when killed, with a deadline of 1 s. The longest times without a read and without a version were 4.6 s and 6.2 s.
Another client ran 16 `import --on-workers --replace` during the faults. In all 24 evaluations of those datasets, the row count and
log loss equalled SciPy's on the files. In a rehearsal's history, the checker again reported the six planted errors.

Seeds 31,000,000 to 31,099,999 all passed, with 2,156,965 commits, at 0.23 CPU-seconds each.

### `import --on-workers --replace` after a loss of files

The CLI ran 21 cases. Two workers have two imported files each, and their files change, or one stops, before the next replacement.

| Case that deleted rows which existed nowhere else | At `69c9d65` |
|---|---|
| A new disk has empty files with the old names | Fixed by `13779a2` |
| A new disk reuses one old name for new rows | Fixed by `13779a2` |
| One file is restored with its modification time, and gets its old inode | Fixed: the fingerprint includes `st_ctime_ns` |
| One file of an intact disk is truncated to 0 bytes | Still deleted, like a removed file |
| All of a disk's names have new rows | Still deleted, as documented. A new disk that reuses every name looks the same |
| A disk reverts to a snapshot (by reading only) | Looks like a removal of the newer files; documented |

## Review of the checks that changed since `df14c8e`

| Change | As strict? |
|---|---|
| `tests/faults`, `tests/simulation` | Yes, or stricter, by reading |
| The mixed load's background job has `l2 = 0.001/n` | Yes. Its gap is still 6.5e-7 after 1,200 rounds, and no check changed |
| The constant-column test sums three sizes | Yes on average: they share the former allowance of 2 rounds, although one can offset another. The old assertion holds at each of 12 sizes |
| `test_node_errors.py` fails both pull paths | Yes. One is the other's fallback, and the assertions are unchanged |
| The `table` case of `test_leader_work.py` was removed | No. Restored; it fails if `BlockTableCache` does not yield between partitions |
| `test_certificate_does_not_wait_for_a_straggler` slows its worker 60-fold | Narrower. With the old factor the worker finishes its scan, so the old test fails |
| The test of a trial share sets `IDLE_ROUNDS = 1` | No. The product uses 4, with which the worker gets no trial within the test's job. Open |

## Review of the checks that changed since `3a6c01a`

| Change | As strict? |
|---|---|
| `checks/gaps.py` trusted the reported default target | No. Fixed: the target may not exceed 1e-4 |
| `checks/reads.py` skipped reads of rounds that a long job's history omits | No. Fixed: the recorder reads a running job every 100 rounds, and a read whose manifest no history lists is a violation |
| The audit, and so the simulator's `model` check, compares the sparse weights of a job's first version with themselves | No. Adding 0.25 to each of them passed 5 of 5 simulations. Fixed in the simulator, which derives that version from the starting weights: the same defect fails 4 of 100 seeds with new sums, and 15 of 100 with kept sums. `dualgap audit` keeps the exception that `docs/promises.md` states, because a version does not retain its starting weights |
| A read from a deposed leader is caught by a script, no longer by random seeds | The script is valid, but random seeds are weaker: 0 of 250 violate `linearizability` with that defect, against 2 at `3a6c01a`. Fixed: 7 of 250. Reading every 0.1 s from both leaders still gave 0, because an idle deposed leader's state was not outdated while the clients waited for it. The probe now also sends a change to each |
| `checks/jobs.py`, per-chunk dual snapshots, retired blocks, rounds without workers, the default gap in the simulator, `test_rollback.py`, `test_portability.py`, the other ported defects of `test_safeguards.py` | Yes, by reading |
| The fault tests' endless job has `l2 = 0.01/n` and a target of 1e-12 | Yes. At rounds 25 to 1,600, the largest change of a weight per round was at least that of the old job at `3a6c01a`, and the job did not end. Its target is only 1.7 times below the gap's floor |
| `test_opening.py` was deleted | Its mechanism was deleted too |

## Not checked

On separate machines: the source after `8565a35`, TLS, SQLite, full or corrupt disks, clock skew and `import --on-workers`.
Anywhere: penalty selection; backup,
restore and upgrades; the bound on disk use; full-size data, where a round takes seconds and not 0.1 s. Promise 5 was
timed only for a job without competition. The simulator's own seeds have no priorities, no decay and no threads.
