"""The user's penalty in the variables of a job with reduced columns (see centering.py).

The solver's weights u give the user's weights w_k = u_k - sum_j C_kj * u_j, which differ only for
the pivots k. A pivot's penalty g(w_k) is therefore the loss of a virtual row. The constraint b = 0
of a job without an intercept is one more, whose L1 penalty is infinite. The job's only shard solves

    min_u  g(w) - v.u + sum_j (rho_j / 2) * (u_j - c_j)^2

exactly for the columns of those rows, whenever it derives weights. That system has the squared
condition number of the original columns, so it is solved in decimal arithmetic, which also gives
the same bits on every CPU.
"""

import decimal
import math
from collections.abc import Iterable
from decimal import Decimal
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from dualgap.solver.anchor import Anchor
from dualgap.solver.arrays import Codes, Floats, Integers
from dualgap.solver.model_function import compute_column_metric
from dualgap.solver.parameters import MAX_DUAL_GROWTH, Metric
from dualgap.solver.problem import Problem
from dualgap.solver.retained_positions import RetainedPositions

Decimals = NDArray[np.object_]
_CONTEXT = decimal.Context(prec=114, traps=[])
# The certificate holds for any weights, so ending the search early could only cost rounds.
_MAX_SIGN_ITERATIONS = 200
_EXPORT_ERROR_SHARE = 0.4


class PivotSolution(NamedTuple):
    """All arrays are indexed like elements, the indices into the arrays of the model.

    The model function gives solver_weights for effective_shared in place of v. subgradients are
    those of the penalty at user_weights. Column 0 holds b' in both kinds of weights.
    user_weights are rounded, so they correspond to solver_weights + export_errors.
    l1_by_element replaces l1_j of the model function.
    """

    elements: Integers
    user_weights: Floats
    solver_weights: Floats
    effective_shared: Floats
    subgradients: Floats
    export_errors: Floats
    l1_by_element: dict[int, float]


class _VirtualRows(NamedTuple):
    """matrix has a row for each of pivots, which are indices into columns."""

    columns: Integers
    pivots: Integers
    matrix: Decimals


def list_pivot_terms(problem: Problem) -> list[tuple[int, int, float]]:
    """Return (j, k, C_kj) for each reduced feature j and each of its pivots k."""
    return [(column.feature, *term) for column in problem.large_columns for term in column.pivots]


def solve_pivots(
    problem: Problem,
    retained: RetainedPositions,
    metric: Metric,
    codes: Codes,
    shared: Floats,
    center: Floats,
) -> PivotSolution:
    rows = _list_virtual_rows(problem, problem.is_constrained)
    elements = retained.find_elements(rows.columns)
    columns = [compute_column_metric(metric, codes[index], index == 0) for index in elements]
    hessians, rho, strengths, model_l1, _, _ = np.array(columns).T
    center, l1 = center[elements], model_l1.copy()
    # A pivot's weight can be as large as those of its reduced columns, so it needs their margin.
    l1[rows.pivots] = (metric.l1 + np.where(rows.matrix != 0, l1, 0.0).max(axis=1)) / 2
    l1[elements == 0] = np.finfo(float).max
    with decimal.localcontext(_CONTEXT):
        exact_rho, exact_center = _convert_floats(rho), _convert_floats(center)
        linear = _convert_floats(shared[elements]) + exact_rho * exact_center
        exact_center[rows.pivots] = rows.matrix @ exact_center
        signs = np.sign(exact_center.astype(float)).astype(np.int64) * (elements != 0)
        exact_weights, subgradients = _minimize_objective(
            rows, linear, exact_rho, _convert_floats(l1), Decimal(metric.l2), signs
        )
    weights = exact_weights.astype(float) + 0.0  # The sum has no -0.0.
    solver_weights = exported = _invert_rows(rows, _convert_floats(weights))
    if not problem.rounds_coupled_weights:
        unrounded = _invert_rows(rows, exact_weights)
        if problem.is_constrained:
            _cancel_intercept_error(rows, strengths, exported[0] - unrounded[0], weights)
            solver_weights = exported = _invert_rows(rows, _convert_floats(weights))
        if _is_error_affordable(problem, metric, hessians, exported - unrounded):
            solver_weights = unrounded
    totals = np.where(
        solver_weights == 0,
        np.clip(subgradients, -model_l1, model_l1),
        strengths * solver_weights + np.copysign(model_l1, solver_weights),
    )
    weights = np.where(elements == 0, exported, weights)
    errors = exported - solver_weights
    l1_by_element = dict(zip(elements.tolist(), l1.tolist(), strict=True))
    return PivotSolution(
        elements,
        weights,
        solver_weights,
        totals - rho * center,
        subgradients,
        errors,
        l1_by_element,
    )


def _cancel_intercept_error(
    rows: _VirtualRows, strengths: Floats, error: float, weights: Floats
) -> None:
    """Rounding the weights of nearly equal columns changes b' by their errors times their means.

    Another centered column cancels that, in place, with a far smaller change of the margins.
    """
    offsets = -rows.matrix[0].astype(float) * (weights != 0) * (rows.matrix[1:] == 0).all(axis=0)
    if offsets.any():
        index = np.argmax(offsets * offsets / strengths)
        weights[index] -= error / offsets[index]


