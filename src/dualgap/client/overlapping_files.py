"""Keeps a job from counting the rows twice that a log shares with a partition of its datasets."""

from collections.abc import Iterable, Sequence

from dualgap.client.connection import Connection
from dualgap.errors import InvalidInputError
from dualgap.ingest.overlaps import OverlapFinder
from dualgap.protocol.api import GetDataset
from dualgap.protocol.records import Partition


async def refuse_overlapping_files(
    connection: Connection, datasets: Iterable[str], files: Sequence[Partition]
) -> None:
    """Refuse a longer or shorter version of a stored file. A job counts an equal one once."""
    finder = OverlapFinder(connection.blobs)
    for name in datasets:
        dataset = await connection.send_read(GetDataset(name))
        partitions = {name: dataset.partitions, "": files}
        if overlap := await finder.find_overlap(partitions, dataset.specification):
            raise InvalidInputError(
                f"{overlap.format_message()}; import the file into that dataset, delete the "
                "shorter partition if both remain, and train on the dataset alone"
            )
