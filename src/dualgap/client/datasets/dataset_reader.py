"""Reads a dataset's record, which has about 3 kB for each partition, only when it has changed."""

from contextlib import suppress

from dualgap.client.session.connection import Connection
from dualgap.errors import NotFoundError
from dualgap.migrations.dataset_records import decode_dataset
from dualgap.protocol.api import GetDataset, GetDatasetDigest
from dualgap.protocol.records import Dataset
from dualgap.storage.digests import Digest

READ_TIMEOUT = 2.0


async def find_dataset(connection: Connection, name: str) -> Dataset | None:
    with suppress(NotFoundError):
        return await connection.send_read(GetDataset(name))
    return None


class DatasetReader:
    """record is None if the dataset does not exist. connection must know the servers."""

    def __init__(self, connection: Connection, name: str) -> None:
        self.record: Dataset | None = None
        self._connection, self.name = connection, name
        self._digest: Digest | None = None

    async def update_record(self) -> int:
        """Return a reply to CountResponses that precedes the read of record.

        A server sends the record, because a coordinator would delay its version reads to decode
        and encode it. If none does, a coordinator has a newer one, a cached one, or the cause.
        """
        response_count, digest = await self._connection.send_read(GetDatasetDigest(self.name))
        if digest is None:
            self.record, self._digest = None, None
        elif digest != self._digest:
            (content,) = await self._connection.blobs.get_available_blobs([digest], READ_TIMEOUT)
            if content is None:
                self.record, self._digest = await find_dataset(self._connection, self.name), None
            else:
                self.record, self._digest = decode_dataset(content), digest
        return response_count
