"""Keeps a job from counting the rows twice that a log shares with a partition of its datasets."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from contextlib import suppress
from itertools import combinations
from posixpath import basename

from msgspec.structs import replace

from dualgap.client.connection import Connection
from dualgap.client.rotated_names import RotationIndex, strip_rotation
from dualgap.client.stored_rows import PrefixMatch, RowComparator
from dualgap.errors import InvalidInputError, NotFoundError
from dualgap.protocol.api import GetDataset, GetJob
from dualgap.protocol.duplicates import is_distinctive, list_digests, strip_compression
from dualgap.protocol.records import Dataset, JobOptions, Partition


async def refuse_overlapping_files(
    connection: Connection, datasets: Iterable[str], files: Sequence[Partition]
) -> None:
    """Refuse a longer or shorter version of a stored file. A job counts an equal one once."""
    for name in datasets:
        dataset = await connection.send_read(GetDataset(name))
        if overlap := await _describe_overlap(connection, name, dataset, files):
            raise InvalidInputError(
                f"{overlap}; import the file into that dataset, and train on the dataset alone"
            )


async def refuse_overlapping_datasets(connection: Connection, options: JobOptions) -> None:
    """Refuse a new job whose datasets have two versions of a file."""
    if len(set(options.datasets)) < 2 or await is_known_job(connection, options.job_id):
        return
    datasets = {}
    with suppress(NotFoundError):  # The submission reports it.
        for name in options.datasets:
            dataset = await connection.send_read(GetDataset(name))
            # Without first_row_digest, each pair of equal names would cost two downloads.
            partitions = tuple(part for part in dataset.partitions if part.first_row_digest)
            datasets[name] = replace(dataset, partitions=partitions)
    for name, other in combinations(datasets, 2):
        files = datasets[other].partitions
        if overlap := await _describe_overlap(connection, name, datasets[name], files):
            raise InvalidInputError(
                f"dataset {other!r}, {overlap}; delete the shorter partition, or import the "
                "longer file into both datasets"
            )


async def is_known_job(connection: Connection, job_id: str) -> bool:
    """Such a job has the partitions of its submission, so later overlaps do not affect it."""
    with suppress(NotFoundError):
        await connection.send_read(GetJob(job_id))
        return True
    return False


async def _describe_overlap(
    connection: Connection, name: str, dataset: Dataset, files: Sequence[Partition]
) -> str | None:
    comparator = RowComparator(connection.blobs)
    stored = defaultdict[tuple[str, str], list[Partition]](list)
    for part in _list_unmatched_partitions(dataset.partitions, files):
        stored[_get_log_name(part), part.first_row_digest].append(part)
    for file in _list_unmatched_partitions(files, dataset.partitions):
        log_name = _get_log_name(file)
        for part in (*stored[log_name, file.first_row_digest], *stored[log_name, ""]):
            if not (_has_former_name(file, part) or _has_former_name(part, file)):
                continue
            shorter, longer = sorted((part, file), key=lambda item: item.summary.row_count)
            may_end_within_line = shorter.unterminated_byte_count != 0 or shorter.is_compressed_text
            match = await comparator.match_prefix(
                shorter, longer, dataset.specification, may_end_within_line
            )
            if match != PrefixMatch.NONE:
                return (
                    f"{file.name}: its first {shorter.summary.row_count} rows are also in "
                    f"partition {part.name!r} of dataset {name!r}, and would count twice"
                )
    return None


def _list_unmatched_partitions(
    partitions: Iterable[Partition], others: Iterable[Partition]
) -> list[Partition]:
    digests = {digest for part in others for digest in list_digests(part)}
    return [
        part
        for part in partitions
        if is_distinctive(part) and digests.isdisjoint(list_digests(part))
    ]


def _has_former_name(partition: Partition, former: Partition) -> bool:
    return any(RotationIndex([(0, former.name)]).find_former_names(partition.name))


def _get_log_name(partition: Partition) -> str:
    return basename(strip_rotation(partition.name) or strip_compression(partition.name))
