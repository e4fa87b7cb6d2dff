"""The repair of the committed duals in Newton rounds: the move of large_columns.py for all columns.

For any vector t, the move -d_i * z_i.t of the duals changes v by -T^T G t (see newton_basis.py).
The bound uses the anchored step, but does not rely on its accuracy. With length^2 = t^T G t:

- if length^2 <= barrier / 4, each dual moves at most half of the way to either of its limits,
  because 1 / d_i >= barrier / (the distance from a limit)^2;
- the second derivative of a dual term then at most doubles, so the dual terms fall by at most
  slopes.t + length^2.

A second, far shorter move along the intercept removes the rounding error from the sum of the duals.
It changes each other v_j by at most its length times sqrt(sum_i d_i * x_ij^2).

Audits replay this module, so it uses only IEEE arithmetic.
"""

import math

import numpy as np

from dualgap.solver.double_double import PAIR_EPSILON, add_multiple, sum_products
from dualgap.solver.fixed_point import EPSILON
from dualgap.solver.newton_basis import Reductions
from dualgap.solver.newton_sums import (
    DUAL_SQUARES,
    DUAL_TERMS,
    UNLISTED_SQUARES,
    NewtonSums,
    bound_gram_error,
)
from dualgap.solver.newton_system import NewtonStep, bound_original_norms
from dualgap.solver.offsets import MAX_PIVOT_COUNT
from dualgap.solver.problem import Problem

# Covers the float64 rounding errors of d_i, of the scalar sums, and of the cost itself.
_SAFETY_FACTOR = 1.01
_SCALAR_TOLERANCE = 1e-9
# Covers the rounding error of the entropy's derivative, which is largest near the upper limit.
_SLOPE_ERROR = 1e-6
# The error of reduce_entries and restore_sums, accumulated over a chain of reduced pivots.
_REDUCTION_ERROR = 8 * (MAX_PIVOT_COUNT + 1) ** 2 * PAIR_EPSILON


def bound_repair_cost(
    problem: Problem, reductions: Reductions, barrier: float, sums: NewtonSums, step: NewtonStep
) -> float:
    """Return a cost such that some feasible point has D >= the sum of the dual terms - cost."""
    l1, l2, scalars = problem.l1, problem.l2, sums.scalars
    norms = bound_original_norms(reductions, sums)
    # The committed G may differ from an audit's by twice bound_gram_error.
    relative_error = 4 * (bound_gram_error(problem) + PAIR_EPSILON * len(norms)) + _REDUCTION_ERROR
    step_size = math.fsum(abs(step.reduced_change.real) * sums.norms)
    errors = relative_error * (abs(sums.shared.real) + norms * step_size)
    square_length = abs(sum_products(step.products, step.reduced_change).real)
    length = math.sqrt(square_length + 2 * relative_error * step_size * step_size)
    magnitudes = (abs(step.moved_shared.real) + errors) * (1 + 4 * EPSILON)
    extra_length = 0.0
    if magnitudes[0]:
        if not norms[0]:
            return math.inf
        extra_length = _SAFETY_FACTOR * magnitudes[0] / norms[0]
        length, magnitudes = length + extra_length, magnitudes + extra_length * norms
    length *= _SAFETY_FACTOR
    if not length < (math.inf if problem.class_labels is None else math.sqrt(barrier) / 2):
        return math.inf
    # In place of the intercept: a bound on the Euclidean norm of v over the unlisted columns.
    dual_norm = _SAFETY_FACTOR * math.sqrt(scalars[DUAL_SQUARES]) + length
    magnitudes[0] = dual_norm * math.sqrt(scalars[UNLISTED_SQUARES])
    slope_norm = _SAFETY_FACTOR * math.sqrt(sums.slopes[-1].real)
    row_cost = sum_products(step.reduced_change, sums.slopes).real + length * length
    row_cost += slope_norm * (extra_length + relative_error * step_size)
    row_cost += _SLOPE_ERROR * length * (slope_norm + dual_norm)
    cost = 0.0
    if (largest := magnitudes.max()) > l1:
        # The dual terms are concave and 0 at 0, so scaling by s keeps at least s times their sum.
        cost = (
            _SAFETY_FACTOR * max(0.0, scalars[DUAL_TERMS] - row_cost) * ((largest - l1) / largest)
        )
    if l2:
        conjugate = math.fsum(np.square(np.maximum(magnitudes - l1, 0.0))) / (2 * l2)
        cost = min(cost, conjugate)
    return float(cost + row_cost)


def compare_sums(problem: Problem, committed: NewtonSums, recomputed: NewtonSums) -> list[str]:
    """Return the names of the sums that differ by more than bound_repair_cost allows for."""
    differences = np.append(committed.gram, committed.slopes)
    add_multiple(differences, -1 + 0j, np.append(recomputed.gram, recomputed.slopes))
    norms = np.append(recomputed.norms, math.sqrt(recomputed.slopes[-1].real))
    tolerances = (
        2 * bound_gram_error(problem) * np.append(np.outer(norms, norms[:-1]), norms[-1] ** 2)
    )
    comparisons = {
        "v": np.array_equal(committed.shared, recomputed.shared),
        "the metric": (abs(differences.real) <= tolerances).all(),
        "a scalar sum": np.allclose(committed.scalars, recomputed.scalars, _SCALAR_TOLERANCE, 0),
    }
    return [name for name, is_equal in comparisons.items() if not is_equal]
