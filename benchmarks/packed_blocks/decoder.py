"""Decodes tiles into a chunk, which is all that the other kernels know of the layout."""

from typing import NamedTuple

import numpy as np

from benchmarks.packed_blocks.encoder import (
    DOUBLE_LITERAL,
    FIELD_COUNT,
    LANES,
    LITERAL_FLAG,
    ROW_MAJOR,
    SINGLE_LITERAL,
    TIER_BASES,
    TIERS,
    TILE_ROW_COUNT,
    UNCODED,
    VALUED,
)
from benchmarks.packed_blocks.numbering import find_rank
from benchmarks.packed_blocks.primitives import (
    cast_to_single,
    copy_line,
    copy_with_checksum,
    get_address,
    load_word,
    prefetch_to_level_2,
    unpack_array,
)
from dualgap.runtime.kernels import compile_inline_kernel, compile_kernel
from dualgap.solver.kernels.intrinsics import cast_to_float, create_pointer, prefetch_element

CHUNK_TILE_COUNT = 8
CHUNK_ROW_COUNT = CHUNK_TILE_COUNT * TILE_ROW_COUNT
ADDRESS, SEED, ROW_COUNT, FIRST_ROW, DICTIONARY = range(5)
HEADER_SIZE = 64
# A target is a private number, SHARED + a feature, or DENSE + a column of the dense block.
SHARED, DENSE, TARGET_MASK = 2**31, 2**31 + 2**30, 2**30 - 1
PRIVATE_ENDS, SHARED_ENDS, VALUED_ENDS = range(3)


class Table(NamedTuple):
    """targets, numbers and column_targets have a row for each dictionary.

    dense_filter is nonzero at the low bits of each dense feature that is not a column.
    has_plain_columns means that there is none.
    """

    layout: int
    blocks: np.ndarray
    targets: np.ndarray
    numbers: np.ndarray
    column_targets: np.ndarray
    dense_features: np.ndarray
    dense_filter: np.ndarray
    has_plain_columns: bool
    has_identity_targets: bool
    capacity: int


class Chunk(NamedTuple):
    """Row i has the entries from ends[kind, i] to ends[kind, i + 1]. The last five are scratch.

    private is padded with the number 0. A valued entry is a private number or SHARED + a slot.
    """

    ends: np.ndarray
    private: np.ndarray
    shared: np.ndarray
    valued: np.ndarray
    values: np.ndarray
    fields: np.ndarray
    positions: np.ndarray
    content: np.ndarray
    counts: np.ndarray
    lists: np.ndarray
    totals: np.ndarray
    numbers: np.ndarray


@compile_kernel()
def create_chunk(table):
    column_count = table.column_targets.shape[1]
    capacity = table.capacity + TILE_ROW_COUNT * (16 + column_count)
    capacity *= 16 if table.layout == LANES else 1
    entry_count = CHUNK_TILE_COUNT * capacity + 1024
    return Chunk(
        np.zeros((3, CHUNK_ROW_COUNT + 16), np.uint32),
        np.zeros(entry_count, np.uint32),
        np.zeros(entry_count, np.uint32),
        np.zeros(entry_count, np.uint32),
        np.empty(entry_count),
        np.empty((FIELD_COUNT + len(table.dense_features), CHUNK_ROW_COUNT + 8)),
        np.empty(CHUNK_ROW_COUNT, np.int64),
        np.empty(2 * capacity, np.int64),
        np.empty((VALUED + 2, max(TILE_ROW_COUNT, column_count)), np.uint32),
        np.empty((VALUED + 2, capacity), np.uint32),
        np.zeros(VALUED + 1, np.int64),
        np.empty(capacity),
    )


@compile_inline_kernel
def locate_tile(table, visit):
    block, tile = table.blocks[np.uint64(visit >> 32)], visit & 0xFFFFFFFF
    offsets = create_pointer(block[ADDRESS] + HEADER_SIZE, np.uint32)
    return block[ADDRESS] + offsets[tile], np.int64(offsets[tile + 1]) - offsets[tile]


