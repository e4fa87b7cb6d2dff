"""Finds the partitions that start with the rows of another, without reading them in pairs."""

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import AsyncGenerator, Callable, Hashable, Iterable, Iterator, Sequence
from typing import Any, NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from dualgap.concurrency import run_blocking
from dualgap.data.rows import Rows
from dualgap.data.specification import FeatureSpecification
from dualgap.ingest.row_prefixes import Checksums, compute_row_checksums, mix_checksums
from dualgap.ingest.row_ranges import RowRange, map_row_ranges
from dualgap.ingest.stored_rows import PrefixMatch, RowComparator
from dualgap.protocol.duplicates import MIN_DISTINCTIVE_VALUE_COUNT, depends_on_cpu
from dualgap.protocol.records import Partition
from dualgap.storage.blob_client import BlobClient

# Bounds the duration of a submission. Rows with this many equal labels and nonzeros are a prefix,
# if the last WINDOW_ROW_COUNT rows are equal too.
MAX_COMPARED_VALUE_COUNT = 2**22
MAX_FILTERED_VALUE_COUNT = 2**23
WINDOW_ROW_COUNT = 16
# --features also skips a row for an explicit zero, which no partition stores.
MAX_UNMATCHED_ROW_FRACTION = 1 / 16
HEAD_VALUE_COUNT = 2**12
# Each step of a search multiplies the number of hashed rows by this.
STEP_FACTOR = 8
# A cancelled search discards the results of at most this many ranges.
CACHE_UPDATE_RANGE_COUNT = 2**8
Member = TypeVar("Member")
Result = TypeVar("Result")


class Head(NamedTuple):
    """checksums[n] covers the first n + 1 rows of a partition, up to WINDOW_ROW_COUNT.

    is_varied is like is_distinctive, for about HEAD_VALUE_COUNT values without the rows that equal
    their predecessor. A sorted file without it can be the prefix of an unrelated one.
    """

    checksums: Checksums
    is_varied: bool


