"""The order and the readahead for rows that exceed a worker's memory.

A block with a source is streamed: the pages of that file, which several blocks share, are
requested shortly before a visit and released after it. The other blocks are resident.

A pass adds each slope in proportion to its progress, so any part of it must be a uniform sample of
the rows. A source has rows of one partition. It is therefore read in extents, which are spread
evenly over the windows of a pass.
"""

from bisect import bisect_left
from collections.abc import Generator, Iterable, Sequence
from contextlib import ExitStack
from itertools import accumulate
from typing import NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from dualgap.solver.kernels.arrays import Integers
from dualgap.solver.local.block_table import TILE_MASK, TILE_SHIFT, PackedBlock, PageSource

Part = TypeVar("Part")

# A window has this many whole sources in a scan, and the size of as many full ones in a pass.
# Three windows are in memory: the threads finish the last one while the next one is read.
WINDOW_SOURCE_COUNT = 16
WINDOW_BYTE_COUNT = WINDOW_SOURCE_COUNT << 22
MAPPED_WINDOW_COUNT = 3
# Shorter reads would lower a disk's throughput.
MIN_EXTENT_BYTE_COUNT = 128 << 10


class _Extent(NamedTuple):
    """addresses is None for the whole source."""

    source: PageSource
    addresses: range | None = None


def stream_parts(
    blocks: Sequence[PackedBlock], parts: Iterable[tuple[int, Part]]
) -> Generator[Part, None, None]:
    """Yield each part of a scan. It comes with the index of its first block, and those ascend."""
    last_indices = {block.source: index for index, block in enumerate(blocks)}
    sources = [source for source in last_indices if source is not None]
    # The blocks of several sources may alternate. A source is left once all earlier ones are.
    ends = list(accumulate(map(last_indices.__getitem__, sources), max))
    indexed_parts = ((bisect_left(ends, index), part) for index, part in parts)
    return _stream_groups([[_Extent(item)] for item in sources], indexed_parts, WINDOW_SOURCE_COUNT)


def list_windows(
    blocks: Sequence[PackedBlock], tiles: Integers, generator: np.random.Generator
) -> Generator[Integers, None, None]:
    """Divide tiles into windows that each have an equal sample of them."""
    sources = [item for item in {block.source: 0 for block in blocks} if item is not None]
    if not sources:
        yield tiles
        return
    tile_windows, extents = _assign_windows(blocks, sources, tiles, generator)
    ends = np.bincount(tile_windows).cumsum()
    windows = np.split(tiles[tile_windows.argsort(kind="stable")], ends)
    with ExitStack() as stack:
        for source in sources:
            source.set_readahead(False)
            stack.callback(source.set_readahead, True)
        yield from _stream_groups(extents, (item for item in enumerate(windows) if len(item[1])), 1)


def _assign_windows(
    blocks: Sequence[PackedBlock],
    sources: Sequence[PageSource],
    tiles: Integers,
    generator: np.random.Generator,
) -> tuple[NDArray[np.uint16], list[list[_Extent]]]:
    """Return the window of each tile, and the extents of each window."""
    indices: dict[PageSource | None, int] = {item: index for index, item in enumerate(sources)}
    block_sources = np.array([indices.get(block.source, -1) for block in blocks], np.int32)
    tile_sources = block_sources[tiles >> TILE_SHIFT]
    is_streamed = tile_sources >= 0
    tile_sources, bounds = tile_sources[is_streamed], _locate_tiles(blocks, tiles[is_streamed])
    starts, stops = _merge_bounds(tile_sources, bounds, len(sources))
    sizes = (stops - starts).clip(1)
    window_count = -(-int(sizes.sum()) // WINDOW_BYTE_COUNT)
    counts = (sizes // MIN_EXTENT_BYTE_COUNT).clip(1, window_count)
    tile_extents = (bounds[0] - starts[tile_sources]) * counts[tile_sources] // sizes[tile_sources]
    tile_extents = tile_extents.clip(max=counts[tile_sources] - 1)
    tile_extents += (counts.cumsum() - counts)[tile_sources]
    extent_windows = _spread_extents(int(counts.sum()), window_count, generator)

    extents: list[list[_Extent]] = [[] for _ in range(window_count)]
    extent_bounds = _merge_bounds(tile_extents, bounds, len(extent_windows))
    fields = np.arange(len(sources)).repeat(counts), extent_windows, *extent_bounds
    for index, window, start, stop in zip(*(item.tolist() for item in fields), strict=True):
        if start < stop:
            extents[window].append(_Extent(sources[index], range(start, stop)))
    tile_windows = generator.integers(window_count, size=len(tiles), dtype=np.uint16)
    tile_windows[is_streamed] = extent_windows[tile_extents]
    return tile_windows, extents


def _locate_tiles(blocks: Sequence[PackedBlock], tiles: Integers) -> tuple[Integers, Integers]:
    """Return the addresses of their starts and of their ends."""
    offsets = np.concatenate([block.tile_offsets for block in blocks])
    first_indices = np.cumsum([0, *(len(block.tile_offsets) for block in blocks)])
    indices = first_indices[tiles >> TILE_SHIFT] + (tiles & TILE_MASK)
    addresses = np.take([block.address for block in blocks], tiles >> TILE_SHIFT)
    return addresses + offsets[indices], addresses + offsets[indices + 1]


def _merge_bounds(
    groups: NDArray[np.integer], bounds: tuple[Integers, Integers], group_count: int
) -> tuple[Integers, Integers]:
    """Return each group's lowest start and highest end. An empty group ends before its start."""
    starts, stops = np.full(group_count, 2**62), np.zeros(group_count, np.int64)
    np.minimum.at(starts, groups, bounds[0])
    np.maximum.at(stops, groups, bounds[1])
    return starts, stops


def _spread_extents(count: int, window_count: int, generator: np.random.Generator) -> Integers:
    """Return their windows. Each consecutive group of window_count extents has one in each."""
    groups = np.tile(np.arange(window_count), (-(-count // window_count), 1))
    return generator.permuted(groups, axis=1).ravel()[:count]


def _stream_groups(
    groups: Sequence[Sequence[_Extent]], parts: Iterable[tuple[int, Part]], window_length: int
) -> Generator[Part, None, None]:
    """Each part comes with the index of its first group. A window has window_length groups."""

    def release_groups(stop: int) -> None:
        for group in groups[released_count:stop]:
            for source, addresses in group:
                source.release_pages(addresses)

    released_count = requested_count = 0
    try:
        for index, part in parts:
            stop = max(0, index - window_length)
            release_groups(min(stop, requested_count))
            released_count = stop
            for group in groups[max(stop, requested_count) : index + 2 * window_length]:
                for source, addresses in group:
                    source.prefetch_pages(addresses)
            requested_count = index + 2 * window_length
            yield part
    finally:
        release_groups(requested_count)
