"""Kernels that encode blocks, and the hash tables with which they find codes."""

import functools
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from dualgap.rows.packed.arrays import copy_with_checksum, pack_array
from dualgap.rows.packed.dictionary import Dictionary
from dualgap.rows.packed.layout import (
    DOUBLE_LITERAL,
    FIRST_NUMBER_CODE,
    HEADER_SIZE,
    LIST_COUNT,
    LITERAL_FLAG,
    MISSING_NUMBER,
    SEED_OFFSET,
    SINGLE_LITERAL,
    TIER_BASES,
    TILE_ROW_COUNT,
    UNCODED,
    VALUED,
    compute_sections_start,
)
from dualgap.runtime.intrinsics import (
    cast_to_bits,
    count_leading_zeros,
    create_pointer,
    get_array_address,
    load_word,
    store_word,
)
from dualgap.runtime.kernels import compile_inline_kernel, compile_kernel

Floats = NDArray[np.float64]
Indices = NDArray[np.uint32]
Integers = NDArray[np.int64]

_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)
# A tagged code has the item of a list in its low bits. The tag is that list, or _COLUMN.
_TAG_SHIFT, _ITEM_MASK, _COLUMN = 16, 2**16 - 1, VALUED
_UNCODED_CODE = UNCODED << _TAG_SHIFT
_TIER_BASES = np.array([*TIER_BASES, 0])
# A feature's hash is a permutation of its 30 bits, times 4. The high bits select a slot, which
# holds the other 12, a tagged code, and _OVERFLOW if less frequent features have the same slot.
_FEATURE_MULTIPLIER, _SLOT_BITS = np.uint32(4 * 0x278DDE6D), 18
_SLOT_SHIFT, _OVERFLOW, _SLOT_VALUE_MASK = 32 - _SLOT_BITS, 2**19, 2**20 - 1
_REMAINDER_MULTIPLIER = np.uint32((int(_FEATURE_MULTIPLIER) << _SLOT_BITS) % 2**32)
_OVERFLOW_PAIR = (_OVERFLOW >> _TAG_SHIFT) * (2**32 + 1)
_ONE_BITS = 0x3FF << 52

_compute_sections_start = compile_inline_kernel(compute_sections_start)


class Lookup(NamedTuple):
    """A hash table with linear probing. A slot has an index into keys, or 0 if it is empty."""

    keys: NDArray[Any]
    slots: NDArray[np.uint16]


class Tables(NamedTuple):
    """overflow has the features that lost their slot, and numbers the bits of each number code."""

    feature_slots: Indices
    overflow: Lookup
    overflow_codes: Indices
    numbers: Lookup


class _Tile(NamedTuple):
    """counts has the length of each list in each row, and totals in all.

    codes and values are the numbers of the list VALUED. tags and items are scratch space.
    """

    lists: Indices
    counts: Indices
    totals: NDArray[Any]
    codes: Indices
    values: Floats
    column_codes: Indices
    column_values: Floats
    tags: Indices
    items: Indices


@functools.lru_cache(maxsize=4)
def create_tables(dictionary: Dictionary) -> Tables:
    features = np.concatenate([dictionary.columns, dictionary.features])
    assert len(features) <= _ITEM_MASK
    codes = np.arange(len(dictionary.features))
    tiers = np.searchsorted(TIER_BASES, codes, "right") - 1
    column_codes = _COLUMN << _TAG_SHIFT | np.arange(len(dictionary.columns))
    codes = np.r_[column_codes, tiers << _TAG_SHIFT | codes - _TIER_BASES[tiers]].astype(np.uint32)
    hashes = features * _FEATURE_MULTIPLIER
    indices, owners, counts = np.unique(hashes >> _SLOT_SHIFT, True, return_counts=True)
    slots = np.full(2**_SLOT_BITS, _UNCODED_CODE, np.uint32)
    slots[indices] = hashes[owners] << _SLOT_BITS | _OVERFLOW * (counts > 1) | codes[owners]
    overflow = _create_lookup(np.r_[np.uint32(0), np.delete(features, owners)])
    overflow_codes = np.r_[np.uint32(_UNCODED_CODE), np.delete(codes, owners)]
    numbers = dictionary.number_table[: FIRST_NUMBER_CODE + len(dictionary.numbers)]
    return Tables(slots, overflow, overflow_codes, _create_lookup(numbers.view(np.uint64)))


