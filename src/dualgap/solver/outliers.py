"""Extreme entries that classify their rows, such as a sentinel that only negative rows have.

Those rows have no curvature at the solution. Each acts as a constraint on the sign of its margin.
A row's size is the sum of its entries' excesses over their outlier_limit, in units of their scale.

- S_j and S_kj clip the entries at the limit, so that a weight moves at the scale of the others.
- The duals of those rows start at 0, and their residuals are scaled down for the controller.
- The pass sees each margin lowered in proportion to the size, so that the model keeps its sign.
- The evaluation lowers it far less, to cover the rounding errors that the clipped S_j omits.
"""

import math

import numpy as np

from dualgap.kernels import compile_kernel
from dualgap.solver.arrays import Floats, Matrix, Slots
from dualgap.solver.offsets import LargeColumn
from dualgap.solver.problem import Problem

# The cost of the shifts, relative to the target gap. The maximum limits their second-order cost.
_SHIFT_SHARE, _MAX_SHIFT_FACTOR = 0.2, 0.1
_SHIFT_GAIN, _MAX_SHIFT_RATIO = 0.1, 4.0
# The covered error of a weight times its scale: relative to the target gap, but above its grid.
_WEIGHT_ERROR_SHARE, _MIN_WEIGHT_ERROR = 2.0**-18, 2.0**-40
_MAX_RELATIVE_ERROR = 2.0**-24


def list_outlier_limits(problem: Problem) -> Floats:
    """Return the magnitude at which the entries of each slot are clipped."""
    limits = (abs(column.outlier_limit) or np.inf for column in problem.large_columns)
    return np.array([np.inf, *limits])


def bound_weight_error(problem: Problem, column: LargeColumn, weight: float) -> float:
    """Return the error of the column's weight that bound_margin_errors covers."""
    max_error = max(_MIN_WEIGHT_ERROR, _WEIGHT_ERROR_SHARE * problem.target_gap) / column.scale
    return min(max_error, _MAX_RELATIVE_ERROR * abs(weight))


def bound_margin_errors(
    problem: Problem, matrix: Matrix, slots: Slots, slot_weights: Floats
) -> Floats:
    """Return a bound on the rounding error that outliers add to each row's margin."""
    pairs = zip(problem.large_columns, slot_weights[1:].tolist(), strict=True)
    weight_errors = np.array([0.0, *(bound_weight_error(problem, *pair) for pair in pairs)])
    term_counts = np.diff(matrix.binary_offsets + matrix.valued_offsets) + 2.0
    return term_counts * _sum_excesses(matrix, slots, list_outlier_limits(problem), weight_errors)


def measure_outlier_sizes(problem: Problem, matrix: Matrix, slots: Slots) -> Floats:
    """The result is empty in a job without outliers."""
    if not problem.has_outliers:
        return np.zeros(0)
    limits = list_outlier_limits(problem)
    return _sum_excesses(matrix, slots, limits, 1 / problem.list_slot_scales())


def adapt_outlier_shift(problem: Problem, shift: float, product_sum: float) -> float:
    """Return the next shift of a margin per unit of size. A shift of 0 starts a job.

    product_sum is that of |alpha_i| times the size, and the shift costs shift * product_sum.
    A larger shift tolerates larger errors of the weights.
    """
    column_count = sum(column.outlier_limit != 0 for column in problem.large_columns)
    budget = _SHIFT_SHARE * problem.target_gap
    shift = shift or budget / column_count
    ratio = budget / max(shift * product_sum / problem.weight_sum, budget / _MAX_SHIFT_RATIO)
    max_shift = _MAX_SHIFT_FACTOR * math.sqrt(problem.target_gap / column_count)
    return min(max_shift, shift * math.pow(ratio, _SHIFT_GAIN))


def sum_clipped_squares(problem: Problem, matrix: Matrix, slots: Slots, weights: Floats) -> Floats:
    """Return S_kj of each slot."""
    return _sum_clipped_squares(matrix, slots, weights, list_outlier_limits(problem))


@compile_kernel()
def _sum_excesses(matrix: Matrix, slots: Slots, limits: Floats, factors: Floats) -> Floats:
    sums = np.zeros(len(matrix.valued_offsets) - 1)
    for row in range(len(sums)):
        for entry in range(matrix.valued_offsets[row], matrix.valued_offsets[row + 1]):
            slot = slots[matrix.valued_indices[entry]]
            sums[row] += max(0.0, abs(matrix.values[entry]) - limits[slot]) * factors[slot]
    return sums


@compile_kernel()
def _sum_clipped_squares(matrix: Matrix, slots: Slots, weights: Floats, limits: Floats) -> Floats:
    sums = np.zeros(len(limits))
    for row in range(len(weights)):
        for entry in range(matrix.binary_offsets[row], matrix.binary_offsets[row + 1]):
            sums[slots[matrix.binary_indices[entry]]] += weights[row]
        for entry in range(matrix.valued_offsets[row], matrix.valued_offsets[row + 1]):
            slot = slots[matrix.valued_indices[entry]]
            sums[slot] += weights[row] * min(abs(matrix.values[entry]), limits[slot]) ** 2
    return sums
