"""A shard's columns and model.

The columns change once per job, and the model in every round. A weight is a multiple of its
weight_spacing, and a drift of its drift_spacing. The drift leads from the weight's point, which is
0 for a weight of 0, to the point that the next anchor and rho give before any dual changes.
"""

from typing import NamedTuple

import numpy as np

from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.kernels.arrays import Floats, Indices, Integers, Singles
from dualgap.solver.method.columns import compute_column, convert_to_grid, floor_spacing
from dualgap.solver.parameters import ProximalParameters

_MIN_SCALE, _MAX_SCALE = 1e-37, 1e37
_SCALE_BITS = 3


class ShardColumns(NamedTuple):
    """The positions of a shard's nonempty columns. scales has the rows S_j and M_j."""

    positions: Indices
    scales: Singles


class ShardModel(NamedTuple):
    proximal: ProximalParameters
    weight_indices: Integers
    drift_indices: Integers


def create_columns(
    positions: Indices, square_sums: Floats, weight_sums: Floats, rounding_limit: float = 0.0
) -> ShardColumns:
    """S_j is rounded up to 3 mantissa bits if it is below rounding_limit * M_j.

    Most columns then have one of a few scales. The workers' fractions S_kj / S_j still sum to at
    most 1, and to exactly 1 for a frequent column, whose slopes must cancel.
    """
    return ShardColumns(positions, _compute_scales(square_sums, weight_sums, rounding_limit))


@compile_kernel()
def _compute_scales(square_sums: Floats, weight_sums: Floats, rounding_limit: float) -> Singles:
    scales = np.empty((2, len(square_sums)), np.float32)
    rounded_sums, mean_squares = scales[0], scales[1]
    for index in range(len(square_sums)):
        square_sum, weight_sum = square_sums[index], weight_sums[index]
        # Only the magnitude of M_j matters, and a power of two is short.
        ratio = abs(0.75 * (square_sum / weight_sum))
        mean = 2 * floor_spacing(ratio) if weight_sum > 0 and 0 < ratio < np.inf else 1.0
        step = floor_spacing(square_sum) / 2**_SCALE_BITS
        if 0 < square_sum < rounding_limit * mean:
            square_sum = np.ceil(square_sum / step) * step
        rounded_sums[index] = min(_MAX_SCALE, max(_MIN_SCALE, square_sum))
        mean_squares[index] = min(_MAX_SCALE, max(_MIN_SCALE, mean))
    return scales


@compile_kernel()
def quantize_weights(
    proximal: ProximalParameters, scales: Singles, solution: Floats
) -> tuple[Integers, Floats]:
    """Return the indices of the nearest grid points, and those points."""
    indices, weights = np.empty(len(solution), np.int64), np.empty(len(solution))
    square_sums, mean_squares = scales[0], scales[1]
    for index in range(len(solution)):
        spacing = compute_column(proximal, square_sums[index], mean_squares[index]).weight_spacing
        indices[index] = point = convert_to_grid(solution[index], spacing)
        weights[index] = point * spacing
    return indices, weights


@compile_kernel()
def quantize_drifts(
    proximal: ProximalParameters,
    scales: Singles,
    weights: Floats,
    center: Floats,
    dual_aggregate: Floats,
    base_aggregate: Floats,
) -> Integers:
    """Return the grid indices of the drifts.

    A drift includes the momentum of the total change of v_j. Each worker subtracts that of its own
    change, so these terms cancel in the sum, and only continue the workers' disagreement.
    """
    indices = np.empty(len(weights), np.int64)
    square_sums, mean_squares = scales[0], scales[1]
    for index in range(len(weights)):
        column = compute_column(proximal, square_sums[index], mean_squares[index])
        weight = weights[index]
        point = dual_aggregate[index] + column.rho * center[index] - np.sign(weight) * column.l1
        point += column.momentum * (dual_aggregate[index] - base_aggregate[index])
        indices[index] = convert_to_grid(point / column.strength - weight, column.drift_spacing)
    return indices
