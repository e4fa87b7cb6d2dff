"""Regroups a stream of rows into the rows of blocks."""

from collections.abc import Iterable, Iterator

from dualgap.errors import InvalidInputError
from dualgap.rows.packed.layout import MAX_BLOCK_NONZERO_COUNT, MAX_BLOCK_ROW_COUNT
from dualgap.rows.sparse_rows import Rows, concatenate_rows, slice_rows


def split_into_blocks(batches: Iterable[Rows], rows_per_block: int) -> Iterator[Rows]:
    """Regroup rows into the longest blocks within rows_per_block and the block limits.

    The result does not depend on the batch boundaries, so equal rows always give equal blocks.
    """
    if rows_per_block < 1:
        raise InvalidInputError(f"rows_per_block={rows_per_block} is not positive")
    capacity = min(rows_per_block, MAX_BLOCK_ROW_COUNT), MAX_BLOCK_NONZERO_COUNT
    row_capacity, nonzero_capacity = capacity
    parts: list[Rows] = []
    for batch in batches:
        offsets = batch.binary_offsets + batch.valued_offsets
        start = 0
        while start < batch.row_count:
            stop = int(offsets.searchsorted(offsets[start] + nonzero_capacity, side="right")) - 1
            part = slice_rows(batch, start, min(stop, start + row_capacity))
            assert parts or part.row_count, "a row exceeds MAX_BLOCK_NONZERO_COUNT"
            parts.append(part)
            start += part.row_count
            row_capacity -= part.row_count
            nonzero_capacity -= part.nonzero_count
            if start < batch.row_count or row_capacity == 0:
                yield concatenate_rows(parts)
                parts = []
                row_capacity, nonzero_capacity = capacity
    if parts:
        yield concatenate_rows(parts)
