# Review of the changed fault tests

A model that had written neither the product nor these changes compared the tests with 8ed01b67 and 5937996. A mutation is a change of one line of the product.

## Changes since 8ed01b67

| Test | Verdict | Evidence |
|---|---|---|
| `test_deadlines.py`, three ranges of `end_time` | As strict | They keep their width of 1 s, and moved because 10 tasks share what 16 did. The old ones caught 4 of 5 mutations of costs and gains, and the new ones all 5 |
| The successor of the test of overdue workers | **Weaker; restored** | Only its two new cases of a silent worker catch a time limit for one |
| `test_statistics_that_would_overrun_*` | Another contract, tested as strictly | Blocks move one pass later, and that pass must have all rows. It fails if missed statistics enable no backup tasks, or if a share needs 1.5 deadlines |
| `test_stale_server_set.py` | As strict | Both versions fail if a node reports a missing blob after a server was added. The lost `OpenShards` keeps the fault reachable, which `assert errors` requires |
| `test_pruning.py` | As strict | A copy's backup is no longer refused, but must delete nothing. Pruning other histories fails 4 tests, and a retention of 0 or forever 2 each |
| `test_lost_weights.py` | Stricter | A warm start must now succeed and pass its audit. It fails if the loss is not reported |
| `test_lost_blobs.py`, `test_disk_faults.py` | As strict, by reading | An exact list has a second path. The other lost lines are imports |
| The simulator's `workload.py`, `network.py`, `disk.py`, `datasets.py`, `round_checks.py`, `test_evaluation.py`, `test_feature_sets.py` | As strict, by reading | Without the new activity and fault, the draws and checks are the same. A selection of penalties has its own checks |
| The simulator's `history.py` | Permits the release of rows on full disks | Releasing recent versions without a shortage fails 1 of 4 default seeds, and 3 of 40 with `full_disks` |
| The same release, of the latest or the newest certified version | **Was not tested; now is** | Both mutations passed `test_old_versions.py`, and none of the 40 seeds of `full_disks` releases anything. `test_release_spares_the_latest_and_the_newest_certified_version` catches both |
| `test_rollback.py` | As strict | It declares its rollback like the others, and fails if a server registers only once |
| `test_history_branches.py` | Stricter | It chooses the omitted server, which was left to the placement. Its expected failure also occurs with 8ed01b67 |
| `import_rules.py`, permitted refusals | **Weaker; restored** | Any 8 shared rows permitted one, and the same predicate removes files from the workload. It again needs 30 consecutive rows, or else one of the two new relations. The suite's seeds and 20 new ones pass |
| `import_rules.py`, cyclic files | The old rule was wrong | The manual of 8ed01b67 states that limit. The further causes of refusals are new guards, which delete nothing |
| `test_unsynced_packs.py`, `test_stalled_disk.py`, `test_block_cache.py`, `cluster_operator.py` | As strict, by reading | Expected failures became assertions. The cache's paused server counts as live, so the new callback does not decide |

## Changes since 5937996

| Test | Verdict |
|---|---|
| `test_lasting_differences_in_speed_are_equalized` | **Still weaker within a job**, by the [rules for shares](shares.md): the slowest worker takes 1.34 medians after 9 attempts, and the limit of 1.2 needs 16. A single attempt changes no share. A new case requires that limit after 4 attempts and the end of a job |
| `require_tight_primal` | **Restored** for a version without a calibration. With one, the excess is bounded for its actual change of the intercept, and not for the largest. In `test_weighted_rows.py` the audit's primal must equal the objective within 1e-9 |
| The two tests of a certificate and a straggler | They require no complete report of the straggler, as before, and also a time limit. Each passed 400 new seeds. That does not exclude the estimated 0.4% in which it wins its race |
| `test_workers_neither_poll_nor_read_the_store_during_an_election` | The test was wrong, and failed 1 of 60 seeds. It counted the replies to the next leader, so an early resumption of the job looked like polling. It now counts requests, and permits 10 per worker instead of 12 messages, of which at least 2 were replies. 80 seeds pass, and undelayed redirects fail it |
| `test_backup_restore.py` | **Restored.** The oracle knows a restore, and checks all replies. It catches a restore that makes too many requests stale, and a new test one that makes too few |
| The five ports of the durability protocol | Each follows a contract in [its check](promise_check_0.4.0.md), which was read but not repeated. The test of cluster ids has its omitted case again: that server must wait and change no blob |
| `test_windows.py` | The tolerance is 0.04 instead of 0.15. Resident tiles now draw their windows independently, with a deviation of 0.01, so 5 of 8 seeds exceed the former 0.02 |
| `test_survivor_reads_long_ranges_*` | Interleaved runs withdrew the limit of 4 ranges. Their length is bounded instead |
| `test_broken_rule_is_caught` | As strict: it skips more seeds of a mutated product, but still needs a violation of the same checks |
| The endless job's `l2` of 0.001/n | Larger updates, which an audit detects more easily |
| `count_stable_owners` | Unchanged, so it still excuses a change of the leader |

## Histories on SQLite and with TLS

`tests/faults/test_layouts.py` uses the recorder and the checker of the other fault tests, and proxies that forward TLS unchanged.
The two histories with node faults are also forged with a stale read and another penalty, which the checker must report. They took 58 and 26 s on three loaded cores,
and 76 to 84 s when both ran beside a simulator there. All five runs passed.

A third test runs the only server on a loop device, and restarts it from a copy of the image, which lacks the cached writes. That needs no shutdown of a file system,
and the mount ends with the server. It passed 7 runs of 17 to 40 s, and fails without `fdatasync`. Power losses with etcd, reordered write-backs and partitions of Raft remain untested on real processes.

Two of 20 new seeds of `EventLogs`, 5022 and 5023, retain old rows after a pause of 400 hours. That matches the known issue of an outage of over 7 days.

## Second reader

Another model checked the later changes, and found them as strict, except the test of requests during an election: with a limit of 10 per worker it no longer caught `MAX_REDIRECT_DELAY_SECONDS = 0.25`, which gives 8.8 and 9.4.
The limit is now the 8.5 that this reader proposed. Seeds 0 to 24 need at most 8. The reader also found that the browser test of the time left compares two absent values, before and after its change.
