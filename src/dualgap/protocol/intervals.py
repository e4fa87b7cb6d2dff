"""The ages of a dataset's rows, which depend on no clock.

A gap before late rows is a pause of the logs or a wrong clock. Only the amount of rows tells which,
so the newest interval crosses a gap once the rows after it justify what that would discard.
"""

from bisect import bisect_left
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import accumulate, pairwise
from operator import itemgetter
from statistics import median_low

import msgspec
from xxhash import xxh3_128_intdigest

from dualgap.protocol.records import Partition

# An interval with fewer rows, relative to that of the median row, counts as a part of a gap.
MIN_POPULATED_ROW_FRACTION = 0.01
# The most rows that may be discarded for each later row.
MAX_LOSS_RATIO = 8
# The same if less than MIN_KEPT_FRACTION of the rows would remain.
MAX_TOTAL_LOSS_RATIO, MIN_KEPT_FRACTION = 2, 1 / 3
# The rows of this many half-lives have 94% of a job's weight.
WEIGHTED_HALF_LIFE_COUNT = 4
# A longer gap is more often a wrong date than an outage.
MAX_OUTAGE_SECONDS = 7 * 86_400
# These lower the ratio of a window for such a gap, and for one that only one file follows.
LONG_GAP_FACTOR, SINGLE_FILE_FACTOR = 1 / 2, 1 / 4
# The row counts of logs vary with this period.
DAY_SECONDS, HOUR_SECONDS = 86_400, 3600
# Logs may have local times. Rows that are further ahead of the current time have a wrong clock.
MAX_ZONE_OFFSET_SECONDS = 14 * 3600
MAX_CACHED_PARTITION_COUNT = 2**16

# For each partition, the interval with the most rows and its whole row count, ascending.
FilePeaks = Sequence[tuple[int, int]]

_last_regular_intervals: dict[int, int] = {}


def compute_weighted_median(sizes: Iterable[int]) -> int:
    """Return the size of the group that has the median row, or 0 if there are no groups."""
    ordered = sorted(sizes) or [0]
    return ordered[bisect_left(list(accumulate(ordered)), sum(ordered) / 2)]


class IntervalIndex:
    """Counts the rows of ranges of intervals. populated is ascending."""

    def __init__(self, counts: Mapping[int, int]) -> None:
        self._starts = sorted(counts)
        self._totals = [0, *accumulate(counts[start] for start in self._starts)]
        self.usual_count = compute_weighted_median(counts.values())
        min_count = MIN_POPULATED_ROW_FRACTION * self.usual_count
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
    """Return the interval after which a partition with times has only stray rows.

    One import asks a dozen times for each partition. The cache's keys retain no counts.
    """
    if len(partition.interval_row_counts) == 1:
        return partition.interval_row_counts[0][0]
    key = xxh3_128_intdigest(msgspec.msgpack.encode((resolution, partition.interval_row_counts)))
    if (last := _last_regular_intervals.get(key)) is None:
        if len(_last_regular_intervals) >= MAX_CACHED_PARTITION_COUNT:
            _last_regular_intervals.clear()
        last = _last_regular_intervals[key] = _compute_last_regular_interval(partition, resolution)
    return last


def _compute_last_regular_interval(partition: Partition, resolution: int) -> int:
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
    counts: Mapping[int, int],
    resolution: int,
    window: int = 0,
    half_life: int = 0,
    single_file_gap: range | None = None,
    file_peaks: FilePeaks = (),
) -> int | None:
    """Return the interval from which ages count, or None if counts is empty.

    counts are those of count_regular_rows. Either window or half_life, in seconds, tells how many
    rows a later interval would discard. single_file_gap is given if they would be deleted, which
    needs more evidence at a gap of the whole window, unless later rows fill the window on that day.
    file_peaks is given for a job's ages, which need less.
    """
    index = IntervalIndex(counts)
    span = window or WEIGHTED_HALF_LIFE_COUNT * half_life
    for previous, seconds, later_count in index.iterate_gaps(resolution):
        gap = range(previous + resolution, previous + resolution + seconds)
        if _has_resumed(file_peaks, gap, index.usual_count, resolution):
            continue
        row_count = index.count_rows(previous - span, previous)
        kept_count: float = index.count_rows(previous + seconds - span, previous)
        if not window:
            kept_count = row_count * 2 ** (-seconds / half_life)
        is_total_loss = kept_count < MIN_KEPT_FRACTION * row_count
        max_ratio: float = MAX_TOTAL_LOSS_RATIO if is_total_loss else MAX_LOSS_RATIO
        is_catch_up = seconds < DAY_SECONDS and index.populated[-1] - previous >= seconds + window
        if single_file_gap is not None and seconds >= window and not is_catch_up:
            max_ratio *= SINGLE_FILE_FACTOR if previous in single_file_gap else 1
            max_ratio *= LONG_GAP_FACTOR if seconds > MAX_OUTAGE_SECONDS else 1
        if row_count - kept_count > max_ratio * later_count:
            return previous
    return max(index.populated, default=None)


