"""Decides by the client's clock whether the rows after a gap have wrong times or resume the logs.

The clock never positions a window. It says nothing about a gap in the past or in the future, as in
a backtest or a simulation, where the row counts of protocol/intervals.py decide alone.
"""

from bisect import bisect_right
from collections.abc import Collection
from itertools import pairwise
from statistics import median_low

from dualgap.protocol.intervals import (
    DAY_SECONDS,
    MAX_LOSS_RATIO,
    MAX_ZONE_OFFSET_SECONDS,
    MIN_POPULATED_ROW_FRACTION,
    IntervalIndex,
    count_regular_rows,
)
from dualgap.protocol.records import Partition
from dualgap.protocol.windows import Window


def apply_current_time(
    window: Window,
    length: int | None,
    partitions: Collection[Partition],
    stored_identities: Collection[str],
    current_time: int,
) -> Window:
    """Return window with its future_interval. length is --window, in seconds.

    A window without a start also gets one that excludes the backfills before current rows.
    """
    starts = (
        _find_future_interval(partitions, window.resolution, current_time),
        _advance_future_interval(window, partitions, stored_identities, current_time),
    )
    window = window._replace(future_interval=min(filter(None, starts), default=None))
    if length and window.min_interval is None:
        start = _find_start_of_current_rows(window, length, partitions, current_time)
        return window._replace(min_interval=start)
    return window


def _find_future_interval(
    partitions: Collection[Partition], resolution: int, current_time: int
) -> int | None:
    """Return the end of a gap after current_time, if times that no zone has reached follow it."""
    limit = current_time + MAX_ZONE_OFFSET_SECONDS
    if not any(start > limit for part in partitions for start, _ in part.interval_row_counts[-1:]):
        return None
    index = IntervalIndex(counts := count_regular_rows(partitions, None, resolution))
    starts = index.populated
    if (position := bisect_right(starts, limit)) == len(starts):
        return None
    while position and starts[position] - starts[position - 1] <= resolution:
        position -= 1
    first = starts[position]
    earlier_count = sum(n for start, n in counts.items() if start < min(first - resolution, limit))
    has_earlier_rows = earlier_count >= MIN_POPULATED_ROW_FRACTION * index.count_rows(first - 1)
    return first if first > current_time and (has_earlier_rows or position) else None


def _advance_future_interval(
    window: Window,
    partitions: Collection[Partition],
    stored_identities: Collection[str],
    current_time: int,
) -> int | None:
    """Rows that were in the future keep their wrong times when the logs have closed the gap."""
    if window.future_interval is None:
        return None
    resolution, limit = window.resolution, current_time + MAX_ZONE_OFFSET_SECONDS
    added = (part for part in partitions if part.identity not in stored_identities)
    starts = [start for start in count_regular_rows(added, None, resolution) if start <= limit]
    last = max([current_time - current_time % resolution, *starts])
    first = max(window.future_interval, last + resolution)
    counts = count_regular_rows(partitions, None, resolution)
    return first if counts and min(counts) < first <= max(counts) else None


def _find_start_of_current_rows(
    window: Window, length: int, partitions: Collection[Partition], current_time: int
) -> int | None:
    """Return the end of the last gap of length seconds, if the logs run from there to today.

    One interval is no evidence, because an export can give its own time to old rows.
    """
    counts = count_regular_rows(window.omit_future_rows(partitions), None, window.resolution)
    starts = sorted(counts)
    for previous, start in reversed(list(pairwise(starts))):
        if start - previous > length:
            earlier = [counts[item] for item in starts if 0 <= previous - item < length]
            later = [counts[item] for item in starts if item >= start]
            age = current_time - starts[-1]
            is_current = -MAX_ZONE_OFFSET_SECONDS <= age <= DAY_SECONDS + window.resolution
            is_dense = MAX_LOSS_RATIO * median_low(later) >= median_low(earlier)
            return start if is_current and is_dense and len(later) > 1 else None
    return None
