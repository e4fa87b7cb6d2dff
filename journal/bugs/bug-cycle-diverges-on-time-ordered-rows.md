# Logistic loss with L2 oscillated if each worker had few hours

**Found by** a model tester, in a job without an intercept on 400 workers, which took 77 to 86 rounds where release 0.1.0 took 33.

**Cause.** The cycle of `hessian_fraction` assumes that the workers' rows are alike, and nothing checked that. The intercept does not matter.

**Fix.** The first pass that makes the model worse ends the cycle. [cold-rounds.md](../cold-rounds.md) has the figures and the failed attempts.

**Test.** `test_cycle_ends_if_each_worker_has_one_hour`.

**Cost.** Two of the measured jobs took one more round. The solver's state has a new field with a default.