def _create_lookup(keys: NDArray[Any]) -> Lookup:
    lookup = Lookup(keys.astype(np.uint64), np.zeros(8 << (len(keys) - 1).bit_length(), np.uint16))
    _fill_slots(lookup)
    return lookup


@compile_inline_kernel
def _find_slot(lookup: Lookup, key: Any) -> Any:
    (keys, slots), key = lookup, np.uint64(key)
    slot = key * _MULTIPLIER >> np.uint64(count_leading_zeros(len(slots)) + 1)
    while (keys[slots[slot]] != key) & (slots[slot] != 0):
        slot = (slot + np.uint64(1)) & np.uint64(len(slots) - 1)
    return slot


@compile_inline_kernel
def _find_index(lookup: Lookup, key: Any) -> Any:
    """Return 0 if lookup lacks key."""
    return np.int64(lookup.slots[_find_slot(lookup, key)])


@compile_kernel()
def _fill_slots(lookup: Lookup) -> None:
    for index in range(1, len(lookup.keys)):
        lookup.slots[_find_slot(lookup, lookup.keys[index])] = index


@compile_kernel(_nrt=False)
def _find_number_codes(lookup: Lookup, values: Floats, codes: Indices) -> None:
    bits, is_binary = create_pointer(get_array_address(values), np.int64), True
    for index in range(len(values)):
        codes[index] = bits[index] == _ONE_BITS
        is_binary &= (bits[index] == 0) | (bits[index] == _ONE_BITS)
    for index in range(0 if is_binary else len(values)):
        code, value = _find_index(lookup, bits[index]), values[index]
        if (code == 0) & (bits[index] != 0):
            code = SINGLE_LITERAL if np.float32(value) == value else DOUBLE_LITERAL
            code = code if value == value else MISSING_NUMBER
        codes[index] = code


@compile_kernel(_nrt=False)
def _pack_numbers(position: int, codes: Indices, values: Floats, count: int) -> int:
    """Only the values of literals are read."""
    end, has_literals = pack_array(position, get_array_address(codes), count), False
    for index in range(count):
        has_literals |= (codes[index] == SINGLE_LITERAL) | (codes[index] == DOUBLE_LITERAL)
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


@compile_kernel(_nrt=False)
def _find_items(tables: Tables, features: Indices, tags: Indices, items: Indices) -> Any:
    """Store the tag and the item of each feature, and return the largest feature plus 1, or 0.

    The loops are separate so that all but the one with the cache misses are vectorized.
    """
    feature_count = np.uint32(0)
    for index in range(len(features)):
        items[index] = np.uint32(features[index] * _FEATURE_MULTIPLIER) >> _SLOT_SHIFT
        feature_count = max(feature_count, np.uint32(features[index] + 1))
    for index in range(len(features)):
        items[index] = tables.feature_slots[items[index]]
    for index in range(len(features)):
        slot, remainder = items[index], np.uint32(features[index] * _REMAINDER_MULTIPLIER)
        is_match = np.uint32(slot ^ remainder) <= _SLOT_VALUE_MASK
        code = np.uint32(slot & (_OVERFLOW - 1) if is_match else slot & _OVERFLOW | _UNCODED_CODE)
        tags[index] = tag = np.uint32(code >> _TAG_SHIFT)
        items[index] = features[index] if tag == UNCODED else np.uint32(code & _ITEM_MASK)
    pairs = create_pointer(get_array_address(tags), np.int64)
    for pair in range(0, len(features) + 1 >> 1, 4):
        if (pairs[pair] | pairs[pair + 1] | pairs[pair + 2] | pairs[pair + 3]) & _OVERFLOW_PAIR:
            for index in range(2 * pair, min(2 * pair + 8, len(features))):
                if tags[index] > _COLUMN:
                    code = tables.overflow_codes[_find_index(tables.overflow, features[index])]
                    tags[index] = code >> _TAG_SHIFT
                    items[index] = features[index] if code == _UNCODED_CODE else code & _ITEM_MASK
    return np.int64(feature_count)


