# Independent check of the durability protocol before 0.4.0

A model that had not written them checked [one durability protocol](one-durability-protocol.md), the [protocol version](protocol-version.md) and the
leader's queue of dataset changes. It found no lost commit and no wrong answer. All runs were on one loaded machine, with small data.

## The promises and their record

About 20 clients imported, trained, promoted, pinned, audited and read while nodes failed. A checker that shares no code with the product applied up to 49 rules
to their history. It recomputed each objective from the downloaded weights, and bounded the optimum with SciPy.

| Promise | Rule |
|---|---|
| A committed model equals its duals' model, and no update counts twice | Every audit passes |
| Reads never go backward | `latest` and `certified` are linearizable, and a version and its weights never change |
| Gaps are true | The objective equals the reported primal, and the dual is below the optimum |
| Nothing acknowledged is lost or applied twice | Datasets are linearizable. Jobs, results, pins and retained versions stay |
| Rounds continue without 30% of the workers, and with etcd without a minority | A commit during the fault. The two deadlines of a reassignment were not timed |
| The cluster recovers once all nodes run | Commits, readiness and full replication within 90 s, or 120 s after partitions and power losses |

| Layout | Faults | Scenarios | Checks |
|---|---|---|---|
| SQLite with 1, 2, 3 and 5 servers | Kills, pauses, isolation, drains; an old or empty file at a start, and an old one under running nodes | 80 | 329,000 |
| SQLite with 2 and 3 servers, and the default local cluster | Power losses that discard unsynced writes on ext4 | 75 | 154,000 |
| SQLite with 3 servers | Partitions | 17 | 85,000 |
| etcd with 3 members | The first row's node faults, old and empty disks, and partitions | 39 | 203,000 |

Twice, once on each store, the recovery after a partition took about 31 s instead of under 11 s. In the second, commits had resumed at once. The cause was not found.
400 further seeds of the simulator passed with `single_replica` and `concurrent_changes`.

## By hand

| Case | Result |
|---|---|
| An old, removed or empty file, or a restored backup | The right commits are served |
| A file of another cluster or branch | Refused. One with a lower revision than the servers' can be overwritten with their history instead |
| An old or empty server disk; adding, draining, undraining | As documented |
| A frozen disk under one of two servers | The first command took 3 s, and later ones at most 1 s. With 5937996 each took 1 to 5 s |
| Full and read-only disks | With two servers, as with 5937996. An only server refuses changes with the cause, and serves reads |
| Upgrades from 3a6c01a, f43e12c and 5937996, each killed at six points of its first start, or with a drained, absent server | All rows remained |
| Old programs beside new ones | Refused, except for the reader of 0.3.0 |

## Finds

| Find | Fix |
|---|---|
| After the advised removal of a corrupt file, running readers refused the cluster forever: the store id hashes the inode | The advice is to truncate the file. An id without the inode was not tried, because nodes on an unlinked file would then admit those on its successor |
| If no witness could write just after a commit, the store had a successor without votes, and all reads failed. 5937996 kept serving. A dashboard test found it; the trial by hand had waited too long | A read returns the unchanged pointer if the parent is the newest vote of all witnesses. The checker wrote this fix, and it had no second reader |
| On a corrupt file, `cluster start` printed nothing for over 100 s | A starting node reads the whole store, and exits with the remedy |
| With several servers, the advised steps for a lost disk failed, and the next error suggested declaring the intact servers lost | The error and the manual name all nodes that the declaration needs |
| If 0.1.0 or 0.2.0 wrote the root to a disk that is lost before the upgrade, the cluster cannot continue. That limit had left the README with its test | The manual and the error state it, and a test shows that the disk can still return |
| If several servers exited at once, the error of `cluster start` could quote the first line of a traceback | It quotes the last failure |

That fix first also returned the parent of a new root without votes. No client can tell that from a commit that is still pending, but the simulator takes the swap for the commit, and rejected
2 of 700 seeds. Its rule was kept, so reads still fail if the disks of all witnesses fail between a commit's blobs and its votes.

Two limits remain as in 5937996. A drained and erased server of 0.1.0 or 0.2.0 needs `declare-lost` at the upgrade. An old file of those releases is accepted, since their servers have no witness records.

## The changed tests

No seed, workload or limit of the fault tests or the simulator was relaxed. The stated order of `--replace` is as exact as the former one, and `concurrent_changes` has the activities of `old_clients`.
Five ports are weaker, each by a documented contract:

