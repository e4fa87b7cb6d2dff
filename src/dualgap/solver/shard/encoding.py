"""The stored form of a shard's state. Every part goes to three replicas, so none is redundant.

WEIGHTS_PART has the weights, in the format of storage/weights.py. COLUMNS_PART has the sums that
only the statistics change, from which the scales follow. MODEL_PART has the rest. No part depends
on the fields of a Problem that a warm start with keeps_sums may change.
"""

from collections.abc import Sequence
from dataclasses import replace

import msgspec
import numpy as np

from dualgap.errors import FormatVersionError
from dualgap.runtime.intrinsics import count_trailing_zeros
from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.kernels.arrays import Buffer, Floats, Indices, Integers
from dualgap.solver.kernels.codecs import decode_integers, encode_integers
from dualgap.solver.kernels.fixed_point import DUAL_LIMB_COUNT
from dualgap.solver.kernels.limb_tables import (
    LimbTable,
    decode_tables,
    encode_tables,
    find_ranks,
)
from dualgap.solver.method.anchor import (
    ANCHOR_ROW_COUNT,
    CENTER,
    SOLUTION,
    PackedAnchor,
    compute_anchor_spacings,
    convert_anchor_row,
    restore_anchor_row,
)
from dualgap.solver.method.column_sums import ColumnSums
from dualgap.solver.method.columns import convert_to_grid
from dualgap.solver.method.model_payloads import (
    ShardColumns,
    ShardModel,
    create_columns,
    quantize_weights,
)
from dualgap.solver.parameters import ColumnSummary, ProximalParameters
from dualgap.solver.problem import Problem
from dualgap.solver.shard.state import COLUMNS_PART, MODEL_PART, WEIGHTS_PART, ShardState
from dualgap.storage.digests import Digest, compute_digest
from dualgap.storage.weights import decode_weight_part, encode_weight_arrays

FORMAT_VERSION = 5


class _StoredModel(msgspec.Struct, frozen=True):
    """weights is the digest of WEIGHTS_PART. Each array is an integer sequence.

    limbs are those of the duals. The binary one is less _predict_duals with dual_shift. Each row of
    anchor is on its grid, or empty for zeros, and the row CENTER is less the row SOLUTION.
    """

    format_version: int
    proximal: ProximalParameters
    summary: ColumnSummary
    weights: Digest
    drifts: memoryview
    dual_shift: int
    limbs: list[memoryview]
    anchor_resolution: float
    anchor: list[memoryview]


class _StoredColumns(msgspec.Struct, frozen=True):
    """scales is the digest of those of create_columns. tables has all limbs except the duals'."""

    rounding_limit: float
    scales: Digest
    tables: memoryview


def has_this_format(parts: Sequence[object]) -> bool:
    """Format 4 has five parts."""
    return len(parts) == WEIGHTS_PART + 1


def encode_columns_part(sums: ColumnSums, columns: ShardColumns) -> bytes:
    tables = encode_tables(
        LimbTable(sums.binary.indices, sums.binary.limbs[1:]),
        LimbTable(sums.valued.indices, sums.valued.limbs[DUAL_LIMB_COUNT:]),
    )
    limit, digest = sums.problem.scale_rounding_limit, _compute_scales_digest(columns)
    return msgspec.msgpack.encode(_StoredColumns(limit, digest, memoryview(tables)))


def encode_shard_state(
    state: ShardState, columns_part: Buffer, anchor_resolution: float
) -> ShardState:
    """Return state with its parts. Its anchor must be on the grid of anchor_resolution."""
    assert state.summary is not None
    sums, proximal = state.sums, state.model.proximal
    features = sums.problem.layout.find_features(state.index, state.columns.positions)
    weights_part = encode_weight_arrays(*_list_nonzero_weights(features, state.weights))
    shift = _count_common_zeros(sums.binary.limbs[0])
    residuals = _predict_duals(sums, proximal, state.weights, shift)
    np.subtract(sums.binary.limbs[0], residuals, out=residuals)
    limbs = [residuals, *sums.valued.limbs[:DUAL_LIMB_COUNT]]
    stored = _StoredModel(
        FORMAT_VERSION,
        proximal,
        state.summary,
        compute_digest(weights_part),
        memoryview(encode_integers(state.model.drift_indices)),
        shift,
        [memoryview(encode_integers(limb)) for limb in limbs],
        anchor_resolution,
        [memoryview(row) for row in _encode_anchor(state, anchor_resolution)],
    )
    return replace(state, parts=(msgspec.msgpack.encode(stored), columns_part, weights_part))


