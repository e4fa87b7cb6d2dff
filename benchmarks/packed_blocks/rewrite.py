"""Replaces the uncoded features in a copy of a worker's tiles by the worker's own numbers."""

import numpy as np

from benchmarks.packed_blocks.decoder import ADDRESS, SEED, locate_tile
from benchmarks.packed_blocks.flat import (
    SHARED_COUNT,
    UNCODED_POSITION,
    create_ring,
    decode_lists,
    unpack_array,
)
from benchmarks.packed_blocks.numbering import find_rank
from benchmarks.packed_blocks.primitives import (
    copy_with_checksum,
    get_address,
    load_word,
    prefetch_to_level_2,
    store_word,
)
from dualgap.runtime.kernels import compile_kernel


@compile_kernel()
def list_ranks(table, numbering, visits, duals, ranks):
    ring, count = create_ring(table), 0
    for index in range(len(visits)):
        decode_lists(table, visits, index, duals, ring)
        for entry in range(ring.slots[index & 3, SHARED_COUNT]):
            ranks[count] = find_rank(numbering, ring.items[2 * (index & 3) + 1, entry])
            count += 1
    return ranks[:count]


@compile_kernel()
def store_numbers(table, visits, numbers):
    """Each number must fit the width of the features that it replaces."""
    counts, count = np.zeros(40, np.uint32), 0
    for visit in visits:
        (address, byte_count), block = locate_tile(table, visit), table.blocks[visit >> 32]
        position, tile = address + 8, visit & 0xFFFFFFFF
        for kind in range(5):
            size = min(32, block[2] - 32 * tile)
            position = unpack_array(position, get_address(counts), size, 0)
            width, total = load_word(position) & 63, np.int64(counts[:size].sum())
            for entry in range(total if kind == 4 else 0):
                assert numbers[count] >> width == 0
                target, shift = position + 1 + (entry * width >> 3), entry * width & 7
                others = load_word(target) & ~((1 << width) - 1 << shift)
                store_word(target, others | np.int64(numbers[count]) << shift)
                count += 1
            position += 1 + (total * width + 7 >> 3)
        seed = block[SEED] + tile
        store_word(address, copy_with_checksum(address + 8, address + 8, byte_count // 8 - 1, seed))


@compile_kernel()
def copy_with_ranks(table, numbering, visits, duals, distance):
    """Store each tile with ranks at its address plus distance. No rank exceeds its feature."""
    ring, words = create_ring(table), get_address(numbering.words)
    decode_lists(table, visits, 0, duals, ring)
    for index in range(len(visits)):
        decode_lists(table, visits, index + 1, duals, ring)
        slot, upcoming = index & 3, index + 1 & 3
        for entry in range(ring.slots[upcoming, SHARED_COUNT]):
            prefetch_to_level_2(words + 8 * (ring.items[2 * upcoming + 1, entry] >> 5))
        position, count = ring.slots[slot, UNCODED_POSITION], ring.slots[slot, SHARED_COUNT]
        width, target, pending, bit_count = load_word(position) & 63, position + 1, 0, 0
        end = target + (count * width + 7 >> 3)
        following = load_word(end)
        for entry in range(count):
            pending |= find_rank(numbering, ring.items[2 * slot + 1, entry]) << bit_count
            store_word(target, pending)
            bit_count += width
            target, pending = target + (bit_count >> 3), pending >> (bit_count & 56)
            bit_count &= 7
        store_word(end, following)
        address, byte_count = locate_tile(table, visits[index])
        seed = table.blocks[visits[index] >> 32, SEED] + (visits[index] & 0xFFFFFFFF)
        source, target = get_address(ring.content[slot]), address + distance
        store_word(target, copy_with_checksum(target + 8, source, byte_count // 8 - 1, seed))


def time_rewrite(engine, duals, expected: np.ndarray) -> None:
    content = engine.content.copy()
    distance = content.ctypes.data - engine.content.ctypes.data
    inputs = engine.stored_table, engine.numbering
    with engine.measure_time("rewrite"):
        engine.map_calls(
            lambda _, part: copy_with_ranks(*inputs, part, duals, distance), engine.visits
        )
    assert np.array_equal(content, expected[: len(content)])


def rewrite_tiles(engine, duals) -> dict:
    """Return the content, the table and each rank's number, for three orders of the records."""
    ranks = np.empty(16 * engine.row_count, np.uint32)
    ranks = list_ranks(engine.table, engine.numbering, engine.visits, duals, ranks)
    count = engine.feature_count
    first = np.full(count, len(ranks), np.uint32)
    first[ranks[::-1]] = np.arange(len(ranks), dtype=np.uint32)[::-1]
    # The features that a dictionary of 2^20 codes from a sample of about 3M rows would add.
    sample = np.bincount(ranks[: len(ranks) * 3_000_000 // engine.row_count], minlength=count)
    frequent = np.argsort(255 - np.minimum(sample, 255).astype(np.uint8), kind="stable")
    frequent[2**20 - 2**16 :].sort()
    orders = {"ranks": np.arange(count), "first occurrence": np.argsort(first), "2^20": frequent}
    results = {}
    for name, order in orders.items():
        numbers, content = np.empty(count, np.uint32), np.r_[engine.content, np.zeros(64, np.uint8)]
        numbers[order] = np.arange(count)
        table = engine.table._replace(blocks=engine.table.blocks.copy())
        table.blocks[:, ADDRESS] += content.ctypes.data - engine.content.ctypes.data
        store_numbers(table, engine.visits, numbers[ranks])
        results[name] = content, table, order
    return results
