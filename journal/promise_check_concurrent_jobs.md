# Independent check of concurrent jobs, the one-pass certificate and backup passes

A model that had written none of them ran this check. It covers [concurrent jobs](concurrent-jobs.md), [the certificate from one pass](one-pass-certificate.md), feature sets, shard format 5,
[the Newton step](newton-step.md), backup tasks in a pass, [selections](selections.md), [readers of changes](model-delivery.md) and [shared imports](refresh-import.md). It found no violation.
All runs were on 3 to 6 cores of one machine, with a load average of 40 to 160.

## The record

16 histories, from 19343046 to cd1c2af5, had 176 fault scenarios and 600,000 checks. The checker shares no code with the product, and hashes the raw cells itself.

| Workload | Clusters | Clients |
|---|---|---|
| Refreshes | Three members, 4 servers and 7 workers. Once five members, 5 servers and 17 workers | A window of 12 hours of raw tables with event times, 2.3e5 rows and 2^17 features, in up to 5 shards. Beside its warm starts: three selections with logistic and hinge loss, a background job, and imports of 1.2e6 rows in parts on the workers |
| [Twenty clients](promise_check_0.4.0.md) | Three members with TLS; SQLite | All losses, lasso, sampled rows, validation, and racing changes of datasets |

Both had priorities, cancellations, promotions, pins, loads and audits. Nodes of every role were killed, terminated, paused, cut off in one or both directions, drained, and restarted with their own, an old or an empty disk.
Some scenarios overlapped about 20 faults, killed all nodes, or erased all members. During the refreshes, a changing worker ran for a fifth of the time.

| Promise | Rule | Result |
|---|---|---|
| 1 and 2 | Every audit matches | No mismatch. 816 audits were of versions with `next_manifest` |
| 3 | Reads are linearizable. Versions and jobs' results never change, and pins last | No violation, with 500 pins and unpins of such versions |
| 4 | The objective of the raw rows and the downloaded weights is at most the primal, and the dual at most the best objective after L-BFGS-B | 1,808 models. 337 warm starts continued a `next_manifest` |
| A job has exactly its rows | That objective equals the audit's, and the primal, within 5e-9 plus 2e-8 of its value. The primal of a calibrated model may be larger by 5% of the target gap | No violation, also in 310 certified selections |
| 5, for each of two jobs | 2 of 7 or 5 of 17 workers fail. Both jobs keep committing, and their blocks have owners within two deadlines | 13 trials: 0.14 to 0.27 s after a kill. 1.3 to 2.8 s after a pause or isolation, at most 1.1 times the largest deadline of those rounds |
| Priorities | A job commits at most twice while one of a higher priority stays running | No violation |
| A reader of changes has the bits of a whole download | Equal SHA-256, and no part falls back after a wrong checksum | 2,031 changed parts |
| An import is neither lost nor repeated | The dataset has each acknowledged file once, with its row count | No violation |
| Faults cost only time | No job fails except by `max_rounds`, no node logs a traceback, and commits continue with a minority down | No violation |

The run with 17 workers logged its requests: 455 backup tasks reported, 30 owners were replaced in a pass, 13 blobs were relayed and 126 updates were resent.
The simulator passed 165 new seeds with `stragglers`, `concurrent_jobs` and `feature_sets` together.

To test the check, a pass included overlapping results of an owner and its backup tasks. Three audits then reported mismatches, and three raised a `KeyError` on the repeated block. No rule on gaps noticed it, so promise 2 rests on the audits.

**Not checked** on real processes: memory limits and the eviction of jobs, power loss, damaged caches, more than 17 workers, and a selection with a half-life, in which 65fb6acb then fixed a bug.
Readers took the path of large models only because their threshold was lowered. No run shows that a slow part of an import was repeated, or that a server evicted a feature set. Promise 5 used the larger deadline of the two jobs.

**Wrong guesses.** Blocks seemed not to move for 30 s, but `block_count` includes suspended jobs, which keep their absent owners. A commit seemed to take 13 s after the leader was cut off; it took 3 s, while the recorder's readers waited for that leader.

## The changed tests

This covers `tests/faults`, `tests/simulation` and `tests/coordinator` from 9c1aceed to 1dc7f917. No existing seed changed.

| Change | Judgement |
|---|---|
| `require_evaluation_without_straggler` requires backup tasks, instead of a missing report of the straggler | **Weaker.** The straggler wins the race in 2 of 50 seeds, which the former assertion refused. The time limit is unchanged. A leader that always waits for it fails 15 of 16 seeds |
| `test_late_statistics_of_a_warm_start_count_toward_a_smaller_share`, renamed | **Weaker** in that the share falls by the fifth pass instead of the second. It now also requires that the first omits no row |
| The simulator's bounds may exceed the recomputed ones with a calibration or `next_manifest` | **One-sided**, as the version is. They must still be true, and both manifests are audited |
| `ENDLESS_OPTIONS` has `l2 = 0.001/n` instead of `0.01/n` | Another workload, with larger updates. The two CoCoA+ tests keep the former one |
| `test_tasks.py` runs without probes, and with backup passes among few owners | It keeps its faults in the last evaluation, and adds them to a pass. `test_one_pass_jobs.py` has those of a certifying pass |
| `test_interrupted_owner_repeats_its_scan_only_if_no_other_worker_can` | Scans are no longer interrupted. Its case without memory is ported |
| `test_statistics_that_would_overrun_a_deadline_move_blocks_before_the_first_pass` | Inverted in 6c60e467, and restored in ea10c23d without the interruption |
| `check_priorities`, the publication checker, `test_health.py`, and the suspensions in `test_error_feedback.py` and `test_partial_evaluations.py` | They follow the new behaviour. A suspension no longer replaces the runner; a restarted leader still does |
| `test_cold_restart.py` skips after its second round; `test_election_errors.py` delays instead of losing a put; the mutations of `test_safeguards.py` | The same assertions |
| b2e7e44a | It skips more seeds, but only of a mutated product, and still fails unless a checker reports a violation |
| 9c1aceed | Its test fails without the random ids, so it also guards the private attribute of Numba that they replace |
