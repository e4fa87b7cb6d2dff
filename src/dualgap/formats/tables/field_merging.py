"""Transposes the features of columns and crosses into sorted rows."""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from llvmlite import ir
from numba import types
from numba.extending import intrinsic
from numpy import uint64
from numpy.typing import NDArray

from dualgap.rows.entry_kernels import (
    LANE_COUNT,
    MAX_COUNTED_LENGTH,
    Entries,
    count_equal,
    count_smaller,
    create_scratch,
    merge_row,
)
from dualgap.rows.normalization import find_max_length, validate_values
from dualgap.runtime.intrinsics import create_pointer, get_array_address
from dualgap.runtime.kernels import compile_inline_kernel, compile_lazy_kernel
from dualgap.schema.limits import MAX_FEATURE_COUNT

TILE_ROW_COUNT = 128  # These rows are transposed within the CPU's cache.
# A sort key is the index plus ONE or VALUED, or else MISSING, so that each part is contiguous.
ONE, VALUED, MISSING = -MAX_FEATURE_COUNT, 0, MAX_FEATURE_COUNT
INDEX_MASK = MAX_FEATURE_COUNT - 1


class Field(NamedTuple):
    """The features of one column or cross, as contiguous CSR arrays.

    values are float64, or booleans for categories. A missing cell may have the value 0.
    """

    offsets: NDArray[np.int64]
    keys: NDArray[uint64]
    values: NDArray[Any]


def merge_fields(fields: Sequence[Field], row_count: int, modulus: int) -> Entries:
    """Equal indices are summed in the order of the fields, those with numbers first."""
    fields = sorted(fields, key=lambda field: field.values.dtype == bool)
    row_offsets, descriptors = np.zeros(row_count + 1, np.int64), []
    number_offsets, scalar_offsets = row_offsets, np.arange(row_count + 1)
    for offsets, keys, values in fields:
        if offsets is not scalar_offsets and np.array_equal(offsets, scalar_offsets):
            scalar_offsets = offsets
        row_offsets = row_offsets + offsets
        if values.dtype != bool:
            number_offsets = row_offsets
            validate_values(offsets, values)
        addresses = offsets.ctypes.data, keys.ctypes.data, values.ctypes.data
        descriptors.append((*addresses, values.dtype == bool, offsets is scalar_offsets))
    max_length, entries = find_max_length(row_offsets), Entries.allocate(row_count, row_offsets[-1])
    table = np.array(descriptors, np.int64).reshape(-1, 5)
    _merge_tiles(table, row_offsets, number_offsets, max_length, modulus, entries)
    return entries


