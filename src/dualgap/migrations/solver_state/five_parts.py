"""Decodes a shard state of format 4, which releases 0.2.0 and 0.3.0 wrote.

Its arithmetic is today's with the defaults of Problem and ShardStep, so an audit can replay its
steps, and an active job continues from it in the current format.
"""

from collections.abc import Sequence

import msgspec
import numpy as np

from dualgap.errors import FormatVersionError
from dualgap.rows.byte_planes import decode_planes
from dualgap.runtime.kernels import compile_lazy_kernel
from dualgap.solver.kernels.arrays import Buffer, Floats, Integers, Singles
from dualgap.solver.kernels.codecs import decode_indices, decode_integers
from dualgap.solver.kernels.limb_tables import LimbTable, decode_tables
from dualgap.solver.method.column_sums import ColumnSums
from dualgap.solver.method.columns import compute_column
from dualgap.solver.method.model_payloads import ShardColumns, ShardModel
from dualgap.solver.parameters import ColumnSummary, ProximalParameters
from dualgap.solver.problem import Problem
from dualgap.solver.shard.state import ShardState

FORMAT_VERSION = 4


class _StoredDuals(msgspec.Struct, frozen=True):
    format_version: int
    limbs: list[memoryview]
    anchor: list[memoryview]
    summary: ColumnSummary | None


def decode_five_parts(problem: Problem, index: int, parts: Sequence[Buffer]) -> ShardState:
    model_part, columns_part, _, limits_part, duals_part = parts
    stored = msgspec.msgpack.decode(duals_part, type=_StoredDuals)
    if stored.format_version != FORMAT_VERSION:
        raise FormatVersionError(
            f"shard {index} has format version {stored.format_version}; expected {FORMAT_VERSION}"
        )
    binary, valued = decode_tables(limits_part)
    duals = [decode_integers(limb) for limb in stored.limbs]
    binary = LimbTable(binary.indices, [duals[0], *binary.limbs])
    valued = LimbTable(valued.indices, [*duals[1:], *valued.limbs])
    sums = ColumnSums(problem, binary, valued, problem.scales.sparse, problem.scales.squares)
    positions, *planes = msgspec.msgpack.decode(columns_part, type=list[memoryview])
    scales = np.array([decode_planes(item, np.float32) for item in planes])
    proximal, weight_indices, drift_indices = msgspec.msgpack.decode(
        model_part, type=tuple[ProximalParameters, memoryview, memoryview]
    )
    model = ShardModel(proximal, decode_integers(weight_indices), decode_integers(drift_indices))
    weights = _compute_weights(proximal, scales, model.weight_indices)
    anchor = np.array([decode_planes(row, np.uint16) for row in stored.anchor], np.uint16)
    columns = ShardColumns(decode_indices(positions), scales)
    return ShardState(index, sums, columns, model, weights, anchor, stored.summary, tuple(parts))


@compile_lazy_kernel
def _compute_weights(proximal: ProximalParameters, scales: Singles, indices: Integers) -> Floats:
    weights = np.empty(len(indices))
    for index in range(len(weights)):
        column = compute_column(proximal, scales[0, index], scales[1, index])
        weights[index] = indices[index] * column.weight_spacing
    return weights
