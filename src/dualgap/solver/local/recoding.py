"""Rewrites the binary lists of copied blocks, so that all dictionaries have the same codes.

A recoded tile has the private number of each spread feature in its tiers, whether or not its
dictionary has that feature, and the other features in its uncoded list. A pass then looks up no
target and follows no alias (journal/surviving-copies.md). The rest of the tile is unchanged.
"""

from collections.abc import Sequence
from functools import cached_property
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from dualgap.rows.packed.arrays import (
    BUFFER_PADDING,
    copy_with_checksum,
    find_array_end,
    pack_array,
)
from dualgap.rows.packed.layout import (
    HEADER_SIZE,
    TIER_BASES,
    TILE_ROW_COUNT,
    UNCODED,
    VALUED,
    compute_sections_start,
)
from dualgap.runtime.intrinsics import (
    create_pointer,
    get_array_address,
    move_bytes,
    prevent_unrolling,
    store_word,
)
from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.kernels.arrays import Bytes, Indices
from dualgap.solver.local.block_table import (
    DENSE,
    SHARED,
    TILE_SHIFT,
    BlockSelection,
    BlockTable,
    PackedBlock,
    Targets,
    create_table,
)
from dualgap.solver.local.chunks import Chunk, create_chunk
from dualgap.solver.local.decoder import append_items, copy_tile, unpack_lists
from dualgap.solver.local.numbering import Numbering, replace_by_ranks

# Apart from 4 bytes for each item, a tile grows by at most its counts, its widths and its padding.
_MAX_TILE_GROWTH = VALUED * (4 * TILE_ROW_COUNT + 2) + 8
# For each binary list, the target of the item 0.
_LIST_BASES = (*(base + 1 for base in TIER_BASES), SHARED)
_FILTER_MASK = 2**21 - 1


class BlockCopy(PackedBlock):
    """It shares the content of original until that is replaced."""

    def __init__(self, original: PackedBlock) -> None:
        vars(self).update(vars(original), _original=original)
        self._original: PackedBlock

    @cached_property
    def intervals(self) -> tuple[list[int], NDArray[np.uint16]]:
        """A recoded block has no attributes."""
        return self._original.intervals

    def set_recoded_content(self, content: Bytes) -> None:
        """content has the table of offsets and the tiles."""
        offsets = np.frombuffer(content, np.uint32, len(self.tile_offsets), HEADER_SIZE).copy()
        self.content, self.address = content.data, content.ctypes.data
        self.tile_offsets, self.offsets_address = offsets, offsets.ctypes.data
        self.header, self.is_recoded = self.header._replace(byte_count=len(content)), True


class SpreadFeatures(NamedTuple):
    """numbers has the private number of each rank of private if that is spread, and otherwise 0.

    bits is 1 at the low bits of each feature of private, which spares the others a search.
    """

    private: Numbering
    numbers: Indices
    bits: Bytes


class Recoder:
    """The private features of targets are those with a number in SpreadFeatures."""

    def __init__(self, targets: Targets, private: Numbering, numbers: Indices) -> None:
        flags = np.zeros(_FILTER_MASK + 1, bool)
        flags[private.features & _FILTER_MASK] = True
        self._spread = SpreadFeatures(private, numbers, np.packbits(flags, bitorder="little"))
        self._targets = targets

    def recode_blocks(self, blocks: Sequence[BlockCopy]) -> None:
        """Skip the blocks that have a corrupt tile, or a binary entry of a dense feature."""
        table = create_table(blocks, [BlockSelection(0)] * len(blocks), self._targets)
        chunk = create_chunk(table, 1)
        for index, block in enumerate(blocks):
            header, start = block.header, compute_sections_start(block.header.tile_count)
            growth = 4 * header.nonzero_count + _MAX_TILE_GROWTH * header.tile_count
            output = np.empty(header.byte_count + growth + BUFFER_PADDING, np.uint8)
            output[:start] = 0
            if size := _recode_tiles(table, index, self._spread, chunk, output, start):
                block.set_recoded_content(output[:size])