def _has_resumed(file_peaks: FilePeaks, gap: range, usual_count: int, resolution: int) -> bool:
    """Whether files with the rows of two usual hours follow gap within a day, as after a weekend.

    That suffices for ages, which delete nothing. Longer intervals count instead of hours.
    """
    first, stop = (
        bisect_left(file_peaks, (time, 0)) for time in (gap.stop, gap.stop + DAY_SECONDS + 1)
    )
    row_counts = [count for _, count in file_peaks[first:stop]]
    min_count = 2 * usual_count * max(1, HOUR_SECONDS / resolution)
    return len(gap) <= MAX_OUTAGE_SECONDS and len(row_counts) > 1 and sum(row_counts) >= min_count


def list_file_peaks(partitions: Iterable[Partition]) -> FilePeaks:
    counts = filter(None, (part.interval_row_counts for part in partitions))
    return sorted((max(item, key=itemgetter(1))[0], sum(n for _, n in item)) for item in counts)


def find_single_file_gap(partitions: Iterable[Partition], resolution: int) -> range:
    """Return the times between the last partition and the regular rows of all others."""
    periods = sorted(
        (find_last_regular_interval(part, resolution), part.interval_row_counts[0][0])
        for part in partitions
        if part.interval_row_counts
    )
    return range(periods[-2][0], periods[-1][1]) if len(periods) > 1 else range(0)


def find_sparse_tail(counts: Mapping[int, int], newest: int, resolution: int, window: int) -> int:
    """Return the interval before a run of sparse ones that ends at newest, or else newest.

    Such a run acts as a gap if it is longer than a day, and so is no night or holiday, and if it
    would discard over MAX_LOSS_RATIO rows for each of its own.
    """
    index = IntervalIndex(counts)
    ratios = {
        previous: index.count_rows(previous - window, min(previous, newest - resolution - window))
        / index.count_rows(previous)
        for previous in index.populated
        if newest - previous > DAY_SECONDS
    }
    previous = max(ratios, key=ratios.__getitem__, default=newest)
    if ratios.get(previous, 0) <= MAX_LOSS_RATIO:
        return newest
    # A burst that expires also has a high ratio, but the later intervals have the usual size.
    earlier = [counts[start] for start in index.populated if 0 <= previous - start < window]
    later = [counts[start] for start in index.populated if previous < start <= newest]
    is_sparse = len(earlier) > 1 and median_low(earlier) > MAX_LOSS_RATIO * median_low(later)
    return previous if is_sparse else newest


def find_origin_of_ages(
    counts: Mapping[int, int], resolution: int, half_life: int, file_peaks: FilePeaks
) -> int | None:
    """Like find_newest_interval for counts in the order of import, which identifies a backfill.

    The first file may have wrong times instead. So the rows from its first interval on must cover
    half of a day or of the weighted time, and have an eighth of the backfill's rows per interval.
    """
    if (newest := find_newest_interval(counts, resolution, 0, half_life, None, file_peaks)) is None:
        return None
    if newest >= (first := next(iter(counts))):
        return newest
    later = {start: count for start, count in counts.items() if start >= first}
    last = find_newest_interval(later, resolution, 0, half_life, None, file_peaks) or first
    seconds = last + resolution - first
    is_backfill = (
        last > first
        and 2 * seconds >= min(DAY_SECONDS, WEIGHTED_HALF_LIFE_COUNT * half_life)
        and IntervalIndex(counts).count_rows(newest - seconds, newest)
        <= MAX_LOSS_RATIO * sum(later.values())
    )
    return last if is_backfill else newest
