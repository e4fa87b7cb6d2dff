"""Encodes the tiles of a block. The three layouts differ only in their binary entries."""

import struct

import numpy as np
import xxhash

from benchmarks.packed_blocks.dictionary import Dictionary, find_code
from benchmarks.packed_blocks.primitives import (
    copy_with_checksum,
    get_address,
    pack_array,
    store_word,
)
from dualgap.rows.sparse_rows import Rows
from dualgap.runtime.kernels import compile_inline_kernel, compile_kernel
from dualgap.solver.kernels.intrinsics import cast_to_bits, create_pointer

TIERS, ROW_MAJOR, LANES = range(3)
TILE_ROW_COUNT = 32
TIER_BASES = (0, 32, 288, 4384)
UNCODED, VALUED, DISCARDED, LIST_COUNT = 4, 5, 6, 7
CODE_LIMIT = 2**16
SINGLE_LITERAL, DOUBLE_LITERAL, LITERAL_FLAG = 2, 3, 128
# The label, the weight and the offset precede the columns.
FIELD_COUNT = 3
HEADER = struct.Struct("<4sI16sQ8I")


@compile_inline_kernel
def pack_numbers(position, dictionary, values, count, codes):
    items, keys, has_literals = create_pointer(values, np.float64), dictionary[0], False
    for index in range(count):
        value = items[index]
        bits = np.uint64(cast_to_bits(value))
        code = find_code(dictionary[1], keys, bits)
        if (code == 0) & (bits != 0):
            code = SINGLE_LITERAL if np.float32(value) == value else DOUBLE_LITERAL
            has_literals = True
        codes[index] = code
    end = pack_array(position, get_address(codes), count)
    if has_literals:
        create_pointer(position, np.uint8)[0] |= LITERAL_FLAG
        for index in range(count):
            if codes[index] == SINGLE_LITERAL:
                store_word(end, np.float32(items[index]).view(np.int32))
                end += 4
            elif codes[index] == DOUBLE_LITERAL:
                store_word(end, cast_to_bits(items[index]))
                end += 8
    return end


@compile_kernel()
def pack_row_major(position, lists, counts, size):
    """Each row has two uint16 counts, its uint16 codes and its uint32 features."""
    cursors = np.zeros(LIST_COUNT, np.int64)
    for row in range(size):
        store_word(position, counts[:UNCODED, row].sum() + (np.int64(counts[UNCODED, row]) << 16))
        position += 4
        for kind in (3, 2, 1, 0, UNCODED):
            base = 0 if kind == UNCODED else TIER_BASES[kind]
            for entry in range(cursors[kind], cursors[kind] + counts[kind, row]):
                store_word(position, base + lists[kind, entry])
                position += 4 if kind == UNCODED else 2
            cursors[kind] += counts[kind, row]
    return position


@compile_kernel()
def pack_lanes(position, lists, counts, size, uncoded_count):
    """Each slot has one difference of sorted codes for each row. Short rows start with zeros."""
    lengths, cursors = counts[:UNCODED, :size].sum(axis=0), np.zeros(UNCODED, np.int64)
    slot_count = np.int64(lengths.max())
    slots = np.zeros((slot_count + 1, TILE_ROW_COUNT), np.uint32)
    for row in range(size):
        stop = slot_count + 1 - np.int64(lengths[row])
        for tier in range(UNCODED):
            for entry in range(cursors[tier], cursors[tier] + counts[tier, row]):
                code, slot = 1 + TIER_BASES[tier] + lists[tier, entry], stop
                while slots[slot - 1, row] > code:
                    slots[slot, row] = slots[slot - 1, row]
                    slot -= 1
                slots[slot, row], stop = code, stop + 1
            cursors[tier] += counts[tier, row]
    store_word(position, slot_count)
    position += 2
    for slot in range(slot_count):
        differences = slots[slot + 1] - slots[slot]
        position = pack_array(position, get_address(differences), size)
    position = pack_array(position, get_address(counts[UNCODED]), size)
    return pack_array(position, get_address(lists[UNCODED]), uncoded_count)


