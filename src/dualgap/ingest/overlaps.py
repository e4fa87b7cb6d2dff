"""Finds two versions of one log among the partitions of a job, whose common rows count twice."""

import operator
from collections import defaultdict
from collections.abc import Mapping, Sequence
from posixpath import basename

from dualgap.concurrency import map_concurrently, run_blocking
from dualgap.ingest.rotated_names import RotationIndex, strip_rotation
from dualgap.ingest.stored_rows import PrefixMatch, RowComparator
from dualgap.protocol.duplicates import is_distinctive, list_digests, strip_compression
from dualgap.protocol.records import Dataset, Partition
from dualgap.storage.blob_client import BlobClient

# Bounds the duration of a submission. Rows with this many equal labels and nonzeros are an overlap,
# whatever follows them.
MAX_COMPARED_VALUE_COUNT = 2**22
CONCURRENT_READ_COUNT = 8


class OverlapFinder:
    """Caches what it reads, so a repeated search reads only the partitions that are new."""

    def __init__(self, blobs: BlobClient) -> None:
        self._comparator = RowComparator(blobs, MAX_COMPARED_VALUE_COUNT)

    async def describe_overlap(
        self, name: str, dataset: Dataset, files: Sequence[Partition]
    ) -> str | None:
        """Describe one of files that is a longer or shorter version of a partition of dataset."""
        groups = await run_blocking(_select_candidates, dataset.partitions, files)
        partitions = {part.block_list: part for group in groups for part in group}
        digests = await map_concurrently(
            self._comparator.hash_first_rows, partitions.values(), CONCURRENT_READ_COUNT
        )
        row_digests = dict(zip(partitions, digests, strict=True))
        for part, file in await run_blocking(_pair_candidates, *groups, row_digests):
            shorter, longer = sorted((part, file), key=lambda item: item.summary.row_count)
            may_end_within_line = shorter.unterminated_byte_count != 0 or shorter.is_compressed_text
            match = await self._comparator.match_prefix(
                shorter, longer, dataset.specification, may_end_within_line
            )
            if match != PrefixMatch.NONE:
                return (
                    f"{file.name}: its first rows are also in partition {part.name!r} of dataset "
                    f"{name!r}, and would count twice"
                )
        return None


def _select_candidates(
    stored: Sequence[Partition], files: Sequence[Partition]
) -> tuple[Sequence[Partition], Sequence[Partition]]:
    """Omit the partitions whose records rule out an overlap."""
    for select_partitions in _select_unmatched, _select_by_first_row, _select_by_name:
        stored, files = select_partitions(stored, files), select_partitions(files, stored)
    return stored, files


def _select_unmatched(
    partitions: Sequence[Partition], others: Sequence[Partition]
) -> list[Partition]:
    """A job counts a partition once if one of others has the same rows."""
    digests = {digest for part in others for digest in list_digests(part)}
    return [
        part
        for part in partitions
        if (part.first_row_digest or part.lacks_read_options())  # Otherwise it is a matrix.
        and is_distinctive(part)
        and digests.isdisjoint(list_digests(part))
    ]


def _select_by_first_row(
    partitions: Sequence[Partition], others: Sequence[Partition]
) -> list[Partition]:
    digests = {part.first_row_digest for part in others}
    return [
        part
        for part in partitions
        if not part.first_row_digest or not digests.isdisjoint(("", part.first_row_digest))
    ]


def _select_by_name(
    partitions: Sequence[Partition], others: Sequence[Partition]
) -> list[Partition]:
    names, other_names = list({part.name for part in partitions}), {part.name for part in others}
    index, other_index = RotationIndex(enumerate(names)), RotationIndex(enumerate(other_names))
    related = {name for name in names if any(other_index.find_former_names(name))}
    related.update(names[item] for name in other_names for item, _ in index.find_former_names(name))
    return [part for part in partitions if part.name in related]


def _pair_candidates(
    stored: Sequence[Partition], files: Sequence[Partition], row_digests: Mapping[str, list[str]]
) -> list[tuple[Partition, Partition]]:
    """row_digests has the digests of each partition's first rows, by its block_list."""
    groups = defaultdict(list)
    for part in stored:
        if digests := row_digests[part.block_list]:
            groups[_get_log_name(part), digests[0]].append((part, digests))
    return [
        (part, file)
        for file in files
        if (file_digests := row_digests[file.block_list])
        for part, digests in groups[_get_log_name(file), file_digests[0]]
        if all(map(operator.eq, digests, file_digests))
        and (_has_former_name(file, part) or _has_former_name(part, file))
    ]


def _has_former_name(partition: Partition, former: Partition) -> bool:
    return any(RotationIndex([(0, former.name)]).find_former_names(partition.name))


def _get_log_name(partition: Partition) -> str:
    return basename(strip_rotation(partition.name) or strip_compression(partition.name))