@compile_kernel(_nrt=False)
def _list_binary(tables: Tables, offsets: Integers, indices: Indices, tile: _Tile) -> Any:
    """offsets are those of the tile's rows. Return the result of _find_items."""
    tags, items, cursors, counts = tile.tags, tile.items, tile.totals, tile.counts
    feature_count = _find_items(tables, indices[offsets[0] : offsets[-1]], tags, items)
    lists, stride = create_pointer(get_array_address(tile.lists), np.uint32), tile.lists.shape[1]
    for kind in range(LIST_COUNT):
        cursors[kind] = kind * stride
    for row in range(len(offsets) - 1):
        for kind in range(LIST_COUNT):
            counts[kind, row] = cursors[kind]
        start, stop = offsets[row] - offsets[0], offsets[row + 1] - offsets[0]
        for entry in range(np.uint64(start), np.uint64(stop)):
            tag = tags[entry]
            cursor = cursors[tag]
            lists[cursor], cursors[tag] = items[entry], cursor + 1
        for entry in range(counts[_COLUMN, row], cursors[_COLUMN]):
            tile.column_codes[lists[entry], row] = 1
    for kind in range(LIST_COUNT):
        counts[kind, len(offsets) - 1] = cursors[kind]
        for row in range(TILE_ROW_COUNT):
            counts[kind, row] = counts[kind, row + 1] - counts[kind, row]
        cursors[kind] -= kind * stride
    return feature_count


@compile_kernel(_nrt=False)
def _list_valued(
    tables: Tables, offsets: Integers, indices: Indices, values: Floats, tile: _Tile
) -> Any:
    """Like _list_binary, and after it, because that overwrites the list VALUED."""
    tags, items, codes, count = tile.tags, tile.items, tile.codes, 0
    feature_count = _find_items(tables, indices[offsets[0] : offsets[-1]], tags, items)
    values = values[offsets[0] : offsets[-1]]
    _find_number_codes(tables.numbers, values, codes)
    for row in range(len(offsets) - 1):
        row_start, start, stop = count, offsets[row] - offsets[0], offsets[row + 1] - offsets[0]
        for entry in range(np.uint64(start), np.uint64(stop)):
            tag, item = tags[entry], items[entry]
            if tag == _COLUMN:
                tile.column_codes[item, row] = codes[entry]
                tile.column_values[item, row] = values[entry]
            else:
                tile.lists[VALUED, count] = 2 * (item + _TIER_BASES[tag]) + (tag == UNCODED)
                codes[count], tile.values[count] = codes[entry], values[entry]
                count += 1
        tile.counts[VALUED, row] = count - row_start
    tile.totals[VALUED] = count
    return feature_count


@compile_kernel(_nrt=False)
def _pack_tile(
    position: int, numbers: Lookup, tile: _Tile, fields: Floats, start: int, size: int
) -> Any:
    """Write a section with a checksum of 0. Return its end, which is aligned like position."""
    store_word(position, 0)
    end = position + 8
    for kind in range(LIST_COUNT):
        end = pack_array(end, get_array_address(tile.counts[kind]), size)
        end = pack_array(end, get_array_address(tile.lists[kind]), tile.totals[kind])
    end = _pack_numbers(end, tile.codes, tile.values, tile.totals[VALUED])
    for field in range(len(fields)):
        values = fields[field][start : start + size]
        _find_number_codes(numbers, values, tile.codes)
        end = _pack_numbers(end, tile.codes, values, size)
    for column in range(len(tile.column_codes)):
        end = _pack_numbers(end, tile.column_codes[column], tile.column_values[column], size)
        for row in range(TILE_ROW_COUNT):
            tile.column_codes[column, row] = 0
    store_word(end, 0)
    return end + (position - end & 7)


