"""Each loss with its dual term -loss*(-a) and its coordinate step, for a row of weight 1.

    loss       value                   -loss*(-a)              feasible
    logistic   log(1 + exp(-y m))      entropy(a y)            0 <= a y <= 1
    hinge      max(0, 1 - y m)         a y                     0 <= a y <= 1
    squared    (m - y)^2 / 2           a y - a^2 / 2           all a

The coordinate step maximizes -loss*(-(a + step)) - step * margin - curvature * step^2 / 2.
"""

import math

from dualgap.data.objective import Loss
from dualgap.kernels import compile_kernel

LOGISTIC, HINGE, SQUARED = range(3)
LOSS_CODES: dict[Loss, int] = {"logistic": LOGISTIC, "hinge": HINGE, "squared": SQUARED}

_MAX_NEWTON_ITERATIONS = 400  # Each iteration moves the logit by about 1 or converges.
_NEWTON_TOLERANCE = 0.2
_TINY = 1e-300


@compile_kernel(forceinline=True)
def compute_loss(loss: int, margin: float, label: float) -> float:
    if loss == SQUARED:
        return 0.5 * (margin - label) ** 2
    if loss == HINGE:
        return max(0.0, 1.0 - label * margin)
    return max(0.0, -label * margin) + math.log(1.0 + math.exp(-abs(margin)))


@compile_kernel(forceinline=True)
def compute_dual_term(loss: int, dual: float, label: float) -> float:
    value = dual * label
    if loss == SQUARED:
        return value - 0.5 * dual * dual
    if loss == HINGE:
        return value
    if not 0.0 < value < 1.0:
        return 0.0
    return -value * math.log(value) - (1.0 - value) * math.log(1.0 - value)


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
def compute_coordinate_step(
    loss: int, dual: float, label: float, margin: float, curvature: float
) -> float:
    if loss == SQUARED:
        return (label - margin - dual) / (1.0 + curvature)
    start = dual * label
    if loss == HINGE:
        step = (1.0 - margin * label) / max(curvature, 1e-100)
        return label * min(1.0 - start, max(-start, step))
    return label * _compute_logistic_step(start, margin * label, curvature)


@compile_kernel(forceinline=True)
def _compute_logistic_step(start: float, margin: float, curvature: float) -> float:
    """Solve logit(start + step) + margin + curvature * step = 0 to a few percent of step."""
    logit = -margin
    value = _compute_sigmoid(logit)
    middle = 0.5 * (value + start)
    slope = middle * (1.0 - middle)
    if abs(value - start) <= slope:
        # The root lies between start and value, where the sigmoid is nearly linear.
        return (value - start) / (1.0 + curvature * slope)
    # The equation is convex in the logit on one side of 0 and concave on the other, so Newton's
    # method converges from any start if it is kept on the root's side.
    is_root_negative = margin + curvature * (0.5 - start) > 0.0
    change = 0.0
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
