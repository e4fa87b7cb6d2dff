"""The anchor step: a proximal point step with momentum that restarts per feature.

Audits replay it, so it uses only IEEE arithmetic.
"""

import numpy as np
from numpy.typing import NDArray

from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.kernels.arrays import Floats, Integers, Singles
from dualgap.solver.method.columns import compute_column
from dualgap.solver.method.penalty import apply_soft_threshold
from dualgap.solver.parameters import AnchorRule, ProximalParameters

# The rows of an anchor. CENTER is c of the next step, SOLUTION the last z before its rounding, and
# AVERAGE the running average of the solutions. AGE counts the steps since the last restart.
CENTER, SOLUTION, AVERAGE, AGE = range(4)
ANCHOR_ROW_COUNT = 4
_RAMP_LENGTH = 10.0
_MAX_OFFSET = 3e38
PackedAnchor = NDArray[np.uint16]


def create_anchor(weights: Floats) -> Floats:
    return np.stack([weights, weights, weights, np.zeros(len(weights))])


@compile_kernel()
def pack_anchor(anchor: Floats, weights: Floats, packed: PackedAnchor, start: int) -> None:
    """Store the upper halves of float32 differences from the weights, from the column start on.

    Any anchor is valid, so rounding it only perturbs the momentum, by 0.2%.
    """
    for row in range(ANCHOR_ROW_COUNT):
        source, target = anchor[row], packed[row, start:]
        origins = anchor[SOLUTION] if row == AVERAGE else weights
        for index in range(len(weights)):
            offset = source[index] - (0.0 if row == AGE else origins[index])
            offset = np.copysign(_MAX_OFFSET, offset) if abs(offset) > _MAX_OFFSET else offset
            target[index] = np.float32(offset).view(np.uint32) + 2**15 >> 16


@compile_kernel()
def unpack_anchor(packed: PackedAnchor, start: int, weights: Floats) -> Floats:
    """weights are those of the columns from start on."""
    anchor = np.empty((ANCHOR_ROW_COUNT, len(weights)))
    for row in range(ANCHOR_ROW_COUNT):
        source, target = packed[row, start:], anchor[row]
        origins = anchor[SOLUTION] if row == AVERAGE else weights
        for index in range(len(weights)):
            offset = np.uint32(np.int64(source[index]) << 16).view(np.float32)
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
    solution, entry = np.empty(len(dual_aggregate)), 0
    for index in range(len(dual_aggregate)):
        column = compute_column(proximal, scales[0, index], scales[1, index])
        pull, previous = column.rho * anchor[CENTER, index], anchor[SOLUTION, index]
        residual = base_aggregate[index] + pull - column.strength * previous
        if previous == 0.0:
            residual = apply_soft_threshold(residual, column.l1)
        else:
            residual -= np.copysign(column.l1, previous)
        omitted = absent_fraction * residual
        if entry < len(pending_indices) and pending_indices[entry] == index:
            omitted, entry = pending_slopes[entry], entry + 1
        point = dual_aggregate[index] + pull - omitted
        solution[index] = apply_soft_threshold(point, column.l1) / column.strength
    return solution


@compile_kernel()
def measure_columns(
    proximal: ProximalParameters, scales: Singles, anchor: Floats, solution: Floats
) -> tuple[float, float, float, float, float, float]:
    """Return the fields of ShardReduction."""
    square_sum = ratio_sum = margin_norm = movement = slack_cost = 0.0
    for index in range(len(solution)):
        column = compute_column(proximal, scales[0, index], scales[1, index])
        weight = solution[index]
        square_sum += scales[0, index]
        ratio_sum += column.hessian * proximal.rho_scale / max(column.rho, 1e-300)
        margin_norm += np.sqrt(column.hessian) * abs(weight)
        movement += column.rho * (weight - anchor[SOLUTION, index]) ** 2
        slack_cost += column.rho * max(0.0, (anchor[CENTER, index] - weight) * weight)
    return float(len(solution)), square_sum, ratio_sum, margin_norm, movement, slack_cost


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
    result = np.empty_like(anchor)
    for index in range(len(solution)):
        weight, center = solution[index], anchor[CENTER, index]
        change = weight - anchor[SOLUTION, index]
        age = min(anchor[AGE, index] + 1, _RAMP_LENGTH) * ((weight - center) * change > 0)
        next_center = weight + rule.momentum * age / _RAMP_LENGTH * change
        next_center += (rule.relaxation - 1.0) * (weight - center)
        if rule.hold_fraction and (center - weight) * weight > 0:
            column = compute_column(proximal, scales[0, index], scales[1, index])
            next_rho = compute_column(next_proximal, scales[0, index], scales[1, index]).rho
            slack = min(column.l1, column.rho * abs(center - weight))
            held = weight + np.copysign(slack / next_rho, weight)
            next_center += rule.hold_fraction * (held - next_center)
        lag = (1.0 - rule.average_rate) * (anchor[AVERAGE, index] - weight) * (rule.damping > 0)
        result[CENTER, index] = next_center + rule.damping * rule.average_rate * lag
        result[SOLUTION, index], result[AVERAGE, index] = weight, weight + lag
        result[AGE, index] = age
    return result


def shift_anchor(anchor: Floats, solution: Floats) -> Floats:
    """Return the anchor after a move to another solution, which keeps its momentum.

    A weight that becomes 0 has no momentum, which would carry it across its threshold.
    """
    shifted = anchor.copy()
    shifted[[CENTER, AVERAGE]] += solution - anchor[SOLUTION]
    shifted[CENTER, (solution == 0) & (anchor[SOLUTION] != 0)] = 0.0
    shifted[SOLUTION] = solution
    return shifted


def move_dense_anchor(rule: AnchorRule, anchor: Floats, solution: Floats) -> Floats:
    """Like move_anchor. These columns move together, so their momentum has no restart."""
    center = solution + rule.dense_momentum * (solution - anchor[SOLUTION])
    center += (rule.relaxation - 1.0) * (solution - anchor[CENTER])
    lag = (1.0 - rule.average_rate) * (anchor[AVERAGE] - solution) * (rule.damping > 0)
    center += rule.damping * rule.average_rate * lag
    return np.stack([center, solution, solution + lag, anchor[AGE]])
