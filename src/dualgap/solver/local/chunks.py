"""A chunk: some decoded rows as plain arrays, which is all that other kernels know of a block."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from dualgap.rows.packed.arrays import BUFFER_PADDING
from dualgap.rows.packed.layout import LIST_COUNT, MAX_LABEL_COUNT, TILE_ROW_COUNT
from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.kernels.arrays import Floats, Indices, Integers, allocate_aligned
from dualgap.solver.local.block_table import (
    TILE_SHIFT,
    BlockSelection,
    BlockTable,
    CorruptBlockError,
    StateMismatchError,
)

CHUNK_TILE_COUNT = 8
# The rows of Chunk.ends.
PRIVATE_ENDS, SHARED_ENDS, VALUED_ENDS = range(3)
# The rows of Chunk.fields. The scales of a row's class include its factor of time, the offset
# includes the block's shift, and the entry count omits the dense block and the padding.
(LABELS, WEIGHTS, OFFSETS, NEGATIVE_SCALES, POSITIVE_SCALES, ENTRY_COUNTS, DENSE_VALUES) = range(7)
# The elements of Chunk.status. CORRUPT_BLOCK is 0, or 1 plus the index of such a block.
ROW_COUNT, CORRUPT_BLOCK, HAS_UNKNOWN_FEATURE, SHARED_KIND = range(4)
# What Chunk.shared has. Among MIXED ranks, an item can be SHARED + a feature.
FEATURES, RANKS, MIXED = range(3)
# A row's private entries are padded with the number 0 to a multiple of this.
PRIVATE_GROUP_SIZE = 4
# This many elements after the last entry, the last end and the last position can be read, for
# prefetches. Their values are arbitrary.
MAX_LOOKAHEAD = 128
# A chunk of long rows has fewer tiles.
_MAX_ENTRY_COUNT = 2**20


class Visits(NamedTuple):
    """Tiles as list_tiles identifies them. masks is empty, or has a bit for each row to decode."""

    tiles: Integers
    masks: Indices = np.zeros(0, np.uint32)


class TileBuffers(NamedTuple):
    """The decoder's own memory. A tile adds at most entry_capacity items to a list of a chunk."""

    content: Integers
    counts: Indices
    items: Indices
    codes: Indices
    numbers: Floats
    entry_capacity: int


class Chunk(NamedTuple):
    """Row i has the items from ends[kind, i] to ends[kind, i + 1] of each of the three lists.

    private has private numbers, the rarest first, and shared has features, or ranks if the blocks
    have those. Their values are 1.
    valued has a private number or SHARED + a feature for each of values.
    """

    status: Integers
    ends: Indices
    private: Indices
    shared: Indices
    valued: Indices
    values: Floats
    fields: Floats
    positions: Integers
    buffers: TileBuffers


def create_chunk(table: BlockTable, tile_count: int = CHUNK_TILE_COUNT) -> Chunk:
    """A chunk belongs to one thread. Pages that no tile needs take no memory."""
    field_count = MAX_LABEL_COUNT + 2 + table.max_column_count
    capacity = table.max_tile_nonzero_count + (1 + TILE_ROW_COUNT) * field_count + BUFFER_PADDING
    # An item takes at most 16 bytes. An array that starts within a tile can be as long again.
    buffers = TileBuffers(
        np.empty(4 * capacity + 256, np.int64),
        np.empty((LIST_COUNT, TILE_ROW_COUNT), np.uint32),
        np.empty(capacity, np.uint32),
        np.empty(capacity, np.uint32),
        np.empty(capacity),
        capacity,
    )
    entry_count = max(capacity, min(_MAX_ENTRY_COUNT, tile_count * capacity)) + MAX_LOOKAHEAD
    row_count = tile_count * TILE_ROW_COUNT
    return Chunk(
        allocate_aligned((4,), np.dtype(np.int64)),
        np.zeros((3, row_count + 1 + MAX_LOOKAHEAD), np.uint32),
        np.empty(entry_count, np.uint32),
        np.empty(entry_count, np.uint32),
        np.empty(entry_count, np.uint32),
        np.empty(entry_count),
        # With a stride of a power of two, all fields would compete for the same sets of the cache.
        allocate_aligned((DENSE_VALUES + len(table.dense_keys), row_count + 8), np.dtype(float)),
        np.zeros(row_count + MAX_LOOKAHEAD, np.int64),
        buffers,
    )


def check_chunk(chunk: Chunk, selection: Sequence[BlockSelection]) -> None:
    """Kernels do not raise, so their results are valid only if this returns afterwards."""
    if block := chunk.status[CORRUPT_BLOCK]:
        key = selection[block - 1].key
        raise CorruptBlockError(f"a tile of the block with key={key} is corrupt", key)
    if chunk.status[HAS_UNKNOWN_FEATURE]:
        raise StateMismatchError("a row has a feature that the numbering lacks")


def select_rows(table: BlockTable, positions: Integers) -> Visits:
    """Return a visit of one row for each position."""
    blocks = table.first_rows.searchsorted(positions, "right") - 1
    tiles, rows = np.divmod(positions - table.first_rows[blocks], TILE_ROW_COUNT)
    return Visits(blocks << TILE_SHIFT | tiles, (1 << rows).astype(np.uint32))


@compile_kernel(_nrt=False)
def shuffle_chunk(source: Chunk, seed: int, target: Chunk) -> None:
    """Copy the rows in random order. target was created with the same arguments as source."""
    row_count, order, state = source.status[ROW_COUNT], target.positions, np.uint64(seed)
    for row in range(row_count):
        state = state * np.uint64(6364136223846793005) + np.uint64(1442695040888963407)
        other = (state >> np.uint64(32)) * np.uint64(row + 1) >> np.uint64(32)
        order[row] = order[other]
        order[other] = row
    for field in range(len(source.fields)):
        for row in range(row_count):
            target.fields[field, row] = source.fields[field, np.uint64(order[row])]
    for kind in range(3):
        items = (source.private, source.shared, source.valued)[kind]
        copies, end = (target.private, target.shared, target.valued)[kind], np.uint64(0)
        for row in range(row_count):
            index = np.uint64(order[row])
            for entry in range(source.ends[kind, index], source.ends[kind, index + np.uint64(1)]):
                copies[end] = items[entry]
                if kind == VALUED_ENDS:
                    target.values[end] = source.values[entry]
                end += np.uint64(1)
            target.ends[kind, row + 1] = end
    for row in range(row_count):
        order[row] = source.positions[np.uint64(order[row])]
    target.status[ROW_COUNT] = row_count
