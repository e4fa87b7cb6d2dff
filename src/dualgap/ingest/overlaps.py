"""Finds two versions of one log among the partitions of a job, whose common rows count twice."""

from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from posixpath import basename
from typing import NamedTuple

from dualgap.concurrency import map_concurrently, run_blocking
from dualgap.data.specification import FeatureSpecification
from dualgap.ingest.rotated_names import RotationIndex, strip_rotation
from dualgap.ingest.stored_rows import MAX_HASHED_ROW_COUNT, PrefixMatch, RowComparator
from dualgap.protocol.duplicates import is_distinctive, list_digests, strip_compression
from dualgap.protocol.records import Partition
from dualgap.storage.blob_client import BlobClient

# Bounds the duration of a submission. Rows with this many equal labels and nonzeros are an overlap,
# whatever follows them.
MAX_COMPARED_VALUE_COUNT = 2**22
CONCURRENT_READ_COUNT = 8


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
    """datasets have partition, and duplicate_datasets have its rows under any name."""

    partition: Partition
    datasets: set[str]
    duplicate_datasets: set[str]


class OverlapFinder:
    """Caches what it reads, so a repeated search reads only the partitions that are new."""

    def __init__(self, blobs: BlobClient) -> None:
        self._comparator = RowComparator(blobs, MAX_COMPARED_VALUE_COUNT)

    async def find_overlap(
        self, datasets: Mapping[str, Sequence[Partition]], specification: FeatureSpecification
    ) -> Overlap | None:
        """Compare the partitions of different datasets, without enumerating pairs of datasets."""
        if len(datasets) < 2:
            return None
        candidates = await run_blocking(_select_candidates, datasets)
        partitions = [candidate.partition for candidate in candidates]
        row_digests = await self._hash_partitions(partitions, specification)
        for overlap in await run_blocking(_pair_candidates, candidates, row_digests):
            pair = overlap.partition, overlap.file
            shorter, longer = sorted(pair, key=lambda item: item.summary.row_count)
            may_end_within_line = shorter.unterminated_byte_count != 0 or shorter.is_compressed_text
            match = await self._comparator.match_prefix(
                shorter, longer, specification, may_end_within_line
            )
            if match != PrefixMatch.NONE:
                return overlap
        return None

    async def _hash_partitions(
        self, partitions: Sequence[Partition], specification: FeatureSpecification
    ) -> list[list[str]]:
        """Hash more rows where more than two partitions start equally, as sorted files do."""
        row_digests = await map_concurrently(
            self._comparator.hash_first_rows, partitions, CONCURRENT_READ_COUNT
        )
        partition_counts = Counter(map(tuple, row_digests))

        async def extend_digests(index: int) -> list[str]:
            digests = row_digests[index]
            if len(digests) < MAX_HASHED_ROW_COUNT or partition_counts[tuple(digests)] <= 2:
                return digests
            return digests + await self._comparator.hash_prefixes(partitions[index], specification)

        return await map_concurrently(extend_digests, range(len(partitions)), CONCURRENT_READ_COUNT)


def _select_candidates(datasets: Mapping[str, Sequence[Partition]]) -> list[_Candidate]:
    """Omit the partitions whose records rule out an overlap."""
    return _select_by_name(_select_by_first_row(_select_unmatched(datasets)))


def _select_unmatched(datasets: Mapping[str, Sequence[Partition]]) -> list[_Candidate]:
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
                candidates.setdefault(key, _Candidate(part, set(), set())).datasets.add(name)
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
    datasets, related_datasets = defaultdict[str, set[str]](set), defaultdict[str, set[str]](set)
    for item in candidates:
        datasets[item.partition.name] |= item.datasets
    names = list(datasets)
    rotation_index = RotationIndex(enumerate(names))
    for name in names:
        for index, _ in rotation_index.find_former_names(name):
            related_datasets[name] |= datasets[names[index]]
            related_datasets[names[index]] |= datasets[name]
    return [
        item
        for item in candidates
        if not related_datasets[item.partition.name] <= item.duplicate_datasets
    ]


def _pair_candidates(
    candidates: Sequence[_Candidate], row_digests: Sequence[list[str]]
) -> list[Overlap]:
    """Return the possible overlaps. row_digests has the digests of each candidate's first rows."""
    keys = [
        (_get_log_name(item.partition), *digests)
        for item, digests in zip(candidates, row_digests, strict=True)
    ]
    indices_by_key = defaultdict(list)
    for index, key in enumerate(keys):
        indices_by_key[key].append(index)
    index_pairs = {
        (min(index, other_index), max(index, other_index))
        for index, key in enumerate(keys)
        for length in range(2, len(key) + 1)
        for other_index in indices_by_key.get(key[:length], ())
    }
    overlaps = []
    for first, second in ((candidates[low], candidates[high]) for low, high in sorted(index_pairs)):
        part, file = first.partition, second.partition
        names = first.datasets - second.duplicate_datasets
        other_names = second.datasets - first.duplicate_datasets
        if names and other_names and (_has_former_name(file, part) or _has_former_name(part, file)):
            overlaps.append(Overlap(min(names), part, min(other_names), file))
    return overlaps


def _has_former_name(partition: Partition, former: Partition) -> bool:
    return any(RotationIndex([(0, former.name)]).find_former_names(partition.name))


def _get_log_name(partition: Partition) -> str:
    return basename(strip_rotation(partition.name) or strip_compression(partition.name))
