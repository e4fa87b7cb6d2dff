"""Decides where the window of a dataset is after an import, and which partitions it retains."""

from collections.abc import Collection, Iterable
from typing import NamedTuple

from dualgap.errors import ConflictError
from dualgap.protocol.intervals import (
    MAX_LOSS_RATIO,
    IntervalIndex,
    count_regular_rows,
    find_last_regular_interval,
    find_newest_interval,
)
from dualgap.protocol.records import Dataset, Partition
from dualgap.schema.durations import format_interval

# Even single rows retain their partition if they are only this late, as by a wrong time zone.
MAX_CLOCK_SKEW_SECONDS = 86_400
# Without a window, the newest interval is that of a window of this length.
DEFAULT_WINDOW_SECONDS = 7 * 86_400


class Window(NamedTuple):
    """Intervals before min_interval have expired. length is --window, in seconds like the rest."""

    resolution: int = 1
    min_interval: int | None = None
    length: int | None = None

    def find_newest_interval(self, partitions: Collection[Partition]) -> int | None:
        counts = count_regular_rows(partitions, self.min_interval, self.resolution)
        return find_newest_interval(counts, self.resolution, self.length or DEFAULT_WINDOW_SECONDS)

    def select_expired(
        self, partitions: Collection[Partition], candidates: Iterable[Partition]
    ) -> frozenset[str]:
        """Return the identities of the candidates whose regular rows have expired.

        Stray rows retain one only while they lie between min_interval and the newest interval of
        partitions.
        """
        if (start := self.min_interval) is None:
            return frozenset()
        newest = self.find_newest_interval(partitions) or start
        return frozenset(
            part.identity
            for part in candidates
            if part.interval_row_counts
            and find_last_regular_interval(part, self.resolution) < start
            and not any(
                start <= interval <= newest
                for interval in list_retaining_intervals(part, self.resolution)
            )
        )


NO_WINDOW = Window()


def get_window(dataset: Dataset) -> Window:
    if not (event_time := dataset.specification.event_time):
        return NO_WINDOW
    return Window(event_time.resolution, dataset.min_interval, dataset.window_seconds)


def list_retaining_intervals(partition: Partition, resolution: int) -> list[int]:
    """Omit the nearly empty stray intervals, of which a large file can have one for every hour."""
    counts = dict(partition.interval_row_counts)
    limit = find_last_regular_interval(partition, resolution) + MAX_CLOCK_SKEW_SECONDS
    populated = set(IntervalIndex(counts).populated)
    return [start for start in counts if start <= limit or start in populated]


def move_window(
    window: Window,
    length: int,
    partitions: Collection[Partition],
    stored_identities: Collection[str],
) -> Window:
    """Return the window of a dataset that would have partitions, or raise ConflictError."""
    window = window._replace(length=length)
    if (newest := window.find_newest_interval(partitions)) is None:
        window = window._replace(min_interval=None)
        if (newest := window.find_newest_interval(partitions)) is None:
            return window
    _refuse_wrong_times(window, length, newest, partitions, stored_identities)
    earlier_count = (length - 1) // window.resolution
    return window._replace(min_interval=newest - earlier_count * window.resolution)


def _refuse_wrong_times(
    window: Window,
    length: int,
    newest: int,
    partitions: Collection[Partition],
    stored_identities: Collection[str],
) -> None:
    """Refuse new files that would expire most rows, and have far fewer than the logs usually do.

    One interval may always expire, so that a quiet one follows a busy one in any window.
    """
    resolution = window.resolution
    counts = count_regular_rows(partitions, window.min_interval, resolution)
    index = IntervalIndex(counts)
    last = index.populated[-1]
    stored = [part for part in partitions if part.identity in stored_identities]
    previous = min(newest, window.find_newest_interval(stored) or newest)
    row_count = index.count_rows(previous - length, previous)
    lost_count = row_count - index.count_rows(last - resolution - length, previous)
    later_count = index.count_rows(previous)
    if 2 * lost_count <= row_count or (
        newest == last and lost_count <= MAX_LOSS_RATIO * later_count
    ):
        return
    sizes = sorted(counts[item] for item in index.populated if 0 <= previous - item < length)
    if (
        2 * max(counts[item] for item in index.populated if item > previous)
        > sizes[len(sizes) // 4]
    ):
        return  # The logs may have resumed after a pause.
    for part in (part for part in partitions if part.identity not in stored_identities):
        if last in count_regular_rows([part], last, resolution):
            raise ConflictError(
                f"{part.name}: its times reach {format_interval(last)}, so --window would expire "
                f"{lost_count} of the {row_count} rows up to {format_interval(previous)} for only "
                f"{later_count} later ones; omit the files whose times are wrong. If they are "
                "right, import them together with later files, or name only them and pass --replace"
            )
