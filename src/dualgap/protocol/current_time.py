"""Decides by the client's clock whether the rows after a gap have times in the future.

The clock never positions a window. It says nothing about a gap in the past or in the future, as in
a backtest or a simulation, where the row counts of protocol/intervals.py decide alone.
"""

from bisect import bisect_right
from collections.abc import Collection, Mapping

from dualgap.protocol.intervals import (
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
    partitions: Collection[Partition],
    stored_identities: Collection[str],
    current_time: int,
) -> Window:
    """Return window with its future_interval."""
    starts = (
        _find_future_interval(partitions, window.resolution, current_time),
        _advance_future_interval(window, partitions, stored_identities, current_time),
    )
    return window._replace(future_interval=min(filter(None, starts), default=None))


def _find_future_interval(
    partitions: Collection[Partition], resolution: int, current_time: int
) -> int | None:
    """Return the end of the gap that includes the latest local time at current_time, if any.

    A gap of up to MAX_ZONE_OFFSET_SECONDS is a pause of logs that run ahead of the clock.
    """
    limit = current_time + MAX_ZONE_OFFSET_SECONDS
    if not any(start > limit for part in partitions for start, _ in part.interval_row_counts[-1:]):
        return None
    index = IntervalIndex(counts := count_regular_rows(partitions, None, resolution))
    starts = index.populated
    if (position := bisect_right(starts, limit)) == len(starts):
        return None
    first = starts[position]
    if position and first - starts[position - 1] - resolution <= MAX_ZONE_OFFSET_SECONDS:
        return None
    earlier_count = sum(n for start, n in counts.items() if start < min(first - resolution, limit))
    has_earlier_rows = earlier_count >= MIN_POPULATED_ROW_FRACTION * index.count_rows(first - 1)
    return first if has_earlier_rows or position else None


def _advance_future_interval(
    window: Window,
    partitions: Collection[Partition],
    stored_identities: Collection[str],
    current_time: int,
) -> int | None:
    """Rows that were in the future keep their wrong times when live logs have closed the gap.

    Logs that fill all of it ahead of the clock are a simulation.
    """
    if window.future_interval is None:
        return None
    resolution, limit = window.resolution, current_time + MAX_ZONE_OFFSET_SECONDS
    added = (part for part in partitions if part.identity not in stored_identities)
    starts = count_regular_rows(added, None, resolution)
    counts, first = count_regular_rows(partitions, None, resolution), window.future_interval
    if any(limit < x < first for x in starts) and _is_filled(counts, limit, first, resolution):
        return None
    last = max([current_time - current_time % resolution, *(x for x in starts if x <= limit)])
    first = max(first, last + resolution)
    return first if counts and min(counts) < first <= max(counts) else None


def _is_filled(counts: Mapping[int, int], after: int, stop: int, resolution: int) -> bool:
    """Whether the intervals that start in (after, stop] follow no gap, and are not sparse."""
    index = IntervalIndex(counts)
    gap_ends = (
        start + resolution + seconds for start, seconds, _ in index.iterate_gaps(resolution)
    )
    usual_count = index.usual_count * ((stop - 1 - after) // resolution)
    is_sparse = MAX_LOSS_RATIO * index.count_rows(after, stop - 1) < usual_count
    return not (is_sparse or any(after < end <= stop for end in gap_ends))
