"""A change of variables that removes the collinearity of columns with large means.

With the offsets m of Problem, x.w + b = (x - m).w + b' for b' = b + m.w. Workers and audits
subtract m from their rows, and column 0 holds b'. The objective and the feasible duals do not
change, because b is unpenalized.

Without an intercept, column 0 still holds b', under the constraint b' = m.w. The constraint is a
virtual row x = 0 whose margin must be 0. Its dual is unbounded and adds no dual term. The job's
only shard solves for that dual whenever it derives weights, so it is never stored.

Audits replay this module, so it uses only IEEE arithmetic.
"""

import dataclasses
import math

import numpy as np

from dualgap.data.rows import Rows
from dualgap.kernels import compile_kernel
from dualgap.solver.arrays import Codes, Floats, Integers
from dualgap.solver.fixed_point import EPSILON
from dualgap.solver.intrinsics import cast_to_float
from dualgap.solver.model_function import compute_column_metric, compute_weight
from dualgap.solver.parameters import Metric
from dualgap.solver.problem import Problem
from dualgap.solver.retained_positions import RetainedPositions

_INFINITY_BITS = 0x7FF << 52


def center_rows(problem: Problem, rows: Rows) -> Rows:
    """Return rows minus the offsets. Every row gets a valued entry in each centered column."""
    if not problem.offsets:
        return rows
    binary_offsets, binary_indices, valued_offsets, valued_indices, values = _subtract_offsets(
        # Copies are writable, so the kernel has one specialization.
        rows.binary_offsets.copy(),
        rows.binary_indices.copy(),
        rows.valued_offsets.copy(),
        rows.valued_indices.copy(),
        rows.values.copy(),
        *_split_offsets(problem),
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
    """Return b. weights is indexed by feature."""
    if problem.is_constrained or not problem.offsets:
        return 0.0 if problem.is_constrained else centered_intercept
    features, offsets = _split_offsets(problem)
    return math.fsum([centered_intercept, *(-offsets * weights[features])])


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


def add_virtual_row(
    problem: Problem,
    retained: RetainedPositions,
    metric: Metric,
    codes: Codes,
    shared: Floats,
    center: Floats,
) -> float:
    """Add the virtual row to v in place, and bound the added error of v_j, divided by |m_j|."""
    if not problem.is_constrained:
        return 0.0
    features, offsets = _split_offsets(problem)
    positions, values = retained.find_elements(np.append(0, features + 1)), np.append(1.0, -offsets)
    dual = _solve_virtual_dual(metric, codes, shared, center, positions, values)
    shared[positions] += dual * values
    return 16 * EPSILON * float(abs(dual) + abs(shared[0]))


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
def _subtract_offsets(
    binary_offsets: Integers,
    binary_indices: np.ndarray,
    valued_offsets: Integers,
    valued_indices: np.ndarray,
    values: Floats,
    features: Integers,
    offsets: Floats,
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
            feature, value = 2**32 if is_end else features[index], 0.0
            while binary < binary_stop and binary_indices[binary] <= feature:
                if binary_indices[binary] == feature:
                    value = 1.0
                else:
                    binary_indices[binary_count] = binary_indices[binary]
                    binary_count += 1
                binary += 1
            while valued < valued_stop and valued_indices[valued] <= feature:
                if valued_indices[valued] == feature:
                    value = values[valued]
                else:
                    new_indices[valued_count] = valued_indices[valued]
                    new_values[valued_count] = values[valued]
                    valued_count += 1
                valued += 1
            if not is_end:
                new_indices[valued_count] = feature
                new_values[valued_count] = value - offsets[index]
                valued_count += 1
        binary_offsets[row + 1], valued_offsets[row + 1] = binary_count, valued_count
    return (
        binary_offsets,
        binary_indices[:binary_count],
        valued_offsets,
        new_indices[:valued_count],
        new_values[:valued_count],
    )