class PrefixSearch:
    """Caches what it reads, so a repeated search reads only for the partitions that are new.

    Lost rows match nothing, and are not cached. cache_size counts the cached checksums.
    """

    def __init__(self, blobs: BlobClient) -> None:
        self.cache_size = 0
        self._blobs = blobs
        self._comparator = RowComparator(blobs, MAX_COMPARED_VALUE_COUNT)
        self._caches = defaultdict[Hashable, dict[tuple[str, int], Any]](dict)
        self._filtered_matches: dict[Hashable, bool | None] = {}

    async def read_heads(
        self, partitions: Sequence[Partition], specification: FeatureSpecification
    ) -> list[Head | None]:
        includes_values = not depends_on_cpu(specification)

        def create_head(rows: Rows) -> Head:
            checksums = compute_row_checksums(rows, includes_values)
            sizes = 1 + np.diff(rows.binary_offsets + rows.valued_offsets)
            is_varied = sizes[1:][np.diff(checksums) != 0].sum() >= MIN_DISTINCTIVE_VALUE_COUNT
            return Head(_accumulate_checksums(checksums[:WINDOW_ROW_COUNT]), bool(is_varied))

        ranges = [
            RowRange(item, 0, max(WINDOW_ROW_COUNT, _estimate_row_count(item, HEAD_VALUE_COUNT)))
            for item in partitions
        ]
        return await self._map_cached(create_head, includes_values, ranges, 1)

    async def is_prefix(
        self, shorter: Partition, longer: Partition, specification: FeatureSpecification
    ) -> bool:
        tails = await self._hash_tails([shorter, longer], specification)
        if tails[0] is None or tails[0] != tails[1]:
            return False
        may_end_within_line = shorter.unterminated_byte_count != 0 or shorter.is_compressed_text
        arguments = shorter, longer, specification, may_end_within_line
        return await self._comparator.match_prefix(*arguments) != PrefixMatch.NONE

    async def read_filtered_heads(
        self,
        partitions: Sequence[Partition],
        limits: tuple[int, ...],
        max_skipped_count: int,
        specification: FeatureSpecification,
    ) -> list[list[int]]:
        """Return the Head.checksums that each would have with each --features in limits.

        limits ascend. The search for those rows ends after max_skipped_count others, or before a
        step would read more than MAX_FILTERED_VALUE_COUNT values of all partitions.
        """
        includes_values = not depends_on_cpu(specification)

        def hash_heads(rows: Rows) -> tuple[Checksums, bool]:
            checksums = compute_row_checksums(rows, includes_values)
            heads = list(_select_filtered_heads(_compute_row_widths(rows), limits))
            results = [_accumulate_checksums(checksums[head]) for head in heads]
            return np.unique(np.concatenate(results)), len(heads[-1]) == WINDOW_ROW_COUNT

        results: list[list[int]] = [[] for _ in partitions]
        pending, stop = dict(enumerate(partitions)), STEP_FACTOR * WINDOW_ROW_COUNT
        while pending:
            ranges = [RowRange(item, 0, stop) for item in pending.values()]
            key = includes_values, limits, stop
            heads = await self._map_cached(hash_heads, key, ranges, WINDOW_ROW_COUNT)
            row_limit = max_skipped_count + WINDOW_ROW_COUNT
            for index, head in zip(list(pending), heads, strict=True):
                results[index] = head[0].tolist() if head else []
                if not head or head[1] or stop >= min(row_limit, pending[index].summary.row_count):
                    del pending[index]
            stop *= STEP_FACTOR
            shares = (
                min(stop, item.summary.row_count)
                / _estimate_row_count(item, MAX_FILTERED_VALUE_COUNT)
                for item in pending.values()
            )
            if sum(shares) > 1:
                break
        return results

    async def is_filtered_version(
        self, filtered: Partition, wider: Partition, specification: FeatureSpecification
    ) -> bool:
        """Whether one is a prefix of the other, without the rows beyond filtered.feature_count."""

        def select_rows(rows: Rows) -> tuple[Checksums, NDArray[np.intp], int]:
            indices = np.flatnonzero(_compute_row_widths(rows) <= filtered.feature_count)
            checksums = compute_row_checksums(rows, not depends_on_cpu(specification))
            return checksums[indices], indices, rows.row_count

        async def compare_rows(value_count: int) -> bool | None:
            ranges = [
                RowRange(
                    item, 0, min(count_complete_rows(item), _estimate_row_count(item, value_count))
                )
                for item in (filtered, wider)
            ]
            first, second = await map_row_ranges(self._blobs, select_rows, ranges)
            if first is None or second is None:
                return None
            (expected, _, _), (checksums, indices, row_count) = first, second
            count, unmatched_count = await run_blocking(_match_subsequence, expected, checksums)
            is_complete = count == len(expected)
            scanned_count = (
                int(indices[count + unmatched_count - 1]) + 1 if is_complete else row_count
            )
            if (
                scanned_count - count > filtered.invalid_row_count
                or unmatched_count > MAX_UNMATCHED_ROW_FRACTION * count
            ):
                return False
            if value_count < MAX_COMPARED_VALUE_COUNT:
                return await compare_rows(value_count * STEP_FACTOR)
            return count >= max(1, _estimate_row_count(filtered, MIN_DISTINCTIVE_VALUE_COUNT) - 1)

        key = filtered.identity, filtered.block_list, filtered.feature_count, wider.block_list
        if self._filtered_matches.get(key) is None:
            self._filtered_matches[key] = await compare_rows(
                MAX_COMPARED_VALUE_COUNT // STEP_FACTOR**2
            )
            self.cache_size += 1
        return bool(self._filtered_matches[key])

    async def iterate_pairs(
        self, partitions: Sequence[Partition], specification: FeatureSpecification
    ) -> AsyncGenerator[tuple[int, int], None]:
        """Yield the indices of all pairs for which is_prefix may hold. Row counts must ascend.

        A group's rows are hashed in step, until each partition differs from all others or ends.
        """
        if len(partitions) > 2:  # Among the versions of one log, this pair ends the search.
            yield 0, 1
        pending = [(list(range(len(partitions))), 0)]
        while pending:
            group, start = pending.pop()
            subgroups = [group]
            if len(group) > 2:  # Sorted files often differ at their ends, long after their starts.
                members = [partitions[index] for index in group]
                subgroups = split_group(group, await self._hash_tails(members, specification))
            for group in subgroups:
                members = [partitions[index] for index in group]
                limit = _estimate_row_count(members[0], MAX_COMPARED_VALUE_COUNT)
                if len(group) <= 2 or start >= limit:
                    pairs: Iterable[tuple[int, int]] = itertools.combinations(range(len(group)), 2)
                else:
                    stop = min(limit, STEP_FACTOR * max(start, WINDOW_ROW_COUNT))
                    pairs, keys = await self._hash_step(members, start, stop, specification)
                    pending += [(subgroup, stop) for subgroup in split_group(group, keys)]
                for first, second in pairs:
                    yield group[first], group[second]

    async def _hash_step(
        self,
        partitions: Sequence[Partition],
        start: int,
        stop: int,
        specification: FeatureSpecification,
    ) -> tuple[Iterator[tuple[int, int]], list[int | None]]:
        """Return the pairs whose shorter partition ends by stop, and a checksum of each other."""
        ends = list(map(count_complete_rows, partitions))
        stops = tuple(sorted({min(end, stop) for end in ends}))
        results = await self._hash_ranges(partitions, start, stops, specification)
        readable = {index: item for index, item in enumerate(results) if item is not None}
        indices, checksums = list(readable), np.array(list(readable.values()))

        def iterate_matches() -> Iterator[tuple[int, int]]:
            for rank, index in enumerate(indices):
                if ends[index] <= stop:
                    column = checksums[rank:, stops.index(ends[index])]
                    for offset in np.flatnonzero(column == column[0])[1:]:
                        yield index, indices[rank + offset]

        return iterate_matches(), [
            int(item[-1]) if item is not None and end > stop else None
            for item, end in zip(results, ends, strict=True)
        ]

    async def _hash_tails(
        self, partitions: Sequence[Partition], specification: FeatureSpecification
    ) -> list[int | None]:
        """Hash the rows of each at the indices of the last complete rows of the first."""
        stop = count_complete_rows(partitions[0])
        start = max(0, stop - WINDOW_ROW_COUNT)
        results = await self._hash_ranges(partitions, start, (stop,), specification)
        return [None if item is None else int(item[0]) for item in results]

    async def _hash_ranges(
        self,
        partitions: Sequence[Partition],
        start: int,
        stops: tuple[int, ...],
        specification: FeatureSpecification,
    ) -> list[Checksums | None]:
        """Hash rows[start:stop] of each partition, for each of the ascending stops."""
        includes_values, indices = (
            not depends_on_cpu(specification),
            [stop - start - 1 for stop in stops],
        )

        def hash_rows(rows: Rows) -> Checksums:
            checksums = _accumulate_checksums(compute_row_checksums(rows, includes_values))
            return np.take(checksums, indices, mode="clip")

        ranges = [RowRange(item, start, stops[-1]) for item in partitions]
        return await self._map_cached(hash_rows, (includes_values, stops), ranges, len(stops))

    async def _map_cached(
        self,
        function: Callable[[Rows], Result],
        function_key: Hashable,
        ranges: Sequence[RowRange],
        result_size: int,
    ) -> list[Result | None]:
        cache = self._caches[function_key]
        keys = [(item.partition.block_list, item.start) for item in ranges]
        missing = {key: item for key, item in zip(keys, ranges, strict=True) if key not in cache}
        missing_keys = list(missing)
        for start in range(0, len(missing), CACHE_UPDATE_RANGE_COUNT):
            batch = missing_keys[start : start + CACHE_UPDATE_RANGE_COUNT]
            results = await map_row_ranges(self._blobs, function, [missing[key] for key in batch])
            cache.update(
                (key, item) for key, item in zip(batch, results, strict=True) if item is not None
            )
            self.cache_size += result_size * len(batch)
        return list(map(cache.get, keys))