def create_tile(capacity: int, column_count: int) -> _Tile:
    """capacity is at least the nonzero count of any tile."""
    tags, items, codes = np.empty((3, capacity + TILE_ROW_COUNT), np.uint32)
    return _Tile(
        np.empty((LIST_COUNT, capacity + 1), np.uint32),
        np.empty((LIST_COUNT, TILE_ROW_COUNT + 1), np.uint32),
        np.empty(LIST_COUNT, np.int64),
        codes,
        np.empty(capacity),
        np.zeros((column_count, TILE_ROW_COUNT), np.uint32),
        np.empty((column_count, TILE_ROW_COUNT)),
        tags,
        items,
    )


@compile_kernel(_nrt=False)
def encode_sections(
    entries: tuple[Any, ...],
    fields: NDArray[np.float64],
    attributes: tuple[NDArray[np.int64], Integers],
    first_rows: Integers,
    tables: Tables,
    tile: _Tile,
    output: NDArray[np.uint8],
    headers: Integers,
) -> None:
    """Write consecutive blocks, without their headers and with checksums of 0.

    entries are the first five arrays of Rows. fields has the labels, the weights and the offsets.
    attributes has the words of their sections, and for each block the range of each section.
    Each row of headers receives the offset of the first section, and the fields of BlockHeader from
    byte_count to max_tile_nonzero_count.
    """
    binary_offsets, binary, valued_offsets, valued, values = entries
    (words, ranges), address = attributes, get_array_address(output)
    for block in range(len(headers)):
        first, stop = first_rows[block], first_rows[block + 1]
        section_count = (stop - first - 1) // TILE_ROW_COUNT + 1 + ranges.shape[1]
        offsets, section = create_pointer(address + HEADER_SIZE, np.uint32), 0
        position = address + _compute_sections_start(section_count)
        store_word(position - 8, 0)
        nonzero_count = max_count = feature_count = 0
        for start in range(first, stop, TILE_ROW_COUNT):
            size = min(TILE_ROW_COUNT, stop - start)
            bounds = binary_offsets[start : start + size + 1]
            count = bounds[-1] - bounds[0]
            feature_count = max(feature_count, _list_binary(tables, bounds, binary, tile))
            bounds = valued_offsets[start : start + size + 1]
            count += bounds[-1] - bounds[0]
            feature_count = max(feature_count, _list_valued(tables, bounds, valued, values, tile))
            nonzero_count, max_count = nonzero_count + count, max(max_count, count)
            offsets[section], section = position - address, section + 1
            position = _pack_tile(position, tables.numbers, tile, fields, start, size)
        for attribute in range(ranges.shape[1]):
            offsets[section], section = position - address, section + 1
            for word in range(ranges[block, attribute, 0], ranges[block, attribute, 1]):
                store_word(position, words[word])
                position += 8
        offsets[section] = position - address
        counts = position - address, stop - first, nonzero_count, feature_count, max_count
        headers[block, 0], address = offsets[0], position
        for index in range(len(counts)):
            headers[block, 1 + index] = counts[index]


@compile_kernel()
def pack_indices(indices: NDArray[np.int32], is_used: Any, output: NDArray[np.uint8]) -> int:
    """Flag the indices that occur, and replace each by its rank among those.

    Return the size of their packed array.
    """
    is_used[:] = False
    for index in indices:
        is_used[index] = True
    ranks, rank = np.empty(len(is_used), np.int32), 0
    for index in range(len(is_used)):
        ranks[index], rank = rank, rank + is_used[index]
    for row in range(len(indices)):
        indices[row] = ranks[indices[row]]
    start = get_array_address(output)
    return pack_array(start, get_array_address(indices), len(indices)) - start


@compile_kernel(_nrt=False)
def write_checksums(output: NDArray[np.uint8], headers: Integers) -> None:
    """output has the blocks of encode_sections, and their headers."""
    address = get_array_address(output)
    for block in range(len(headers)):
        offsets, section = create_pointer(address + HEADER_SIZE, np.uint32), 0
        while offsets[section] < headers[block, 1]:
            content, seed = address + offsets[section] + 8, load_word(address + SEED_OFFSET)
            word_count = (np.int64(offsets[section + 1]) - offsets[section]) // 8 - 1
            store_word(
                content - 8, copy_with_checksum(content, content, word_count, seed + section)
            )
            section += 1
        address += headers[block, 1]
