"""A change of variables that removes the collinearity of large means and nearly equal columns.

With the offsets m of Problem, x.w + b = (x - m).w + b' for b' = b + m.w. Workers and audits
subtract m from their rows, and column 0 holds b'. The objective and the feasible duals do not
change, because b is unpenalized.

Without an intercept, column 0 still holds b', under the constraint b' = m.w. The constraint is a
virtual row x = 0 whose margin must be 0. Its dual is unbounded and adds no dual term. The job's
only shard solves for that dual whenever it derives weights, so it is never stored.

A large column that others nearly determine is reduced first: z_j = x_j - sum_k C_kj * x_k over its
pivots k. Then x.w = z.u for the solver's weights u (see pivots.py), and the offsets apply to z.

Audits replay this module, so it uses only IEEE arithmetic.
"""

import dataclasses
import math
from typing import NamedTuple

import numpy as np

from dualgap.data.column_profile import extract_columns
from dualgap.data.rows import Rows
from dualgap.kernels import compile_kernel
from dualgap.solver.anchor import solve_anchored_problem
from dualgap.solver.arrays import Codes, Floats, Integers
from dualgap.solver.compensated_sums import add_exactly, add_product
from dualgap.solver.fixed_point import EPSILON
from dualgap.solver.intrinsics import cast_to_float
from dualgap.solver.model_function import compute_column_metric, compute_weight
from dualgap.solver.parameters import Metric
from dualgap.solver.pivots import (
    PivotSolution,
    convert_user_weights,
    list_pivot_terms,
    solve_pivots,
)
from dualgap.solver.problem import Problem
from dualgap.solver.retained_positions import RetainedPositions

_INFINITY_BITS = 0x7FF << 52


class VirtualRowSums(NamedTuple):
    """shared is v with the constraint's row, within error * |m_j|.

    The model function takes effective_shared in place of v.
    """

    shared: Floats
    error: float
    effective_shared: Floats
    pivot_solution: PivotSolution | None


def center_rows(problem: Problem, rows: Rows) -> Rows:
    """Return the solver's rows. Each gets a valued entry in every centered or reduced column."""
    offsets = dict(problem.offsets)
    terms = list_pivot_terms(problem)
    changed = sorted({*offsets, *(feature for feature, _, _ in terms)})
    if not changed:
        return rows
    features = sorted({*changed, *(pivot for _, pivot, _ in terms)})
    columns = _transform_columns(
        extract_columns(rows, features),
        np.array([offsets.get(feature, 0.0) for feature in features]),
        np.searchsorted(features, [term[:2] for term in terms]).reshape(-1, 2),
        np.array([coefficient for _, _, coefficient in terms]),
    )
    binary_offsets, binary_indices, valued_offsets, valued_indices, values = _replace_columns(
        # Copies are writable, so the kernel has one specialization.
        rows.binary_offsets.copy(),
        rows.binary_indices.copy(),
        rows.valued_offsets.copy(),
        rows.valued_indices.copy(),
        rows.values.copy(),
        np.array(changed, np.int64),
        columns.take(np.searchsorted(features, changed), axis=1),
    )
    return dataclasses.replace(
        rows,
        binary_offsets=binary_offsets,
        binary_indices=binary_indices,
        valued_offsets=valued_offsets,
        valued_indices=valued_indices,
        values=values,
    )


def restore_intercept(problem: Problem, weights: Floats, centered_intercept: float) -> float:
    """Return b. weights are the user's, indexed by feature."""
    if problem.is_constrained:
        return 0.0
    return shift_intercept(problem, -convert_user_weights(problem, weights), centered_intercept)


def shift_intercept(problem: Problem, solver_weights: Floats, intercept: float) -> float:
    """Return intercept + m.u."""
    if not problem.offsets:
        return intercept
    features, offsets = _split_offsets(problem)
    return math.fsum([intercept, *(offsets * solver_weights[features])])


def compute_offset_norm(
    problem: Problem, shard_index: int, retained: RetainedPositions, weights: Floats
) -> float:
    """Return the offsets' part of ShardSummary.margin_norm.

    It covers the rounding of b, or the violation of b' = m.w by the rounded weights.
    """
    if not problem.offsets:
        return 0.0
    offsets = problem.locate_offsets(shard_index)
    products = weights[retained.find_elements(offsets)] * [*offsets.values()]
    violation = abs(math.fsum([-weights[0], *products])) if problem.is_constrained else 0.0
    return (math.fsum(abs(products)) + violation / EPSILON) * math.sqrt(problem.weight_sum)


