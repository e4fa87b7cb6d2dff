"""The factors by which a job multiplies the weights of each partition's rows."""

import math
from collections import Counter
from collections.abc import Collection, Mapping, Sequence

from dualgap.errors import InvalidInputError
from dualgap.protocol.duplicates import get_rows_key
from dualgap.protocol.intervals import (
    MAX_OUTAGE_SECONDS,
    FilePeaks,
    count_regular_rows,
    find_newest_interval,
    find_origin_of_ages,
    list_file_peaks,
)
from dualgap.protocol.records import Dataset, JobOptions, Partition
from dualgap.protocol.windows import get_window
from dualgap.rows.decay import MIN_EXPONENT, NO_MIN_INTERVAL, Decay
from dualgap.schema.durations import parse_duration
from dualgap.training.manifest import Plan, Weighting

# Factors that differ by less are equal up to the rounding errors of many warm starts.
_TOLERANCE = 1e-12


def compute_weightings(
    options: JobOptions, datasets: Mapping[str, Dataset], partitions: Sequence[Partition]
) -> list[Weighting]:
    """The largest factor is 1. A row of several datasets has expired only if it has in all."""
    ages: dict[str, int] = {}
    min_intervals: dict[object, int] = {}
    for name, dataset in datasets.items():
        if isinstance(options.half_life, str) and not dataset.specification.event_time:
            raise InvalidInputError(
                f"half_life={options.half_life!r} needs event times, but dataset {name!r} was "
                "imported without --time-column; a half-life without a unit counts partitions"
            )
        start = NO_MIN_INTERVAL if dataset.min_interval is None else dataset.min_interval
        age = 0
        for partition in reversed(dataset.partitions):
            ages.setdefault(partition.identity, age)
            # A selection can leave a partition empty, which an import would not have added.
            age += partition.summary.row_count > 0
            key = get_rows_key(partition)
            min_intervals[key] = min(start, min_intervals.get(key, start))
    starts = [min_intervals[get_rows_key(partition)] for partition in partitions]
    decay, scales = Decay(), [1.0] * len(partitions)
    if isinstance(options.half_life, str):
        counts = Counter[int]()
        resolution = max(get_window(dataset).resolution for dataset in datasets.values())
        for partition, start in zip(partitions, starts, strict=True):
            counts.update(count_regular_rows([partition], start, resolution))
        half_life = parse_duration("half_life", options.half_life)
        peaks = list_file_peaks(partitions)
        newest = _find_job_origin(counts, datasets.values(), resolution, half_life, peaks)
        decay = Decay(half_life=half_life, newest_interval=newest or 0)
    elif options.half_life:
        exponents = (-ages[partition.identity] / options.half_life for partition in partitions)
        scales = [2 ** max(MIN_EXPONENT, exponent) for exponent in exponents]
    return [
        _simplify_weighting(Weighting(scale, decay._replace(min_interval=start)), partition)
        for partition, scale, start in zip(partitions, scales, starts, strict=True)
    ]


def _find_job_origin(
    counts: Mapping[int, int],
    datasets: Collection[Dataset],
    resolution: int,
    half_life: int,
    file_peaks: FilePeaks,
) -> int | None:
    """A window has no backfill, but may retain a file with a wrong date that it does not follow."""
    if stops := [item.future_interval for item in datasets if item.future_interval is not None]:
        counts = {start: n for start, n in counts.items() if start < max(stops)} or counts
    if any(dataset.min_interval is None for dataset in datasets):
        return find_origin_of_ages(counts, resolution, half_life, file_peaks)
    ends = (get_window(item).find_newest_interval(item.partitions) or 0 for item in datasets)
    limit = max(ends) + MAX_OUTAGE_SECONDS
    current = {start: count for start, count in counts.items() if start <= limit}
    return find_newest_interval(current or counts, resolution, 0, half_life, None, file_peaks)


def _simplify_weighting(weighting: Weighting, partition: Partition) -> Weighting:
    """Rows with one factor need no decay, and so no times."""
    factors = weighting.list_factors(partition)
    return Weighting(factors[0]) if min(factors) == max(factors) > 0 else weighting


def inherit_weightings(
    partitions: Sequence[Partition], weightings: Sequence[Weighting], previous: Plan
) -> tuple[float, list[Weighting]] | None:
    """Return the multiple of weightings that agrees with previous for most rows, and its factor.

    A common factor does not change the objective. So when the window moves, the new partitions get
    larger scales, and the others keep their weightings, and so their part of the column sums.
    Return None if half of the shared rows change their relative weights, and so their duals.
    """
    old = {
        (partition.identity, partition.block_list): weighting
        for partition, weighting in zip(
            previous.partitions, previous.list_weightings(), strict=False
        )
    }
    # The old factor, the new one and the row count of each interval of each shared partition.
    shared: dict[int, list[tuple[float, float, int]]] = {}
    for index, part in enumerate(partitions):
        if weighting := old.get((part.identity, part.block_list)):
            counts = [count for _, count in part.interval_row_counts] or [part.summary.row_count]
            factors = weighting.list_factors(part), weightings[index].list_factors(part)
            shared[index] = list(zip(*factors, counts, strict=True))
    ratios = sorted((a / b, count) for items in shared.values() for a, b, count in items if a and b)
    factor, row_count = 1.0, sum(count for _, count in ratios)
    remaining_count = row_count / 2
    for factor, count in ratios:  # noqa: B007  The median.
        if (remaining_count := remaining_count - count) < 0:
            break
    equal_count = sum(n for ratio, n in ratios if math.isclose(ratio, factor, rel_tol=_TOLERANCE))
    if 0 < 2 * equal_count <= row_count:
        return None
    inherited = [item._replace(scale=factor * item.scale) for item in weightings]
    for index, items in shared.items():
        if all(math.isclose(a, factor * b, rel_tol=_TOLERANCE) for a, b, _ in items):
            inherited[index] = old[partitions[index].identity, partitions[index].block_list]
    return factor, inherited