def decode_shard_state(problem: Problem, index: int, parts: Sequence[Buffer]) -> ShardState:
    stored = msgspec.msgpack.decode(parts[MODEL_PART], type=_StoredModel)
    if stored.format_version != FORMAT_VERSION:
        raise FormatVersionError(
            f"shard {index} has format version {stored.format_version}; expected {FORMAT_VERSION}"
        )
    stored_columns = msgspec.msgpack.decode(parts[COLUMNS_PART], type=_StoredColumns)
    binary, valued = decode_tables(stored_columns.tables)
    duals = [decode_integers(limb) for limb in stored.limbs]
    binary = LimbTable(binary.indices, [duals[0], *binary.limbs])
    valued = LimbTable(valued.indices, [*duals[1:], *valued.limbs])
    sums = ColumnSums(problem, binary, valued, problem.scales.sparse, problem.scales.squares)
    columns = create_columns(
        binary.indices, *sums.compute_square_sums(), stored_columns.rounding_limit
    )
    if _compute_scales_digest(columns) != stored_columns.scales:
        raise ValueError("the scales do not follow from the sums")
    features, values = decode_weight_part(parts[WEIGHTS_PART])
    ranks = find_ranks(columns.positions, problem.layout.find_positions(features.astype(np.uint32)))
    values = np.append(values, 0.0).take(ranks, mode="clip")
    weight_indices, weights = quantize_weights(stored.proximal, columns.scales, values)
    duals[0] += _predict_duals(sums, stored.proximal, weights, stored.dual_shift)
    model = ShardModel(stored.proximal, weight_indices, decode_integers(stored.drifts))
    anchor = _decode_anchor(stored, columns)
    return ShardState(index, sums, columns, model, weights, anchor, stored.summary, tuple(parts))


def has_own_weights(parts: Sequence[Buffer]) -> bool:
    """Tell whether WEIGHTS_PART is the one that MODEL_PART was encoded with."""
    stored = msgspec.msgpack.decode(parts[MODEL_PART], type=_StoredModel)
    return stored.weights == compute_digest(parts[WEIGHTS_PART])


def _compute_scales_digest(columns: ShardColumns) -> Digest:
    return compute_digest(columns.scales.ravel().data)


def _encode_anchor(state: ShardState, resolution: float) -> list[bytes]:
    if not any(has_values := [bool(row.max(initial=0)) for row in state.anchor]):
        return [b""] * ANCHOR_ROW_COUNT
    spacings = compute_anchor_spacings(state.model.proximal, state.columns.scales, resolution)
    rows = {
        row: convert_anchor_row(state.anchor, row, spacings)
        for row in range(ANCHOR_ROW_COUNT)
        if has_values[row] or row in (CENTER, SOLUTION)
    }
    rows[CENTER] -= rows[SOLUTION]
    return [encode_integers(rows[row]) if row in rows else b"" for row in range(ANCHOR_ROW_COUNT)]


def _decode_anchor(stored: _StoredModel, columns: ShardColumns) -> PackedAnchor:
    anchor = np.zeros((ANCHOR_ROW_COUNT, len(columns.positions)), np.uint16)
    if rows := {row: decode_integers(item) for row, item in enumerate(stored.anchor) if len(item)}:
        rows[CENTER] += rows[SOLUTION]
        spacings = compute_anchor_spacings(
            stored.proximal, columns.scales, stored.anchor_resolution
        )
        for row, indices in rows.items():
            restore_anchor_row(anchor, row, spacings, indices)
    return anchor


def _predict_duals(
    sums: ColumnSums, proximal: ProximalParameters, weights: Floats, shift: int
) -> Integers:
    """Return the binary limb that v = g'(w) would give, or 0 for a column with valued entries."""
    unit = sums.problem.scales.dual_unit
    limb = _round_gradients(weights, proximal.l1 / unit, proximal.l2 / unit, shift)
    limb[sums.valued.indices] = 0
    return limb


@compile_kernel()
def _round_gradients(weights: Floats, l1: float, l2: float, shift: int) -> Integers:
    """Return multiples of 2^shift. They may wrap around, which the residuals undo."""
    limb, quantum = np.empty(len(weights), np.int64), float(1 << shift)
    for index in range(len(weights)):
        gradient = l2 * weights[index] + l1 * np.sign(weights[index])
        limb[index] = convert_to_grid(gradient, quantum) << shift
    return limb


@compile_kernel()
def _count_common_zeros(values: Integers) -> int:
    union = 1 << 62
    for index in range(len(values)):
        union |= values[index]
    return int(count_trailing_zeros(union))


@compile_kernel()
def _list_nonzero_weights(features: Indices, weights: Floats) -> tuple[Indices, Floats]:
    """Return the differences of their features, and the weights."""
    differences, values = np.empty_like(features), np.empty_like(weights)
    count, previous = np.uint64(0), np.uint32(0)
    for index in range(len(weights)):
        feature, weight = features[index], weights[index]
        differences[count], values[count] = feature - previous, weight
        previous = feature if weight != 0 else previous
        count += np.uint64(weight != 0)
    return differences[:count], values[:count]
