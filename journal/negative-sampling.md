# Calibration with negative sampling

A user trained with `--negative-sampling-rate 0.1 --l2 10/n`, and the holdout calibration ratio was 1.145.
The manual promised calibrated probabilities. That user's rows were not available, so the effect was reproduced on two
datasets, each split 70/30 at random: `dualgap generate --rows 1000000 --features 12500 --partitions 4` (3% positives)
and a Criteo sample (100,000 rows, 241,000 used features, 23% positives). Every figure is one run on one split.

## The solver is not the cause

Release 0.1.0, ratio of predicted to observed positives:

| Data | Rate | Gap | Weighted sample | All training rows | Holdout |
|---|---|---|---|---|---|
| Generated | 1 | 1e-7 | | 0.999 | 1.015 |
| | 0.1 | 1e-4 | 0.999 | 1.033 | 1.049 |
| | 0.1 | 1e-7 | 1.001 | 1.035 | 1.051 |
| Criteo | 1 | 1e-7 | | 1.000 | 0.999 |
| | 0.1 | 1e-4 | 0.996 | 1.461 | 1.458 |
| | 0.1 | 1e-7 | 1.000 | 1.466 | 1.463 |

The gap moves the ratio by at most 0.005 here (0.014 with `100/n`), and SciPy's L-BFGS gives the same holdout ratios, 1.050
and 1.463. The weights are right, because the model is calibrated on the weighted sample. The excess is already there on
the training rows once the dropped negatives are put back.

## The cause is overfitting to the kept negatives

The weighted loss is an unbiased estimate of the full loss for a fixed model, but not at its own minimum. One kept negative
counts ten times, so the model lowers the weights of its rare features as if ten rows had shown them. The intercept is
calibrated against these overfitted negatives. The other nine tenths do not share their rare features and get higher predictions.

## Options

L-BFGS; holdout ratio and log loss. "Offset" leaves the rows unweighted and adds `ln(1/R)` to their margins in training.

| Rate | Correction | `l2*n` | Generated | Criteo |
|---|---|---|---|---|
| 1 | | 10 | 1.015, 0.11652 | 0.999, 0.44495 |
| 0.1 | Weight | 1 | 1.103, 0.11886 | 2.039, 0.80307 |
| | | 10 | 1.050, 0.11693 | 1.463, 0.51040 |
| | | 100 | 1.024, 0.11711 | 1.111, 0.45859 |
| | | 1,000 | 1.015, 0.12022 | 1.027, 0.46829 |
| | Offset | 1 | 1.051, 0.11787 | 1.309, 0.51411 |
| | | 10 | 1.016, 0.11670 | 1.037, 0.45496 |
| | | 100 | 0.987, 0.11741 | 0.987, 0.46091 |
| 0.01 | Weight | 10 | 1.659, 0.13077 | 2.962, 1.23207 |
| | | 100 | 1.211, 0.11956 | 1.857, 0.60529 |
| | | 1,000 | 1.057, 0.12047 | 1.225, 0.48219 |
| | Offset | 10 | 1.048, 0.11806 | 1.107, 0.47619 |
| | | 100 | 0.933, 0.11930 | 1.010, 0.47652 |

Dividing the penalty by the rate removes three quarters of the excess at 0.1. The offset is better than any weighted model
in log loss, and nearly calibrated at the unchanged penalty.

In 0.2.0 the option still meant weights (0.3.0 changed that: bugs/bug-negative-sampling-overpredicts.md). It was released with that objective: stored certificates, audits and absolute penalties refer to it, and the
hinge loss has no offset. The manual now states what holds, and gives the offset as a recipe with `--offset-column`.
If the objective may change in a later release, the offset should become the correction for the logistic loss.

Through the new solver and the CLI, on another split of the Criteo sample at a rate of 0.1 (one run each), the holdout ratio and
log loss were 1.460 and 0.5090 with weights, 1.106 and 0.4581 with weights and `100/n`, and 1.030 and 0.4544 with `--offset-column`.
