"""Converts between rows and the uncompressed frames of blocks.py."""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from dualgap.runtime.kernels import compile_kernel
from dualgap.schema.limits import MAX_FEATURE_COUNT

Bytes = NDArray[np.uint8]
Indices = NDArray[np.uint32]
Integers = NDArray[np.int64]
_MAX_DIGIT_BITS = 11
_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


@compile_kernel()
def encode_frame(
    offsets: Integers, indices: NDArray[np.int32], numbers: NDArray[np.uint64]
) -> tuple[Bytes, int, int]:
    """Return the frame of a stacked CSR matrix, and its counts of columns and distinct numbers."""
    keys = _sort_entries(offsets, indices)
    row_gaps, starts = np.empty(len(keys), np.uint32), np.empty(len(keys) + 1, np.uint32)
    column_count, previous = 0, -1
    for entry, key in enumerate(keys):
        is_same_column = key >> 32 == previous >> 32
        row_gaps[entry] = key - (previous + 1) * is_same_column
        starts[np.uint64(column_count)] = entry  # A branch would be unpredictable.
        column_count, previous = column_count + (not is_same_column), key
    starts[column_count] = len(keys)
    feature_gaps, entry_counts = np.empty((2, column_count), np.uint32)
    previous = -1
    for column in range(column_count):
        feature = keys[starts[column]] >> 32
        feature_gaps[column], previous = feature - previous - 1, feature
        entry_counts[column] = starts[column + 1] - starts[column] - 1
    differences, ranks = _rank_numbers(numbers)

    frame = np.empty(10 * len(keys) + 11 * len(numbers), np.uint8)
    row_bit_count = _count_bits(len(offsets) - 1)
    rest = _write_planes(frame, feature_gaps, 32)
    rest = _write_planes(rest, entry_counts, row_bit_count)
    rest = _write_planes(rest, row_gaps, row_bit_count)
    rest = _write_planes(rest, differences, 64)
    rest = _write_planes(rest, ranks, _count_bits(len(differences)))
    return frame[: len(frame) - len(rest)], column_count, len(differences)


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
def _count_bits(value: int) -> int:
    return math.frexp(float(value))[1]


@compile_kernel()
def _sort_entries(offsets: Integers, indices: NDArray[np.int32]) -> Integers:
    """Return feature << 32 | row of each entry, ascending. The rows already ascend, so a stable
    radix sort needs only the digits of the features."""
    keys, sorted_keys = np.empty(len(indices), np.int64), np.empty(len(indices), np.int64)
    for row in range(len(offsets) - 1):
        for entry in range(np.uint64(offsets[row]), np.uint64(offsets[row + 1])):
            keys[entry] = np.int64(indices[entry]) << 32 | row
    max_feature = 1
    for entry in range(len(indices)):
        max_feature = max(max_feature, indices[entry])
    bit_count = _count_bits(max_feature)
    digit_bits = math.ceil(bit_count / math.ceil(bit_count / _MAX_DIGIT_BITS))
    for shift in range(32, 32 + bit_count, digit_bits):
        counts, mask = np.zeros(1 << digit_bits, np.uint64), (1 << digit_bits) - 1
        for entry in range(len(keys)):
            counts[np.uint64(keys[entry] >> shift & mask)] += np.uint64(1)
        cursors = counts.cumsum() - counts
        for entry in range(len(keys)):
            digit = np.uint64(keys[entry] >> shift & mask)
            position = cursors[digit]
            sorted_keys[position], cursors[digit] = keys[entry], position + np.uint64(1)
        keys, sorted_keys = sorted_keys, keys
    return keys


@compile_kernel()
def _rank_numbers(numbers: NDArray[np.uint64]) -> tuple[NDArray[np.uint64], Indices]:
    """Return the differences of the distinct numbers, and each number's rank among those."""
    slot_bits, count = _count_bits(len(numbers)) + 1, 0
    slots = np.zeros(1 << slot_bits, np.uint32)  # A hash table of rank + 1, with linear probing.
    distinct, ranks = np.empty(len(numbers) + 1, np.uint64), np.empty(len(numbers), np.uint32)
    distinct[0] = 0
    for element, number in enumerate(numbers):
        slot = (number ^ number >> np.uint8(32)) * _MULTIPLIER >> np.uint8(64 - slot_bits)
        while slots[slot] and distinct[slots[slot]] != number:
            slot = (slot + np.uint64(1)) & np.uint64(len(slots) - 1)
        if not slots[slot]:
            count += 1
            slots[slot], distinct[count] = count, number
        ranks[element] = slots[slot] - 1
    return distinct[1 : count + 1] - distinct[:count], ranks


@compile_kernel()
def _write_planes(output: Bytes, array: NDArray[Any], bit_count: int) -> Bytes:
    """Write the planes that hold the lowest bit_count bits, and return the rest of output."""
    for shift in range(0, bit_count, 8):
        for element in range(len(array)):
            output[element] = array[element] >> np.uint8(shift)
        output = output[len(array) :]
    return output


@compile_kernel()
def _read_planes(planes: Bytes, shape: Integers, dtype: Any) -> tuple[NDArray[Any], Bytes]:
    """Return the array whose plane count and length are shape, and the rest of planes."""
    array = np.zeros(shape[1], dtype)
    for byte in range(shape[0]):
        for element in range(len(array)):
            array[element] |= dtype(planes[element]) << dtype(8 * byte)
        planes = planes[len(array) :]
    return array, planes
