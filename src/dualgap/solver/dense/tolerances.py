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
# That error may change each |M u| by this share, which _SAFETY_FACTOR exceeds.
_MAX_PERTURBATION, _SAFETY_FACTOR = 0.25, 2.0
# Covers the entries that add_factor_rows treats as 0.
_MIN_NORM = 1e-100


def compute_tolerances(problem: Problem, factor: Floats, row_count: int) -> Floats:
    """factor is that of any of the job's rows. Its reflections have covered row_count rows.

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
    if not error * float(condition) <= _MAX_PERTURBATION:
        return np.zeros(len(factor))
    max_weights = _SAFETY_FACTOR * math.sqrt(2) * margin_norm * (inverse_norms + _MIN_NORM)
    cost = problem.tolerance_cost * problem.weight_sum / len(problem.dense_features)
    tolerances: Floats = is_penalized * cost / max_weights
    return tolerances


def compute_max_tolerances(problem: Problem, factor: Floats) -> Floats:
    """Bound the tolerances of any subset of rows, up to sqrt(2). factor is that of all rows.

    Rows with huge values absorb the others in factor, so a ridge adds its backward error.
    """
    error = _BACKWARD_ERROR * len(factor) * problem.row_count
    ridge = np.diag(error * math.sqrt(len(factor)) * np.linalg.norm(factor, axis=0))
    return compute_tolerances(problem, compute_factor(factor, ridge), 0)
