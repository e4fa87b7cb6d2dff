"""Copies of blocks whose uncoded features are replaced by their ranks in a numbering.

Finding a rank misses the cache and the TLB, which a copy does once instead of in every pass. A rank
never exceeds its feature, so every array keeps its width.
"""

import copy
from collections.abc import Callable, Iterable, Mapping, Sequence
from itertools import pairwise, starmap
from operator import attrgetter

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
from dualgap.solver.kernels.arrays import Bytes, Indices, Integers, Records
from dualgap.solver.kernels.threads import Threads
from dualgap.solver.local.block_table import PackedBlock
from dualgap.solver.local.numbering import Numbering, find_feature_ranks, replace_by_ranks
from dualgap.storage.file_maps import find_map

# The columns of an array with a row for each tile. They are addresses, and a number of items.
_TILE_START, _TILE_END, _ARRAY_START, _ITEM_COUNT = range(4)
_HEADER_FIELDS = [
    ("byte_count", "i8"),
    ("row_count", "i8"),
    ("nonzero_count", "i8"),
    ("seed", "u8"),
]
_SOURCE_TYPE = np.dtype([("address", "i8"), *_HEADER_FIELDS])
_get_source_fields = attrgetter("address", *(f"header.{name}" for name, _ in _HEADER_FIELDS))
# A kernel call copies about this much. With a call for each block, threads wait for the GIL.
_GROUP_BYTE_COUNT = 2**23
# With this fraction copied, the remainder takes less time than the copies save in one pass.
_MIN_KEPT_FRACTION = 0.5


def create_ranked_copies(
    blocks: Mapping[int, PackedBlock],
    numbering: Numbering,
    dense_features: Sequence[int],
    threads: Threads,
    is_awaited: Callable[[], bool] = lambda: False,
) -> dict[int, PackedBlock]:
    """Return no copy if a tile is corrupt, or has an uncoded entry of a dense feature, or if
    is_awaited is true too early. The pages of the mapped originals are released.
    """
    is_abandoned = False

    def copy_group(rows: slice) -> bool:
        nonlocal is_abandoned
        if is_abandoned or (starts[rows.start] < _MIN_KEPT_FRACTION * starts[-1] and is_awaited()):
            is_abandoned = True
            return False
        is_copied = _copy_blocks(sources[rows], starts[rows], memory, numbering, dense_ranks)
        unmap_blocks(blocks[key] for key in keys[rows])
        return is_copied

    dense_ranks = find_feature_ranks(numbering, np.array(dense_features))
    dense_ranks = dense_ranks[dense_ranks < numbering.feature_count]
    # The blocks of a file are then consecutive, so its pages are mapped only once.
    keys = sorted(blocks, key=lambda key: blocks[key].address)
    sources = np.array([_get_source_fields(blocks[key]) for key in keys], _SOURCE_TYPE)
    starts = np.cumsum(np.append(0, sources["byte_count"] + BUFFER_PADDING))
    memory = np.empty(starts[-1], np.uint8)  # One allocation gets huge pages.
    firsts = np.flatnonzero(np.diff(starts[:-1] // _GROUP_BYTE_COUNT, prepend=-1)).tolist()
    if not all(threads.map_items(copy_group, starmap(slice, pairwise([*firsts, len(keys)])))):
        return {}
    copies, content, address = {}, memory.data, memory.ctypes.data
    for key, start in zip(keys, starts.tolist(), strict=False):
        copies[key] = block = copy.copy(blocks[key])
        block.content = content[start : start + block.header.byte_count]
        block.address, block.has_ranks = address + start, True
    return copies


def unmap_blocks(blocks: Iterable[PackedBlock]) -> None:
    for file in filter(None, {find_map(block.content) for block in blocks}):
        file.unmap_pages()


@compile_kernel()
def _copy_blocks(
    sources: Records, starts: Integers, memory: Bytes, numbering: Numbering, dense_ranks: Indices
) -> bool:
    for index in range(len(sources)):
        source = sources[index]
        content = memory[starts[index] : starts[index] + source.byte_count + BUFFER_PADDING]
        words = create_pointer(source.address, np.uint64)
        targets = create_pointer(get_array_address(content), np.uint64)
        for word in range(source.byte_count >> 3):
            targets[word] = words[word]
        tiles = np.empty((-(-source.row_count // TILE_ROW_COUNT), 4), np.int64)
        features = np.empty(source.nonzero_count + BUFFER_PADDING, np.uint32)
        count = _list_features(content, source.seed, source.row_count, tiles, features)
        if count < 0 or not replace_by_ranks(numbering, features, count):
            return False
        for rank in dense_ranks:
            for entry in range(count):
                if features[entry] == rank:
                    return False
        _store_ranks(source.seed, tiles, features)
    return True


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
