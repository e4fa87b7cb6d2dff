# A small L2 slowed a large logistic job with L1

**Found by** a model tester, on real processes.

**Symptom.** With 4.2e6 rows of 32 fields and `--l1 10/n`, jobs with an `--l2` of `1e-6/n`, `0.001/n` and `0.1/n` took 22, 20 and 17 rounds instead of 13, 13 and 11.

**Cause.** aa7f6d33 gave the cycle to large jobs with any L2. It had been measured only down to `l2 = 0.03 * l1`. With less, the cycle's gap stalls above the target.

**Fix.** A large job has the cycle only if L1 is less than 90% of its penalty. The others have their earlier settings. [cold-rounds.md](../cold-rounds.md#the-limit-of-90) has the figures.

**Test.** `test_negligible_l2_does_not_slow_a_large_l1_job`.

**Cost.** Some jobs above the limit lose a gain, such as 11 rounds instead of 17 with `--l1 2/n --l2 0.01/n`. With billions of rows, they can still have
[a late dual bound](bug-large-elastic-net-has-no-dual-bound.md).
