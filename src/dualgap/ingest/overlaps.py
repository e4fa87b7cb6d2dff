"""Finds two versions of one log among the partitions of a job, whose common rows count twice."""

import asyncio
import itertools
import logging
import math
import re
import time
from collections import defaultdict
from collections.abc import (
    AsyncGenerator,
    Awaitable,
    Callable,
    Collection,
    Iterator,
    Mapping,
    Sequence,
)
from contextlib import aclosing
from posixpath import basename
from typing import NamedTuple

from dualgap.concurrency import run_blocking
from dualgap.data.specification import FeatureSpecification
from dualgap.ingest.prefix_search import Head, PrefixSearch, count_complete_rows, split_group
from dualgap.ingest.rotated_names import (
    ROTATION_DATE,
    ROTATION_INDEX,
    RotationIndex,
    strip_rotation,
)
from dualgap.protocol.duplicates import (
    get_rows_digest,
    is_distinctive,
    list_digests,
    remove_duplicates,
    strip_compression,
)
from dualgap.protocol.records import Partition
from dualgap.storage.blob_client import BlobClient

logger = logging.getLogger(__name__)

MAX_CACHE_SIZE = 2**18
# Bounds the duration of a submission if many filtered files start with the same rows.
MAX_FILTERED_PAIR_COUNT = 32
# A search among more partitions ends at its deadline, so that a submission does not time out.
MAX_EXHAUSTIVE_PARTITION_COUNT = 2**10
# A search reads whole blocks, so a partition counts once more for this many nonzeros.
NONZEROS_PER_PARTITION, MAX_PARTITION_WEIGHT = 2**20, 64
# As in log.bak, log.old.gz, log_backup.csv, log~ and log.bak-20260101. It must also match in each
# rotation of a name that it matches, as in ad_copy.svm and ad_copy.svm-20260101.
BACKUP_SUFFIX = re.compile(
    r"(?<=[^/])(~|[._-](bak|backup|copy|old|orig|prev|save))"
    r"(?=([_-]\d{4}[\d:T+_-]*Z?)?(\.[\w:+-]+)*$)"
)


class Overlap(NamedTuple):
    """file, in file_dataset, is a longer or shorter version of partition, in dataset."""

    dataset: str
    partition: Partition
    file_dataset: str
    file: Partition

    def format_message(self) -> str:
        return (
            f"{self.file.name}: its first rows are also in partition {self.partition.name!r} of "
            f"dataset {self.dataset!r}, and would count twice"
        )


class _Candidate(NamedTuple):
    """datasets have partition, and duplicate_datasets have its rows under any name.

    path is the normalized name by which a search relates partition to others.
    """

    partition: Partition
    path: str
    datasets: set[str]
    duplicate_datasets: set[str]


