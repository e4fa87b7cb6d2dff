# Rare misclassified rows gave the hinge loss the default gap of a perfect model

**Found by** a lead from a model's review, and reproduced on a local cluster.

**Symptom.** With 3,000,000 rows whose offsets misclassify one, the default gap was 1e-4 where the rule gives 6.7e-10.
The job certified its first model, at three times the optimal objective. Three rows of weight 0.001 among 20,000 had the same effect.

**Cause.** The quantiles of the offset bins ended at 2^-20 of a class's weight. Rarer rows shared a bin with correct ones, whose mean had a hinge loss of 0.

**Fix.** The quantiles continue to 2^-35, and each class's minimum and maximum have their own bins. Those decide whether the hinge loss is 0.
In 8 such jobs, the gap is now 0.67 to 1 times the rule's, or at its rounding floor.

**Test.** `test_default_gap_of_the_hinge_loss_includes_rare_misclassified_rows`.

**Cost.** Up to 96 bins per class instead of 64, in the same format. The affected jobs took 1 to 85 rounds instead of 1.
