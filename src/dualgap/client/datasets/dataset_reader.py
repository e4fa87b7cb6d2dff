"""Reads a dataset's record, which has about 3 kB for each partition, only when it has changed."""

from contextlib import suppress

from dualgap.client.session.connection import Connection
from dualgap.errors import NotFoundError
from dualgap.migrations.dataset_records import decode_dataset
from dualgap.protocol.api import GetDataset, GetDatasetDigest
from dualgap.protocol.records import Dataset
from dualgap.storage.digests import Digest
from dualgap.storage.placement import GetServerSet

READ_TIMEOUT = 2.0


async def find_dataset(connection: Connection, name: str) -> Dataset | None:
    with suppress(NotFoundError):
        return await connection.send_read(GetDataset(name))
    return None


class DatasetReader:
    def __init__(self, connection: Connection, name: str) -> None:
        self.name = name
        self._connection = connection
        self._digest: Digest | None = None
        self._record: Dataset | None = None
        self._record_digest: Digest | None = None

    async def update_digest(self) -> int:
        """Return a reply to CountResponses. read_record returns no earlier state afterwards."""
        response_count, self._digest = await self._connection.send_read(GetDatasetDigest(self.name))
        return response_count

    async def read_record(self) -> Dataset | None:
        """Return None if the dataset does not exist.

        A server sends the record, because a coordinator would delay its version reads to decode
        and encode it. If none does, a coordinator has a newer one, a cached one, or the cause.
        """
        blobs, digest = self._connection.blobs, self._digest
        if digest is None:
            return None
        if digest != self._record_digest:
            if not blobs.server_set.servers:
                blobs.server_set = await self._connection.send_read(GetServerSet())
            (content,) = await blobs.get_available_blobs([digest], READ_TIMEOUT)
            if content is None:
                return await find_dataset(self._connection, self.name)
            self._record, self._record_digest = decode_dataset(content), digest
        return self._record
