# Independent check of the promises before the release of 0.4.0

A model that had written none of them checked [early downloads](model-delivery.md#downloading-during-the-pass), [online backup](online-backup.md), [the restructured audit](audit-at-scale.md),
[the scheduler's tail](tail.md), the workers' overlapped transfers and the solver's rounding. It found no lost data and no wrong answer.
The runs cover a4f1b3cb to be955045, on 3 to 8 cores of one machine with a load average of 35 to 140.

## Method

It extends the recorder and the checker of [the previous check](promise_check_concurrent_jobs.md), with the same workloads and faults. Objectives are recomputed from the raw rows, with no code of the product. These faults are new:

- **Power loss.** A hook logs the size that each `fdatasync` covers. After a kill, a server's packs are truncated to that size or somewhat above. This discarded 106 kB; etcd, SQLite and the witness records kept their unsynced writes.
- **Damaged caches.** 5,462 files of running or stopped workers were changed, truncated or deleted.
- **Killed and paused commands:** `backup`, its pruning, and `restore`.

| Run | Count | Content |
|---|---|---|
| Histories | 9, with 66 fault scenarios and 294,000 checks | SQLite or three members, with and without TLS, and 4 to 17 workers. Two clients back up, one prunes, and one restores into new clusters of either layout. Readers have a lowered threshold |
| Large refreshes | 3, with 17 scenarios | 9.1e6 nonzero weights, 1.1e6 rows, 17 workers and the product's own thresholds. 286 backup tasks ended |
| Forged versions | 3, with 22 scenarios | A backup is edited, restored and audited |
| Restores into the source | 4 | A job runs past its backup, everything is deleted, and the same cluster restores it |
| Simulator | 400 new seeds | 300 with `stragglers`, `concurrent_jobs` and `feature_sets`, and 100 of backups and restores |

## Promises and results

The figures of histories omit two of the nine.

| Promise | Rule | Result |
|---|---|---|
| 1 and 2 | Every audit of a real version matches | No mismatch |
| 3 | Reads are linearizable, versions and results never change, and pins last | No violation |
| 4 | The objective is at most the primal, and the dual at most the objective of an improved model | 659 models of the histories, and 25 large ones. For the first of those, a Newton step proves a suboptimality of 74% of the gap, so the rule is tight |
| 5 | 2 of 7 or 5 of 17 workers fail under two jobs | 6 trials: blocks had owners 0.3 to 0.4 s after a kill, and 1.5 to 2.8 s after a pause or isolation, within one deadline |
| A reader serves only its version's weights | Equal hashes with a whole download, also after cancellations, promotions, failovers and restores. A served model never changes | 118 early downloads were used and 77 discarded; of large models, 18 and 27 |
| A backup is one committed state | It has every version, job, round, pin and window that was acknowledged before its start, and no version from after its end | 18 restored clusters |
| A complete backup stays complete until it is pruned | It verifies after its command, and at the end of the run | 171 complete backups, beside 70 killed ones |
| A restore is whole or nothing | It is killed, or loses its leader or a server. A corrupt, truncated or missing file, or a used cluster, gives status 2 and no change. Of two racing restores, one succeeds | No violation |
| Restored models work | Weights equal the source's, audits match, jobs resume, and warm starts have true gaps | 642 downloads and 180 audits |
| Versions never go backward in the source | A restore is refused if the job has published since | 15 restores were accepted and 9 refused. A reader follows the source, and keeps its model beside a new cluster |
| An audit detects a wrong model, dual or gap | One weight is changed by one unit in the last place, one dual by 0.1% or the gap by 1%. An update or block is lost or repeated, or a shard is old | None of 97 forged versions matched, locally or on workers. Under worker faults, 81 audits of them mismatched, and 32 of correct ones matched |
| Faults cost only time | No job fails except by `max_rounds`, no node crashes, and the cluster recovers within 90 s | One miss, below |

## Findings

**An audit raised a `KeyError` for a manifest with a repeated block**, instead of reporting the mismatch. Fixed in 525be6fe.

**With TLS and too little CPU, etcd can stay unavailable after the faults have ended.** One history had three members, three coordinators, seven other nodes, its clients and a second cluster on 3 shared cores.
A member returned with an old disk, and 6 s after its promotion the leader's calls of etcd began to time out. No commit followed for about 95 s. The supervisors discarded the store twice, and the witnesses restored it without a loss.
The same seed recovered on 3 other cores. After 30 s of 40 busy processes, recovery took 12 and 17 s, and one sample showed the members, the coordinators and the test's proxy using 2.7 of 3 cores.
The probable cause is that every call that times out is repeated on a new TLS connection. That is not confirmed, and not fixed.

**Wrong guesses.** Each of these was a wrong rule of the checker, which was corrected:

| Seen | Cause |
|---|---|
| A submission with `--where` did not return | It waits for jobs of a higher priority, as documented |
| A job committed six times beside a running one of a higher priority | A new leader could not start that one while its servers were down. The rule now exempts such a job |
| With 17 workers, a job seemed not to commit after 5 were cut off | It committed, but had not evaluated all blocks after 3.3 s. The rule had taken a job on 8 workers for reassigned before the leader noticed the fault. It now waits for that, and the table omits the six earlier trials |
| A restore into a used cluster succeeded | No command had followed the first restore, so it was a repetition |
| A reader had no error beside a new cluster | A poll retries for 15 s first |

**Not checked:** backups in an object store, a power loss of a backup's disk, five members, memory limits, and more than 17 workers.

## Repetition on the final source

At 20fc0cc4 and with a new seed, nothing was violated. Two histories, on etcd with 17 workers and on SQLite with TLS, had 14 fault scenarios, 74,976 checks, 186 recomputed objectives, 45 complete backups and 5 restored clusters.
Eight large models had true gaps, and all 30 forged versions were detected. This repetition omitted etcd with TLS, the layout of the slow recovery.

## The changed test

| Change of `test_backup_restore.py` | Judgement |
|---|---|
| The restore phase disabled the checks of replies, rounds, versions and requested changes, and the readers | **Too weak.** It checked the restored root and its durability, but nothing that a resumed job committed. Only 4 of its 30 seeds restore an active job |
| 748ff083 accepted a restore that was stored but not yet confirmed | **Weaker**, because a rollback may lose such a state |
| Leases are renewed every 0.1 s | Correct, because some seeds shorten them to 0.5 s |

63924d41 turns those checks on, requires a checked read of the restored datasets, trains afterwards, and adds six seeds with an active job. No seed changed, and all pass.
The replies to changes remain unchecked in that phase, because the oracle of stale requests does not know a restore.