| Test | Change | Judgement |
|---|---|---|
| Outdated packs | Waits 1.5 s | A copy that lacks only the last record equals a server that crashed before its vote. Its absent blobs count as missing |
| `running_peer` | Stops the server before the leader | Trusting a running peer had served an old store. The error names the server to start |
| A corrupt slot | Stops all nodes | The case with running nodes is tested again, with its refusal and remedy |
| A read-only drain | Has two servers | The case of one server is tested as a refusal |
| A server of 0.3.0 on SQLite | Expects the error of a format version | It still exits with 2 and changes nothing |

The journal had not named the deleted case `detects_conflict` of `test_competing_changes_need_few_attempts`, nor `refused_import` and `refused_submission` of the old clients' conflict rule. Their mechanisms are gone.

Two tests changed their outcome only because other message timings shifted their seeds:

- `test_cut_between_two_zones_delays_only_the_first_round` passed although its bug remained. It timed only the job's recent rounds, and not the wait at either end, so it also missed the bug
  in 2 of 8 seeds of 5937996. It now times all rounds of 80 s. `test_promises_hold[61]` passed.
- In seed 26 of `test_certificate_does_not_wait_for_a_straggler`, the evaluation closed without the straggler's report, and the test judged its preceding pass instead.
  No other of 198 seeds did that, and none of 198 with 5937996. Two durations near their maximum can outlast the attempt. A version of the test that accepted one omitted straggler (3308cc8) was less
  strict, and was undone: the test names the outcome of each seed, and requires an interruption in all 48. Later changes moved the simulator's draws, so it passes, but the cause remains in the rule that closes an attempt.

Of 33 earlier reproductions, 30 pass. One is a `declare-lost` after a rollback, outside the fault model. Two are rolling upgrades, which no longer exist, and pass if all nodes stop together.

## Second check: error feedback, and the rules for leaders and links

Another model checked [error feedback](error-feedback.md) and [the rules for leaders and links](partial-partitions.md), which it had not written.
It used the recorder and the rules above, on one loaded machine, and found no lost commit and no wrong answer.

| Check | Commit | Result |
|---|---|---|
| Nine runs of 70 s, with the layouts and faults above | e363387 | 175,000 checks, no violation |
| The same for 130 s, with new seeds | 1c7a353 | 409,000 checks, no violation. Where progress is promised, a commit took at most 4.7 s. Recovery took at most 8.2 s |
| Simulator: 500 new seeds; 1,800 and 900 divided among no extension and each of the five | e363387; 74234cf; 1c7a353 | No failure |
| Promise 5: 3 of 10 workers cut off from all nodes three times, and from the servers once, in a `cocoa+` job | 74234cf | Their blocks moved in 0.42 to 0.66 s, with a deadline of 1 s |
| The same job with the leader cut off from etcd, and with two random sets of broken links | 74234cf | No commit for 1.7, 1.5 and 3.6 s |
| 30 random warm starts, with recomputed objectives | 74234cf | All bounds and audits hold. Six jobs, with `cocoa+` or a selection of penalties, reached `max_rounds=80` |
| 576 jobs in one process on unusual rows, with absent and slow workers and moved blocks in 15 rounds | e363387, 74234cf | All checked bounds hold, and 3,828 steps with pending slopes pass their audit. 80 jobs were uncertified after 150 rounds: 73 also without faults, and the others took 98 to 144 then |
| Logistic, hinge and lasso jobs of 5937996, killed while workers were paused, and continued with further pauses | 74234cf | The last old version and the certified one pass their audit |

The timing of promise 5 and the warm starts were not repeated on 1c7a353.

The review found no gap that depends on the feedback: pending slopes change the next weights and the target of a repair, and the bounds use the exact `v`.
The new timeouts choose leaders and servers, and decide no commit.

| Find | Fix |
|---|---|
| If the registration of an earlier `--node-id` had a drained leader's address, the leader passed the lease to itself in an endless loop, and the cluster had no leader | Its own address is no successor (5d8f17b) |
| The simulator accepted `is_weights_only` on any version, and then omitted its rows from the durability check. A mutation that released the rows of all older certified versions passed 8 of 8 seeds | The history check restricts the flag, and 4 of those seeds fail (74234cf) |
| Two tests of relayed copies had begun to fail the source's probes too, so they no longer met a source that answers probes but no reads | They have their former fault again (74234cf) |

Since af96bf6 no fault test was deleted, and no limit or seed was relaxed. Three tests of known issues became assertions with the same limits.
Two of those have a more exact fault: the cut link of a relay also drops the new probes, and connect timeouts come from the TCP transport.
