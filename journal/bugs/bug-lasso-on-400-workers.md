# The lasso did not certify on 400 workers

**Found by** the project's own table of rounds; see "L1 with 400 workers" in `method.md`.

**Symptom.** On 2,000,000 rows partitioned by advertiser, seed 6001 took 889 rounds, and seed 6002 was uncertified after 1,721.

**Cause.** Each peak of `rho` caused an error that raised the next peak, until the job diverged and was damped for good. `rho` then fell
too slowly for the drift between collinear features to end.

**Fix.** The candidate 187d4a8, unchanged. `test_round_counts.py`, which it failed at the time, now passes with it, also unchanged.

| 400 workers, by advertiser, one run each | Rounds |
|---|---|
| Lasso, seeds 6002, 6003 and 8101, none of which chose a constant | 177, 157, 200 |
| Elastic net, seed 8102 | 70 |

Criteo's unscaled counters with L1 on 64 workers, which had been erratic, certified in all of eight runs: `l1*n` = 4 in 47 (logistic) and
36 (squared) rounds, 1 in 79 and 86, or 118 and 116 with the partitions reversed, and 0.5 in 620 and 175.

**Test.** `tests/solver/test_many_workers.py`: the first 22 rounds on 400 workers, and a whole job on 100.

**Cost.** None measured apart from the figures in `docs/convergence.md`.
