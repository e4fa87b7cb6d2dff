"""The loops over one row's entries that the local pass is made of: gather, scatter and prefetch.

The pass is limited by its instruction count, so these loops load several fields or entries at
once. Sums have a fixed order, which gives a base margin the same bits on every worker.
"""

from typing import Any

import numpy as np

from dualgap.kernels import compile_inline_kernel
from dualgap.solver.arrays import Indices, Integers, Matrix, Records, Words
from dualgap.solver.fixed_point import ProductScales, split_products
from dualgap.solver.intrinsics import prefetch_element
from dualgap.solver.penalty import apply_soft_threshold
from dualgap.solver.vectors import (
    LANE_COUNT,
    Vector,
    convert_lanes,
    create_vector,
    create_zeros,
    fill_lanes,
    gather_field,
    load_fields,
    load_lanes,
    sum_lanes,
)

# The base margin, the local change of the margin, and the curvature.
RowSums = tuple[float, float, float]
_LaneSums = tuple[Vector, Vector, Vector]
# Lanes of load_fields(records, index, "threshold").
_SLOPE, _OFFSET, _GAIN = 1, 2, 3
# Unsigned, because Numba checks a signed index for wraparound.
_ONE, _TWO, _FOUR = np.uint64(1), np.uint64(2), np.uint64(4)


@compile_inline_kernel
def sum_row(matrix: Matrix, row: np.uint64, records: Records, progress: np.float32) -> RowSums:
    """Return the sums of a row whose thresholds are all 0, which are linear in each field."""
    base_margin, fields = _load_intercept(matrix, records)
    indices = matrix.binary_indices
    entry, stop = matrix.binary_offsets[row], matrix.binary_offsets[row + _ONE]
    while entry + _FOUR <= stop:
        first, second = (
            _add_pair(indices, entry, records),
            _add_pair(indices, entry + _TWO, records),
        )
        base_margin += first[0] + second[0]
        fields = fields + (first[1] + second[1])
        entry += _FOUR
    for _ in range(3):
        if entry == stop:
            break
        base_margin += records[indices[entry]].point
        fields = fields + load_fields(records, indices[entry], "threshold")
        entry += _ONE
    # Values can exceed the range of float32.
    sums = square_sums = convert_lanes(fields, np.float64)
    for entry in range(matrix.valued_offsets[row], matrix.valued_offsets[row + _ONE]):
        index, value = matrix.valued_indices[entry], matrix.values[entry]
        base_margin += value * records[index].point
        products = convert_lanes(load_fields(records, index, "threshold"), np.float64) * value
        sums, square_sums = sums + products, square_sums + products * value
    return base_margin, sums[_OFFSET] + progress * sums[_SLOPE], square_sums[_GAIN]


@compile_inline_kernel
def _load_intercept(matrix: Matrix, records: Records) -> tuple[float, Vector]:
    if matrix.intercept_index < 0:
        return 0.0, create_zeros(np.float32, 4)
    index = np.uint64(matrix.intercept_index)
    return records[index].point, load_fields(records, index, "threshold")


@compile_inline_kernel
def _add_pair(indices: Indices, entry: np.uint64, records: Records) -> tuple[float, Vector]:
    first, second = indices[entry], indices[entry + _ONE]
    fields = load_fields(records, first, "threshold") + load_fields(records, second, "threshold")
    return records[first].point + records[second].point, fields


@compile_inline_kernel
def sum_thresholded_row(
    matrix: Matrix, row: np.uint64, records: Records, progress: np.float32
) -> RowSums:
    zeros = create_zeros(np.float64, LANE_COUNT)
    sums = zeros, zeros, zeros
    start, stop = _get_entry_range(matrix.binary_offsets, row)
    for entry in range(start, stop, LANE_COUNT):
        values = fill_lanes(1.0, stop - entry)
        sums = _add_thresholded(sums, matrix.binary_indices, entry, values, records, progress)
    start, stop = _get_entry_range(matrix.valued_offsets, row)
    for entry in range(start, stop, LANE_COUNT):
        values = load_lanes(matrix.values, entry, stop - entry)
        sums = _add_thresholded(sums, matrix.valued_indices, entry, values, records, progress)
    intercept, fields = _load_intercept(matrix, records)
    return (
        sum_lanes(sums[0]) + intercept,
        sum_lanes(sums[1]) + (fields[_OFFSET] + progress * fields[_SLOPE]),
        sum_lanes(sums[2]) + fields[_GAIN],
    )


