"""Copies of blocks whose uncoded features are replaced by their ranks in a numbering.

Finding a rank misses the cache and the TLB, which a copy does once instead of in every pass. A rank
never exceeds its feature, so every array keeps its width. When the numbering grows, the ranks are
shifted in place, which costs less than finding them in one pass (journal/surviving-copies.md).
"""

import mmap
import threading
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from itertools import pairwise, starmap
from operator import attrgetter
from typing import Any

import numpy as np

from dualgap.rows.packed.arrays import (
    BUFFER_PADDING,
    copy_with_checksum,
    find_array_end,
    read_width,
    unpack_array,
)
from dualgap.rows.packed.layout import HEADER_SIZE, MAX_WIDTH, TILE_ROW_COUNT, UNCODED
from dualgap.runtime.intrinsics import (
    create_pointer,
    get_array_address,
    load_word,
    move_bytes,
    store_word,
)
from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.kernels.arrays import Indices, Integers, Records, map_huge_pages
from dualgap.solver.kernels.threads import HUGE_PAGE_SIZE, Threads
from dualgap.solver.local.block_table import PackedBlock
from dualgap.solver.local.numbering import (
    EMPTY_NUMBERING,
    Numbering,
    find_feature_ranks,
    replace_by_ranks,
)
from dualgap.solver.local.rank_shifts import NO_SHIFTS, RankShifts, create_shifts, shift_ranks
from dualgap.solver.local.recoding import BlockCopy, Recoder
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
# A kernel call rewrites about this much. With a call for each block, threads wait for the GIL.
_GROUP_BYTE_COUNT = 2**23
# This many tiles stay in the L2 cache between their verification and their new checksums.
_PART_TILE_COUNT = 64
# Removing a block moves at most this much, and each segment wastes up to one huge page.
_SEGMENT_BYTE_COUNT = 2**26
# With this fraction copied, the remainder takes less time than the copies save in one pass.
_MIN_KEPT_FRACTION = 0.5


class _Segment:
    """blocks are in the order of their addresses, and all end before end."""

    def __init__(self, byte_count: int) -> None:
        self._mapping = map_huge_pages(byte_count + -byte_count % HUGE_PAGE_SIZE)
        self._memory = np.frombuffer(self._mapping, np.uint8)
        self._address: int = self._memory.ctypes.data
        self.blocks: dict[int, PackedBlock] = {}
        self.end, self.has_gaps = 0, False

    def has_room(self, block: PackedBlock) -> bool:
        return self.end + block.header.byte_count + BUFFER_PADDING <= len(self._memory)

    def append_block(self, key: int, block: PackedBlock) -> None:
        """Point block to the next free bytes, without writing them."""
        block.content = self._memory.data[self.end : self.end + block.header.byte_count]
        self.blocks[key], block.address = block, self._address + self.end
        self.end += block.header.byte_count + BUFFER_PADDING

    def compact_blocks(self) -> None:
        self.end, self.has_gaps = 0, False
        for key, block in self.blocks.items():
            content, address = block.content, block.address
            self.append_block(key, block)
            if block.address != address:
                memoryview(block.content)[:] = content

    def release_free_pages(self) -> None:
        if (start := self.end + -self.end % HUGE_PAGE_SIZE) < len(self._memory):
            self._mapping.madvise(mmap.MADV_DONTNEED, start)


