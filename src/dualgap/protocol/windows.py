"""Decides where the window of a dataset is after an import, and which partitions it retains."""

from collections.abc import Collection, Iterable
from itertools import pairwise
from typing import NamedTuple

from msgspec.structs import replace

from dualgap.errors import ConflictError
from dualgap.protocol.intervals import (
    DAY_SECONDS,
    MAX_LOSS_RATIO,
    IntervalIndex,
    compute_weighted_median,
    count_interval_rows,
    count_regular_rows,
    find_last_regular_interval,
    find_newest_interval,
    find_single_file_gap,
    find_sparse_tail,
)
from dualgap.protocol.records import Dataset, Partition
from dualgap.schema.durations import format_interval

# Even single rows retain their partition if they are only this late, as by a wrong time zone.
MAX_CLOCK_SKEW_SECONDS = 86_400
# Without a window, the newest interval is that of a window of this length.
DEFAULT_WINDOW_SECONDS = 7 * 86_400


class Window(NamedTuple):
    """Intervals before min_interval have expired. length is --window, in seconds like the rest.

    future_interval is that of Dataset.
    """

    resolution: int = 1
    min_interval: int | None = None
    length: int | None = None
    future_interval: int | None = None

    def find_newest_interval(self, partitions: Collection[Partition]) -> int | None:
        partitions = self.omit_future_rows(partitions)
        counts = count_regular_rows(partitions, self.min_interval, self.resolution)
        if not self.length:
            return find_newest_interval(counts, self.resolution, DEFAULT_WINDOW_SECONDS)
        gap = find_single_file_gap(partitions, self.resolution)
        newest = find_newest_interval(counts, self.resolution, self.length, single_file_gap=gap)
        if newest is None:
            return None
        return find_sparse_tail(counts, newest, self.resolution, self.length)

    def omit_future_rows(self, partitions: Collection[Partition]) -> Collection[Partition]:
        """Return partitions without the counts from future_interval on, unless all have those."""
        if (stop := self.future_interval) is None:
            return partitions
        return [
            replace(part, interval_row_counts=counts)
            for part in partitions
            if (counts := tuple(item for item in part.interval_row_counts if item[0] < stop))
        ] or partitions

    def select_expired(
        self, partitions: Collection[Partition], candidates: Iterable[Partition]
    ) -> frozenset[str]:
        """Return the identities of the candidates whose regular rows have expired.

        Stray rows retain one while they are current, which is from min_interval to the interval
        after the newest one of partitions. Beside a large backlog, a file's ordinary rows are stray
        too, so they are also compared with the row count of a usual file. However few they are,
        they are correct if they have several intervals and fewer lie in the future, as those of a
        campaign after its peak.
        """
        if (start := self.min_interval) is None:
            return frozenset()
        current = range(
            start, (self.find_newest_interval(partitions) or start) + self.resolution + 1
        )
        usual_count = compute_weighted_median(
            count_regular_rows([part], start, self.resolution).total() for part in partitions
        )

        def is_retained(part: Partition) -> bool:
            if (last := find_last_regular_interval(part, self.resolution)) >= start:
                return True
            counts = count_interval_rows([part], start)
            current_count = sum(count for item, count in counts.items() if item in current)
            future = count_interval_rows([part], current.stop + MAX_CLOCK_SKEW_SECONDS)
            stray_count = sum(last < item < current.stop for item, _ in part.interval_row_counts)
            if current_count > future.total() and stray_count > 1:
                return True
            return max(2 * counts.total(), MAX_LOSS_RATIO * current_count) > usual_count or any(
                item in current for item in list_retaining_intervals(part, self.resolution)
            )

        return frozenset(
            part.identity
            for part in candidates
            if part.interval_row_counts and not is_retained(part)
        )


NO_WINDOW = Window()


def get_window(dataset: Dataset) -> Window:
    if not (event_time := dataset.specification.event_time):
        return NO_WINDOW
    return Window(
        event_time.resolution, dataset.min_interval, dataset.window_seconds, dataset.future_interval
    )


