"""Each loss with its dual term -loss*(-a) and its coordinate step, for a row of weight 1.

    loss       value                   -loss*(-a)              feasible
    logistic   log(1 + exp(-y m))      entropy(a y)            0 <= a y <= 1
    hinge      max(0, 1 - y m)         a y                     0 <= a y <= 1
    squared    (m - y)^2 / 2           a y - a^2 / 2           all a

The coordinate step maximizes -loss*(-(a + step)) - step * margin - curvature * step^2 / 2.
"""

import math

import numpy as np

from dualgap.data.objective import Loss
from dualgap.kernels import compile_kernel
from dualgap.solver.elementary import compute_exp, compute_log

LOGISTIC, HINGE, SQUARED = range(3)
LOSS_CODES: dict[Loss, int] = {"logistic": LOGISTIC, "hinge": HINGE, "squared": SQUARED}

_MAX_NEWTON_ITERATIONS = 400  # Each iteration moves the logit by about 1 or converges.
_NEWTON_TOLERANCE = 0.2
# Up to this change of the logit, two terms of the series give the logistic step within 13%.
_MAX_SERIES_CHANGE = 0.75
_TINY = 1e-300


@compile_kernel(forceinline=True)
def compute_loss(loss: int, margin: float, label: float) -> float:
    if loss == SQUARED:
        return 0.5 * (margin - label) ** 2
    if loss == HINGE:
        return max(0.0, 1.0 - label * margin)
    return max(0.0, -label * margin) + compute_log(1.0 + compute_exp(-abs(margin)))


@compile_kernel(forceinline=True)
def compute_derivatives(loss: int, margin: float, label: float) -> tuple[float, float]:
    """Return the first and second derivatives of the loss."""
    if loss == SQUARED:
        return margin - label, 1.0
    if loss == HINGE:
        return -label if label * margin < 1.0 else 0.0, 0.0
    odds = compute_exp(-abs(margin))
    smaller = odds / (1.0 + odds)
    return -label * (smaller if label * margin > 0.0 else 1.0 - smaller), smaller * (1.0 - smaller)


@compile_kernel(forceinline=True)
def compute_dual_term(loss: int, dual: float, label: float) -> float:
    value = dual * label
    if loss == SQUARED:
        return value - 0.5 * dual * dual
    if loss == HINGE:
        return value
    value = min(1.0, max(0.0, value))
    return -value * compute_log(value) - (1.0 - value) * compute_log(1.0 - value)


@compile_kernel(forceinline=True)
def compute_dual_limits(
    loss: int, label: float, weight: float, limit_scale: float
) -> tuple[float, float]:
    """Return the smallest and the largest integer dual of a row with the given weight."""
    limit = np.floor(weight * limit_scale)
    if loss == SQUARED:
        return -limit, limit
    return min(0.0, label * limit), max(0.0, label * limit)


@compile_kernel(forceinline=True)
def _compute_sigmoid(logit: float) -> float:
    return 1.0 / (1.0 + math.exp(min(-logit, 700.0)))


@compile_kernel(forceinline=True)
def compute_matching_dual(loss: int, margin: float, label: float) -> float:
    """Return -loss'(margin), the dual that is optimal for a fixed margin."""
    if loss == SQUARED:
        return label - margin
    if loss == HINGE:
        return label if label * margin < 1.0 else 0.0
    return label * _compute_sigmoid(-label * margin)


@compile_kernel(forceinline=True)
def compute_matching_margin(loss: int, dual: float, label: float) -> float:
    """Return the derivative of the dual term: the margin for which dual is optimal."""
    if loss == SQUARED:
        return label - dual
    if loss == HINGE:
        return label
    return label * compute_log((1.0 - dual * label) / (dual * label + _TINY))


@compile_kernel(forceinline=True)
def compute_coordinate_step(
    loss: int, dual: float, label: float, matching_margin: float, margin: float, curvature: float
) -> float:
    if loss == SQUARED:
        return (matching_margin - margin) / (1.0 + curvature)
    start, gradient = dual * label, (matching_margin - margin) * label
    if loss == HINGE:
        return label * min(1.0 - start, max(-start, gradient / max(curvature, 1e-100)))
    slope = start * (1.0 - start)
    damping = 1.0 / (1.0 + curvature * slope)
    logit_change = gradient * damping
    if abs(logit_change) < _MAX_SERIES_CHANGE:
        return label * slope * logit_change * (1.0 + (0.5 - start) * damping * logit_change)
    return label * _solve_logistic_step(start, margin * label, curvature)


@compile_kernel()
def _solve_logistic_step(start: float, margin: float, curvature: float) -> float:
    """Solve logit(start + step) + margin + curvature * step = 0."""
    logit = -margin
    value = _compute_sigmoid(logit)
    # The equation is convex in the logit on one side of 0 and concave on the other, so Newton's
    # method converges from any start if it is kept on the root's side.
    is_root_negative = margin + curvature * (0.5 - start) > 0.0
    change = slope = 0.0
    for _ in range(_MAX_NEWTON_ITERATIONS):
        slope = value * (1.0 - value)
        change = -(logit + margin + curvature * (value - start)) / (1.0 + curvature * slope)
        if abs(change) < _NEWTON_TOLERANCE:
            break
        logit = min(logit + change, 0.0) if is_root_negative else max(logit + change, 0.0)
        value = _compute_sigmoid(logit)
    return value + slope * change - start


@compile_kernel(forceinline=True)
def estimate_rounding_residual(
    loss: int, dual: float, label: float, margin: float, curvature: float, error: float
) -> float:
    """Estimate the part of the gap that a row keeps because its step was rounded by error.

    dual and margin are the values after the rounded step.
    """
    if loss == SQUARED:
        return 0.5 * (error * (1.0 + curvature)) ** 2
    value = dual * label
    if loss == HINGE:
        slack = 1.0 - margin * label
        return max(slack, 0.0) - slack * value
    slope = value * (1.0 - value) + abs(error)
    return 0.5 * (error * (1.0 + curvature * slope)) ** 2 / (slope + _TINY)
