"""The best model without features, from a summary of the rows."""

import numpy as np

from dualgap.model.objective import Objective
from dualgap.rows.summary import RowSummary, get_offset_bins, get_residuals

# The logit of the smallest mean label that a job distinguishes from 0.
_MAX_LOGIT = 230.0
_BISECTION_STEP_COUNT = 200


def fit_constant_model(
    objective: Objective, summary: RowSummary, class_labels: tuple[float, float] | None
) -> tuple[float, float]:
    """Return the intercept and the mean loss. A classification uses the mean offset of each bin."""
    if class_labels is None:
        mean, variance, minimum, maximum = get_residuals(summary)
        variance = min(variance, (maximum - minimum) ** 2 / 4)
        return (mean, variance / 2) if objective.fit_intercept else (0.0, (variance + mean**2) / 2)
    offsets, labels, weights = np.array(get_offset_bins(summary)).T
    fractions = np.clip((labels - class_labels[0]) / (class_labels[1] - class_labels[0]), 0, 1)
    signs = np.array([[-1.0], [1.0]])
    class_weights = np.array([1 - fractions, fractions]) * (weights / weights.sum())

    def compute_loss_and_slope(intercept: float) -> tuple[float, float]:
        margins = signs * (offsets + intercept)
        losses, slopes = np.maximum(0, 1 - margins), np.heaviside(1 - margins, 0)
        if objective.loss == "logistic":
            losses, slopes = np.logaddexp(0, -margins), np.exp(-np.logaddexp(0, margins))
        return float((class_weights * losses).sum()), -float((class_weights * signs * slopes).sum())

    lower, upper = -offsets.max() - _MAX_LOGIT, -offsets.min() + _MAX_LOGIT
    intercept = 0.0
    for _ in range(_BISECTION_STEP_COUNT * objective.fit_intercept):
        if not (slope := compute_loss_and_slope(intercept)[1]):
            break
        lower, upper = (lower, intercept) if slope > 0 else (intercept, upper)
        intercept = float(lower + upper) / 2
    return intercept, compute_loss_and_slope(intercept)[0]