@compile_inline_kernel
def prefetch_tiles(table, visits, index):
    if index + 3 < len(visits):
        visit = visits[index + 3]
        prefetch_to_level_2(table.blocks[visit >> 32, ADDRESS] + 64 + 4 * (visit & 0xFFFFFFFF))
    if index + 6 < len(visits):
        prefetch_element(table.blocks, table.blocks.shape[1] * (visits[index + 6] >> 32))
    if index + 1 < len(visits):
        address, size = locate_tile(table, visits[index + 1])
        for line in range(0, size + 63, 64):
            prefetch_to_level_2(address + line)


@compile_inline_kernel
def copy_tile(table, visit, chunk):
    """Return the address of the verified copy, and the row count."""
    block, tile = table.blocks[np.uint64(visit >> 32)], visit & 0xFFFFFFFF
    address, size = locate_tile(table, visit)
    position = get_address(chunk.content)
    checksum = copy_with_checksum(position, address + 8, size // 8 - 1, block[SEED] + tile)
    if checksum != load_word(address):
        raise ValueError("a tile is corrupt")
    return position, min(TILE_ROW_COUNT, block[ROW_COUNT] - TILE_ROW_COUNT * tile)


@compile_inline_kernel
def unpack_list(position, chunk, kind, size):
    position = unpack_array(position, get_address(chunk.counts[kind]), size)
    total = np.uint32(0)
    for row in range(size):
        total = np.uint32(total + chunk.counts[kind, row])
    chunk.totals[kind] = total
    return unpack_array(position, get_address(chunk.lists[kind]), np.int64(total))


@compile_inline_kernel
def unpack_numbers(position, numbers, codes, target, count):
    end, values = unpack_array(position, codes, count), create_pointer(target, np.float64)
    items, known = create_pointer(codes, np.uint32), create_pointer(numbers, np.float64)
    for index in range(count):
        values[index] = known[items[index]]
    if load_word(position) & LITERAL_FLAG:
        for index in range(count):
            if items[index] == SINGLE_LITERAL:
                values[index], end = cast_to_single(load_word(end)), end + 4
            elif items[index] == DOUBLE_LITERAL:
                values[index], end = cast_to_float(load_word(end)), end + 8
    return end


@compile_inline_kernel
def unpack_other_layout(layout, position, chunk, size):
    """List all codes in tier 0. Those of LANES are 1 higher, and 0 is padding."""
    counts, codes, features = chunk.counts, chunk.lists[0], chunk.lists[UNCODED]
    if layout == LANES:
        slot_count, sums, differences = load_word(position) & 0xFFFF, counts[1], counts[2]
        position += 2
        for row in range(size):
            counts[0, row], sums[row] = slot_count, 0
        for slot in range(slot_count):
            position = unpack_array(position, get_address(differences), size)
            for row in range(size):
                sums[row] += differences[row]
            for row in range(size):
                codes[np.uint64((row + 1) * slot_count - 1 - slot)] = sums[row]
        chunk.totals[0] = size * slot_count
        return unpack_list(position, chunk, UNCODED, size)
    code_count = feature_count = 0
    for row in range(size):
        coded, uncoded = load_word(position) & 0xFFFF, load_word(position) >> 16 & 0xFFFF
        counts[0, row], counts[UNCODED, row] = coded, uncoded
        source = create_pointer(position + 4, np.uint16)
        for start in range(0, coded, 32):
            for entry in range(32):
                codes[np.uint64(code_count + start + entry)] = source[start + entry]
        position += 4 + 2 * coded
        for line in range(0, 4 * uncoded, 64):
            copy_line(get_address(features) + 4 * feature_count + line, position + line)
        position += 4 * uncoded
        code_count, feature_count = code_count + coded, feature_count + uncoded
    chunk.totals[0], chunk.totals[UNCODED] = code_count, feature_count
    return position


@compile_inline_kernel
def unpack_lists(table, position, chunk, size):
    if table.layout != TIERS:
        position = unpack_other_layout(table.layout, position, chunk, size)
    for kind in range(0 if table.layout == TIERS else VALUED, VALUED + 1):
        position = unpack_list(position, chunk, kind, size)
    return position


@compile_inline_kernel
def find_target(table, feature):
    if table.dense_filter[np.uint64(feature & 4095)]:
        for column in range(len(table.dense_features)):
            if table.dense_features[column] == feature:
                return DENSE + column
    return SHARED + np.int64(feature)


@compile_inline_kernel
def add_entry(chunk, slots, row, target, value):
    ends = chunk.ends
    if target >= DENSE:
        chunk.fields[FIELD_COUNT + (target & TARGET_MASK), row] = value
    elif value != 1:
        if target >= SHARED:
            target = SHARED + find_rank(slots, target & TARGET_MASK)
        entry = ends[VALUED_ENDS, row + 1]
        chunk.valued[entry], chunk.values[entry] = target, value
        ends[VALUED_ENDS, row + 1] += 1
    elif target >= SHARED:
        chunk.shared[ends[SHARED_ENDS, row + 1]] = target & TARGET_MASK
        ends[SHARED_ENDS, row + 1] += 1
    else:
        chunk.private[ends[PRIVATE_ENDS, row + 1]] = target
        ends[PRIVATE_ENDS, row + 1] += 1


@compile_inline_kernel
def pad_private(chunk, row, end):
    """Round the row's count up to a multiple of 4."""
    for entry in range(4):
        chunk.private[np.uint64(end + entry)] = 0
    chunk.ends[PRIVATE_ENDS, np.uint64(row + 1)] = end = end + 3 & -4
    return end


@compile_inline_kernel
def append_list(target, source, count):
    copy_line(target, source)
    if count > 16:
        for line in range(64, 4 * count, 64):
            copy_line(target + line, source + line)
    return target + 4 * count, source + 4 * count


@compile_inline_kernel
def move_flagged_entries(table, slots, chunk, row):
    """Move the dense features out of the row's binary entries, and the shared ones to shared."""
    ends = chunk.ends
    for entry in range(ends[SHARED_ENDS, row + 1] - 1, np.int64(ends[SHARED_ENDS, row]) - 1, -1):
        target = find_target(table, chunk.shared[np.uint64(entry)])
        if target >= DENSE:
            ends[SHARED_ENDS, row + 1] -= 1
            chunk.shared[entry] = chunk.shared[ends[SHARED_ENDS, row + 1]]
            add_entry(chunk, slots, row, target, 1.0)
    for entry in range(np.uint64(ends[PRIVATE_ENDS, row]), np.uint64(ends[PRIVATE_ENDS, row + 1])):
        if chunk.private[entry] >= SHARED:
            add_entry(chunk, slots, row, np.int64(chunk.private[entry]), 1.0)
            chunk.private[entry] = 0


@compile_inline_kernel
def merge_lists(table, slots, chunk, dictionary, first, size, has_flags, column_count):
    """The rarest tier comes first, because a row's first entries are prefetched."""
    base, counts, lists, ends = get_address(chunk.private), chunk.counts, chunk.lists, chunk.ends
    end, shared_end = np.int64(ends[PRIVATE_ENDS, first]), np.int64(ends[SHARED_ENDS, first])
    tier_0, tier_1 = get_address(lists[0]), get_address(lists[1])
    tier_2, tier_3 = get_address(lists[2]), get_address(lists[3])
    uncoded, valued_index, shared = get_address(lists[UNCODED]), 0, get_address(chunk.shared)
    has_exceptions = has_flags or column_count > 0 or chunk.totals[VALUED] > 0
    for index in range(size):
        target, row, after = base + 4 * end, first + index, np.uint64(first + index + 1)
        if table.layout == TIERS:
            target, tier_3 = append_list(target, tier_3, counts[3, index])
            target, tier_2 = append_list(target, tier_2, counts[2, index])
            target, tier_1 = append_list(target, tier_1, counts[1, index])
        target, tier_0 = append_list(target, tier_0, counts[0, index])
        _, uncoded = append_list(shared + 4 * shared_end, uncoded, counts[UNCODED, index])
        end, shared_end = target - base >> 2, shared_end + counts[UNCODED, index]
        ends[SHARED_ENDS, after] = shared_end
        ends[VALUED_ENDS, after] = ends[VALUED_ENDS, np.uint64(row)]
        if has_exceptions:
            ends[PRIVATE_ENDS, after] = end
            if has_flags:
                move_flagged_entries(table, slots, chunk, row)
            for entry in range(valued_index, valued_index + counts[VALUED, index]):
                key = np.int64(lists[VALUED, np.uint64(entry)])
                if key & 1:
                    key = find_target(table, key >> 1)
                else:
                    key = np.int64(table.targets[dictionary, np.uint64(key // 2 + 1)])
                add_entry(chunk, slots, row, key, chunk.numbers[np.uint64(entry)])
            valued_index += counts[VALUED, index]
            for column in range(column_count):
                value = chunk.numbers[chunk.totals[VALUED] + TILE_ROW_COUNT * column + index]
                if value != 0:
                    add_entry(chunk, slots, row, np.int64(counts[VALUED + 1, column]), value)
            end, shared_end = (
                np.int64(ends[PRIVATE_ENDS, after]),
                np.int64(ends[SHARED_ENDS, after]),
            )
        end = pad_private(chunk, row, end)


@compile_kernel(_nrt=False)
def decode_chunk(table, slots, visits, start, chunk):
    """Decode the tiles from visits[start] on, and return the number of rows."""
    first, stride, codes = 0, chunk.fields.strides[0], get_address(chunk.lists[VALUED + 1])
    fields, field_count = get_address(chunk.fields), len(chunk.fields)
    for index in range(start, min(len(visits), start + CHUNK_TILE_COUNT)):
        prefetch_tiles(table, visits, index)
        visit = visits[index]
        position, size = copy_tile(table, visit, chunk)
        position = unpack_lists(table, position, chunk, size)
        dictionary, union = table.blocks[visit >> 32, DICTIONARY], np.uint32(0)
        for tier in range(UNCODED if table.layout == TIERS else 1):
            items, base = chunk.lists[tier], TIER_BASES[tier] + (table.layout != LANES)
            targets = create_pointer(get_address(table.targets[dictionary]) + 4 * base, np.uint32)
            if table.has_identity_targets:
                for entry in range(chunk.totals[tier]):
                    items[entry] += np.uint32(base)
            else:
                for entry in range(chunk.totals[tier]):
                    items[entry] = target = targets[items[entry]]
                    union = np.uint32(union | target)
        numbers, scratch = get_address(table.numbers[dictionary]), get_address(chunk.numbers)
        position = unpack_numbers(position, numbers, codes, scratch, chunk.totals[VALUED])
        for field in range(FIELD_COUNT, FIELD_COUNT if table.has_plain_columns else field_count):
            for row in range(size):
                chunk.fields[field, np.uint64(first + row)] = 0.0
        column_count = 0
        for field in range(FIELD_COUNT + table.column_targets.shape[1]):
            target = fields + stride * field + 8 * first
            if field >= FIELD_COUNT:
                key = np.int64(table.column_targets[dictionary, field - FIELD_COUNT])
                target = fields + stride * (FIELD_COUNT + key - DENSE) + 8 * first
                if key < DENSE:
                    target = scratch + 8 * (chunk.totals[VALUED] + TILE_ROW_COUNT * column_count)
                    chunk.counts[VALUED + 1, column_count] = key
                    column_count += 1
            position = unpack_numbers(position, numbers, codes, target, size)
        first_row = table.blocks[visit >> 32, FIRST_ROW] + TILE_ROW_COUNT * (visit & 0xFFFFFFFF)
        for row in range(size):
            chunk.positions[np.uint64(first + row)] = first_row + row
        has_flags = union >= SHARED or not table.has_plain_columns
        merge_lists(table, slots, chunk, dictionary, first, size, has_flags, column_count)
        first += size
    for row in range(first + 1, first + 16):
        for kind in range(3):
            chunk.ends[kind, row] = chunk.ends[kind, first]
    return first


LAYOUT_NAMES = {"tiers": TIERS, "row_major": ROW_MAJOR, "lanes": LANES}
