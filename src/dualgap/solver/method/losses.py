"""Each loss with its dual term -loss*(-a) and its coordinate step, for a row of weight 1.

A classification label y is the row's fraction of positives: 0, 1 or a rate between them.

    loss       value                                      -loss*(-a)                feasible
    logistic   log(1 + exp(m)) - y m                      entropy(y - a)            y - 1 <= a <= y
    hinge      y max(0, 1 - m) + (1 - y) max(0, 1 + m)    min(2y - a, 2 - 2y + a)   y - 1 <= a <= y
    squared    (m - y)^2 / 2                              a y - a^2 / 2             all a

The coordinate step maximizes -loss*(-(a + step)) - step * margin - curvature * step^2 / 2.
"""

import math

import numpy as np

from dualgap.model.objective import Loss
from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.kernels.elementary import compute_exp, compute_log

LOGISTIC, HINGE, SQUARED = range(3)
LOSS_CODES: dict[Loss, int] = {"logistic": LOGISTIC, "hinge": HINGE, "squared": SQUARED}

_MAX_NEWTON_ITERATIONS = 400  # Each iteration moves the logit by about 1 or converges.
_NEWTON_TOLERANCE = 0.2
# Up to this change of the logit, two terms of the series give the logistic step within 13%.
_MAX_SERIES_CHANGE = 0.75
_TINY = 1e-300
# Keeps the limits of a rate inside the feasible interval, in spite of rounding errors.
_RATE_LIMIT_FACTOR = 1 - 2.0**-50


@compile_kernel(forceinline=True)
def compute_loss(loss: int, margin: float, label: float) -> float:
    if loss == SQUARED:
        return 0.5 * (margin - label) ** 2
    if loss == HINGE:
        return label * max(0.0, 1.0 - margin) + (1.0 - label) * max(0.0, 1.0 + margin)
    linear_term = max((1.0 - label) * margin, -label * margin)
    return linear_term + compute_log(1.0 + compute_exp(-abs(margin)))


@compile_kernel(forceinline=True)
def compute_derivatives(loss: int, margin: float, label: float) -> tuple[float, float]:
    """Return the first and second derivatives. The negated first is the dual that fits margin."""
    if loss == SQUARED:
        return margin - label, 1.0
    if loss == HINGE:
        return (1.0 - label) * (margin > -1.0) - label * (margin < 1.0), 0.0
    odds = compute_exp(-abs(margin))
    smaller = odds / (1.0 + odds)
    return (1.0 - label) - smaller if margin > 0.0 else smaller - label, smaller * (1.0 - smaller)


@compile_kernel(forceinline=True)
def compute_dual_term(loss: int, dual: float, label: float) -> float:
    if loss == SQUARED:
        return dual * label - 0.5 * dual * dual
    if loss == HINGE:
        return min(2.0 * label - dual, 2.0 * (1.0 - label) + dual)
    positive, negative = max(0.0, label - dual), max(0.0, (1.0 - label) + dual)
    return -positive * compute_log(positive) - negative * compute_log(negative)


@compile_kernel(forceinline=True)
def compute_dual_limits(loss: int, label: float, scaled_weight: float) -> tuple[float, float]:
    """Return the smallest and the largest integer dual, given weight * Problem.limit_scale."""
    if loss == SQUARED:
        return -np.floor(scaled_weight), np.floor(scaled_weight)
    scaled_weight *= _RATE_LIMIT_FACTOR if label * (1.0 - label) > 0.0 else 1.0
    return -np.floor(scaled_weight * (1.0 - label)), np.floor(scaled_weight * label)


@compile_kernel(forceinline=True)
def compute_dual_slack(loss: int, dual: float, label: float) -> float:
    """Return a positive number by which dual can move in both directions, or 0 at a limit."""
    return 1.0 if loss == SQUARED else max(0.0, (label - dual) * ((1.0 - label) + dual))


@compile_kernel(forceinline=True)
def _compute_sigmoid(logit: float) -> float:
    return 1.0 / (1.0 + math.exp(min(-logit, 700.0)))


@compile_kernel(forceinline=True)
def compute_matching_margin(loss: int, dual: float, label: float) -> float:
    """Return the derivative of a smooth loss's dual term: the margin for which dual is optimal."""
    if loss == LOGISTIC:
        return compute_log((label - dual) / (max(0.0, (1.0 - label) + dual) + _TINY))
    return label - dual


@compile_kernel(forceinline=True)
def compute_coordinate_step(
    loss: int, dual: float, label: float, matching_margin: float, margin: float, curvature: float
) -> float:
    """The caller clips the result to the dual's limits."""
    if loss == SQUARED:
        return (matching_margin - margin) / (1.0 + curvature)
    if loss == HINGE:
        inverse = 1.0 / max(curvature, 1e-100)
        step = min((1.0 - margin) * inverse, max((-1.0 - margin) * inverse, 2 * label - 1 - dual))
        return min(label - dual, max(label - 1.0 - dual, step))
    positive, negative = label - dual, (1.0 - label) + dual
    slope = positive * negative
    damping = 1.0 / (1.0 + curvature * slope)
    logit_change = (matching_margin - margin) * damping
    if abs(logit_change) < _MAX_SERIES_CHANGE:
        return slope * logit_change * (1.0 + (positive - 0.5) * damping * logit_change)
    if label > 0.5:
        return _solve_logistic_step(negative, margin, curvature)
    return -_solve_logistic_step(positive, -margin, curvature)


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
    if loss == HINGE:
        row_terms = compute_loss(HINGE, margin, label) - compute_dual_term(HINGE, dual, label)
        return row_terms + dual * margin
    slope = compute_dual_slack(loss, dual, label) + abs(error) * (loss == LOGISTIC)
    return 0.5 * (error * (1.0 + curvature * slope)) ** 2 / (slope + _TINY)