def add_virtual_rows(
    problem: Problem,
    shard_index: int,
    retained: RetainedPositions,
    metric: Metric,
    codes: Codes,
    shared: Floats,
    center: Floats,
) -> VirtualRowSums:
    """Solve for the duals of the virtual rows. shared changes in place."""
    solution, error = None, 0.0
    if problem.has_pivots:
        solution = solve_pivots(problem, retained, metric, codes, shared, center)
    if problem.is_constrained:
        features, offsets = _split_offsets(problem)
        positions = retained.find_elements(np.append(0, features + 1))
        values = np.append(1.0, -offsets)
        if solution is None:
            dual = _solve_virtual_dual(metric, codes, shared, center, positions, values)
        else:
            dual = -solution.subgradients[0]
        shared[positions] += dual * values
        if solution is None and not problem.rounds_coupled_weights:
            # The offsets would multiply the errors of the model's grid, so users get exact weights.
            totals = shared[positions]
            weights = solve_anchored_problem(
                metric, codes[positions], True, totals, center[positions]
            )
            zeros = np.zeros(len(weights))
            solution = PivotSolution(positions, weights, weights, totals, zeros, zeros, {})
        error = 16 * EPSILON * float(abs(dual) + abs(shared[0]))
    effective_shared = shared.copy() if solution else shared
    if solution is not None:
        effective_shared[solution.elements] = solution.effective_shared
    return VirtualRowSums(shared, error, effective_shared, solution)


def _split_offsets(problem: Problem) -> tuple[Integers, Floats]:
    features, offsets = zip(*problem.offsets, strict=True)
    return np.array(features, np.int64), np.array(offsets)


@compile_kernel()
def _solve_virtual_dual(
    metric: Metric,
    codes: Codes,
    shared: Floats,
    center: Floats,
    positions: Integers,
    values: Floats,
) -> float:
    """The margin increases with the dual. Bisecting the dual's bits finds the root at any scale."""
    columns = [compute_column_metric(metric, codes[index], index == 0) for index in positions]

    def compute_margin(dual: float) -> float:
        margin = 0.0
        for index, position in enumerate(positions):
            total = shared[position] + dual * values[index]
            margin += values[index] * compute_weight(columns[index], total, center[position])
        return margin

    sign = -1.0 if compute_margin(0.0) > 0 else 1.0
    lower, upper = 0, _INFINITY_BITS
    while upper - lower > 1:
        middle = lower + (upper - lower) // 2
        if sign * compute_margin(sign * cast_to_float(middle)) < 0:
            lower = middle
        else:
            upper = middle
    return sign * cast_to_float(lower)


@compile_kernel()
def _transform_columns(
    columns: Floats, offsets: Floats, pairs: Integers, coefficients: Floats
) -> Floats:
    """pairs holds (column, pivot). Compensated sums keep each error relative to the result."""
    results, errors = columns - offsets, np.empty(len(offsets))
    for row in range(len(columns) if len(pairs) else 0):
        for column in range(len(offsets)):
            _, errors[column] = add_exactly(columns[row, column], -offsets[column])
        for index in range(len(pairs)):
            column, value = pairs[index, 0], -columns[row, pairs[index, 1]]
            results[row, column], errors[column] = add_product(
                results[row, column], errors[column], coefficients[index], value
            )
        for column in range(len(offsets)):
            results[row, column] += errors[column]
    return results


@compile_kernel()
def _replace_columns(
    binary_offsets: Integers,
    binary_indices: np.ndarray,
    valued_offsets: Integers,
    valued_indices: np.ndarray,
    values: Floats,
    features: Integers,
    columns: Floats,
) -> tuple[Integers, np.ndarray, Integers, np.ndarray, Floats]:
    """Merge three ascending lists for each row. The binary part is compacted in place."""
    row_count = len(binary_offsets) - 1
    new_values = np.empty(len(values) + row_count * len(features))
    new_indices = np.empty(len(new_values), np.int32)
    binary = valued = binary_count = valued_count = 0
    for row in range(row_count):
        binary_stop, valued_stop = binary_offsets[row + 1], valued_offsets[row + 1]
        for index in range(len(features) + 1):
            is_end = index == len(features)
            feature = 2**32 if is_end else features[index]
            while binary < binary_stop and binary_indices[binary] <= feature:
                if binary_indices[binary] != feature:
                    binary_indices[binary_count] = binary_indices[binary]
                    binary_count += 1
                binary += 1
            while valued < valued_stop and valued_indices[valued] <= feature:
                if valued_indices[valued] != feature:
                    new_indices[valued_count] = valued_indices[valued]
                    new_values[valued_count] = values[valued]
                    valued_count += 1
                valued += 1
            if not is_end:
                new_indices[valued_count] = feature
                new_values[valued_count] = columns[row, index]
                valued_count += 1
        binary_offsets[row + 1], valued_offsets[row + 1] = binary_count, valued_count
    return (
        binary_offsets,
        binary_indices[:binary_count],
        valued_offsets,
        new_indices[:valued_count],
        new_values[:valued_count],
    )