class OverlapFinder:
    """Caches what it reads, so a repeated search reads only for the partitions that are new.

    A deadline is a value of time.monotonic(). The next search resumes one that has reached it.
    """

    def __init__(self, blobs: BlobClient) -> None:
        self._blobs, self._search = blobs, PrefixSearch(blobs)

    def evict_full_cache(self) -> None:
        if self._search.cache_size > MAX_CACHE_SIZE:
            self._search = PrefixSearch(self._blobs)

    async def find_overlap(
        self,
        datasets: Mapping[str, Sequence[Partition]],
        specification: FeatureSpecification,
        deadline: float = math.inf,
    ) -> Overlap | None:
        """Compare the partitions of different datasets, without enumerating pairs of datasets.

        deadline does not apply to the pairs in which one name is a former name of the other.
        """
        if len(datasets) < 2:
            return None
        candidates = await run_blocking(_select_candidates, datasets, _reset_rotation_index)
        if overlap := await self._search_candidates(candidates, specification, is_internal=False):
            return overlap
        candidates = await run_blocking(_select_candidates, datasets, _get_path)
        search = self._search_candidates(candidates, specification, is_internal=False)
        return await _run_search(search, [item.partition for item in candidates], deadline)

    async def find_internal_overlap(
        self,
        datasets: Mapping[str, Sequence[Partition]],
        specification: FeatureSpecification,
        deadline: float = math.inf,
    ) -> Overlap | None:
        """Compare the partitions of each dataset. The overlap's file has more rows.

        Equal files of one dataset are distinct, and files that repeat a few rows may be.
        """

        async def search_datasets() -> Overlap | None:
            for name, items in candidates.items():
                if overlap := await self._search_candidates(items, specification, is_internal=True):
                    shorter, longer = sorted((overlap.partition, overlap.file), key=_get_row_count)
                    return Overlap(name, shorter, name, longer)
            return None

        candidates = await run_blocking(_select_internal_candidates, datasets)
        partitions = [item.partition for items in candidates.values() for item in items]
        return await _run_search(search_datasets(), partitions, deadline)

    async def find_filtered_overlap(
        self,
        datasets: Mapping[str, Sequence[Partition]],
        specification: FeatureSpecification,
        deadline: float = math.inf,
    ) -> Overlap | None:
        """The overlap's partition has only those rows of its file that are within --features."""
        if specification.hashing:
            return None
        filtered, wider = await run_blocking(_select_filtered_candidates, datasets)
        if not (filtered and wider):
            return None
        search = self._search_filtered(datasets, filtered, wider, specification)
        return await _run_search(search, filtered + wider, deadline)

    async def _search_filtered(
        self,
        datasets: Mapping[str, Sequence[Partition]],
        filtered: Sequence[Partition],
        wider: Sequence[Partition],
        specification: FeatureSpecification,
    ) -> Overlap | None:
        heads = await self._search.read_heads(filtered, specification)
        filtered_by_head = defaultdict(list)
        for part, head in zip(filtered, heads, strict=True):
            if head and head.is_varied:
                filtered_by_head[int(head.checksums[: count_complete_rows(part)][-1])].append(part)
        limits = tuple(sorted({part.feature_count for part in filtered}))
        max_skipped_count = max(part.invalid_row_count for part in filtered)
        wider_heads = await self._search.read_filtered_heads(
            wider, limits, max_skipped_count, specification
        )
        pairs = (
            (part, file)
            for file, checksums in zip(wider, wider_heads, strict=True)
            for checksum in checksums
            for part in filtered_by_head.get(checksum, ())
            if part.feature_count < file.summary.feature_count
        )
        for part, file in await run_blocking(
            lambda: list(itertools.islice(pairs, MAX_FILTERED_PAIR_COUNT))
        ):
            is_related = _are_related_paths(_get_path(part), _get_path(file))
            if is_related and await self._search.is_filtered_version(part, file, specification):
                return Overlap(
                    _find_dataset(datasets, part), part, _find_dataset(datasets, file), file
                )
        return None

    async def _search_candidates(
        self,
        candidates: Sequence[_Candidate],
        specification: FeatureSpecification,
        is_internal: bool,
    ) -> Overlap | None:
        if not candidates:
            return None
        heads = await self._search.read_heads(
            [item.partition for item in candidates], specification
        )
        readable = [
            (item, head)
            for item, head in zip(candidates, heads, strict=True)
            if head and (head.is_varied or not is_internal)
        ]
        for group in await run_blocking(_group_by_head, readable):
            if overlap := await self._search_group(group, specification, is_internal):
                return overlap
        return None

    async def _search_group(
        self,
        group: Sequence[_Candidate],
        specification: FeatureSpecification,
        is_internal: bool,
    ) -> Overlap | None:
        async with aclosing(self._iterate_pairs(group, specification)) as pairs:
            async for shorter_index, longer_index in pairs:
                await asyncio.sleep(0)  # A large group must not block the event loop.
                shorter, longer = group[shorter_index].partition, group[longer_index].partition
                has_equal_row_count = _get_row_count(shorter) == _get_row_count(longer)
                if is_internal and has_equal_row_count:
                    continue
                first, second = sorted((shorter_index, longer_index))
                overlap = _create_overlap(group[first], group[second])
                is_prefix = self._search.is_prefix
                if overlap and (
                    await is_prefix(shorter, longer, specification)
                    # The last row of either may be truncated.
                    or (has_equal_row_count and await is_prefix(longer, shorter, specification))
                ):
                    return overlap
        return None

    async def _iterate_pairs(
        self, group: Sequence[_Candidate], specification: FeatureSpecification
    ) -> AsyncGenerator[tuple[int, int], None]:
        """Like PrefixSearch.iterate_pairs, which receives only one of each set of equal files."""
        indices_by_digest = defaultdict(list)
        for index, item in enumerate(group):
            indices_by_digest[get_rows_digest(item.partition)].append(index)
        copies = sorted(
            indices_by_digest.values(), key=lambda item: _get_row_count(group[item[0]].partition)
        )
        partitions = [group[indices[0]].partition for indices in copies]
        if len(partitions) > 1:
            async with aclosing(self._search.iterate_pairs(partitions, specification)) as pairs:
                async for shorter, longer in pairs:
                    for pair in itertools.product(copies[shorter], copies[longer]):
                        yield pair


