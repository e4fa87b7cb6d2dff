"""Hashes the first rows of a file, to find the partitions that it had before it grew."""

from collections.abc import Iterable, Iterator

from dualgap.data.row_digest import RowHasher
from dualgap.data.rows import Rows, slice_rows


def hash_prefixes(
    batches: Iterable[Rows], row_counts: set[int], digests: dict[int, str]
) -> Iterator[Rows]:
    """Yield batches unchanged.

    For each n in row_counts that the rows exceed, set digests[n] to the hash of the first n.
    """
    hasher, offset, pending = RowHasher(), 0, sorted(row_counts, reverse=True)
    for rows in batches:
        start = 0
        while pending and start < rows.row_count:
            stop = min(rows.row_count, pending[-1] - offset)
            hasher.add_rows(slice_rows(rows, start, stop))
            if stop < rows.row_count:
                digests[pending.pop()] = hasher.get_digest()
            start = stop
        offset += rows.row_count
        yield rows
