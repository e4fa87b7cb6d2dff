"""The change of a logistic model's intercept that makes its mean prediction the mean label."""

import math
from collections.abc import Sequence

from dualgap.solver.certificate.bounds import Bounds
from dualgap.solver.certificate.row_sums import CURVATURE_SUM, GRADIENT_SUM, LOSS_SUM
from dualgap.solver.parameters import ColumnSummary
from dualgap.solver.problem import Problem

# The largest relative difference between a certified model's mean prediction and mean label.
_MAX_CALIBRATION_ERROR = 0.004
# Only an evaluation can confirm that a larger change of the intercept has calibrated the model.
MAX_UNEVALUATED_CHANGE = 0.1


def compute_intercept_change(problem: Problem, row_sums: Sequence[float]) -> float:
    """row_sums covers all rows. The mean prediction is nearly a logistic function of the intercept,
    with a known value and slope."""
    label = problem.mean_label
    prediction = label + row_sums[GRADIENT_SUM] / problem.weight_sum
    is_applicable = problem.objective.has_probabilities and problem.objective.fit_intercept
    if not (is_applicable and 0 < prediction < 1 and row_sums[CURVATURE_SUM]):
        return 0.0
    change = math.log(label * (1 - prediction) / (prediction * (1 - label)))
    return change * prediction * (1 - prediction) * problem.weight_sum / row_sums[CURVATURE_SUM]


def choose_calibration(problem: Problem, row_sums: Sequence[float]) -> float:
    """Return the change that a certified model requires, which is 0 if it is calibrated."""
    max_error = _MAX_CALIBRATION_ERROR * problem.mean_label * problem.weight_sum
    is_calibrated = abs(row_sums[GRADIENT_SUM]) <= max_error
    return 0.0 if is_calibrated else compute_intercept_change(problem, row_sums)


def estimate_calibration_gain(problem: Problem, row_sums: Sequence[float]) -> float:
    """Return about how much a calibration lowers the objective, in mean-loss units."""
    change = choose_calibration(problem, row_sums)
    return -change * row_sums[GRADIENT_SUM] / (2 * problem.weight_sum)


def bound_calibrated_primal(
    problem: Problem,
    columns: ColumnSummary,
    row_sums: Sequence[float],
    bounds: Bounds,
    change: float,
) -> float:
    """Bound the objective after adding change to the intercept. The others describe the model.

    |change| must be below 0.5. The logistic loss has
    loss''(margin + change) <= loss''(margin) * exp(|change|).
    """
    remainder = math.expm1(abs(change)) - abs(change)
    loss_change = change * row_sums[GRADIENT_SUM] + remainder * row_sums[CURVATURE_SUM]
    # Both derivatives are less sensitive to a margin than the loss, and their terms are below 1.
    loss_error = bounds.primal - (row_sums[LOSS_SUM] + columns.penalty) / problem.weight_sum
    error = 2 * (loss_error + problem.bound_summation_error(columns.column_count))
    increase = loss_change / problem.weight_sum + abs(change) * error
    return math.nextafter(bounds.primal + increase, math.inf)
