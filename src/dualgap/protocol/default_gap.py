"""The target gap of a job that is given none."""

from dualgap.data.objective import Objective
from dualgap.data.summary import RowSummary

NOMINAL_GAP = 1e-4
# Bounds on the gap as a share of the constant model's loss, so that it scales with the labels.
_MIN_SHARE, _MAX_SHARE = 1e-8, 1e-3
_ROUNDING_FACTOR = 10


def compute_default_gap(
    objective: Objective, summary: RowSummary, constant_loss: float, relative_error: float
) -> float:
    """constant_loss is the objective of the best constant model, or a positive substitute for 0.

    relative_error bounds the rounding error of an objective, as a share of its value.
    """
    if objective.loss == "squared":
        # The range is exact, whereas the variance of nearly equal labels is lost to cancellation.
        center = (summary.min_label + summary.max_label) / 2 if objective.fit_intercept else 0.0
        max_residual = max(summary.max_label - center, center - summary.min_label)
        constant_loss = min(constant_loss, max_residual**2 / 2)
    min_gap = max(_MIN_SHARE, _ROUNDING_FACTOR * relative_error) * constant_loss
    return max(min(NOMINAL_GAP, _MAX_SHARE * constant_loss), min_gap) or NOMINAL_GAP
