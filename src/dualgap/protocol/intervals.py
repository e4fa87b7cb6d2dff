"""The ages of a dataset's rows, which depend on no clock and not on how files divide the rows."""

from collections import Counter
from collections.abc import Iterable
from itertools import pairwise

from dualgap.protocol.records import Partition

# A later interval with fewer rows, relative to the largest one, may come from a wrong clock.
MIN_NEWEST_ROW_FRACTION = 0.01
# A sentinel such as 2038-01-19 collects rows from every hour. So the rows after such a gap need
# that fraction of all rows.
FAR_FUTURE_SECONDS = 366 * 86_400


def count_interval_rows(partitions: Iterable[Partition], min_interval: int | None) -> Counter[int]:
    """Return the row count of each interval that has not expired."""
    counts = Counter[int]()
    for partition in partitions:
        for interval, row_count in partition.interval_row_counts:
            if min_interval is None or interval >= min_interval:
                counts[interval] += row_count
    return counts


def count_expired_rows(partition: Partition, min_interval: int | None) -> int:
    if min_interval is None:
        return 0
    return sum(count for start, count in partition.interval_row_counts if start < min_interval)


def list_populated_intervals(counts: Counter[int]) -> list[int]:
    """Return, ascending, the intervals that have more than a few rows."""
    min_count = MIN_NEWEST_ROW_FRACTION * max(counts.values(), default=0)
    intervals = sorted(start for start, count in counts.items() if count >= min_count)
    for previous, start in pairwise(intervals):
        if start - previous > FAR_FUTURE_SECONDS:
            later_count = sum(count for interval, count in counts.items() if interval >= start)
            if later_count < MIN_NEWEST_ROW_FRACTION * counts.total():
                return intervals[: intervals.index(start)]
    return intervals


def find_newest_interval(counts: Counter[int]) -> int | None:
    """Return the interval from which ages count, or None if there is no row with a time."""
    return max(list_populated_intervals(counts), default=None)


def is_expired(partition: Partition, min_interval: int | None) -> bool:
    return 0 < count_expired_rows(partition, min_interval) == partition.summary.row_count
