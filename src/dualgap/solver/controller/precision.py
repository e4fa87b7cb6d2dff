"""The grids of the dual steps and of the model: as coarse as the remaining error allows."""

import math

import msgspec
from msgspec.structs import replace

from dualgap.solver.controller.tuning import Tuning
from dualgap.solver.kernels.fixed_point import floor_to_power_of_two
from dualgap.solver.problem import Problem

_STARTING_DUAL_BITS = 8
# The squared quantum, the gap that it leaves, and the grid of the drifts, relative to the error.
_QUANTUM_FRACTION, _ROUNDING_FRACTION, _DRIFT_RESOLUTION = 0.03, 0.005, 0.6
# The grid of the anchor, relative to that of the drifts.
_ANCHOR_RESOLUTION, _FALLBACK_ANCHOR_RESOLUTION = 2.0**-2, 2.0**-20
# On the finest grid, a column can contribute 2,048 times a typical margin.
_MIN_RESOLUTION = 2.0**-50
# Below this fraction of the target gap, the error falls by a bounded factor per step, so that one
# step without movement does not refine the grids for the rest of the job.
_MIN_ERROR_FRACTION, _MIN_ERROR_DECAY = 1e-4, 0.5


class Precision(msgspec.Struct, frozen=True):
    """gap and error are the smallest estimates so far, in mean-loss units.

    error estimates the distance from the solution, which the gap can exceed by orders of magnitude.
    quantum is the grid of the dual steps, in units of alpha. row_norm is the mean of |x_i|^2 over
    the sparse columns, and column_count their number.
    """

    gap: float = 0.0
    error: float = 0.0
    quantum: float = 0.0
    row_norm: float = 0.0
    column_count: float = 1.0


def create_precision(problem: Problem, square_sum: float, column_count: float) -> Precision:
    gap = (
        min(problem.target_gap, 1e-3 * problem.constant_loss)
        if problem.is_warm
        else 0.1 * problem.constant_loss
    )
    row_norm = square_sum / problem.weight_sum + 1
    return _limit_quantum(problem, Precision(gap, gap, math.inf, row_norm, column_count + 1))


def refine_precision(
    problem: Problem, precision: Precision, gap: float, error: float, rounding_residual: float
) -> Precision:
    """Refine the grids with the error, and whenever rounding accounts for too much of it."""
    gap = min(gap, precision.gap)
    min_error = min(_MIN_ERROR_FRACTION * problem.target_gap, _MIN_ERROR_DECAY * precision.error)
    error = min(gap, max(min(error, precision.error), min_error))
    quantum, max_residual = precision.quantum, _ROUNDING_FRACTION * error
    if rounding_residual > max_residual:
        quantum *= max(1 / 16, min(0.5, math.sqrt(max_residual / rounding_residual)))
    return _limit_quantum(problem, replace(precision, gap=gap, error=error, quantum=quantum))


def choose_starting_quantum(problem: Problem) -> int:
    dual_size = math.sqrt(problem.constant_loss * problem.curvature) * _get_mean_weight(problem)
    return convert_quantum(problem, dual_size / 2**_STARTING_DUAL_BITS)


def convert_quantum(problem: Problem, quantum: float) -> int:
    """Return a power of two in units of Scales.dual_unit."""
    return int(floor_to_power_of_two(min(max(quantum / problem.scales.dual_unit, 1.0), 2.0**50)))


def choose_resolutions(problem: Problem, precision: Precision) -> tuple[float, float]:
    """Return weight_resolution and drift_resolution of ProximalParameters."""
    weight_per_column = problem.weight_sum / precision.column_count
    resolution = Tuning(problem).weight_resolution * math.sqrt(precision.error * weight_per_column)
    if not problem.loss.is_smooth:
        # Rounding the weights raises this loss by a term that is linear in the grid's spacing.
        resolution *= math.sqrt(precision.error)
    mean_square = 2 * problem.constant_loss + problem.curvature * problem.constant_margin**2
    resolution = max(resolution, _MIN_RESOLUTION * math.sqrt(mean_square * problem.weight_sum))
    return resolution, _DRIFT_RESOLUTION * _compute_tolerance(problem, precision, weight_per_column)


def choose_anchor_resolution(step_fraction: float) -> float:
    """A coarse grid would absorb the diminishing steps of the fallback."""
    return _ANCHOR_RESOLUTION if step_fraction == 1 else _FALLBACK_ANCHOR_RESOLUTION


def _get_mean_weight(problem: Problem) -> float:
    return problem.weight_sum / problem.row_count


def _compute_tolerance(problem: Problem, precision: Precision, weight: float) -> float:
    """Return the error in v_j that costs gap * weight in g*, or gap when the duals are scaled."""
    return max(
        math.sqrt(precision.gap * weight * problem.l2),
        problem.l1 * precision.gap / problem.constant_loss,
    )


def _limit_quantum(problem: Problem, precision: Precision) -> Precision:
    """Bound the cost of rounding noise both in the rows' dual terms and in g*(v)."""
    mean_weight = _get_mean_weight(problem)
    weight = _QUANTUM_FRACTION * mean_weight
    row_limit = math.sqrt(precision.error * weight * mean_weight * problem.curvature)
    column_limit = _compute_tolerance(problem, precision, weight) / math.sqrt(precision.row_norm)
    return replace(precision, quantum=min(precision.quantum, row_limit, column_limit))
