# One extreme offset withheld every model and changed the default gap

**Found by** an independent model tester of versions.

**Symptom.** With a rare class, accurate offsets and one offset of -9999, an uncertified job published only its first model.
In the test's inputs, the default gap was 7.8e-10 instead of 2.0e-6 for the logistic loss, and 1e-4 instead of 2.2e-6 for the hinge loss.

**Cause.** The outlier made the equidistant bin edges useless, and the quantiles of all rows left the rare class one bin.
The loss of the bin means, a lower bound of the constant model's objective, was then far below the optimum, or 0.

**Fix.** Each class has its own quantiles, with geometric steps in both tails. The limit for publication uses the dual bound where that is higher.
It is a lower bound of the same objective, so a model near the optimum is published however coarse the bins are.

**Tests.** `test_default_gap_is_independent_of_an_offset_outlier` and `test_dual_bound_corrects_an_underestimated_constant_objective`.

**Cost.** Up to 128 bins in a summary, instead of 126. The format is unchanged.