def _type_multiply_high(typing_context: Any, left: Any, right: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        wide = ir.IntType(128)
        product = builder.mul(*(builder.zext(argument, wide) for argument in arguments))
        return builder.trunc(builder.lshr(product, wide(64)), arguments[0].type)

    return types.uint64(types.uint64, types.uint64), generate_code


_multiply_high: Any = intrinsic(_type_multiply_high)


@compile_inline_kernel
def _compute_sort_keys(field: Any, start: int, count: Any, modulus: Any, output: Any) -> None:
    keys = create_pointer(field[1] + 8 * start, np.uint64)
    if modulus & (modulus - uint64(1)):
        reciprocal = ~uint64(0) // modulus
        for entry in range(count):  # The quotient is too small by at most 1.
            index = keys[entry] - _multiply_high(keys[entry], reciprocal) * modulus
            output[entry] = min(index, index - modulus)
    else:
        for entry in range(count):
            output[entry] = keys[entry] & (modulus - uint64(1))
    if field[3]:
        flags = create_pointer(field[2] + start, np.uint8)
        for entry in range(count):
            index = output[entry]
            output[entry] = index + ONE if flags[entry] else MISSING
    else:
        numbers = create_pointer(field[2] + 8 * start, np.float64)
        for entry in range(count):
            index = output[entry] + (ONE if numbers[entry] == 1 else VALUED)
            output[entry] = index if numbers[entry] != 0 else MISSING


@compile_inline_kernel
def _write_distinct_row(
    keys: Any, numbers: Any, row: int, ranks: Any, twins: Any, output: Entries
) -> bool:
    """Append a row to output, unless it has equal indices. numbers belong to the first keys.

    keys are padded with MISSING to a multiple of LANE_COUNT.
    """
    address, counts, rank_sum, twin_count = get_array_address(keys), get_array_address(ranks), 0, 0
    for entry in range(len(numbers)):  # The key that a valued entry's index has in the other part.
        twins[entry] = keys[entry] + ONE if uint64(keys[entry]) < uint64(MISSING) else MISSING + 1
    length = uint64(len(keys))
    one_count = present_count = np.int32(0)
    for start in range(0, 4 * len(keys), 4 * LANE_COUNT):
        lanes = address + start
        twin_count += count_equal(counts + start, lanes, get_array_address(twins), len(numbers))
        rank_sum += count_smaller(counts + start, lanes, address, length)
    for entry in range(length):
        one_count = np.int32(one_count + (keys[entry] < VALUED))
        present_count = np.int32(present_count + (keys[entry] < MISSING))
    lane_count = (len(keys) + LANE_COUNT - 1) & -LANE_COUNT
    if twin_count or 2 * rank_sum != present_count * (2 * lane_count - present_count - 1):
        return False
    binary, valued = output.binary_offsets[row], output.valued_offsets[row]
    binary_indices = output.binary_indices[binary:]
    for entry in range(length):  # The next row overwrites the entries after one_count.
        binary_indices[np.uint32(ranks[entry])] = keys[entry] - ONE
    for entry in range(uint64(len(numbers))):
        rank = ranks[entry] if ranks[entry] >= one_count else present_count
        position = uint64(valued + rank - one_count)
        output.valued_indices[position], output.values[position] = keys[entry], numbers[entry]
    output.binary_offsets[row + 1] = binary + one_count
    output.valued_offsets[row + 1] = valued + present_count - one_count
    return True


@compile_lazy_kernel
def _merge_tiles(
    fields: NDArray[np.int64],
    row_offsets: NDArray[np.int64],
    number_offsets: NDArray[np.int64],
    max_length: int,
    modulus: int,
    output: Entries,
) -> None:
    """A field is the addresses of its arrays, and whether it has flags and one entry in each row.

    row_offsets is the sum of the offsets of all fields, and number_offsets of those with numbers.
    """
    row_count, scratch = len(row_offsets) - 1, create_scratch(max_length)
    capacity = min(row_offsets[-1], TILE_ROW_COUNT * max_length) + TILE_ROW_COUNT * LANE_COUNT
    keys, field_keys = np.empty(capacity, np.int32), np.empty(capacity, np.int32)
    values, twins = np.empty(capacity), np.empty(max_length, np.int32)
    starts, stops = np.empty(TILE_ROW_COUNT, np.int64), np.empty(TILE_ROW_COUNT, uint64)
    for first in range(0, row_count, TILE_ROW_COUNT):
        count = min(TILE_ROW_COUNT, row_count - first)
        for row in range(count):
            stops[row] = starts[row] = (
                row_offsets[first + row] - row_offsets[first] + row * LANE_COUNT
            )
        keys[: row_offsets[first + count] - row_offsets[first] + count * LANE_COUNT] = MISSING
        shift = uint64(0)  # The number of fields with one entry in each row, which stops omits.
        for field in fields:
            offsets = create_pointer(field[0] + 8 * first, np.int64)
            numbers = create_pointer(field[2] + 8 * offsets[0], np.float64)
            entry_count = uint64(offsets[count] - offsets[0])
            _compute_sort_keys(field, offsets[0], entry_count, uint64(modulus), field_keys)
            if field[4]:
                for row in range(entry_count):
                    keys[stops[row] + shift] = field_keys[row]
                for row in range(uint64(0) if field[3] else entry_count):
                    values[stops[row] + shift] = numbers[row]
                shift += uint64(1)
                continue
            for row in range(count):
                for entry in range(
                    uint64(offsets[row] - offsets[0]), uint64(offsets[row + 1] - offsets[0])
                ):
                    keys[stops[row] + shift] = field_keys[entry]
                    values[stops[row] + shift] = 1 if field[3] else numbers[entry]
                    stops[row] += uint64(1)
        for row in range(first, first + count):
            start, length = starts[row - first], row_offsets[row + 1] - row_offsets[row]
            number_count = number_offsets[row + 1] - number_offsets[row]
            row_keys, row_values = keys[start : start + length], values[start : start + length]
            if length > MAX_COUNTED_LENGTH or not _write_distinct_row(
                row_keys, row_values[:number_count], row, scratch[0], twins, output
            ):
                for entry in range(length):
                    key = row_keys[entry]
                    row_values[entry] = row_values[entry] if VALUED <= key < MISSING else key < 0
                    row_keys[entry] = key & INDEX_MASK
                merge_row(row_keys, row_values, row, scratch, output)