class RankedCopies:
    """Added blocks take the memory of removed ones. update_blocks invalidates every table."""

    def __init__(self, dense_features: Sequence[int], threads: Threads) -> None:
        self._dense_features, self._threads = np.array(dense_features, np.uint32), threads
        self.discard_blocks()

    def discard_blocks(self) -> None:
        self.blocks: dict[int, PackedBlock] = {}
        self._numbering = EMPTY_NUMBERING
        self._segments: list[_Segment] = []

    def remove_blocks(self, keys: Collection[int]) -> None:
        if removed := self.blocks.keys() & keys:
            for segment in self._segments:
                for key in segment.blocks.keys() & removed:
                    del segment.blocks[key], self.blocks[key]
                    segment.has_gaps = True
            self._segments = [item for item in self._segments if item.blocks]

    def update_blocks(
        self,
        originals: Mapping[int, PackedBlock],
        numbering: Numbering,
        recoder: Recoder | None = None,
        is_awaited: Callable[[], bool] = lambda: False,
    ) -> None:
        """Have a copy of each of originals. numbering is a superset of the last one.

        No copy remains if a tile is corrupt, or has an uncoded entry of a dense feature, or if
        is_awaited is true too early. The pages of the mapped originals are released.
        """
        added = {key: block for key, block in originals.items() if key not in self.blocks}
        compacted = [segment for segment in self._segments if segment.has_gaps]
        for segment in compacted:
            segment.compact_blocks()
        if self._shift_ranks(numbering) and self._add_copies(added, recoder, is_awaited):
            for segment in compacted:
                segment.release_free_pages()
        else:
            self.discard_blocks()

    def _shift_ranks(self, numbering: Numbering) -> bool:
        def shift_group(rows: slice) -> bool:
            return _rank_blocks(sources[rows], targets[rows], numbering, no_ranks, shifts)

        old, self._numbering = self._numbering, numbering
        if not self.blocks or old.feature_count == numbering.feature_count:
            return True
        sources, groups = _list_sources(self.blocks.values()), _list_groups(self.blocks.values())
        targets, no_ranks = sources["address"].copy(), np.zeros(0, np.uint32)
        shifts = create_shifts(old, numbering, self._threads)
        return all(self._threads.map_items(shift_group, groups))

    def _add_copies(
        self,
        originals: Mapping[int, PackedBlock],
        recoder: Recoder | None,
        is_awaited: Callable[[], bool],
    ) -> bool:
        is_abandoned, lock = False, threading.Lock()

        def copy_group(rows: slice) -> None:
            nonlocal is_abandoned
            if is_abandoned or (rows.start < _MIN_KEPT_FRACTION * len(keys) and is_awaited()):
                is_abandoned = True
                return
            blocks = [BlockCopy(originals[key]) for key in keys[rows]]
            if recoder is not None:
                recoder.recode_blocks(blocks)
            sources, contents = _list_sources(blocks), [block.content for block in blocks]
            with lock:
                for key, block in zip(keys[rows], blocks, strict=True):
                    self._allocate_block(key, block, segments)
            targets = np.array([block.address for block in blocks], np.int64)
            if not _rank_blocks(sources, targets, self._numbering, dense_ranks, NO_SHIFTS):
                is_abandoned = True
            contents.clear()  # It has kept the recoded sources in memory.
            unmap_blocks(originals[key] for key in keys[rows])

        dense_ranks = find_feature_ranks(self._numbering, self._dense_features)
        dense_ranks = dense_ranks[dense_ranks < self._numbering.feature_count]
        # The blocks of a file are then consecutive, so its pages are mapped only once.
        keys = sorted(originals, key=lambda key: originals[key].address)
        segments = self._segments[::-1]
        self._threads.map_items(copy_group, _list_groups(map(originals.__getitem__, keys)))
        return not is_abandoned

    def _allocate_block(self, key: int, block: PackedBlock, segments: list[_Segment]) -> None:
        """segments is a stack of those that may have room."""
        while segments and not segments[-1].has_room(block):
            segments.pop()
        if not segments:
            byte_count = block.header.byte_count + BUFFER_PADDING
            segments.append(_Segment(max(_SEGMENT_BYTE_COUNT, byte_count)))
            self._segments.append(segments[-1])
        segments[-1].append_block(key, block)
        self.blocks[key], block.has_ranks = block, True


def _list_sources(blocks: Iterable[PackedBlock]) -> Records:
    return np.array(list(map(_get_source_fields, blocks)), _SOURCE_TYPE)


def _list_groups(blocks: Iterable[PackedBlock]) -> list[slice]:
    """Return the indices of each kernel call."""
    starts = np.cumsum([0, *(block.header.byte_count for block in blocks)])
    firsts = np.flatnonzero(np.diff(starts[:-1] // _GROUP_BYTE_COUNT, prepend=-1)).tolist()
    return list(starmap(slice, pairwise([*firsts, len(starts) - 1])))


def unmap_blocks(blocks: Iterable[PackedBlock]) -> None:
    for file in filter(None, {find_map(block.content) for block in blocks}):
        file.unmap_pages()


@compile_kernel()
def _rank_blocks(
    sources: Records,
    targets: Integers,
    numbering: Numbering,
    dense_ranks: Indices,
    shifts: RankShifts,
) -> bool:
    """Write each block to its target address. With shifts, the blocks have ranks already."""
    parts = np.empty((_PART_TILE_COUNT, 4), np.int64)
    for index in range(len(sources)):
        source, address = sources[index], targets[index]
        if address != source.address:
            move_bytes(address, source.address, source.byte_count)
        items = np.empty(source.nonzero_count + BUFFER_PADDING, np.uint32)
        tile_count = -(-source.row_count // TILE_ROW_COUNT)
        for first in range(0, tile_count, _PART_TILE_COUNT):
            tiles = parts[: tile_count - first]
            count = _list_features(address, source, first, tiles, items)
            if count < 0:
                return False
            if len(shifts.words):
                shift_ranks(shifts, items, count)
            elif not replace_by_ranks(numbering, items, count):
                return False
            for rank in dense_ranks:
                for entry in range(count):
                    if items[entry] == rank:
                        return False
            _store_ranks(source.seed, first, tiles, items)
    return True


@compile_kernel()
def _list_features(
    address: int, source: Any, first: int, tiles: Integers, features: Indices
) -> int:
    """Fill tiles with those from first on, and unpack their uncoded features.

    Return the number of features, or -1.
    """
    counts, total = np.empty(TILE_ROW_COUNT, np.uint32), 0
    offsets = create_pointer(address + HEADER_SIZE + 4 * first, np.uint32)
    for tile in range(len(tiles)):
        start, end = address + offsets[tile], address + offsets[tile + 1]
        if not start + 8 < end <= address + source.byte_count:
            return -1
        if _compute_checksum(start, end, source.seed, first + tile) != load_word(start):
            return -1
        size = min(TILE_ROW_COUNT, source.row_count - TILE_ROW_COUNT * (first + tile))
        position, count, stop = 0, 0, start + 8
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
def _store_ranks(seed: np.uint64, first_tile: int, tiles: Integers, ranks: Indices) -> None:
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
        end = tiles[tile, _TILE_END]
        store_word(start, _compute_checksum(start, end, seed, first_tile + tile))
