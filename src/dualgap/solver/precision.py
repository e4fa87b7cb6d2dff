"""The grids of the dual steps and of the model: as coarse as the remaining error allows."""

import math

import msgspec
from msgspec.structs import replace

from dualgap.solver.fixed_point import floor_to_power_of_two
from dualgap.solver.problem import Problem
from dualgap.solver.scaling import get_tuning

_STARTING_DUAL_BITS = 10
_MAX_MOVEMENT_SHARE = 0.1
# Rounded weights violate the virtual rows of centering.py, and the signs of outliers.py.
_CONSTRAINED_RESOLUTION = 2.0**-46
# With this grid, a column can contribute 1,024 times a typical margin.
_MIN_RESOLUTION, _CANCELLING_TERM_SHARE = 2.0**-50, 2.0**-5
# Below this share of the target gap, the error falls by a bounded factor per step, so that one
# step without movement does not refine the grids for the rest of the job.
_MIN_ERROR_SHARE, _MIN_ERROR_DECAY = 1e-4, 0.5


class Precision(msgspec.Struct, frozen=True):
    """gap and error are the smallest estimates so far, in mean-loss units.

    error estimates the distance from the solution, which the gap can exceed by orders of magnitude.
    quantum is the grid of the dual steps, in units of alpha. row_norm is the mean of |x_i|^2.
    """

    gap: float = 0.0
    error: float = 0.0
    quantum: float = 0.0
    row_norm: float = 0.0


def create_precision(problem: Problem, square_sum: float) -> Precision:
    """square_sum is the sum of S_j over all columns."""
    gap = problem.constant_loss * (0.001 if problem.is_warm else 0.1)
    precision = Precision(gap, gap, math.inf, max(square_sum / problem.weight_sum, 1e-100))
    return _limit_quantum(problem, precision)


def refine_precision(
    problem: Problem,
    precision: Precision,
    gap: float,
    error: float,
    rounding_residual: float,
    movement: float,
) -> Precision:
    """Refine the grids with the error, and whenever rounding accounts for too much of it.

    Rounding is also limited to a share of movement, which for hinge loss is far below the error.
    """
    gap = min(gap, precision.gap)
    min_error = min(_MIN_ERROR_SHARE * problem.target_gap, _MIN_ERROR_DECAY * precision.error)
    error = min(gap, max(min(error, precision.error), min_error))
    quantum = precision.quantum
    max_residual = min(get_tuning(problem).rounding_share * error, _MAX_MOVEMENT_SHARE * movement)
    if rounding_residual > max_residual:
        quantum *= max(1 / 16, min(0.5, math.sqrt(max_residual / rounding_residual)))
    return _limit_quantum(problem, Precision(gap, error, quantum, precision.row_norm))


def choose_sweep_quantum(problem: Problem) -> int:
    dual_size = math.sqrt(problem.constant_loss * problem.curvature) * _get_mean_weight(problem)
    return convert_quantum(problem, dual_size / 2**_STARTING_DUAL_BITS)


def convert_quantum(problem: Problem, quantum: float) -> int:
    """Return a power of two in units of problem.dual_unit."""
    if problem.has_outliers:
        return 1  # The duals of their rows are tiny.
    return int(floor_to_power_of_two(min(max(quantum / problem.dual_unit, 1.0), 2.0**50)))


def choose_resolutions(problem: Problem, precision: Precision) -> tuple[float, float]:
    """Return primal_resolution and dual_resolution of Metric."""
    share = get_tuning(problem).model_resolution
    weight_per_column = problem.weight_sum / (problem.feature_count + 1)
    tolerance = _compute_column_tolerance(problem, precision, weight_per_column)
    resolution = share * math.sqrt(precision.error * weight_per_column)
    if problem.is_constrained or problem.has_pivots or problem.has_outliers:
        resolution = _CONSTRAINED_RESOLUTION * math.sqrt(problem.constant_loss * problem.weight_sum)
    return resolution, share * tolerance


def choose_min_resolution(problem: Problem, margin_norm: float) -> float:
    """Return min_resolution of Metric. A grid has 2^61 points, so a finer one clips weights."""
    mean_square = 2 * problem.constant_loss + problem.curvature * problem.constant_margin**2
    # Without an intercept, a column of ones can cancel terms that far exceed any margin.
    term_norm = _CANCELLING_TERM_SHARE * margin_norm * problem.is_constrained
    return _MIN_RESOLUTION * max(term_norm, math.sqrt(mean_square * problem.weight_sum))


def _get_mean_weight(problem: Problem) -> float:
    return problem.weight_sum / problem.row_count


def _compute_column_tolerance(problem: Problem, precision: Precision, weight: float) -> float:
    """Return the error in v_j that costs gap * weight in g*, or gap when the duals are scaled."""
    return max(
        math.sqrt(precision.gap * weight * problem.l2),
        problem.l1 * precision.gap / problem.constant_loss,
    )


def _limit_quantum(problem: Problem, precision: Precision) -> Precision:
    """Bound the cost of rounding noise both in the rows' dual terms and in g*(v)."""
    mean_weight = _get_mean_weight(problem)
    weight = get_tuning(problem).quantum_share * mean_weight
    row_limit = math.sqrt(precision.error * weight * mean_weight * problem.curvature)
    tolerance = _compute_column_tolerance(problem, precision, weight)
    column_limit = tolerance / math.sqrt(precision.row_norm)
    return replace(precision, quantum=min(precision.quantum, row_limit, column_limit))