def _accumulate_checksums(checksums: Checksums) -> Checksums:
    """Return a checksum of each prefix, which depends on the order of its rows."""
    positions = np.arange(len(checksums), dtype=np.uint64)
    return np.cumsum(mix_checksums(np.add(checksums, positions)))


def _match_subsequence(expected: Checksums, checksums: Checksums) -> tuple[int, int]:
    """Return how many of checksums match expected in order, and how many do not, until one ends."""
    count = min(len(expected), len(checksums))
    if np.array_equal(expected[:count], checksums[:count]):
        return count, 0
    count, unmatched_count, expected_checksums = 0, 0, expected.tolist()
    for checksum in checksums.tolist():
        if count == len(expected_checksums):
            break
        if checksum == expected_checksums[count]:
            count += 1
        else:
            unmatched_count += 1
    return count, unmatched_count


def _compute_row_widths(rows: Rows) -> NDArray[np.int64]:
    """Return the largest index of each row plus 1, or 0 if it has none."""
    widths = np.zeros(rows.row_count, np.int64)
    for offsets, indices in (
        (rows.binary_offsets, rows.binary_indices),
        (rows.valued_offsets, rows.valued_indices),
    ):
        selected = np.flatnonzero(np.diff(offsets))
        last_indices = indices[offsets[selected + 1] - 1].astype(np.int64)
        widths[selected] = np.maximum(widths[selected], last_indices + 1)
    return widths


def _select_filtered_heads(
    widths: NDArray[np.int64], limits: Sequence[int]
) -> Iterator[NDArray[np.intp]]:
    """Yield the indices of the first rows within each limit, descending and without repetitions."""
    limit_count, indices = len(limits), np.arange(len(widths))
    while limit_count:
        indices = indices[widths[indices] <= limits[limit_count - 1]]
        yield (head := indices[:WINDOW_ROW_COUNT])
        limit_count = bisect.bisect_left(limits, widths[head].max(initial=0))


def _estimate_row_count(partition: Partition, value_count: int) -> int:
    """Return how many of its rows have value_count labels and nonzeros on average."""
    summary = partition.summary
    return math.ceil(value_count / (1 + summary.nonzero_count / summary.row_count))


def count_complete_rows(partition: Partition) -> int:
    """The last row may be from a line that was cut off."""
    return partition.summary.row_count - 1


def split_group(group: Sequence[Member], keys: Sequence[Hashable]) -> list[list[Member]]:
    """Return the subgroups of at least two members with an equal key other than None."""
    subgroups = defaultdict(list)
    for member, key in zip(group, keys, strict=True):
        subgroups[key].append(member)
    return [items for key, items in subgroups.items() if key is not None and len(items) > 1]
