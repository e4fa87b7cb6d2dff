# The certificate of a weak lasso lags far behind its model

**Found** while reproducing a model tester's lasso on revenue.

**Symptom.** With 50,000 rows, purchases with a lognormal sigma of 2 and `l1*n` = 10, the gap is 20 after 150 rounds, for a target of 0.03.
With 1.6e7 clicks and `l1*n` = 1, the objective is final in round 6, and the gap is 2.8e-3 in round 42.

**Cause.** On the clicks, one violated constraint scales all duals, and it shrinks by only a few percent per round. The first case was not analysed.

**Open.** `test_lasso_on_heavy_tailed_revenue_certifies` is expected to fail. [cold-rounds.md](../cold-rounds.md) has the attempts, which took its gap from 4,000 to 20.
