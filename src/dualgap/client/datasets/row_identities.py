"""Waits for the identities of the rows that earlier releases stored."""

import logging
from collections.abc import Iterable

from dualgap.client.session.connection import Connection
from dualgap.protocol.api import MAX_WAIT_SECONDS, HashOldPartitions

logger = logging.getLogger(__name__)


async def wait_for_row_identities(connection: Connection, datasets: Iterable[str]) -> None:
    """Return when the leader has hashed the rows that earlier releases stored in datasets."""
    request = HashOldPartitions(tuple(datasets))
    if not await connection.send_read(request, MAX_WAIT_SECONDS):
        logger.warning("waiting for the leader, which reads the rows of earlier releases once")
        while not await connection.send_read(request, MAX_WAIT_SECONDS):
            pass