@compile_kernel()
def encode_tiles(layout, dictionary, binary_offsets, binary, valued_offsets, valued, numbers):
    """Return the tiles without their checksums, their offsets, and the most entries of one."""
    values, labels, weights, base_margins = numbers
    row_count, column_count = len(labels), dictionary.column_count
    tile_count, capacity = -(-row_count // TILE_ROW_COUNT), 0
    for start in range(0, row_count, TILE_ROW_COUNT):
        stop = min(row_count, start + TILE_ROW_COUNT)
        count = binary_offsets[stop] - binary_offsets[start]
        capacity = max(capacity, count + valued_offsets[stop] - valued_offsets[start])
    byte_count = (4 if layout != LANES else 32) * len(binary) + 16 * len(valued) + 64 * tile_count
    output = np.empty(byte_count + (64 + 12 * column_count) * (row_count + 1), np.uint8)
    offsets, totals = np.zeros(tile_count + 1, np.uint32), np.zeros(LIST_COUNT, np.uint64)
    lists = np.empty((LIST_COUNT, capacity + TILE_ROW_COUNT), np.uint32)
    counts = np.empty((LIST_COUNT, TILE_ROW_COUNT), np.uint32)
    columns, sparse_values = np.empty((column_count, TILE_ROW_COUNT)), np.empty(capacity)
    features, table, found = dictionary.features, dictionary.feature_table, lists[0].copy()
    number_keys = dictionary.numbers.view(np.uint64), dictionary.number_table
    position = get_address(output)
    for tile in range(tile_count):
        start = tile * TILE_ROW_COUNT
        size, first = min(TILE_ROW_COUNT, row_count - start), np.uint64(binary_offsets[start])
        totals[:], columns[:] = 0, 0.0
        for entry in range(first, np.uint64(binary_offsets[start + size])):
            found[entry - first] = find_code(table, features, binary[entry])
        for row in range(size):
            for kind in range(LIST_COUNT):
                counts[kind, row] = totals[kind]
            bounds = binary_offsets[start + row], binary_offsets[start + row + 1]
            for entry in range(np.uint64(bounds[0]), np.uint64(bounds[1])):
                index = np.int64(found[entry - first])
                if np.uint64(index - 1) < np.uint64(column_count):
                    columns[index - 1, row] = 1.0
                    continue
                code = index - 1 - column_count
                above = code >= 32, code >= 288, code >= 4384
                kind = np.uint64(np.int64(above[0]) + above[1] + above[2] + UNCODED * (index == 0))
                code -= 32 * above[0] + 256 * above[1] + 4096 * above[2]
                lists[kind, totals[kind]] = code + (binary[entry] - code) * (index == 0)
                totals[kind] += np.uint64(1)
            for entry in range(valued_offsets[start + row], valued_offsets[start + row + 1]):
                index = np.int64(find_code(table, features, valued[entry]))
                if 0 < index <= column_count:
                    columns[index - 1, row] = values[entry]
                else:
                    key = 2 * (index - 1 - column_count) if index else 2 * valued[entry] + 1
                    lists[VALUED, totals[VALUED]] = key
                    sparse_values[totals[VALUED]] = values[entry]
                    totals[VALUED] += np.uint64(1)
            for kind in range(LIST_COUNT):
                counts[kind, row] = totals[kind] - counts[kind, row]
        position += 8
        if layout == ROW_MAJOR:
            position = pack_row_major(position, lists, counts, size)
        elif layout == LANES:
            position = pack_lanes(position, lists, counts, size, np.int64(totals[UNCODED]))
        for kind in range(0 if layout == TIERS else VALUED, VALUED + 1):
            position = pack_array(position, get_address(counts[kind]), size)
            position = pack_array(position, get_address(lists[kind]), np.int64(totals[kind]))
        count = np.int64(totals[VALUED])
        position = pack_numbers(position, number_keys, get_address(sparse_values), count, found)
        for field in (labels, weights, base_margins):
            address = get_address(field) + 8 * start
            position = pack_numbers(position, number_keys, address, size, found)
        for column in range(column_count):
            address = get_address(columns) + 8 * TILE_ROW_COUNT * column
            position = pack_numbers(position, number_keys, address, size, found)
        store_word(position, 0)
        position += -position & 7
        store_word(get_address(output) + offsets[tile], 0)
        offsets[tile + 1] = position - get_address(output)
    return output[: offsets[-1]], offsets, capacity


@compile_kernel()
def add_checksums(tiles, offsets, seed):
    for tile in range(len(offsets) - 1):
        address = get_address(tiles) + offsets[tile]
        word_count = np.int64(offsets[tile + 1] - offsets[tile]) // 8 - 1
        store_word(address, copy_with_checksum(address + 8, address + 8, word_count, seed + tile))


def encode_dictionary(dictionary: Dictionary) -> bytes:
    counts = dictionary.column_count, len(dictionary.features) - 1 - dictionary.column_count
    header = struct.pack("<4s5I", b"DGDC", 4, *counts, len(dictionary.numbers) - 5, 0)
    return header + dictionary.numbers[5:].tobytes() + dictionary.features[1:].tobytes()


def encode_packed_block(rows: Rows, dictionary: Dictionary, digest: bytes, layout: int) -> bytes:
    """The block has one label and no row attributes."""
    margins = np.zeros(rows.row_count) if rows.base_margins is None else rows.base_margins
    binary = rows.binary_offsets, rows.binary_indices.view(np.uint32)
    valued = rows.valued_offsets, rows.valued_indices.view(np.uint32)
    numbers = rows.values, rows.labels, rows.weights, margins
    numbers = tuple(np.require(array, requirements="W") for array in numbers)
    tiles, offsets, capacity = encode_tiles(layout, dictionary, *binary, *valued, numbers)
    seed = xxhash.xxh3_64_intdigest(tiles)
    add_checksums(tiles, offsets, np.uint64(seed).view(np.int64))
    padding = bytes(-offsets.nbytes % 8)
    start = HEADER.size + offsets.nbytes + len(padding)
    counts = rows.row_count, rows.nonzero_count, rows.find_max_index() + 1, capacity
    header = HEADER.pack(b"DGBK", 4, digest, seed, start + len(tiles), *counts, 1, 0, 0)
    return b"".join([header, offsets + np.uint32(start), padding, tiles])
