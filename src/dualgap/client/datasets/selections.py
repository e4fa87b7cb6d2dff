"""Warns if some partitions lack a column by which a job selects its rows."""

import logging
from contextlib import suppress

from dualgap.client.session.connection import Connection
from dualgap.errors import InvalidInputError
from dualgap.protocol.api import GetDataset
from dualgap.protocol.records import JobOptions

logger = logging.getLogger(__name__)


async def warn_of_absent_columns(connection: Connection, options: JobOptions) -> None:
    if not options.has_selection:
        return
    for name in filter(None, (*options.datasets, options.validation_dataset)):
        with suppress(InvalidInputError):
            dataset = await connection.send_read(GetDataset(name))
            columns = options.label_column, *options.where
            if message := dataset.describe_absent_columns(name, columns):
                logger.warning("%s", message)
