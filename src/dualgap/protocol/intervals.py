"""The ages of a dataset's rows, which depend on no clock.

A gap before late rows is a pause of the logs or a wrong clock. Only the amount of rows tells which,
so the newest interval crosses a gap once the rows after it justify what that would discard.
"""

from bisect import bisect_left
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from itertools import accumulate, pairwise

from dualgap.protocol.records import Partition

# An interval with fewer rows, relative to that of the median row, counts as a part of a gap.
MIN_POPULATED_ROW_FRACTION = 0.01
# The most rows that may be discarded for each later row.
MAX_LOSS_RATIO = 8
# The same if less than MIN_KEPT_FRACTION of the rows would remain.
MAX_TOTAL_LOSS_RATIO, MIN_KEPT_FRACTION = 2, 1 / 3
# The rows of this many half-lives have 94% of a job's weight.
WEIGHTED_HALF_LIFE_COUNT = 4


class IntervalIndex:
    """Counts the rows of ranges of intervals. populated is ascending."""

    def __init__(self, counts: Mapping[int, int]) -> None:
        self._starts = sorted(counts)
        self._totals = [0, *accumulate(counts[start] for start in self._starts)]
        sizes = sorted(counts.values()) or [0]
        median_size = sizes[bisect_left(list(accumulate(sizes)), self._totals[-1] / 2)]
        min_count = MIN_POPULATED_ROW_FRACTION * median_size
        self.populated = [start for start in self._starts if counts[start] >= min_count]

    def count_rows(self, after: int, last: int | None = None) -> int:
        """Return the row count of the intervals that start in (after, last]."""
        stop = -1 if last is None else bisect_left(self._starts, last + 1)
        return max(0, self._totals[stop] - self._totals[bisect_left(self._starts, after + 1)])

    def iterate_gaps(self, resolution: int) -> Iterator[tuple[int, int, int]]:
        """Yield the interval before each gap, the gap's seconds, and the row count after it."""
        for previous, start in pairwise(self.populated):
            if seconds := max(0, start - previous - resolution):
                yield previous, seconds, self.count_rows(start - 1)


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


def is_expired(partition: Partition, min_interval: int | None) -> bool:
    return 0 < count_expired_rows(partition, min_interval) == partition.summary.row_count


def find_last_regular_interval(partition: Partition, resolution: int) -> int:
    """Return the interval after which a partition with times has only stray rows."""
    if len(partition.interval_row_counts) == 1:
        return partition.interval_row_counts[0][0]
    index = IntervalIndex(dict(partition.interval_row_counts))
    for previous, seconds, later_count in index.iterate_gaps(resolution):
        if index.count_rows(previous - seconds, previous) > MAX_LOSS_RATIO * later_count:
            return previous
    return index.populated[-1]


def count_regular_rows(
    partitions: Iterable[Partition], min_interval: int | None, resolution: int
) -> Counter[int]:
    """Like count_interval_rows without stray rows, which would add up over many files."""
    counts = Counter[int]()
    for partition in (part for part in partitions if part.interval_row_counts):
        last = find_last_regular_interval(partition, resolution)
        for interval, row_count in partition.interval_row_counts:
            if interval <= last and (min_interval is None or interval >= min_interval):
                counts[interval] += row_count
    return counts


def find_newest_interval(
    counts: Mapping[int, int], resolution: int, window: int = 0, half_life: int = 0
) -> int | None:
    """Return the interval from which ages count, or None if counts is empty.

    counts are those of count_regular_rows. Either window or half_life, in seconds, tells how many
    rows a later interval would discard.
    """
    index = IntervalIndex(counts)
    span = window or WEIGHTED_HALF_LIFE_COUNT * half_life
    for previous, seconds, later_count in index.iterate_gaps(resolution):
        row_count = index.count_rows(previous - span, previous)
        kept_count: float = index.count_rows(previous + seconds - span, previous)
        if not window:
            kept_count = row_count * 2 ** (-seconds / half_life)
        is_total_loss = kept_count < MIN_KEPT_FRACTION * row_count
        max_ratio = MAX_TOTAL_LOSS_RATIO if is_total_loss else MAX_LOSS_RATIO
        if row_count - kept_count > max_ratio * later_count:
            return previous
    return max(index.populated, default=None)
