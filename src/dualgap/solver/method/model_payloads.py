"""A shard's columns and model, and their stored form.

The columns change once per job, and the model in every round. A weight is a multiple of its
weight_spacing, and a drift of its drift_spacing. The drift leads from the weight's point, which is
0 for a weight of 0, to the point that the next anchor and rho give before any dual changes.
"""

from typing import NamedTuple

import msgspec
import numpy as np

from dualgap.rows.byte_planes import decode_planes, encode_planes
from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.kernels.arrays import Buffer, Floats, Indices, Integers, Singles
from dualgap.solver.kernels.codecs import (
    decode_indices,
    decode_integers,
    encode_indices,
    encode_integers,
)
from dualgap.solver.method.columns import compute_column, convert_to_grid
from dualgap.solver.parameters import ProximalParameters

_MIN_SCALE, _MAX_SCALE = 1e-37, 1e37


class ShardColumns(NamedTuple):
    """The positions of a shard's nonempty columns. scales has the rows S_j and M_j."""

    positions: Indices
    scales: Singles


class ShardModel(NamedTuple):
    proximal: ProximalParameters
    weight_indices: Integers
    drift_indices: Integers


def create_columns(positions: Indices, square_sums: Floats, weight_sums: Floats) -> ShardColumns:
    mean_squares = np.divide(
        square_sums, weight_sums, out=np.ones(len(positions)), where=weight_sums > 0
    )
    # Only the magnitude of M_j matters, and a power of two is short.
    mean_squares = np.ldexp(1.0, np.frexp(0.75 * mean_squares)[1])
    scales = [item.clip(_MIN_SCALE, _MAX_SCALE) for item in (square_sums, mean_squares)]
    return ShardColumns(positions, np.array(scales, np.float32))


def encode_columns(columns: ShardColumns) -> bytes:
    return msgspec.msgpack.encode(
        [encode_indices(columns.positions), *map(encode_planes, columns.scales)]
    )


def decode_columns(payload: Buffer) -> ShardColumns:
    positions, *scales = msgspec.msgpack.decode(payload, type=list[memoryview])
    return ShardColumns(
        decode_indices(positions), np.array([decode_planes(item, np.float32) for item in scales])
    )


def encode_model(model: ShardModel) -> bytes:
    return msgspec.msgpack.encode([model.proximal, *map(encode_integers, model[1:])])


def decode_model(payload: Buffer) -> ShardModel:
    fields = msgspec.msgpack.decode(payload, type=tuple[ProximalParameters, memoryview, memoryview])
    return ShardModel(fields[0], decode_integers(fields[1]), decode_integers(fields[2]))


@compile_kernel()
def quantize_model(
    proximal: ProximalParameters,
    scales: Singles,
    solution: Floats,
    center: Floats,
    dual_aggregate: Floats,
    base_aggregate: Floats,
) -> tuple[Integers, Integers, Floats]:
    """Return the grid indices of the weights and of the drifts, and the weights.

    A drift includes the momentum of the total change of v_j. Each worker subtracts that of its own
    change, so these terms cancel in the sum, and only continue the workers' disagreement.
    """
    weight_indices, drift_indices = (
        np.empty(len(dual_aggregate), np.int64),
        np.empty(len(dual_aggregate), np.int64),
    )
    weights = np.empty(len(dual_aggregate))
    for index in range(len(dual_aggregate)):
        column = compute_column(proximal, scales[0, index], scales[1, index])
        weight_indices[index] = convert_to_grid(solution[index], column.weight_spacing)
        weights[index] = weight = weight_indices[index] * column.weight_spacing
        point = dual_aggregate[index] + column.rho * center[index] - np.sign(weight) * column.l1
        point += column.momentum * (dual_aggregate[index] - base_aggregate[index])
        drift_indices[index] = convert_to_grid(
            point / column.strength - weight, column.drift_spacing
        )
    return weight_indices, drift_indices, weights


@compile_kernel()
def compute_weights(model: ShardModel, scales: Singles) -> Floats:
    weights = np.empty(len(model.weight_indices))
    for index in range(len(weights)):
        column = compute_column(model.proximal, scales[0, index], scales[1, index])
        weights[index] = model.weight_indices[index] * column.weight_spacing
    return weights
