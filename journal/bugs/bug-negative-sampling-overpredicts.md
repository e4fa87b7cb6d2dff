# Negative sampling overpredicted

Recorded in negative-sampling.md, which has the cause: the model overfits negatives of weight `1/R`.

**Fix.** Logistic training leaves the weights alone and adds `ln(1/R)` to the margins of a sampled partition. The problem's
`has_sampling_offsets` selects this, so stored versions audit under their own objective. A warm start from one uses its weights but
not its duals or sums. The hinge loss has no such offset, and keeps the weights. `evaluate` keeps the weights for its metrics, which estimate
unsampled traffic, and reports the training objective as `objective`.

A first attempt applied the choice inside the kernel. Workers cache their square sums by block selection across jobs, so a hinge job
would have left its weights to a logistic one. The choice is therefore part of each block's selection.

Holdout ratio of predicted to observed positives at `R = 0.1` and `10/n`, on three random 70/30 splits:

| Data | Ratios | With weights (negative-sampling.md) |
|---|---|---|
| Criteo sample, 100,000 rows | 1.031, 1.017, 1.019 | 1.46 |
| Generated, 1,000,000 rows | 1.021, 1.024, 0.997 | 1.05 |

**Tests.** `test_sampled_clicks_give_calibrated_predictions` and `test_each_loss_has_its_own_correction_of_the_same_blocks` in
`tests/client/test_requested_objective.py`, and `tests/compatibility/test_sampled_model.py`. The test that compared a sampled model with
copied negatives now compares it, as strictly, with an unsampled model whose intercept is lower by `ln(1/R)`.

**Cost.** The objective of sampled logistic jobs changes. `n` is now the weight sum of the stored rows, so `10/n` is as strong as before
but a plain number is weaker. `evaluate` no longer reproduces the `primal` of an earlier sampled model; `audit` does. Plans have record version 2.
