# A warm start with sentinels can fail where the cold job certifies

**Found by** the chains of warm starts in `bug-l1-with-counts-and-decay.md`.

**Symptom.** Hinge loss with only L1 started from the L2 model of the same rows, which have 999999999 in one class. The jobs had no intercept,
one worker, one pass per round and 1,500 rounds. At 9201cd6, the L2 job and the cold L1 job certified for 47 of 60 seeds. For 14 of those, the warm start did not.

**Cause.** Not the warm start itself: on such rows the outcome changes with any perturbation (`bug-hinge-loss-with-sentinels.md`).
At b5d6df8, 12 of 59 seeds failed only warm within 10,000 rounds, and 15 failed only cold within 1,500. Of those 12, 10 stalled.

**Fix.** A warm start that stalls continues as a cold start, once, with the same rows, objective and target gap.
On a local cluster, 95 injected stalls gave no false gap or failed audit, 38 of them under faults.

| Rejected | Result |
|---|---|
| Restart when the fallback begins, near round 470 | 6 seeds certify only later, and not cold |
| Restart above ten times the target after 80% of the rounds | Other jobs fail (`bug-slow-warm-start-restarts-before-it-certifies.md`) |
| No fallback | 3 of 10 failing cold jobs certify within 1,200 rounds |
| Forget the gap's progress when the metric first adapts | 1 of those 10 |

Restarts of a slow warm start were evaluated on the recorded gaps of 199 seeds, with up to 10,000 rounds warm and cold. At that default limit,
166 certify, and 3 others would as cold jobs. Each trigger also loses jobs whose gap falls suddenly after thousands of rounds, so none was adopted.
The table counts pairs of a seed and one of the 19 limits from 1,000 to 10,000.

| Restart if the best gap exceeds | After half of the rounds: gained, lost | After 80%: gained, lost |
|---|---|---|
| 10 times the target | 118, 39 | 73, 9 |
| 100 times | 80, 25 | 45, 5 |
| 1,000 times | 52, 24 | 13, 5 |

**Test.** `tests/simulation/test_cold_restart.py`.

**Cost.** A warm start whose gap is unreachable takes about twice as many rounds to fail. After the restart, `latest` begins again at the constant
model, so a job that still ends uncertified can end with a worse model.

**Open.** A warm start that is slow without stalling can use all its rounds or its timeout. The restart also visits the rows in another order,
so it is only as likely to certify as a cold job. `tests/solver/test_known_issues.py` has an expected-failure test.
