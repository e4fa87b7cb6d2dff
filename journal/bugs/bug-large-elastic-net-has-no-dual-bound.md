# A large logistic job with L1 and L2 had no dual bound for many rounds

**Found by** a model tester, with 4e9 rows on 400 workers.

**Symptom.** With `l1 = l2 = 1/n`, the gap was the objective through round 9, and the job reached its timeout.

**Cause.** The large `rho_j` of frequent features leaves errors in `v` that grow with the rows.

**Fix.** A large job has the cycle of the L2 job unless L1 is 90% of its penalty or more. [cold-rounds.md](../cold-rounds.md) has the figures and the failed attempts.

**Test.** `test_large_elastic_net_has_an_early_dual_bound`. The first case [now certifies in 11 rounds](../target-size.md#the-elastic-net-on-400-workers-at-f0c43417).

**Cost.** If the workers' rows differ much, the job first loses some rounds in the cycle: 20 in all, with 4.2e6 rows on 100 workers.
