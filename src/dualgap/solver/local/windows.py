"""The order and the readahead for rows that exceed a worker's memory.

A block with a source is streamed: the pages of that file, which neighbouring blocks share, are
requested shortly before a visit and released after it. The other blocks are resident.
"""

from bisect import bisect_right
from collections.abc import Generator, Iterable, Sequence
from itertools import groupby
from typing import TypeVar

import numpy as np

from dualgap.solver.kernels.arrays import Integers
from dualgap.solver.local.block_table import TILE_SHIFT, PackedBlock, PageSource

Part = TypeVar("Part")

# The sources of a window are shuffled together. Three windows are in memory: the threads finish the
# last one while the next one is read.
WINDOW_SOURCE_COUNT = 16
MAPPED_WINDOW_COUNT = 3


def stream_parts(
    blocks: Sequence[PackedBlock], parts: Iterable[tuple[int, Part]]
) -> Generator[Part, None, None]:
    """Yield each part of a scan. It comes with the index of its first block, and those ascend."""
    runs = _list_runs(blocks)
    stops = [stop for _, _, stop in runs]
    indexed = ((bisect_right(stops, block_index), part) for block_index, part in parts)
    return _stream_sources([source for source, _, _ in runs], indexed)


def list_windows(
    blocks: Sequence[PackedBlock], tiles: Integers, generator: np.random.Generator
) -> Generator[Integers, None, None]:
    """Divide the ascending tiles into random streamed runs, each with random resident tiles."""
    is_resident, streamed = np.ones(len(tiles), bool), []
    for source, first_block, stop_block in _list_runs(blocks):
        start, stop = tiles.searchsorted([first_block << TILE_SHIFT, stop_block << TILE_SHIFT])
        is_resident[start:stop] = False
        streamed += [(source, tiles[start:stop])] if start < stop else []
    if not streamed:
        yield tiles
        return
    streamed = [streamed[index] for index in generator.permutation(len(streamed))]
    resident, count = generator.permutation(tiles[is_resident]), len(streamed)

    def create_window(start: int) -> tuple[int, Integers]:
        stop = start + WINDOW_SOURCE_COUNT
        share = resident[start * len(resident) // count : stop * len(resident) // count]
        return start, np.concatenate([share, *(run for _, run in streamed[start:stop])])

    windows = map(create_window, range(0, count, WINDOW_SOURCE_COUNT))
    yield from _stream_sources([source for source, _ in streamed], windows)


def _list_runs(blocks: Sequence[PackedBlock]) -> list[tuple[PageSource, int, int]]:
    """Return each run of blocks that have one source, and its range of indices."""
    runs, stop = [], 0
    for source, members in groupby([block.source for block in blocks]):
        start, stop = stop, stop + len(list(members))
        runs += [] if source is None else [(source, start, stop)]
    return runs


def _stream_sources(
    sources: Sequence[PageSource], parts: Iterable[tuple[int, Part]]
) -> Generator[Part, None, None]:
    """Each part comes with the index of its first source."""
    released_count = requested_count = 0
    try:
        for index, part in parts:
            for source in sources[released_count : max(0, index - WINDOW_SOURCE_COUNT)]:
                source.release_pages()
                released_count += 1
            for source in sources[requested_count : index + 2 * WINDOW_SOURCE_COUNT]:
                source.prefetch_pages()
                requested_count += 1
            yield part
    finally:
        for source in sources[released_count:requested_count]:
            source.release_pages()
