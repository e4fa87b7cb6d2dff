"""Hashes the first rows of a file, to find the partitions that it had before it grew."""

from collections.abc import Iterable, Iterator

import numpy as np
from numpy.typing import NDArray

from dualgap.data.row_digest import RowHasher
from dualgap.data.rows import Rows, slice_rows
from dualgap.storage.digests import compute_digest

FIRST_ROW_DIGEST_LENGTH = 12
Checksums = NDArray[np.uint64]


def list_row_fields(rows: Rows, index: int) -> dict[int | str, str]:
    """Return the numbers of a row by feature or name, rounded so that all CPUs agree on them."""
    return {key: f"{number:.7g}" for key, number in list_row_numbers(rows, index).items()}


def list_row_numbers(rows: Rows, index: int) -> dict[int | str, float]:
    row = slice_rows(rows, index, index + 1)
    offset = 0.0 if row.base_margins is None else row.base_margins[0]
    keys = ["label", "weight", "offset", *row.binary_indices.tolist(), *row.valued_indices.tolist()]
    numbers = row.labels, row.weights, [offset], np.ones(len(row.binary_indices)), row.values
    return dict(zip(keys, np.concatenate(numbers).tolist(), strict=True))


def hash_row(rows: Rows, index: int) -> str:
    return compute_digest(repr(list_row_fields(rows, index)).encode())[:FIRST_ROW_DIGEST_LENGTH]


def compute_row_checksums(rows: Rows, includes_values: bool) -> Checksums:
    """Equal rows have equal checksums. Other rows may collide, so a match needs a comparison."""

    def add_numbers(keys: Checksums, numbers: NDArray[np.float64]) -> Checksums:
        return mix_checksums(keys + (numbers + 0.0).view(np.uint64))  # Converts -0.0 to 0.0.

    def sum_rows(checksums: Checksums, offsets: NDArray[np.int64]) -> Checksums:
        return np.diff(np.concatenate([np.zeros(1, np.uint64), np.cumsum(checksums)])[offsets])

    binary, valued = (
        mix_checksums(indices.astype(np.uint64) + np.uint64(1))
        for indices in (rows.binary_indices, rows.valued_indices)
    )
    valued = add_numbers(valued, rows.values) if includes_values else mix_checksums(valued)
    entries = sum_rows(binary, rows.binary_offsets) + sum_rows(valued, rows.valued_offsets)
    return add_numbers(add_numbers(entries, rows.labels), rows.weights)


def mix_checksums(checksums: Checksums) -> Checksums:
    for _ in range(2):
        checksums = (checksums ^ (checksums >> np.uint64(32))) * np.uint64(0x9E3779B97F4A7C15)
    return checksums


def hash_first_row(batches: Iterable[Rows], digests: list[str]) -> Iterator[Rows]:
    """Yield batches unchanged, and append Partition.first_row_digest to digests."""
    for rows in batches:
        if rows.row_count and not digests:
            digests.append(hash_row(rows, 0))
        yield rows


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
