"""Both halves of a shard's step, each as one call that keeps a chunk of columns in the cache."""

from typing import Any, NamedTuple

import numpy as np

from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.kernels.arrays import Floats, Integers, Singles
from dualgap.solver.method.anchor import (
    CENTER,
    MEASURE_COUNT,
    SOLUTION,
    PackedAnchor,
    compute_anchor_spacings,
    measure_columns,
    move_anchor,
    pack_anchor,
    shift_anchor,
    solve_columns,
    unpack_anchor,
)
from dualgap.solver.method.model_payloads import quantize_drifts, quantize_weights
from dualgap.solver.parameters import AnchorRule, ProximalParameters

CHUNK_SIZE = 512


class StepColumns(NamedTuple):
    """The first four describe the base. aggregate is v with the step's updates."""

    scales: Singles
    weights: Floats
    anchor: PackedAnchor
    base_aggregate: Floats
    aggregate: Floats


class ColumnValues(NamedTuple):
    """ranks ascends."""

    ranks: Integers
    values: Floats


@compile_kernel()
def solve_shard(
    columns: StepColumns,
    proximal: ProximalParameters,
    absent_fraction: float,
    pending: ColumnValues,
    keeps_weights: bool,
) -> tuple[Floats, Floats]:
    """Return z, or with keeps_weights the weights, and the fields of ShardReduction."""
    solution, totals = np.empty(len(columns.weights)), np.zeros(MEASURE_COUNT)
    for start in range(0, len(solution), CHUNK_SIZE):
        part, values = slice(start, start + CHUNK_SIZE), columns.weights[start : start + CHUNK_SIZE]
        scales = _copy_scales(columns.scales, start, len(values))
        anchor = unpack_anchor(columns.anchor, start, values)
        if not keeps_weights:
            offsets, slopes = _select_values(pending, start)
            previous, current = columns.base_aggregate[part], columns.aggregate[part]
            values = solve_columns(
                proximal, scales, anchor, previous, current, absent_fraction, offsets, slopes
            )
        measure_columns(proximal, scales, anchor, values, totals)
        _copy_values(values, solution[part])
    return solution, totals


@compile_kernel()
def step_shard(
    columns: StepColumns,
    solution: Floats,
    proximals: tuple[ProximalParameters, ProximalParameters],
    rule: AnchorRule,
    shift: ColumnValues,
    moves_anchor: bool,
    anchor_resolution: float,
) -> tuple[Integers, Integers, Floats, PackedAnchor]:
    """Return the grid indices of the weights and of the drifts, the weights and the anchor.

    proximals are those of the base and of the next step. rule and shift need moves_anchor.
    """
    count, (proximal, next_proximal) = len(solution), proximals
    weight_indices, drift_indices = np.empty(count, np.int64), np.empty(count, np.int64)
    weights, packed = np.empty(count), np.empty_like(columns.anchor)
    for start in range(0, count, CHUNK_SIZE):
        part, values = slice(start, start + CHUNK_SIZE), solution[start : start + CHUNK_SIZE]
        scales = _copy_scales(columns.scales, start, len(values))
        anchor = unpack_anchor(columns.anchor, start, columns.weights[part])
        if moves_anchor:
            anchor = move_anchor(rule, proximal, next_proximal, scales, anchor, values)
            offsets, shifted = _select_values(shift, start)
            shift_anchor(anchor, offsets, shifted)
            values = anchor[SOLUTION]
        indices, rounded = quantize_weights(next_proximal, scales, values)
        previous, current = columns.base_aggregate[part], columns.aggregate[part]
        drifts = quantize_drifts(next_proximal, scales, rounded, anchor[CENTER], current, previous)
        spacings = compute_anchor_spacings(next_proximal, scales, anchor_resolution)
        pack_anchor(anchor, rounded, spacings if anchor_resolution else spacings[:0], packed, start)
        _copy_values(indices, weight_indices[part])
        _copy_values(drifts, drift_indices[part])
        _copy_values(rounded, weights[part])
    return weight_indices, drift_indices, weights, packed


@compile_kernel()
def _copy_scales(scales: Singles, start: int, count: int) -> Singles:
    chunk = np.empty((2, count), np.float32)
    for row in range(2):
        _copy_values(scales[row, start : start + count], chunk[row])
    return chunk


@compile_kernel(_nrt=False)
def _copy_values(source: Any, target: Any) -> None:
    """An assignment to a slice takes much longer to compile and to run."""
    for index in range(len(source)):
        target[index] = source[index]


@compile_kernel()
def _select_values(items: ColumnValues, start: int) -> tuple[Integers, Floats]:
    """Return the offsets and the values of the items in the chunk at start."""
    first = stop = 0
    for index in range(len(items.ranks)):
        first += items.ranks[index] < start
        stop += items.ranks[index] < start + CHUNK_SIZE
    offsets = np.empty(stop - first, np.int64)
    for index in range(len(offsets)):
        offsets[index] = items.ranks[first + index] - start
    return offsets, items.values[first:stop]
