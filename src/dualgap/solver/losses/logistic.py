"""loss(m) = log(1 + exp(m)) - y m, and -loss*(-a) = entropy(y - a)."""

import math

import numpy as np

from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.kernels.arrays import Floats
from dualgap.solver.kernels.elementary import compute_exp, compute_log
from dualgap.solver.losses.classification import ClassificationLoss, compute_dual_slack

CODE = 0
_MAX_NEWTON_ITERATIONS = 400  # Each iteration moves the logit by about 1 or converges.
_NEWTON_TOLERANCE = 0.2
# Up to this change of the logit, two terms of the series give the step within 13%.
_MAX_SERIES_CHANGE = 0.75
_TINY = 1e-300


class LogisticLoss(ClassificationLoss):
    name, code = "logistic", CODE

    def evaluate_positive_rows(self, margins: Floats) -> tuple[Floats, Floats]:
        return np.logaddexp(0, -margins), np.exp(-np.logaddexp(0, margins))

    def fit_mean_label(self, mean_label: float, has_intercept: bool) -> tuple[float, float, float]:
        rate = min(mean_label, 1 - mean_label)
        if not has_intercept:
            return 0.0, math.log(2), rate * (1 - rate)
        entropy = -rate * math.log(rate) - (1 - rate) * math.log1p(-rate)
        return self.compute_starting_margin(mean_label), entropy, rate * (1 - rate)

    def compute_starting_margin(self, mean_label: float) -> float:
        return math.log(mean_label / (1 - mean_label))


@compile_kernel(forceinline=True)
def compute_loss(margin: float, label: float) -> float:
    linear_term = max((1.0 - label) * margin, -label * margin)
    return linear_term + compute_log(1.0 + compute_exp(-abs(margin)))


@compile_kernel(forceinline=True)
def compute_derivatives(margin: float, label: float) -> tuple[float, float]:
    odds = compute_exp(-abs(margin))
    smaller = odds / (1.0 + odds)
    return (1.0 - label) - smaller if margin > 0.0 else smaller - label, smaller * (1.0 - smaller)


@compile_kernel(forceinline=True)
def compute_dual_term(dual: float, label: float) -> float:
    positive, negative = max(0.0, label - dual), max(0.0, (1.0 - label) + dual)
    return -positive * compute_log(positive) - negative * compute_log(negative)


@compile_kernel(forceinline=True)
def compute_matching_margin(dual: float, label: float) -> float:
    return compute_log((label - dual) / (max(0.0, (1.0 - label) + dual) + _TINY))


@compile_kernel(forceinline=True)
def bound_dual_curvature(dual: float, label: float, matching_margin: float, margin: float) -> float:
    """Return a finite lower bound on the dual term's curvature, from dual to the dual of margin.

    That curvature is 1 / loss'', and loss''(m + t) <= loss''(m) * exp(|t|).
    """
    distance = abs(matching_margin - margin)
    inverse_slack = 1.0 / (compute_dual_slack(dual, label) + _TINY)
    return (1.0 - distance) * inverse_slack if distance < 1.0 else 0.0


@compile_kernel(forceinline=True)
def compute_coordinate_step(
    dual: float, label: float, matching_margin: float, margin: float, curvature: float
) -> float:
    positive, negative = label - dual, (1.0 - label) + dual
    slope = positive * negative
    damping = 1.0 / (1.0 + curvature * slope)
    logit_change = (matching_margin - margin) * damping
    if abs(logit_change) < _MAX_SERIES_CHANGE:
        return slope * logit_change * (1.0 + (positive - 0.5) * damping * logit_change)
    if label > 0.5:
        return _solve_step(negative, margin, curvature)
    return -_solve_step(positive, -margin, curvature)


@compile_kernel(forceinline=True)
def _compute_sigmoid(logit: float) -> float:
    return 1.0 / (1.0 + math.exp(min(-logit, 700.0)))


@compile_kernel()
def _solve_step(start: float, margin: float, curvature: float) -> float:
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
def estimate_rounding_residual(dual: float, label: float, curvature: float, error: float) -> float:
    slope = compute_dual_slack(dual, label) + abs(error)
    return 0.5 * (error * (1.0 + curvature * slope)) ** 2 / (slope + _TINY)
