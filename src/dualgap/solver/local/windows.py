"""The order and the readahead for rows that exceed a worker's memory.

A block with a source is streamed: the pages of that file, which several blocks share, are
requested shortly before a visit and released after it. The other blocks are resident.
"""

from bisect import bisect_left
from collections.abc import Generator, Iterable, Sequence
from itertools import accumulate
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
    last_indices = {block.source: index for index, block in enumerate(blocks)}
    sources = [source for source in last_indices if source is not None]
    # The blocks of several sources may alternate. A source is left once all earlier ones are.
    ends = list(accumulate(map(last_indices.__getitem__, sources), max))
    return _stream_sources(sources, ((bisect_left(ends, index), part) for index, part in parts))


def list_windows(
    blocks: Sequence[PackedBlock], tiles: Integers, generator: np.random.Generator
) -> Generator[Integers, None, None]:
    """Divide tiles into those of random sources, each window with random resident tiles."""
    sources = [item for item in {block.source: 0 for block in blocks} if item is not None]
    if not sources:
        yield tiles
        return
    count = len(sources)
    sources = [sources[index] for index in generator.permutation(count)]
    indices: dict[PageSource | None, int] = {item: index for index, item in enumerate(sources)}
    tile_sources = np.take([indices.get(item.source, -1) for item in blocks], tiles >> TILE_SHIFT)
    is_resident = tile_sources < 0
    tile_sources[is_resident] = generator.integers(count, size=np.count_nonzero(is_resident))
    # The first window is the incomplete one, because the last one decides the result most.
    offset = -count % WINDOW_SOURCE_COUNT
    tile_windows = ((tile_sources + offset) // WINDOW_SOURCE_COUNT).astype(np.uint16)
    windows = np.split(
        tiles[tile_windows.argsort(kind="stable")], np.bincount(tile_windows).cumsum()
    )
    starts = range(-offset, count, WINDOW_SOURCE_COUNT)
    parts = (pair for pair in zip(starts, windows, strict=False) if len(pair[1]))
    yield from _stream_sources(sources, parts)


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
