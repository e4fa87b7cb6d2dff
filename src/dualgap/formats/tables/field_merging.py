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
from dualgap.runtime.intrinsics import create_pointer, get_array_address, prefetch_to_level_2
from dualgap.runtime.kernels import compile_inline_kernel, compile_lazy_kernel
from dualgap.schema.limits import MAX_FEATURE_COUNT

TILE_ROW_COUNT = 128  # These rows are transposed within the CPU's cache.
# A sort key is the index plus ONE or VALUED, or else MISSING, so that each part is contiguous.
ONE, VALUED, MISSING = -MAX_FEATURE_COUNT, 0, MAX_FEATURE_COUNT
INDEX_MASK = MAX_FEATURE_COUNT - 1


class Field(NamedTuple):
    """The features of one column or cross, as contiguous CSR arrays.

    values are float64, or booleans for categories. A missing cell may have the value 0.
    keys may be one key that is broadcast.
    """

    offsets: NDArray[np.int64]
    keys: NDArray[uint64]
    values: NDArray[Any]


def merge_fields(fields: Sequence[Field], row_count: int, modulus: int) -> Entries:
    """Equal indices are summed in the order of the fields, those with numbers first."""
    fields = sorted(fields, key=lambda field: field.values.dtype == bool)
    descriptors, scalar_offsets = [], np.arange(row_count + 1)
    scalar_counts, list_offsets = [0, 0], np.zeros((2, row_count + 1), np.int64)
    for offsets, keys, values in fields:
        if not (has_flags := values.dtype == bool):
            validate_values(offsets, values)
        if is_scalar := offsets is scalar_offsets or np.array_equal(offsets, scalar_offsets):
            scalar_offsets = offsets
            scalar_counts[has_flags] += 1
        else:
            list_offsets[int(has_flags)] += offsets
        addresses = offsets.ctypes.data, keys.ctypes.data, values.ctypes.data
        descriptors.append((*addresses, has_flags, is_scalar, keys.strides == (0,)))
    number_offsets, flag_offsets = list_offsets + np.outer(scalar_counts, scalar_offsets)
    row_offsets = number_offsets + flag_offsets
    max_length, entries = find_max_length(row_offsets), Entries.allocate(row_count, row_offsets[-1])
    table = np.array(descriptors, np.int64).reshape(-1, 6)
    _merge_tiles(table, row_offsets, number_offsets, create_scratch(max_length), modulus, entries)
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
    if field[5]:
        output[:count] = create_pointer(field[1], np.uint64)[0] % modulus
    elif modulus & (modulus - uint64(1)):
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


@compile_inline_kernel
def _prefetch_fields(fields: Any, row: int) -> None:
    """The CPU's own prefetcher does not follow so many arrays. 8 rows together cover all fields."""
    for position in range(row & 7, len(fields), 8):
        field = fields[position]
        prefetch_to_level_2(field[1] + 8 * row * (1 - field[5]))
        prefetch_to_level_2(field[2] + (row if field[3] else 8 * row))


@compile_inline_kernel
def _transpose_tile(
    fields: Any, first: int, stops: Any, modulus: Any, field_keys: Any, keys: Any, values: Any
) -> None:
    """Copy the rows from first on to their positions in stops. A flag needs no value."""
    shift = uint64(0)  # The number of fields with one entry in each row, which stops omits.
    for field in fields:
        offsets = create_pointer(field[0] + 8 * first, np.int64)
        start, has_flags = offsets[0], field[3]
        numbers = create_pointer(field[2] + 8 * start, np.float64)
        entry_count = uint64(offsets[len(stops)] - start)
        _compute_sort_keys(field, start, entry_count, modulus, field_keys)
        if field[4]:
            for row in range(entry_count):
                keys[stops[row] + shift] = field_keys[row]
            for row in range(uint64(0) if has_flags else entry_count):
                values[stops[row] + shift] = numbers[row]
            shift += uint64(1)
            continue
        for index in range(len(stops)):
            source, target = uint64(offsets[index] - start), stops[index] + shift
            length = uint64(offsets[index + 1] - offsets[index])
            for entry in range(length):
                keys[target + entry] = field_keys[source + entry]
            for entry in range(uint64(0) if has_flags else length):
                values[target + entry] = numbers[source + entry]
            stops[index] += length


@compile_inline_kernel
def _write_tile(
    fields: Any,
    row_offsets: Any,
    number_offsets: Any,
    first: int,
    keys: Any,
    values: Any,
    scratch: Any,
    twins: Any,
    output: Entries,
) -> None:
    start = 0
    for row in range(first, min(first + TILE_ROW_COUNT, len(row_offsets) - 1)):
        _prefetch_fields(fields, row + TILE_ROW_COUNT)
        stop = start + row_offsets[row + 1] - row_offsets[row]
        row_keys, row_values = keys[start:stop], values[start:stop]
        numbers = row_values[: number_offsets[row + 1] - number_offsets[row]]
        if len(row_keys) > MAX_COUNTED_LENGTH or not _write_distinct_row(
            row_keys, numbers, row, scratch[0], twins, output
        ):
            for entry in range(len(row_keys)):
                key = row_keys[entry]
                row_values[entry] = row_values[entry] if VALUED <= key < MISSING else key < 0
                row_keys[entry] = key & INDEX_MASK
            merge_row(row_keys, row_values, row, scratch, output)
        start = stop + LANE_COUNT


@compile_lazy_kernel
def _merge_tiles(
    fields: NDArray[np.int64],
    row_offsets: NDArray[np.int64],
    number_offsets: NDArray[np.int64],
    scratch: Any,
    modulus: int,
    output: Entries,
) -> None:
    """A field is the addresses of its arrays, and whether it has flags, scalars and one key.

    row_offsets is the sum of the offsets of all fields, and number_offsets of those with numbers.
    """
    row_count, max_length = len(row_offsets) - 1, len(scratch[0])
    capacity = min(row_offsets[-1], TILE_ROW_COUNT * max_length) + TILE_ROW_COUNT * LANE_COUNT
    keys, field_keys = np.empty(capacity, np.int32), np.empty(capacity, np.int32)
    values, twins = np.empty(capacity), np.empty(max_length, np.int32)
    stops = np.empty(TILE_ROW_COUNT + 1, uint64)
    for first in range(0, row_count, TILE_ROW_COUNT):
        count = min(TILE_ROW_COUNT, row_count - first)
        for row in range(count + 1):
            stops[row] = row_offsets[first + row] - row_offsets[first] + row * LANE_COUNT
        for entry in range(stops[count]):
            keys[entry] = MISSING
        _transpose_tile(fields, first, stops[:count], uint64(modulus), field_keys, keys, values)
        _write_tile(
            fields, row_offsets, number_offsets, first, keys, values, scratch, twins, output
        )
