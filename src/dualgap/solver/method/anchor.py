"""The anchor step: a proximal point step with momentum that restarts per feature.

Audits replay it, so it uses only IEEE arithmetic.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.kernels.arrays import Floats, Integers, Singles
from dualgap.solver.kernels.vectors import sum_elements
from dualgap.solver.method.columns import compute_column, convert_to_grid
from dualgap.solver.method.penalty import apply_soft_threshold
from dualgap.solver.parameters import AnchorRule, ProximalParameters, ShardReduction

# The rows of an anchor. CENTER is c of the next step, SOLUTION the last z before its rounding, and
# AVERAGE the running average of the solutions. AGE counts the steps since the last restart.
CENTER, SOLUTION, AVERAGE, AGE = range(4)
ANCHOR_ROW_COUNT = 4
_RAMP_LENGTH = 10.0
MEASURE_COUNT = len(ShardReduction._fields)
# The second limit leaves room for rounding to any grid.
_MAX_OFFSET, _MAX_GRID_OFFSET = 3e38, 1e38
_MIN_WEIGHT_SPACING_FRACTION = 2.0**-10
PackedAnchor = NDArray[np.uint16]


def create_anchor(weights: Floats) -> Floats:
    return np.stack([weights, weights, weights, np.zeros(len(weights))])


@compile_kernel()
def compute_anchor_spacings(
    proximal: ProximalParameters, scales: Singles, resolution: float
) -> Floats:
    """Return the grid of an anchor's offsets. resolution is a power of two below 1."""
    spacings = np.empty(scales.shape[1])
    square_sums, mean_squares = scales[0], scales[1]
    for index in range(len(spacings)):
        column = compute_column(proximal, square_sums[index], mean_squares[index])
        spacings[index] = resolution * max(
            column.drift_spacing, _MIN_WEIGHT_SPACING_FRACTION * column.weight_spacing
        )
    return spacings


@compile_kernel(forceinline=True)
def _pack_offset(offset: float) -> Any:
    """Return the upper half of a float32."""
    offset = np.copysign(_MAX_OFFSET, offset) if abs(offset) > _MAX_OFFSET else offset
    return np.uint16(np.float32(offset).view(np.uint32) + 2**15 >> 16)


@compile_kernel(forceinline=True)
def _pack_grid_point(index: Any, spacing: float) -> Any:
    """The result is a grid point too. An underflow gives +0."""
    word = _pack_offset(index * spacing)
    return word if word != 2**15 else np.uint16(0)


@compile_kernel(forceinline=True)
def _unpack_offset(word: Any) -> float:
    return np.float64(np.uint32(np.uint32(word) << np.uint32(16)).view(np.float32))


@compile_kernel(_nrt=False)
def pack_anchor(
    anchor: Floats, weights: Floats, spacings: Floats, packed: PackedAnchor, start: int
) -> None:
    """Store differences from the weights, from the column start on. spacings may be empty.

    Any anchor is valid, so rounding it only perturbs the momentum.
    """
    for row in range(ANCHOR_ROW_COUNT):
        source, target = anchor[row], packed[row][start:]
        origins = anchor[SOLUTION] if row == AVERAGE else weights
        if row == AGE or not len(spacings):
            for index in range(len(weights)):
                target[index] = _pack_offset(source[index] - (0 if row == AGE else origins[index]))
        else:
            for index in range(len(weights)):
                offset = min(
                    _MAX_GRID_OFFSET, max(-_MAX_GRID_OFFSET, source[index] - origins[index])
                )
                spacing = spacings[index]
                target[index] = _pack_grid_point(convert_to_grid(offset, spacing), spacing)


@compile_kernel()
def convert_anchor_row(packed: PackedAnchor, row: int, spacings: Floats) -> Integers:
    """Return the grid indices of a row that pack_anchor has rounded with spacings."""
    words, indices = packed[row], np.empty(len(spacings), np.int64)
    for index in range(len(indices)):
        spacing = 1.0 if row == AGE else spacings[index]
        indices[index] = convert_to_grid(_unpack_offset(words[index]), spacing)
    return indices


@compile_kernel()
def restore_anchor_row(packed: PackedAnchor, row: int, spacings: Floats, indices: Integers) -> None:
    """The inverse of convert_anchor_row."""
    if len(indices) != len(spacings):
        raise ValueError("a row of the anchor and the columns differ in length")
    words = packed[row]
    for index in range(len(indices)):
        words[index] = _pack_grid_point(indices[index], 1.0 if row == AGE else spacings[index])


@compile_kernel()
def unpack_anchor(packed: PackedAnchor, start: int, weights: Floats) -> Floats:
    """weights are those of the columns from start on."""
    anchor = np.empty((ANCHOR_ROW_COUNT, len(weights)))
    for row in range(ANCHOR_ROW_COUNT):
        source, target = packed[row][start:], anchor[row]
        origins = anchor[SOLUTION] if row == AVERAGE else weights
        for index in range(len(weights)):
            offset = _unpack_offset(source[index])
            target[index] = offset if row == AGE else offset + origins[index]
    return anchor


