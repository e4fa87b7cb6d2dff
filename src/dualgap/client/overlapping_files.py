"""Keeps a job from counting the rows twice that a log shares with a partition of its datasets."""

import logging
from collections.abc import Iterable, Sequence

from dualgap.client.connection import Connection
from dualgap.errors import InvalidInputError
from dualgap.ingest.overlaps import OverlapFinder
from dualgap.protocol.api import MAX_WAIT_SECONDS, GetDataset, HashOldPartitions
from dualgap.protocol.records import Partition

logger = logging.getLogger(__name__)


async def wait_for_row_identities(connection: Connection, datasets: Iterable[str]) -> None:
    """Return when the leader has hashed the rows that earlier releases stored in datasets."""
    request = HashOldPartitions(tuple(datasets))
    if not await connection.send_read(request, MAX_WAIT_SECONDS):
        logger.warning("waiting for the leader, which reads the rows of earlier releases once")
        while not await connection.send_read(request, MAX_WAIT_SECONDS):
            pass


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
