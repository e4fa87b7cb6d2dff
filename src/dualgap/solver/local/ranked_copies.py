"""Copies of blocks whose uncoded features are replaced by their ranks in a numbering.

Finding a rank misses the cache and the TLB, which a copy does once instead of in every pass. A rank
never exceeds its feature, so every array keeps its width.
"""

import copy
from collections.abc import Mapping, Sequence

import numpy as np

from dualgap.rows.packed.arrays import (
    BUFFER_PADDING,
    copy_with_checksum,
    find_array_end,
    read_width,
    unpack_array,
)
from dualgap.rows.packed.layout import HEADER_SIZE, MAX_WIDTH, TILE_ROW_COUNT, UNCODED
from dualgap.runtime.intrinsics import create_pointer, get_array_address, load_word, store_word
from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.kernels.arrays import Bytes, Indices, Integers
from dualgap.solver.kernels.threads import Threads
from dualgap.solver.local.block_table import PackedBlock
from dualgap.solver.local.numbering import Numbering, find_feature_ranks, replace_by_ranks
from dualgap.storage.file_maps import find_map

# The columns of an array with a row for each tile. They are addresses, and a number of items.
_TILE_START, _TILE_END, _ARRAY_START, _ITEM_COUNT = range(4)


def create_ranked_copies(
    blocks: Mapping[int, PackedBlock],
    numbering: Numbering,
    dense_features: Sequence[int],
    threads: Threads,
) -> dict[int, PackedBlock]:
    """Return no copy if a tile is corrupt, or has an uncoded entry of a dense feature.

    The pages of the mapped originals are released.
    """

    def copy_block(thread: int, item: tuple[PackedBlock, Bytes]) -> PackedBlock | None:
        (block, content), header = item, item[0].header
        content[: header.byte_count] = np.frombuffer(block.content, np.uint8)
        if file := find_map(block.content):
            file.unmap_pages()
        tiles, seed = np.empty((header.tile_count, 4), np.int64), np.uint64(header.seed)
        count = _list_features(content, seed, header.row_count, tiles, features[thread])
        if count < 0 or not replace_by_ranks(numbering, features[thread], count):
            return None
        if len(dense_ranks) and np.isin(features[thread][:count], dense_ranks).any():
            return None
        _store_ranks(seed, tiles, features[thread])
        result = copy.copy(block)
        result.content, result.address = content[: header.byte_count].data, content.ctypes.data
        result.has_ranks = True
        return result

    dense_ranks = find_feature_ranks(numbering, np.array(dense_features))
    dense_ranks = dense_ranks[dense_ranks < numbering.feature_count]
    # One allocation gets huge pages.
    ends = np.cumsum([block.header.byte_count + BUFFER_PADDING for block in blocks.values()])
    items = zip(blocks.values(), np.split(np.empty(ends[-1], np.uint8), ends), strict=False)
    capacity = max(block.header.nonzero_count for block in blocks.values()) + BUFFER_PADDING
    features = [np.empty(capacity, np.uint32) for _ in range(threads.count)]
    results = zip(blocks, threads.deal_items(copy_block, items, len(blocks)), strict=True)
    copies = {key: block for key, block in results if block}
    return copies if len(copies) == len(blocks) else {}


@compile_kernel()
def _list_features(
    content: Bytes, seed: np.uint64, row_count: int, tiles: Integers, features: Indices
) -> int:
    """Fill tiles, and unpack their uncoded features. Return their number, or -1."""
    address, counts, total = get_array_address(content), np.empty(TILE_ROW_COUNT, np.uint32), 0
    offsets = create_pointer(address + HEADER_SIZE, np.uint32)
    for tile in range(len(tiles)):
        start, end = address + offsets[tile], address + offsets[tile + 1]
        if not start + 8 < end <= address + len(content) - BUFFER_PADDING:
            return -1
        if _compute_checksum(start, end, seed, tile) != load_word(start):
            return -1
        size, stop = min(TILE_ROW_COUNT, row_count - TILE_ROW_COUNT * tile), start + 8
        position = count = 0
        for _ in range(UNCODED + 1):
            if find_array_end(stop, size) >= end:
                return -1
            position, count = unpack_array(stop, get_array_address(counts), size, 0), 0
            for row in range(size):
                count += counts[row]
            stop = find_array_end(position, count)
            if stop >= end or read_width(position) >= MAX_WIDTH:
                return -1
        if total + count > len(features) - BUFFER_PADDING:
            return -1
        unpack_array(position, get_array_address(features) + 4 * total, count, 0)
        tiles[tile, _TILE_START], tiles[tile, _TILE_END] = start, end
        tiles[tile, _ARRAY_START], tiles[tile, _ITEM_COUNT] = position, count
        total += count
    return total


@compile_kernel()
def _compute_checksum(start: int, end: int, seed: np.uint64, tile: int) -> int:
    word_count, tile_seed = (end - start >> 3) - 1, int(np.int64(seed)) + tile
    return int(copy_with_checksum(start + 8, start + 8, word_count, tile_seed))


@compile_kernel()
def _store_ranks(seed: np.uint64, tiles: Integers, ranks: Indices) -> None:
    first = 0
    for tile in range(len(tiles)):
        position, count = tiles[tile, _ARRAY_START], tiles[tile, _ITEM_COUNT]
        width, stop = read_width(position), find_array_end(position, count)
        following, target, pending, bit_count = load_word(stop), position + 1, 0, 0
        for entry in range(first, first + count):
            pending |= ranks[np.uint64(entry)] << bit_count
            store_word(target, pending)
            bit_count += width
            target, pending = target + (bit_count >> 3), pending >> (bit_count & 56)
            bit_count &= 7
        store_word(stop, following)
        start, first = tiles[tile, _TILE_START], first + count
        store_word(start, _compute_checksum(start, tiles[tile, _TILE_END], seed, tile))
