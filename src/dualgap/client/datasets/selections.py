"""Waits until the cluster has selected the rows of a job."""

import logging
from contextlib import suppress

from dualgap.client.session.connection import Connection
from dualgap.errors import InvalidInputError
from dualgap.protocol.api import MAX_WAIT_SECONDS, GetDataset, SelectRows
from dualgap.protocol.records import JobOptions

logger = logging.getLogger(__name__)


async def wait_for_selection(connection: Connection, options: JobOptions) -> None:
    """A submission would do the same, but could exceed retry_timeout. It also reports errors."""
    if not options.has_selection:
        return
    for name in filter(None, (*options.datasets, options.validation_dataset)):
        with suppress(InvalidInputError):
            dataset = await connection.send_read(GetDataset(name))
            columns = options.label_column, *options.where
            if message := dataset.describe_absent_columns(name, columns):
                logger.warning("%s", message)
    request = SelectRows(options)
    while not await connection.send_read(request, MAX_WAIT_SECONDS):
        pass