def _is_error_affordable(
    problem: Problem, metric: Metric, hessians: Floats, errors: Floats
) -> bool:
    """Estimate whether the primal bound can cover export_errors within the target gap.

    Otherwise workers must evaluate the rounded weights, whose noise then limits the dual bound.
    """
    slope = 1.0
    if problem.objective.loss == "squared":
        slope = metric.max_rms_dual / MAX_DUAL_GROWTH or math.sqrt(2 * problem.constant_loss)
    norms = np.sqrt(hessians / (metric.curvature * problem.weight_sum))
    cost = slope * math.fsum(abs(errors) * norms)
    return cost < _EXPORT_ERROR_SHARE * problem.target_gap and not problem.has_outliers


def release_pivot_slack(
    problem: Problem, retained: RetainedPositions, anchor: Anchor, hold_share: float
) -> None:
    """Undo AnchorRule.hold_share in place. A pivot's u_k has no penalty, so it has no slack."""
    if hold_share and problem.has_pivots:
        pivots = retained.find_elements(pivot + 1 for _, pivot, _ in list_pivot_terms(problem))
        anchor.center[pivots] += hold_share * (anchor.solution[pivots] - anchor.center[pivots])


def restore_weights(solution: PivotSolution | None, weights: Floats) -> Floats:
    """Return the user's weights for the weights of the model function."""
    if solution is not None:
        weights = weights.copy()
        weights[solution.elements] = solution.user_weights
    return weights


def convert_user_weights(problem: Problem, weights: Floats) -> Floats:
    """Return the solver's weights. Both vectors are indexed by feature."""
    if not problem.has_pivots:
        return weights
    rows, converted = _list_virtual_rows(problem, has_constraint=False), weights.copy()
    converted[rows.columns - 1] = _invert_rows(rows, _convert_floats(weights[rows.columns - 1]))
    return converted


def _list_virtual_rows(problem: Problem, has_constraint: bool) -> _VirtualRows:
    entries = [(0, feature + 1, offset) for feature, offset in problem.offsets if has_constraint]
    entries += [
        (pivot + 1, feature + 1, value) for feature, pivot, value in list_pivot_terms(problem)
    ]
    pivot_columns, entry_columns, values = map(np.array, zip(*entries, strict=True))
    columns = np.union1d(pivot_columns, entry_columns)
    pivots, row_indices = np.unique(columns.searchsorted(pivot_columns), return_inverse=True)
    matrix = np.full((len(pivots), len(columns)), Decimal(0))
    matrix[row_indices, columns.searchsorted(entry_columns)] = _convert_floats(-values)
    matrix[np.arange(len(pivots)), pivots] = Decimal(1)
    return _VirtualRows(columns, pivots, matrix)


def _convert_floats(values: Iterable[float]) -> Decimals:
    return np.array([Decimal.from_float(value) for value in values])


def _invert_rows(rows: _VirtualRows, user_weights: Decimals) -> Floats:
    """Return u with one rounding, although a pivot's u_k can be far smaller than its w_k."""
    with decimal.localcontext(_CONTEXT):
        weights = user_weights.copy()
        residuals = weights[rows.pivots] - rows.matrix @ weights
        weights[rows.pivots] += solve_decimal_system(rows.matrix[:, rows.pivots], residuals)
    return weights.astype(float)


def _minimize_objective(
    rows: _VirtualRows, linear: Decimals, rho: Decimals, l1: Decimals, l2: Decimal, signs: Integers
) -> tuple[Decimals, Floats]:
    """Return w and its subgradients, by block principal pivoting from a guess of w's signs.

    Correcting all wrong signs at once can cycle. Unless their number has reached a new minimum,
    only the last one is corrected, which terminates (Murty's rule).
    """
    _, pivots, matrix = rows
    min_wrong_count = len(signs) + 1
    for _ in range(_MAX_SIGN_ITERATIONS):
        gains, shifted = abs(signs) / (rho + l2), linear - signs * l1
        gains[pivots], shifted[pivots] = 1 / rho[pivots], linear[pivots]
        # A pivot has either w_k = 0, or the subgradient sign * l1 + l2 * w_k.
        scaled = np.array([[l2 if sign else Decimal(1)] for sign in signs[pivots]]) * matrix * gains
        duals = solve_decimal_system(
            scaled @ matrix.T + np.diag(abs(signs[pivots])), scaled @ shifted + (signs * l1)[pivots]
        )
        changes = duals @ matrix
        weights = gains * (shifted - changes)
        subgradients = linear - changes - rho * weights
        weights[pivots], subgradients[pivots] = abs(signs[pivots]) * (matrix @ weights), duals
        is_wrong = np.where(signs, (signs * weights < 0) & (l1 > 0), abs(subgradients) > l1)
        wrong = np.flatnonzero(is_wrong)
        if not len(wrong):
            break
        changed = wrong if len(wrong) < min_wrong_count else wrong[-1:]
        min_wrong_count = min(min_wrong_count, len(wrong))
        signs[changed] = np.where(signs, 0, np.where(subgradients > 0, 1, -1))[changed]
    return weights, subgradients.astype(float)


def solve_decimal_system(matrix: Decimals, right_side: Decimals) -> Decimals:
    """Gauss-Jordan elimination for a matrix whose principal minors are positive."""
    table = np.column_stack([matrix, right_side])
    for index in range(len(table)):
        row = table[index] / table[index, index]
        table -= np.outer(table[:, index], row)
        table[index] = row
    return table[:, -1]
