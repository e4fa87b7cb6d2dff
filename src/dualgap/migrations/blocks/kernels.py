"""Decodes the uncompressed frames of format 3."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from dualgap.runtime.kernels import compile_kernel
from dualgap.schema.limits import MAX_FEATURE_COUNT

Bytes = NDArray[np.uint8]
Integers = NDArray[np.int64]


@compile_kernel()
def decode_frames(
    planes: Bytes,
    block_counts: Integers,
    block_shapes: Integers,
    offsets: Integers,
    indices: NDArray[np.int32],
    number_arrays: tuple[NDArray[np.float64], ...],
) -> bool:
    """Fill the offsets of both parts, their consecutive indices, and the values, labels, weights
    and base margins. Return whether every element is in range."""
    first_row, part_starts = 0, (0, block_counts[:, 1].sum())
    offsets[:, 0] = 0
    for block, counts in enumerate(block_counts):
        row_count, shapes = counts[0], block_shapes[block]
        feature_gaps, planes = _read_planes(planes, shapes[0], np.uint32)
        entry_counts, planes = _read_planes(planes, shapes[1], np.uint32)
        rows, planes = _read_planes(planes, shapes[2], np.uint32)
        differences, planes = _read_planes(planes, shapes[3], np.uint64)
        ranks, planes = _read_planes(planes, shapes[4], np.uint32)
        distinct = differences.cumsum().view(np.float64)
        if (
            entry_counts.sum() + len(entry_counts) != len(rows)
            or feature_gaps.sum() + len(feature_gaps) > MAX_FEATURE_COUNT
            or not np.isfinite(distinct).all()
            or (ranks >= len(distinct)).any()
        ):
            return False

        # Loops over all entries, with a step at each column's first, have no branch to mispredict.
        feature_steps, start = np.zeros(len(rows), np.uint32), 0
        for column, gap in enumerate(feature_gaps):
            feature_steps[start] = gap + 1
            start += entry_counts[column] + 1
        cursors, row = np.zeros(2 * row_count, np.uint64), 0
        for entry in range(len(rows)):
            row = (row + 1) * (feature_steps[entry] == 0) + np.int64(rows[entry])
            if row >= len(cursors):
                return False
            rows[entry] = row
            cursors[np.uint64(row)] += np.uint64(1)
        for part in range(2):
            part_offsets, lengths = offsets[part, first_row:], cursors[part * row_count :]
            for row in range(row_count):
                part_offsets[row + 1] = part_offsets[row] + np.int64(lengths[row])
                lengths[row] = part_starts[part] + part_offsets[row]
            if part_offsets[row_count] - part_offsets[0] != counts[1 + part]:
                return False
        feature = -1
        for entry in range(len(rows)):
            feature += feature_steps[entry]
            position = cursors[rows[entry]]
            cursors[rows[entry]] = position + np.uint64(1)
            indices[position] = feature

        starts = offsets[1, first_row], first_row, first_row, first_row
        for field, count in enumerate((counts[2], row_count, row_count, counts[3])):
            numbers = number_arrays[field][starts[field] :]
            for element in range(count):
                numbers[element] = distinct[ranks[element]]
            ranks = ranks[count:]
        first_row += row_count
    return bool((number_arrays[2] > 0).all())


@compile_kernel()
def _read_planes(planes: Bytes, shape: Integers, dtype: Any) -> tuple[NDArray[Any], Bytes]:
    """Return the array whose plane count and length are shape, and the rest of planes."""
    array = np.zeros(shape[1], dtype)
    for byte in range(shape[0]):
        for element in range(len(array)):
            array[element] |= dtype(planes[element]) << dtype(8 * byte)
        planes = planes[len(array) :]
    return array, planes
