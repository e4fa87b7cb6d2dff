"""Finds the features of some blocks, and counts the tiles that have each private one."""

import itertools
import threading
from collections import defaultdict
from collections.abc import Callable, Sequence
from contextlib import closing
from typing import NamedTuple

import numpy as np

from dualgap.rows.packed.layout import TILE_ROW_COUNT
from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.kernels.arrays import Flags, Indices
from dualgap.solver.kernels.threads import Threads
from dualgap.solver.local.block_table import (
    DENSE,
    SHARED,
    TARGET_MASK,
    TILE_SHIFT,
    BlockSelection,
    BlockTable,
    PackedBlock,
    list_tiles,
)
from dualgap.solver.local.chunks import (
    PRIVATE_ENDS,
    ROW_COUNT,
    VALUED_ENDS,
    Chunk,
    Visits,
    check_chunk,
    create_chunk,
)
from dualgap.solver.local.decoder import decode_chunk, list_uncoded_items
from dualgap.solver.local.numbering import NumberingBuilder
from dualgap.solver.local.windows import stream_parts

# A part is long enough that threads rarely wait for Python. A decoded one still fits in the cache.
_MARKED_TILE_COUNT, _COUNTED_TILE_COUNT = 2048, 128
# The tiles are counted in up to every eighth part, but in at least this many tiles.
_MAX_SAMPLE_STRIDE, _MIN_SAMPLE_TILE_COUNT = 8, 2**16


class TableRows(NamedTuple):
    """A table, and the blocks and the selection that it was created from."""

    table: BlockTable
    blocks: Sequence[PackedBlock]
    selection: Sequence[BlockSelection]


def _map_chunks(
    rows: TableRows,
    read_chunk: Callable[[Visits, int, Chunk], int],
    threads: Threads,
    tile_count: int,
    stride: int,
) -> None:
    """Visit every stride-th part of tile_count tiles. read_chunk returns the next start."""

    def read_part(thread: int, first: int) -> None:
        if thread not in chunks:
            chunks[thread] = create_chunk(rows.table, min(len(tiles), tile_count))
        visits, start = Visits(tiles[first : first + tile_count]), 0
        while start < len(visits.tiles):
            start = read_chunk(visits, start, chunks[thread])
            check_chunk(chunks[thread], rows.selection)

    tiles, chunks = list_tiles(rows.table.first_rows), dict[int, Chunk]()
    step = stride * tile_count
    firsts = (tiles[::step] >> TILE_SHIFT).tolist()
    with closing(stream_parts(rows.blocks, zip(firsts, itertools.count(0, step)))) as parts:
        threads.deal_items(read_part, parts, len(firsts))


def mark_features(
    rows: TableRows,
    binary: NumberingBuilder,
    valued: NumberingBuilder,
    is_valued: Flags,
    threads: Threads,
) -> None:
    """Add the features of uncoded entries of 1 to binary. For a valued item, flag its private
    number, or else add its feature to valued. Columns are not read."""

    def mark_chunk(visits: Visits, start: int, chunk: Chunk) -> int:
        start, binary_count, valued_count = list_uncoded_items(rows.table, visits, start, chunk)
        binary.add_features(chunk.shared[:binary_count])
        if valued_count:
            targets = chunk.valued[:valued_count]
            is_valued[targets[targets < SHARED]] = True
            features = targets[(targets >= SHARED) & (targets < DENSE)]
            valued.add_features(features & np.uint32(TARGET_MASK))
        return start

    _map_chunks(rows, mark_chunk, threads, _MARKED_TILE_COUNT, 1)


def count_tiles(rows: TableRows, counts: Indices, max_count: int, threads: Threads) -> None:
    """Add an estimate of the number of tiles of each private number, until it has max_count."""

    def count_chunk(visits: Visits, start: int, chunk: Chunk) -> int:
        start = decode_chunk(table, visits, start, chunk)
        _count_tiles(chunk, stride, max_count, thread_counts[threading.get_ident()])
        return start

    # With one array, most increments would take a cache line from another core.
    thread_counts = defaultdict[int, Indices](counts.copy)
    table = rows.table._replace(has_dense_values=False)
    sample_count = int(table.first_rows[-1]) // (TILE_ROW_COUNT * _MIN_SAMPLE_TILE_COUNT)
    stride = max(1, min(_MAX_SAMPLE_STRIDE, sample_count))
    _map_chunks(rows, count_chunk, threads, _COUNTED_TILE_COUNT, stride)
    counts += sum(part - counts for part in thread_counts.values())


@compile_kernel()
def _count_tiles(chunk: Chunk, increment: int, max_count: int, counts: Indices) -> None:
    row_count, next_rows = chunk.status[ROW_COUNT], np.zeros(len(counts), np.uint16)
    for row in range(0, row_count, TILE_ROW_COUNT):
        stop = min(row_count, row + TILE_ROW_COUNT)
        for kind in (PRIVATE_ENDS, VALUED_ENDS):
            items = chunk.private if kind == PRIVATE_ENDS else chunk.valued
            for entry in range(chunk.ends[kind, row], chunk.ends[kind, stop]):
                number = items[entry]
                if number < SHARED and counts[number] < max_count:
                    counts[number] += increment * (next_rows[number] <= row)
                    next_rows[number] = stop
