"""Converts a chunk without its invalid rows."""

import bisect
from dataclasses import dataclass, field
from typing import NamedTuple

from dualgap.errors import InvalidRowError
from dualgap.formats.source import WHOLE_CHUNK, Batch, Chunk


class InvalidRow(NamedTuple):
    position: int
    cause: str


@dataclass
class ConvertedChunk:
    position_count: int
    batches: list[Batch] = field(default_factory=list)
    invalid_rows: list[InvalidRow] = field(default_factory=list)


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
