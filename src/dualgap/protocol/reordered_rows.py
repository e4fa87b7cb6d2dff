"""Finds two sets of files with the same rows, as after an upstream job has run twice.

The files of one run are consecutive in some order, and row_sum is additive. So two disjoint ranges
of partitions have the same rows if they have the same sum.
"""

import re
from collections.abc import Sequence
from functools import partial
from operator import itemgetter

import numpy as np
from numpy.typing import NDArray

from dualgap.protocol.records import Partition
from dualgap.rows.row_identity import OverlapKeys

# Up to 2,048 partitions, a range may have any length. With 30,000 it has at most 139.
MAX_RANGE_COUNT = 2**22
FILTER_BIT_COUNT = 20
# The first number of a file's name, which counts the files of a run in part-00007-RUN.parquet.
FIRST_NUMBER = re.compile(r"\d+([^/]*)$")
# For names such as clicks-2026010505-7-RUN.csv.
SEPARATE_NUMBERS = re.compile(r"(?<![^\W_])\d+(?![^\W_])(?=[^/]*$)()")


def find_reordered_rows(
    partitions: Sequence[Partition], keys: Sequence[OverlapKeys], stored_count: int
) -> tuple[Sequence[Partition], Sequence[Partition]] | None:
    """Return two groups with equal rows. The first has a partition from stored_count on."""

    def get_run_key(part_number: re.Pattern[str], index: int) -> tuple[int, str]:
        """A few late rows do not change the interval with the most rows."""
        part = partitions[index]
        interval, _ = max(part.interval_row_counts, key=itemgetter(1), default=(0, 0))
        return interval, part_number.sub(itemgetter(1), part.name)

    import_order = [index for index, item in enumerate(keys) if item.row_sum]
    run_orders = (
        sorted(import_order, key=partial(get_run_key, pattern))
        for pattern in (FIRST_NUMBER, SEPARATE_NUMBERS)
    )
    for order in dict.fromkeys(map(tuple, [import_order, *run_orders])):
        is_new = [index >= stored_count for index in order]
        if ranges := _find_equal_ranges([keys[index] for index in order], is_new):
            others, group = sorted((order[item] for item in ranges), key=max)
            return [partitions[index] for index in group], [partitions[index] for index in others]
    return None


def _find_equal_ranges(
    keys: Sequence[OverlapKeys], is_new: Sequence[bool]
) -> tuple[slice, slice] | None:
    """Return the shortest pair that has a new and a diverse partition."""
    if not (any(is_new) and any(item.is_diverse for item in keys)):
        return None
    sums = np.cumsum(np.array([0, *(item.row_sum for item in keys)], np.uint64))
    lengths = range(1, min(len(keys), MAX_RANGE_COUNT // len(keys)) + 1)
    ascending = np.sort(_select_range_sums(sums, lengths, np.flatnonzero(is_new)))
    if not len(repeated := ascending[1:][ascending[1:] == ascending[:-1]]):
        return None
    range_sums = np.concatenate([sums[length:] - sums[:-length] for length in lengths])
    diverse_counts = np.cumsum([0, *(item.is_diverse for item in keys)])
    is_diverse = np.concatenate([diverse_counts[n:] > diverse_counts[:-n] for n in lengths])
    (indices,) = np.nonzero(np.isin(range_sums, np.intersect1d(repeated, range_sums[is_diverse])))
    offsets = np.cumsum([0, *(len(sums) - length for length in lengths)])
    found_lengths = np.searchsorted(offsets, indices, "right")
    starts = indices - offsets[found_lengths - 1]
    new_counts = np.cumsum([0, *is_new]).tolist()
    first_ranges: dict[int, slice] = {}
    for total, start, stop in zip(
        range_sums[indices].tolist(),
        starts.tolist(),
        (starts + found_lengths).tolist(),
        strict=True,
    ):
        first = first_ranges.setdefault(total, slice(start, stop))
        is_disjoint = stop <= first.start or first.stop <= start
        has_new = (
            new_counts[stop] + new_counts[first.stop] > new_counts[start] + new_counts[first.start]
        )
        if is_disjoint and has_new:
            return first, slice(start, stop)
    return None


def _select_range_sums(
    sums: NDArray[np.uint64], lengths: range, new_indices: NDArray[np.int64]
) -> NDArray[np.uint64]:
    """Return the sums of all ranges that may equal one with a new partition, and few others.

    Sorting all sums would be half of the decision about an hour's files.
    """

    def hash_sums(values: NDArray[np.uint64]) -> NDArray[np.int64]:
        return np.bitwise_and(values.view(np.int64), np.int64(2**FILTER_BIT_COUNT - 1))

    is_candidate = np.zeros(2**FILTER_BIT_COUNT, bool)
    first, last = int(new_indices[0]), int(new_indices[-1])
    for length in lengths:
        nearby = sums[max(0, first + 1 - length) : last + 1 + length]
        is_candidate[hash_sums(nearby[length:] - nearby[:-length])] = True
    range_sums = (sums[length:] - sums[:-length] for length in lengths)
    return np.concatenate([x.compress(is_candidate.take(hash_sums(x))) for x in range_sums])
