"""Feedback on the sum of each worker's duals, the slowest mode of the workers' disagreement.

Changing that sum changes v_j of every frequent feature at once, so a step corrects only about
rho_0 / H_0 of its error, where column 0 is the intercept. But the error is known. With the sums of
evaluation.py over the rows of worker k, it is

    error_k = DUAL_ERROR_k - margin_error * CURVATURE_SUM_k

where margin_error, the ratio of the two sums over all rows, makes the errors cancel. The worker's
next slope of the intercept (see local_momentum.py) requests the share `gain` of error_k, and has
less momentum, which damps the response. Like any slope, it only steers the local solver.

Hinge loss has no curvature and gets no feedback: its DUAL_ERROR is not 0 at the solution.
"""

import math

from dualgap.solver.arrays import Floats
from dualgap.solver.evaluation import CURVATURE_SUM, DUAL_ERROR
from dualgap.solver.parameters import InterceptFeedback, Metric
from dualgap.solver.problem import Problem
from dualgap.solver.tuning import Tuning


def choose_feedback(
    problem: Problem, tuning: Tuning, metric: Metric, sums: Floats
) -> InterceptFeedback:
    """Return the feedback for the step from metric's model. sums cover the evaluated blocks."""
    if not (metric.local_momentum and sums[CURVATURE_SUM] > 0):
        return InterceptFeedback()
    hessian = problem.curvature * problem.weight_sum
    # Workers have different column means, so the feedback is also a gradient step on the model.
    # It diverges unless its gain is bounded by a multiple of rho_j / H_j of the frequent features.
    stable_gain = tuning.feedback_ratio * metric.rho_scale * hessian ** (metric.rho_exponent - 1)
    gain = metric.local_momentum * min(tuning.max_feedback, stable_gain)
    return InterceptFeedback(
        gain=gain,
        momentum_factor=1 - gain - tuning.feedback_damping * math.sqrt(gain),
        margin_error=float(sums[DUAL_ERROR] / sums[CURVATURE_SUM]),
    )


def compute_intercept_slope(
    feedback: InterceptFeedback, sums: Floats, slope: float, column_gain: float
) -> float:
    """Return slope with the feedback. sums cover the worker's blocks in its last step."""
    error = float(sums[DUAL_ERROR] - feedback.margin_error * sums[CURVATURE_SUM])
    return feedback.momentum_factor * slope - feedback.gain * column_gain * error
