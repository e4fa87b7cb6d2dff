# Logistic L1 can exceed 1,500 rounds with counts and a short half-life (open)

**Found by** an independent model tester, as a suspicion about warm starts.

**Symptom.** Chains of five windows were run against cold jobs, in one process.

| Input | Cold; warm rounds |
|---|---|
| Rare clicks, 60,000 binary features, weights of 0 and two columns near 1e4, 7 chains | 15 to 44; 13 to 91. No objective exceeded 2.2 times the constant model's |
| Hinge loss with sentinels, 6 chains | Similar. One cold and one warm job did not certify |
| Counts up to 500, and partitions that each weigh 1,024 times the one before, 4 chains | From 100. Three cold and two other warm jobs, one of each with squared loss, exceeded 1,500 |

**Cause.** Not the warm start. The gap falls steadily but slowly, with `F` far below the movement of the weights. Probably the rows with
large counts lose their curvature, and only the dense block adapts its metric to that.

**Attempts.** Of five logistic jobs, none certified in 600 rounds. With a lower `rho` while the movement exceeds `F`, one did. With the lower
limit of `hessian_share` from values of 64 on, none did, and with both, none. Nothing was adopted.

**Test.** An expected failure in `tests/solver/test_large_inputs.py`.
