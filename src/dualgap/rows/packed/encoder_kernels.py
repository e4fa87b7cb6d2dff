"""Kernels that encode the tiles of a block."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from dualgap.rows.packed.arrays import copy_with_checksum, pack_array
from dualgap.rows.packed.layout import (
    DOUBLE_LITERAL,
    LIST_COUNT,
    LITERAL_FLAG,
    MISSING_NUMBER,
    SINGLE_LITERAL,
    TIER_BASES,
    TILE_ROW_COUNT,
    UNCODED,
    VALUED,
)
from dualgap.runtime.intrinsics import (
    cast_to_bits,
    count_leading_zeros,
    create_pointer,
    get_array_address,
    store_word,
)
from dualgap.runtime.kernels import compile_inline_kernel, compile_kernel

_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)
_TIER_1, _TIER_2, _TIER_3 = TIER_BASES[1:]


class Lookup(NamedTuple):
    """A hash table with linear probing. A slot has an index into keys, or 0 if it is empty."""

    keys: NDArray[Any]
    slots: NDArray[np.uint16]


@compile_inline_kernel
def _find_slot(lookup: Lookup, key: Any) -> Any:
    keys, slots = lookup
    slot = np.uint64(key) * _MULTIPLIER >> np.uint64(count_leading_zeros(len(slots)) + 1)
    while (keys[slots[slot]] != key) & (slots[slot] != 0):
        slot = (slot + np.uint64(1)) & np.uint64(len(slots) - 1)
    return slot


@compile_inline_kernel
def _find_index(lookup: Lookup, key: Any) -> Any:
    """Return 0 if lookup lacks key."""
    return np.int64(lookup.slots[_find_slot(lookup, key)])


@compile_kernel()
def fill_slots(lookup: Lookup) -> None:
    for index in range(1, len(lookup.keys)):
        lookup.slots[_find_slot(lookup, lookup.keys[index])] = index


@compile_kernel(_nrt=False)
def _pack_numbers(position: int, lookup: Lookup, source: int, count: int, codes: Any) -> int:
    values, has_literals = create_pointer(source, np.float64), False
    for index in range(count):
        value = values[index]
        bits = np.uint64(cast_to_bits(value))
        code = _find_index(lookup, bits)
        if (code == 0) & (bits != 0):
            code = SINGLE_LITERAL if np.float32(value) == value else DOUBLE_LITERAL
            code = code if value == value else MISSING_NUMBER
            has_literals |= code != MISSING_NUMBER
        codes[index] = code
    end = pack_array(position, get_array_address(codes), count)
    if has_literals:
        create_pointer(position, np.uint8)[0] |= LITERAL_FLAG
        for index in range(count):
            if codes[index] == SINGLE_LITERAL:
                store_word(end, np.float32(values[index]).view(np.int32))
                end += 4
            elif codes[index] == DOUBLE_LITERAL:
                store_word(end, cast_to_bits(values[index]))
                end += 8
    return end


@compile_kernel()
def encode_tiles(
    entries: tuple[Any, ...],
    fields: NDArray[np.float64],
    lookups: tuple[Lookup, Lookup],
    column_count: int,
    capacity: int,
    output: NDArray[np.uint8],
    offsets: NDArray[np.int64],
) -> None:
    """Write the tiles from output[offsets[0]] on, with checksums of 0, and their ends to offsets.

    entries are the first five arrays of Rows. fields has the labels, the weights and the offsets.
    The keys of the first lookup are an unused one, the columns and the features of the codes.
    capacity is the largest nonzero count of a tile.
    """
    binary_offsets, binary, valued_offsets, valued, values = entries
    features, numbers = lookups
    row_count = fields.shape[1]
    lists = np.empty((LIST_COUNT, capacity + 1), np.uint32)
    counts = np.empty((LIST_COUNT, TILE_ROW_COUNT), np.uint32)
    totals, found = np.empty(LIST_COUNT, np.uint64), np.empty(capacity + TILE_ROW_COUNT, np.uint32)
    columns, list_values = np.empty((column_count, TILE_ROW_COUNT)), np.empty(capacity)
    position, one = get_array_address(output) + offsets[0], np.uint64(1)
    for start in range(0, row_count, TILE_ROW_COUNT):
        size, first = min(TILE_ROW_COUNT, row_count - start), np.uint64(binary_offsets[start])
        totals[:], columns[:] = 0, 0.0
        # In a loop of their own, the cache misses of the lookups overlap.
        for entry in range(first, np.uint64(binary_offsets[start + size])):
            found[entry - first] = _find_index(features, binary[entry])
        for row in range(size):
            for kind in range(LIST_COUNT):
                counts[kind, row] = totals[kind]
            bounds = binary_offsets[start + row], binary_offsets[start + row + 1]
            for entry in range(np.uint64(bounds[0]), np.uint64(bounds[1])):
                index: Any = np.int64(found[entry - first])
                if np.uint64(index - 1) < np.uint64(column_count):
                    columns[np.uint64(index - 1), row] = 1.0
                    continue
                # Arithmetic replaces the branches, which would be unpredictable.
                code = index - 1 - column_count
                above = code >= _TIER_1, code >= _TIER_2, code >= _TIER_3
                tier = np.uint64(np.int64(above[0]) + above[1] + above[2] + UNCODED * (index == 0))
                code -= _TIER_1 * above[0] + (_TIER_2 - _TIER_1) * above[1]
                code -= (_TIER_3 - _TIER_2) * above[2]
                lists[tier, totals[tier]] = code + (binary[entry] - code) * (index == 0)
                totals[tier] += one
            bounds = valued_offsets[start + row], valued_offsets[start + row + 1]
            for entry in range(np.uint64(bounds[0]), np.uint64(bounds[1])):
                index = _find_index(features, valued[entry])
                if np.uint64(index - 1) < np.uint64(column_count):
                    columns[np.uint64(index - 1), row] = values[entry]
                else:
                    item = 2 * (index - 1 - column_count) if index else 2 * valued[entry] + 1
                    lists[VALUED, totals[VALUED]] = item
                    list_values[totals[VALUED]] = values[entry]
                    totals[VALUED] += one
            for kind in range(LIST_COUNT):
                counts[kind, row] = totals[kind] - counts[kind, row]
        store_word(position, 0)
        position += 8
        for kind in range(LIST_COUNT):
            count: Any = np.int64(totals[kind])
            position = pack_array(position, get_array_address(counts[kind]), size)
            position = pack_array(position, get_array_address(lists[kind]), count)
        position = _pack_numbers(position, numbers, get_array_address(list_values), count, found)
        for field in range(len(fields)):
            source = get_array_address(fields[field]) + 8 * start
            position = _pack_numbers(position, numbers, source, size, found)
        for column in range(column_count):
            source = get_array_address(columns[column])
            position = _pack_numbers(position, numbers, source, size, found)
        store_word(position, 0)
        position += get_array_address(output) - position & 7
        offsets[start // TILE_ROW_COUNT + 1] = position - get_array_address(output)


@compile_kernel()
def pack_indices(indices: NDArray[np.uint32], output: NDArray[np.uint8]) -> int:
    """Return the size of the packed array."""
    start = get_array_address(output)
    return pack_array(start, get_array_address(indices), len(indices)) - start


@compile_kernel()
def write_checksums(output: NDArray[np.uint8], offsets: NDArray[np.int64], seed: int) -> None:
    for section in range(len(offsets) - 1):
        content = get_array_address(output) + offsets[section] + 8
        word_count = (offsets[section + 1] - offsets[section]) // 8 - 1
        store_word(content - 8, copy_with_checksum(content, content, word_count, seed + section))