async def _run_search(
    search: Awaitable[Overlap | None], partitions: Collection[Partition], deadline: float
) -> Overlap | None:
    """Return None at deadline if partitions weigh more than MAX_EXHAUSTIVE_PARTITION_COUNT."""
    weight = sum(
        min(1 + part.summary.nonzero_count // NONZEROS_PER_PARTITION, MAX_PARTITION_WEIGHT)
        for part in partitions
    )
    is_exhaustive = weight <= MAX_EXHAUSTIVE_PARTITION_COUNT or deadline == math.inf
    try:
        async with asyncio.timeout(
            None if is_exhaustive else deadline - time.monotonic()
        ) as timeout:
            return await search
    except TimeoutError:
        if not timeout.expired():
            raise
        logger.warning(
            "the search for overlaps among %d partitions timed out, so rows may count twice; "
            "the next submission resumes it",
            len(partitions),
        )
        return None


def _select_filtered_candidates(
    datasets: Mapping[str, Sequence[Partition]],
) -> tuple[list[Partition], list[Partition]]:
    """Return the job's partitions that --features may have filtered, and their wider relatives."""

    def may_be_filtered(part: Partition) -> bool:
        has_limit = part.stated_feature_count > 0 or part.lacks_read_options()
        return part.invalid_row_count > 0 and has_limit

    partitions = list(filter(is_distinctive, itertools.chain(*datasets.values())))
    limit = min(
        (part.feature_count for part in partitions if may_be_filtered(part)), default=math.inf
    )
    if all(part.summary.feature_count <= limit for part in partitions):
        return [], []
    paths = [(part, _get_path(part)) for part in remove_duplicates(partitions)]
    limits, widths = defaultdict[str, float](lambda: math.inf), defaultdict[str, int](int)
    for part, path in paths:
        widths[path] = max(widths[path], part.summary.feature_count)
        if may_be_filtered(part):
            limits[path] = min(limits[path], part.feature_count)
    related_limits, related_widths = limits.copy(), widths.copy()
    for path, other in _iterate_related_paths(widths):
        related_limits[path] = min(related_limits[path], limits[other])
        related_widths[path] = max(related_widths[path], widths[other])
    narrower = [part for part, path in paths if part.feature_count < related_widths[path]]
    wider = [part for part, path in paths if part.summary.feature_count > related_limits[path]]
    return list(filter(may_be_filtered, narrower)), wider


def _find_dataset(datasets: Mapping[str, Sequence[Partition]], partition: Partition) -> str:
    return next(name for name, partitions in datasets.items() if partition in partitions)


def _select_internal_candidates(
    datasets: Mapping[str, Sequence[Partition]],
) -> dict[str, list[_Candidate]]:
    """Each set of equal files takes the role of a dataset."""
    candidates = {}
    for name, partitions in datasets.items():
        copies = defaultdict(list)
        for part in partitions:
            copies[get_rows_digest(part)].append(part)
        candidates[name] = _select_candidates(copies, _get_path)
    return candidates


def _select_candidates(
    datasets: Mapping[str, Sequence[Partition]], get_path: Callable[[Partition], str]
) -> list[_Candidate]:
    """Omit the partitions whose records rule out an overlap."""
    return _select_by_name(_select_by_first_row(_select_unmatched(datasets, get_path)))


def _select_unmatched(
    datasets: Mapping[str, Sequence[Partition]], get_path: Callable[[Partition], str]
) -> list[_Candidate]:
    """A job counts a partition once if all datasets have the same rows."""
    candidates: dict[tuple[str, ...], _Candidate] = {}
    datasets_by_digest = defaultdict(set)
    for name, partitions in datasets.items():
        for part in partitions:
            for digest in (digests := list_digests(part)):
                datasets_by_digest[digest].add(name)
            is_matrix = not part.first_row_digest and not part.lacks_read_options()
            if is_distinctive(part) and not is_matrix:
                key = part.name, *digests
                if key not in candidates:
                    candidates[key] = _Candidate(part, get_path(part), set(), set())
                candidates[key].datasets.add(name)
    for (_, *digests), candidate in candidates.items():
        candidate.duplicate_datasets.update(*(datasets_by_digest[digest] for digest in digests))
    return [item for item in candidates.values() if len(item.duplicate_datasets) < len(datasets)]


def _select_by_first_row(candidates: Sequence[_Candidate]) -> list[_Candidate]:
    """An empty first_row_digest, as of releases before 0.3.0, can match any other."""
    datasets = defaultdict[str, set[str]](set)
    for item in candidates:
        datasets[item.partition.first_row_digest] |= item.datasets
    return [
        item
        for item in candidates
        if not (digest := item.partition.first_row_digest)
        or not all(datasets[key] <= item.duplicate_datasets for key in ("", digest))
    ]


def _select_by_name(candidates: Sequence[_Candidate]) -> list[_Candidate]:
    datasets = defaultdict[str, set[str]](set)
    for item in candidates:
        datasets[item.path] |= item.datasets
    # No duplicate_datasets includes this many, so larger sets need not be copied in full.
    max_count = 1 + max((len(item.duplicate_datasets) for item in candidates), default=0)
    related_datasets = {path: set(names) for path, names in datasets.items()}
    for path, other in _iterate_related_paths(datasets):
        related_datasets[path].update(itertools.islice(datasets[other], max_count))
    return [
        item for item in candidates if not related_datasets[item.path] <= item.duplicate_datasets
    ]


def _iterate_related_paths(paths: Collection[str]) -> Iterator[tuple[str, str]]:
    """Yield the pairs of distinct paths that may name one log, in both orders."""
    groups = defaultdict(list)
    for path in paths:
        groups[_get_log_name(path)].append(path)
    for group in groups.values():
        if len(group) > 1:
            rotation_index = RotationIndex(enumerate(group))
            for path in group:
                for index, _ in rotation_index.find_former_names(path):
                    if group[index] != path:
                        yield from ((path, group[index]), (group[index], path))


def _group_by_head(candidates: Sequence[tuple[_Candidate, Head]]) -> list[list[_Candidate]]:
    """Return the groups with related names and equal first rows, each in the given order."""
    keys = [(_get_log_name(item.path), int(head.checksums[0])) for item, head in candidates]
    groups = []
    for members in split_group(candidates, keys):
        row_count = min(
            min(len(head.checksums), count_complete_rows(item.partition)) for item, head in members
        )
        checksums = [int(head.checksums[row_count - 1]) for _, head in members]
        groups += split_group([item for item, _ in members], checksums)
    return list(filter(None, map(_select_by_name, groups)))


def _create_overlap(first: _Candidate, second: _Candidate) -> Overlap | None:
    """Return None if the names or datasets rule it out."""
    part, file = first.partition, second.partition
    names = first.datasets - second.duplicate_datasets
    other_names = second.datasets - first.duplicate_datasets
    if names and other_names and _are_related_paths(first.path, second.path):
        return Overlap(min(names), part, min(other_names), file)
    return None


def _are_related_paths(first: str, second: str) -> bool:
    return first == second or any(_iterate_related_paths((first, second)))


def _get_log_name(path: str) -> str:
    return basename(strip_rotation(path) or strip_compression(path))


def _get_path(partition: Partition) -> str:
    """Return the path of its file before a backup, a compression and rotations with an index."""
    path = _strip_version_suffixes(partition.name)
    if date := ROTATION_DATE.search(path):  # A date hides the suffixes that precede it.
        undated_path = path[: date.start()] + path[date.end() :]
        if (log_path := _strip_version_suffixes(undated_path)) != undated_path:
            return log_path + date[0]
    return path


def _strip_version_suffixes(path: str) -> str:
    match_count = 1
    while match_count:
        path, suffix_count = BACKUP_SUFFIX.subn("", path)
        path, index_count = ROTATION_INDEX.subn("", strip_compression(path))
        match_count = suffix_count + index_count
    return path


def _reset_rotation_index(partition: Partition) -> str:
    """Return log.0 for each log.N, so that a search does not enumerate the pairs of rotations."""
    stem = strip_compression(partition.name)
    path, index_count = ROTATION_INDEX.subn("", stem)
    return f"{path}.0" if index_count and not ROTATION_DATE.search(stem) else partition.name


def _get_row_count(partition: Partition) -> int:
    return partition.summary.row_count