@compile_inline_kernel
def _add_thresholded(
    sums: _LaneSums,
    indices: Indices,
    entry: int,
    values: Vector,
    records: Records,
    progress: np.float32,
) -> _LaneSums:
    """Add LANE_COUNT entries. Those past the end of the row have the value 0."""
    points = gather_field(indices, entry, records, "point")
    thresholds = convert_lanes(gather_field(indices, entry, records, "threshold"), np.float64)
    slopes = gather_field(indices, entry, records, "slope")
    offsets = gather_field(indices, entry, records, "offset") + slopes * progress
    gains = convert_lanes(gather_field(indices, entry, records, "gain"), np.float64)
    base_weights = apply_soft_threshold(points, thresholds)
    local_weights = apply_soft_threshold(points + convert_lanes(offsets, np.float64), thresholds)
    return (
        sums[0] + values * base_weights,
        sums[1] + values * (local_weights - base_weights),
        sums[2] + values * values * gains,
    )


@compile_inline_kernel
def measure_secant_curvature(
    matrix: Matrix, row: np.uint64, records: Records, progress: np.float32, offset_step: float
) -> float:
    """Bound the mean curvature over a step. Valued entries count while their weight is not 0."""
    curvature = np.float64(_load_intercept(matrix, records)[1][_GAIN])
    for entry in range(matrix.binary_offsets[row], matrix.binary_offsets[row + _ONE]):
        curvature += records[matrix.binary_indices[entry]].gain
    for entry in range(matrix.valued_offsets[row], matrix.valued_offsets[row + _ONE]):
        record, value = records[matrix.valued_indices[entry]], matrix.values[entry]
        change = record.gain * offset_step * value
        start = np.sign(change) * (record.point + (record.offset + record.slope * progress))
        zero_length = min(abs(change), record.threshold - start) + min(0, record.threshold + start)
        zero_share = zero_length / abs(change) if zero_length > 0 else 0.0
        curvature += value * value * record.gain * (1 - zero_share)
    return float(curvature)


@compile_inline_kernel
def update_binary_entries(
    matrix: Matrix, row: np.uint64, change: int, offset_step: float, records: Records
) -> None:
    step = np.float32(offset_step)
    if matrix.intercept_index >= 0:
        _update_binary_record(records[np.uint64(matrix.intercept_index)], change, step)
    for entry in range(matrix.binary_offsets[row], matrix.binary_offsets[row + _ONE]):
        _update_binary_record(records[matrix.binary_indices[entry]], change, step)


@compile_inline_kernel
def _update_binary_record(record: Any, change: int, offset_step: np.float32) -> None:
    record.offset += record.gain * offset_step
    record.change += change


@compile_inline_kernel
def update_valued_entries(
    matrix: Matrix,
    row: np.uint64,
    old_dual: int,
    new_dual: int,
    offset_step: float,
    scales: ProductScales,
    records: Records,
    valued_sums: Integers,
) -> None:
    duals = create_vector((float(old_dual), float(new_dual)))
    for entry in range(matrix.valued_offsets[row], matrix.valued_offsets[row + _ONE]):
        index, value = matrix.valued_indices[entry], matrix.values[entry]
        records[index].offset += np.float32(records[index].gain * (offset_step * value))
        high, low = split_products(duals, create_vector((value, value)), scales)
        valued_sums[index, 0] += high[1] - high[0]
        valued_sums[index, 1] += low[1] - low[0]


@compile_inline_kernel
def prefetch_entries(matrix: Matrix, row: np.uint64) -> None:
    """Fetch the start of the row. The hardware prefetcher continues a longer one."""
    for line in range(3):
        prefetch_element(matrix.binary_indices, np.int64(matrix.binary_offsets[row]) + 16 * line)
    prefetch_element(matrix.valued_indices, matrix.valued_offsets[row])
    prefetch_element(matrix.values, matrix.valued_offsets[row])


@compile_inline_kernel
def prefetch_records(
    offsets: Words, indices: Indices, row: np.uint64, records: Records | Integers
) -> None:
    entry, stop = offsets[row], offsets[row + _ONE]
    while entry < stop:
        for lane in range(_FOUR):
            prefetch_element(records, indices[entry + np.uint64(lane)])
        entry += _FOUR


@compile_inline_kernel
def _get_entry_range(offsets: Words, row: np.uint64) -> tuple[np.int64, np.int64]:
    return np.int64(offsets[row]), np.int64(offsets[row + _ONE])
