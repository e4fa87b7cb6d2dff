"""The errors of v that the dual bound of the squared loss tolerates in columns of large values.

If the minimizer has |w_j| <= B_j, restricting w to that box leaves P* unchanged. The conjugate of
the restricted penalty is at most g*(max(0, |v_j| - tolerance_j)) + sum_j tolerance_j * B_j. The
tolerances make that sum equal to Problem.tolerance_cost, which compute_bounds subtracts.
"""

import math

import numpy as np

from dualgap.solver.dense.algebra import compute_factor, invert_factor
from dualgap.solver.kernels.arrays import Floats
from dualgap.solver.kernels.fixed_point import EPSILON
from dualgap.solver.problem import Problem

# A Householder factor is exact for columns with this relative error per row and column.
_BACKWARD_ERROR = 16 * EPSILON
# In a job, that error may change each |M u| by this fraction. _SAFETY_FACTOR covers twice as much,
# so that the factor of an audit, which has other rounding errors, also proves the job's tolerances.
_MAX_PERTURBATION, _SAFETY_FACTOR = 0.25, 2.0
# Covers the entries that add_factor_rows treats as 0.
_MIN_NORM = 1e-100
# Each merge of factors adds their rows again. Those within a worker count as this many factors.
MERGED_FACTOR_COUNT = 8


def compute_tolerances(problem: Problem, factor: Floats, row_count: int) -> Floats:
    """Return those of a job. factor is that of all rows, and its reflections covered row_count."""
    limits, perturbation = _compute_limits(problem, factor, row_count)
    return limits / _SAFETY_FACTOR if perturbation <= _MAX_PERTURBATION else np.zeros(len(factor))


def compute_max_tolerances(problem: Problem, factor: Floats, row_count: int) -> Floats:
    """Return the largest ones that are proven despite the rounding errors of factor."""
    limits, perturbation = _compute_limits(problem, factor, row_count)
    return (1 - perturbation) * limits if perturbation < 1 else np.zeros(len(factor))


def _compute_limits(problem: Problem, factor: Floats, row_count: int) -> tuple[Floats, float]:
    """Return the largest tolerances if factor is exact, and the relative error of any |M u|.

    Let u be the minimizer's dense weights minus the constant model, and let M stack factor on a
    ridge for the penalized columns. Each part of M u has a norm of at most margin_norm, so
    |u_j| <= sqrt(2) * margin_norm * |row j of the inverse of M|.
    """
    assert problem.solution_norms is not None
    margin_norm, weight_norm = problem.solution_norms
    is_penalized = np.arange(len(factor)) >= problem.objective.fit_intercept
    metric = compute_factor(factor, np.diag(is_penalized * (margin_norm / weight_norm)))
    with np.errstate(all="ignore"):
        inverse_norms = np.linalg.norm(invert_factor(metric), axis=0)
        condition = (np.linalg.norm(metric, axis=0) + _MIN_NORM) @ inverse_norms
    error = _BACKWARD_ERROR * len(factor) * row_count
    max_weights = math.sqrt(2) * margin_norm * (inverse_norms + _MIN_NORM)
    cost = problem.tolerance_cost * problem.weight_sum / len(problem.dense_features)
    return is_penalized * cost / max_weights, error * float(condition)
