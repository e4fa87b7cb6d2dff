# Independent check of the row engine, the shares and the backup tasks

A model that had not written them checked [block format 4](packed-blocks-format.md), [the worker's cache](worker-cache.md), [the shares](shares.md) and
[the tasks](tasks.md). It found no lost commit and no false gap, and four other bugs. All runs were on one machine with a load average of 20 to 150.

## The promises and their record

Clients imported a sliding window, trained cold and warm, downloaded and audited while real nodes failed. Jobs had 0.3M to 2M rows in thousands of blocks,
on 3 to 10 workers with 1 to 3 threads. The rows had two dense columns, real values and weights, and the objectives were logistic, elastic net and hinge.
Two workers had a memory limit below the option's minimum, which made them stream. Others made ranked copies. In three runs, 5937996 had imported the first rows.

| Faults | Variants |
|---|---|
| Workers | SIGTERM, kills, pauses, isolation; slow at a fifth of their speed, also rotating; restarts with their own, an old or an empty cache |
| Cache files, in use and between starts | Flipped bits, zeroed pages, truncation, another file's content, deletion of files or the directory; a full disk |
| During backup tasks | The leader, a server or a worker is killed or paused |

Ten runs, from 9f1c9776 to c0569456, had 144 such scenarios.

| Promise | Rule | Result |
|---|---|---|
| 1 and 2; one result per block | Every audit passes | 319 of 320. The other is the third find |
| 3 | Reads are linearizable, and versions and results never change | No violation |
| 4; each row's loss counts once | The primal equals that of the raw rows and the downloaded weights within 5e-9, where one row is about 5e-7. The dual is below the best known objective | 710 versions, all within 5.7e-10 |
| 5 | Up to 30% of the workers fail during a job, whose rounds continue | 21 trials. After a kill, blocks had owners in 0.3 to 0.7 s. After a pause or isolation they took 1.3 to 4.0 s: at most 1.3 times the largest deadline of those rounds, and 1.9 times the one before the fault |
| A damaged or full cache costs only time | No job fails, and no node crashes | No violation |
| SIGTERM | The worker exits with 0 | Within 1.2 s |
| Deleted rows leave every disk | No cache file, map or descriptor remains | After 3 to 21 s. A stopped worker took 11 to 12 s from its start |

The 20 concurrent clients of [the earlier check](promise_check_0.4.0.md) ran four more times, on etcd and SQLite: 138,000 checks without a violation. The simulator passed 1,545 new seeds
with `stragglers`, `worker_changes` or both. With `event_time` too, 23 of 225 met the fourth find, and all pass after its fix.

To test the checker, workers ignored corrupt tiles in their scans. One of 24 primals was then wrong, and 11 of 24 audits failed.

**Not checked** on real processes: event time, an enforced memory limit, TLS, and more than 10 workers.

## Finds

| Find | Found by | Fix |
|---|---|---|
| If a stopping worker's last blocks got their new owners while the leader planned an attempt, a `KeyError` failed the job | Reading, then the simulator | An attempt uses one copy of the assignment (e722ce1d) |
| A cancelled or failed backup task kept its mapped rows through its traceback until the next attempt. After a job's last evaluation, deleted files would have stayed on the disk | Reading, then a unit test | A worker keeps only such a task's id (1ed0a056) |
| Headers and blocks of earlier releases were read from the map after their digest was verified, and have no checksum. Damage in between made audits on workers report a missing blob once and a corrupt block twice. A changed count could have reached the kernels | Audits under continuous damage | The digest is verified again afterwards, for 3.5 ns per row of 64 bytes (21bf4771, c0569456) |
| A worker that owned only retired blocks prepared its next pass on none. An `IndexError` then discarded its solver, which cost a reload | The simulator with three extensions | It prepares no pass |

The checker wrote the last three fixes, and they had no second reader. A checksum in the header would save the second digest, but not cover the earlier formats.
The first version of the third omitted the sampling of a dictionary for old blocks, which one more audit then met. That part has no test of its own.

**Wrong guesses.** The simulator seemed to reproduce the retained rows, but its loop keeps every task, so it also did after the fix. Rounds seemed to stop during a pause,
but the job's models were [unpublished](../docs/algorithm.md#unpublished-models), and the recorder had counted versions.

## The changed tests

No limit, seed or workload in `tests/faults` or of the simulator's existing scenarios was relaxed since a536513.

| Test | Judgement |
|---|---|
| `test_new_leader_knows_the_slow_worker`, `test_others_load_the_blocks_of_a_silent_worker_while_the_attempt_waits` | Their ports had other faults and lacked their time limits. Both still pass, and are restored unchanged |
| `test_slow_worker_has_its_small_share_in_the_next_job` | It lacked its predecessor's check for evictions, which is restored |
| The three `test_certificate_*` | They accept an omitted straggler, but add a time limit and require one attempt. Without time limits and backup tasks, 6 of 6 seeds fail |
| `test_lasting_differences_in_speed_are_equalized` | It had gone from 9 attempts to 20, since delays must now add up to a deadline. 14 fail, and it now has 16 |
| `test_broken_rule_is_caught` with one replica | It skips a seed in which a server detects the mutation first, and still requires the same checks to catch it |

Five tests were renamed with their mechanisms, which no other entry states:

| Former name | Change |
|---|---|
| `test_cache_survives_a_restart_and_refetches_only_corrupt_blocks` | A whole file is fetched again |
| `test_cancelled_load_is_complete_or_discarded` | A load no longer changes the solver, so nothing is discarded |
| `test_concurrent_preloads_in_any_order_and_layout_are_harmless`, `test_preload_does_not_change_the_layout_of_a_starting_job` | Preloads have no layout |
| `test_moved_window_loads_only_new_blocks_and_those_of_a_restarted_worker` | Only a worker with an empty cache loads its blocks again |

## The repetition

At db08a2cf, all five layouts and 720 new simulator seeds passed in one invocation, with 304 recomputed primals. `test_broken_rule_is_caught` then met a second message of a server that detects
the rollback and exits. It now continues with the next seed after any `ConflictError`, and still requires a violation from the history checkers.