@compile_kernel()
def solve_columns(
    proximal: ProximalParameters,
    scales: Singles,
    anchor: Floats,
    base_aggregate: Floats,
    dual_aggregate: Floats,
    absent_fraction: float,
    pending_indices: Integers,
    pending_slopes: Floats,
) -> Floats:
    """Return z for the new v. scales has the rows S_j and M_j.

    Each worker cancels its part of the residual that the step began with. That of an absent worker
    is omitted, because dividing it by a small rho_j would move a frequent feature far. The
    columns of the ascending pending_indices omit pending_slopes in place of that estimate.
    """
    count, centers, solutions = len(dual_aggregate), anchor[CENTER], anchor[SOLUTION]
    points, omitted = np.empty(count), np.empty(count)
    thresholds, strengths = np.empty(count), np.empty(count)
    square_sums, mean_squares = scales[0], scales[1]
    for index in range(count):
        column = compute_column(proximal, square_sums[index], mean_squares[index])
        pull, previous = column.rho * centers[index], solutions[index]
        residual = base_aggregate[index] + pull - column.strength * previous
        inside = apply_soft_threshold(residual, column.l1)
        outside = residual - np.copysign(column.l1, previous)
        omitted[index] = absent_fraction * (inside if previous == 0.0 else outside)
        points[index] = dual_aggregate[index] + pull
        thresholds[index], strengths[index] = column.l1, column.strength
    for entry in range(len(pending_indices)):
        if pending_indices[entry] < count:
            omitted[pending_indices[entry]] = pending_slopes[entry]
    for index in range(count):
        point = apply_soft_threshold(points[index] - omitted[index], thresholds[index])
        points[index] = point / strengths[index]
    return points


@compile_kernel()
def measure_columns(
    proximal: ProximalParameters, scales: Singles, anchor: Floats, solution: Floats, totals: Floats
) -> None:
    """Add the fields of ShardReduction to totals."""
    count, centers, solutions = len(solution), anchor[CENTER], anchor[SOLUTION]
    square_sums, mean_squares, terms = scales[0], scales[1], np.empty((MEASURE_COUNT - 1, count))
    squares, ratios, norms, movements, costs = terms[0], terms[1], terms[2], terms[3], terms[4]
    for index in range(count):
        column = compute_column(proximal, square_sums[index], mean_squares[index])
        weight, squares[index] = solution[index], square_sums[index]
        ratios[index] = column.hessian * proximal.rho_scale / max(column.rho, 1e-300)
        norms[index] = np.sqrt(column.hessian) * abs(weight)
        movements[index] = column.rho * (weight - solutions[index]) ** 2
        costs[index] = column.rho * max(0.0, (centers[index] - weight) * weight)
    totals[0] += count
    for row in range(len(terms)):
        totals[1 + row] += sum_elements(terms[row], 0, count)


@compile_kernel()
def move_anchor(
    rule: AnchorRule,
    proximal: ProximalParameters,
    next_proximal: ProximalParameters,
    scales: Singles,
    anchor: Floats,
    solution: Floats,
) -> Floats:
    """Return the next anchor. solution is the result of solve_columns for proximal.

    A momentum rises over _RAMP_LENGTH steps, and restarts when it overshoots.
    A shrinking weight has the slack l1_j - |v_j|, of which its anchor keeps hold_fraction. That
    stops the drift between collinear features, in which those that grow have |v_j| > l1_j. With
    hinge loss, the weights rotate around the solution, so the anchor is damped toward their
    average.
    """
    result, count = np.empty_like(anchor), len(solution)
    centers, solutions, averages, ages = (
        anchor[CENTER],
        anchor[SOLUTION],
        anchor[AVERAGE],
        anchor[AGE],
    )
    next_centers, next_solutions = result[CENTER], result[SOLUTION]
    next_averages, next_ages = result[AVERAGE], result[AGE]
    for index in range(count):
        weight, center = solution[index], centers[index]
        change = weight - solutions[index]
        age = min(ages[index] + 1, _RAMP_LENGTH) * ((weight - center) * change > 0)
        next_center = weight + rule.momentum * age / _RAMP_LENGTH * change
        next_centers[index] = next_center + (rule.relaxation - 1.0) * (weight - center)
        next_ages[index] = age
    square_sums, mean_squares = scales[0], scales[1]
    for index in range(count if rule.hold_fraction else 0):
        weight, center, next_center = solution[index], centers[index], next_centers[index]
        column = compute_column(proximal, square_sums[index], mean_squares[index])
        next_rho = compute_column(next_proximal, square_sums[index], mean_squares[index]).rho
        slack = min(column.l1, column.rho * abs(center - weight))
        held = weight + np.copysign(slack / next_rho, weight)
        held = next_center + rule.hold_fraction * (held - next_center)
        next_centers[index] = held if (center - weight) * weight > 0 else next_center
    for index in range(count):
        weight = solution[index]
        lag = (1.0 - rule.average_rate) * (averages[index] - weight) * (rule.damping > 0)
        next_centers[index] += rule.damping * rule.average_rate * lag
        next_solutions[index], next_averages[index] = weight, weight + lag
    return result


@compile_kernel()
def shift_anchor(anchor: Floats, indices: Integers, solution: Floats) -> None:
    """Move the columns of indices to another solution, which keeps their momentum.

    A weight that becomes 0 has no momentum, which would carry it across its threshold.
    """
    for entry, index in enumerate(indices):
        if index < anchor.shape[1]:
            weight, previous = solution[entry], anchor[SOLUTION, index]
            center = anchor[CENTER, index] + (weight - previous)
            anchor[CENTER, index] = 0.0 if weight == 0 and previous != 0 else center
            anchor[AVERAGE, index] += weight - previous
            anchor[SOLUTION, index] = weight


def move_dense_anchor(rule: AnchorRule, anchor: Floats, solution: Floats) -> Floats:
    """Like move_anchor. These columns move together, so their momentum has no restart."""
    center = solution + rule.dense_momentum * (solution - anchor[SOLUTION])
    center += (rule.relaxation - 1.0) * (solution - anchor[CENTER])
    lag = (1.0 - rule.average_rate) * (anchor[AVERAGE] - solution) * (rule.damping > 0)
    center += rule.damping * rule.average_rate * lag
    return np.stack([center, solution, solution + lag, anchor[AGE]])