@compile_kernel()
def _recode_tiles(
    table: BlockTable,
    index: int,
    spread: SpreadFeatures,
    chunk: Chunk,
    output: Bytes,
    offset: int,
) -> int:
    """Write the tiles of the block with index from offset on. Return their end, or 0."""
    block, address = table.blocks[index], get_array_address(output)
    items, offsets = chunk.buffers.items, create_pointer(address + HEADER_SIZE, np.uint32)
    lists = np.empty((VALUED, len(items)), np.uint32)
    counts, offsets[0] = chunk.buffers.counts, offset
    for tile in range(-(-block.row_count // TILE_ROW_COUNT)):
        size = min(TILE_ROW_COUNT, block.row_count - TILE_ROW_COUNT * tile)
        source, end = copy_tile(table, index << TILE_SHIFT | tile, chunk)
        if source >= end:
            return 0
        position, starts, _ = unpack_lists(table, block, source, end, size, chunk)
        if position >= end:
            return 0
        bounds = (0, *starts[:VALUED])
        _find_targets(spread, items[bounds[UNCODED] : bounds[VALUED]], chunk)
        if not _sort_targets(chunk, bounds, size, lists):
            return 0
        start = address + offset
        target = start + 8
        for kind in range(VALUED):
            target = pack_array(target, get_array_address(counts[kind]), size)
            target = pack_array(
                target, get_array_address(lists[kind]), int(counts[kind, :size].sum())
            )
            source = find_array_end(find_array_end(source, size), bounds[kind + 1] - bounds[kind])
        move_bytes(target, source, end - source)
        store_word(target + end - source, 0)
        word_count = (target + end - source - start - 1) >> 3
        seed = int(np.int64(block.seed)) + tile
        store_word(start, copy_with_checksum(start + 8, start + 8, word_count, seed))
        offsets[tile + 1] = offset = offset + 8 * (word_count + 1)
    return offset


@compile_kernel(_nrt=False)
def _find_targets(spread: SpreadFeatures, items: Indices, chunk: Chunk) -> None:
    """Replace uncoded features by their targets."""
    features, entries, count = chunk.shared, chunk.valued, 0
    for entry in range(len(items)):
        feature = items[entry]
        features[np.uint64(count)], entries[np.uint64(count)] = feature, entry
        count += spread.bits[np.uint64((feature & _FILTER_MASK) >> 3)] >> (feature & 7) & 1
        items[entry] = SHARED + feature
    replace_by_ranks(spread.private, features, count)
    for index in range(count):
        number = spread.numbers[features[index]]
        items[entries[index]] = number if number else items[entries[index]]


@compile_kernel()
def _sort_targets(chunk: Chunk, bounds: tuple[int, ...], size: int, lists: Indices) -> bool:
    """Move a tile's binary targets, whose lists start at bounds, to new lists. Update their counts.

    Return whether each target is a private number or a sparse feature.
    """
    counts, row_targets = chunk.buffers.counts, chunk.private
    sources = get_array_address(chunk.buffers.items) + 4 * np.array(bounds)
    lengths, is_valid = np.zeros(VALUED, np.uint32), True
    for row in range(size):
        address = get_array_address(row_targets)
        for kind in range(VALUED):
            address, sources[kind] = append_items(address, sources[kind], counts[kind, row] + 0)
            counts[kind, row] = lengths[kind]
        for entry in range(address - get_array_address(row_targets) >> 2):
            prevent_unrolling()
            target, kind = row_targets[np.uint64(entry)], 0
            for base in _LIST_BASES[1:]:
                kind += target >= base
            is_valid &= (target > 0) & (target < DENSE)
            lists[np.uint64(kind), lengths[np.uint64(kind)]] = target
            lengths[np.uint64(kind)] += 1
        for kind in range(VALUED):
            counts[kind, row] = lengths[kind] - counts[kind, row]
    for kind in range(VALUED):
        for entry in range(lengths[kind]):
            lists[kind, entry] -= _LIST_BASES[kind]
    return is_valid
