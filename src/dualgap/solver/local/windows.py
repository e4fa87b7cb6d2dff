"""The order and the readahead for rows that exceed a worker's memory.

A block with a source is streamed: its pages are requested shortly before a visit, and released
after it. The others are resident.
"""

from collections.abc import Generator, Iterable, Sequence
from typing import TypeVar

import numpy as np

from dualgap.solver.kernels.arrays import Integers
from dualgap.solver.local.block_table import TILE_SHIFT, PackedBlock

Part = TypeVar("Part")

# The blocks of a window are shuffled together. Three windows are in memory: the threads finish the
# last one while the next one is read.
WINDOW_BLOCK_COUNT = 16
MAPPED_WINDOW_COUNT = 3


def stream_parts(
    blocks: Sequence[PackedBlock], parts: Iterable[tuple[int, Part]]
) -> Generator[Part, None, None]:
    """Yield each part of a scan. It comes with the index of its first block, and those ascend."""
    sources = [(index, item.source) for index, item in enumerate(blocks) if item.source is not None]
    position = released_count = requested_count = 0
    try:
        for block_index, part in parts:
            while position < len(sources) and sources[position][0] < block_index:
                position += 1
            for _, source in sources[released_count : max(0, position - WINDOW_BLOCK_COUNT)]:
                source.release_pages()
                released_count += 1
            for _, source in sources[requested_count : position + 2 * WINDOW_BLOCK_COUNT]:
                source.prefetch_pages()
                requested_count += 1
            yield part
    finally:
        for _, source in sources[released_count:requested_count]:
            source.release_pages()


def list_windows(
    blocks: Sequence[PackedBlock], tiles: Integers, generator: np.random.Generator
) -> Generator[Integers, None, None]:
    """Divide the ascending tiles into random streamed blocks, each with random resident tiles."""
    is_streamed = np.array([block.source is not None for block in blocks], bool)
    if not is_streamed.any():
        yield tiles
        return
    starts = tiles.searchsorted(np.arange(len(blocks) + 1) << TILE_SHIFT)
    order = generator.permutation(np.flatnonzero(is_streamed & (np.diff(starts) > 0)))
    resident = generator.permutation(tiles[~is_streamed.repeat(np.diff(starts))])

    def create_window(start: int) -> tuple[int, Integers]:
        stop, count = start + WINDOW_BLOCK_COUNT, max(1, len(order))
        parts = (tiles[starts[index] : starts[index + 1]] for index in order[start:stop])
        share = resident[start * len(resident) // count : stop * len(resident) // count]
        return start, np.concatenate([share, *parts])

    windows = map(create_window, range(0, max(1, len(order)), WINDOW_BLOCK_COUNT))
    yield from stream_parts([blocks[index] for index in order], windows)
