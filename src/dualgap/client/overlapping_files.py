"""Keeps a job from counting the rows twice that a log shares with a partition of its datasets."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from posixpath import basename

from dualgap.client.connection import Connection
from dualgap.client.rotated_names import RotationIndex, strip_rotation
from dualgap.client.stored_rows import PrefixMatch, RowComparator
from dualgap.errors import InvalidInputError
from dualgap.protocol.api import GetDataset
from dualgap.protocol.duplicates import is_distinctive, list_digests, strip_compression
from dualgap.protocol.records import Partition


async def refuse_overlapping_files(
    connection: Connection, datasets: Iterable[str], files: Sequence[Partition]
) -> None:
    """Refuse a longer or shorter version of a stored file. A job counts an equal one once."""
    comparator = RowComparator(connection.blobs)
    for name in datasets:
        dataset = await connection.send_read(GetDataset(name))
        stored = defaultdict[tuple[str, str], list[Partition]](list)
        for part in _list_unmatched_partitions(dataset.partitions, files):
            stored[_get_log_name(part), part.first_row_digest].append(part)
        for file in _list_unmatched_partitions(files, dataset.partitions):
            log_name = _get_log_name(file)
            for part in (*stored[log_name, file.first_row_digest], *stored[log_name, ""]):
                if not (_has_former_name(file, part) or _has_former_name(part, file)):
                    continue
                shorter, longer = sorted((part, file), key=lambda item: item.summary.row_count)
                may_end_within_line = (
                    shorter.unterminated_byte_count != 0 or shorter.is_compressed_text
                )
                match = await comparator.match_prefix(
                    shorter, longer, dataset.specification, may_end_within_line
                )
                if match != PrefixMatch.NONE:
                    raise InvalidInputError(
                        f"{file.name}: its first {shorter.summary.row_count} rows are also in "
                        f"partition {part.name!r} of dataset {name!r}, and would count twice; "
                        "import the file into that dataset, and train on the dataset alone"
                    )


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