def list_retaining_intervals(partition: Partition, resolution: int) -> list[int]:
    """Omit the nearly empty stray intervals, of which a large file can have one for every hour."""
    counts = dict(partition.interval_row_counts)
    limit = find_last_regular_interval(partition, resolution) + MAX_CLOCK_SKEW_SECONDS
    populated = set(IntervalIndex(counts).populated)
    return [start for start in counts if start <= limit or start in populated]


def find_last_retaining_interval(partition: Partition, window: Window) -> int:
    """Return the last interval for which a longer window might retain an expired partition."""
    expired = (x for x, _ in partition.interval_row_counts if x < (window.min_interval or 0))
    return max([*list_retaining_intervals(partition, window.resolution), *expired])


def move_window(
    window: Window,
    length: int,
    partitions: Collection[Partition],
    stored_identities: Collection[str],
) -> Window:
    """Return the window of a dataset that would have partitions, or raise ConflictError."""
    window = window._replace(length=length)
    partitions = _omit_waiting_partitions(window, length, partitions, stored_identities)
    if (newest := window.find_newest_interval(partitions)) is None:
        window = window._replace(min_interval=None)
        if (newest := window.find_newest_interval(partitions)) is None:
            return window
    _refuse_wrong_times(window, length, newest, partitions, stored_identities)
    earlier_count = (length - 1) // window.resolution
    return window._replace(min_interval=newest - earlier_count * window.resolution)


def _omit_waiting_partitions(
    window: Window,
    length: int,
    partitions: Collection[Partition],
    stored_identities: Collection[str],
) -> Collection[Partition]:
    """Only a new file after a gap of the whole window can move the window across it.

    Otherwise a stored file with a wrong date would do so as soon as the logs are quiet.
    """
    if window.min_interval is None:
        return partitions
    added = (part for part in partitions if part.identity not in stored_identities)
    last_added = max(count_regular_rows(added, None, window.resolution), default=0)
    counts = count_regular_rows(partitions, window.min_interval, window.resolution)
    for previous, start in pairwise(sorted(counts)):
        if previous >= last_added and start - previous > length:
            return [
                part
                for part in partitions
                if part.interval_row_counts and part.interval_row_counts[0][0] < start
            ]
    return partitions


def _compute_file_period(partitions: Iterable[Partition], newest: int, resolution: int) -> int:
    """Return the seconds that a file with the interval newest covers, which is at most a day."""
    period = resolution
    for part in partitions:
        if newest in (counts := dict(part.interval_row_counts)):
            first = IntervalIndex(counts).populated[0]
            period = max(period, min(DAY_SECONDS, newest + resolution - first))
    return period


def _refuse_wrong_times(
    window: Window,
    length: int,
    newest: int,
    partitions: Collection[Partition],
    stored_identities: Collection[str],
) -> None:
    """Refuse new files that would expire most rows, and have far fewer than the logs usually do.

    The period of one file may always expire, so that a quiet one follows a busy one in any window.
    """
    resolution = window.resolution
    counts = count_regular_rows(partitions, window.min_interval, resolution)
    index = IntervalIndex(counts)
    last = index.populated[-1]
    stored = [part for part in partitions if part.identity in stored_identities]
    previous = min(newest, window.find_newest_interval(stored) or newest)
    row_count = index.count_rows(previous - length, previous)
    period = _compute_file_period(stored, previous, resolution)
    lost_count = row_count - index.count_rows(last - period - length, previous)
    later_count = index.count_rows(previous)
    if 2 * lost_count <= row_count or (
        newest == last and lost_count <= MAX_LOSS_RATIO * later_count
    ):
        return
    sizes = sorted(counts[item] for item in index.populated if 0 <= previous - item < length) or [0]
    # If the window waits, nothing is lost, and the logs may resume in their quietest interval.
    min_count = sizes[0] / 3 if newest == previous else sizes[len(sizes) // 4] / 2
    if max(counts[item] for item in index.populated if item > previous) > min_count:
        return
    for part in (part for part in partitions if part.identity not in stored_identities):
        if last in count_regular_rows([part], last, resolution):
            raise ConflictError(
                f"{part.name}: its times reach {format_interval(last)}, so --window would expire "
                f"{lost_count} of the {row_count} rows up to {format_interval(previous)} for only "
                f"{later_count} later ones; omit the files whose times are wrong. If they are "
                "right, import them together with later files, or name only them and pass --replace"
            )
