"""Converts a chunk without its invalid rows."""

import bisect
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial
from itertools import pairwise
from typing import NamedTuple

from dualgap.errors import BatchSizeError, InvalidRowError
from dualgap.formats.source import WHOLE_CHUNK, Batch, Chunk
from dualgap.runtime.parallel import run_in_order


class InvalidRow(NamedTuple):
    position: int
    cause: str


@dataclass
class ConvertedChunk:
    position_count: int
    batches: list[Batch] = field(default_factory=list)
    invalid_rows: list[InvalidRow] = field(default_factory=list)


def convert_chunks(
    chunks: Iterable[Chunk], max_invalid_count: int, thread_count: int
) -> Iterator[ConvertedChunk]:
    """A chunk with too many features has a result for each of its parts."""

    def convert_or_split(chunk: Chunk) -> ConvertedChunk | list[Chunk]:
        try:
            return convert_chunk(chunk, max_invalid_count)
        except BatchSizeError as error:
            starts = chunk.list_row_starts()
            count = min(error.part_count, len(starts) - 1)
            bounds = pairwise(index * (len(starts) - 1) // count for index in range(count + 1))
            return [_select_rows(chunk, starts[first : last + 1]) for first, last in bounds]

    for result in run_in_order((partial(convert_or_split, item) for item in chunks), thread_count):
        if isinstance(result, list):
            yield from convert_chunks(result, max_invalid_count, thread_count)
        else:
            yield result


def _select_rows(chunk: Chunk, starts: Sequence[int]) -> Chunk:
    """starts has the positions of some consecutive rows, and then their end."""

    def convert_rows(rows: slice) -> Batch:
        positions = range(starts[0], starts[-1])[rows]
        return chunk.convert(slice(positions.start, positions.stop))

    return Chunk(convert_rows, lambda: [start - starts[0] for start in starts])


def convert_chunk(chunk: Chunk, max_invalid_count: int) -> ConvertedChunk:
    """Stop after more than max_invalid_count invalid rows.

    Each line of an invalid row counts, because a stray quote joins many rows into one.
    """
    try:
        batch = chunk.convert(WHOLE_CHUNK)
        return ConvertedChunk(batch.position_count, [batch])
    except InvalidRowError:
        if max_invalid_count == 0:
            raise
    starts = chunk.list_row_starts()
    result = ConvertedChunk(starts[-1])
    ranges = [(0, len(starts) - 1)]
    while ranges and len(result.invalid_rows) <= max_invalid_count:
        first, stop = ranges.pop()
        if first == stop:
            continue
        try:
            result.batches.append(chunk.convert(slice(starts[first], starts[stop])))
        except InvalidRowError as error:
            row = bisect.bisect_right(starts, starts[first] + error.row_index, first, stop) - 1
            positions = range(starts[row], starts[row + 1])
            result.invalid_rows += (InvalidRow(position, str(error)) for position in positions)
            middle = (row + stop + 1) // 2  # Halving bounds the conversions of each valid row.
            ranges += (middle, stop), (row + 1, middle), (first, row)
    result.invalid_rows.sort()
    return result
