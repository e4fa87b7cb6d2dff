"""A coordinator's durable copy of an acknowledged record of the current epoch.

If etcd is empty, or most of its witnesses are, the servers that happen to run first cannot tell
whether others have the current history. The recovery then waits for the witnesses that any running
coordinator knows. A known record decides nothing else, because backups do not contain it.
"""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Hashable, Iterable

from dualgap.consensus.root_record import RootRecord
from dualgap.consensus.witness_record_file import WitnessRecordFile, WitnessState
from dualgap.errors import UnavailableError
from dualgap.runtime.concurrency import gather_results, run_disk_operation
from dualgap.runtime.tasks import Batcher, TaskCache
from dualgap.storage.disk import Disk
from dualgap.transport.calls import Network, Request

logger = logging.getLogger(__name__)

QUERY_TIMEOUT = 1.0
SAVE_TIMEOUT = 1.0
# By the address of the coordinator.
KnownRecords = dict[str, RootRecord]
KnownRecordReader = Callable[[], Awaitable[KnownRecords]]


class GetKnownRecord(Request[RootRecord], frozen=True):
    """Return the coordinator's known record, or INITIAL_RECORD."""


async def query_known_records(network: Network, addresses: Iterable[str]) -> KnownRecords:
    """Return the records of the coordinators at addresses that answer and know a cluster."""
    records = {}

    async def query_coordinator(address: str) -> None:
        with contextlib.suppress(UnavailableError):
            records[address] = await network.call(address, GetKnownRecord(), QUERY_TIMEOUT)

    await gather_results(map(query_coordinator, addresses))
    return {address: record for address, record in records.items() if record.cluster_id}


def _get_record_key(record: RootRecord) -> Hashable:
    return record.cluster_id, record.witnesses


class KnownRecordFile:
    """Is written once per epoch. A coordinator whose disk fails continues without it."""

    def __init__(self, disk: Disk) -> None:
        self._file = WitnessRecordFile(disk)
        self._record: RootRecord | None = None
        self._load_lock = asyncio.Lock()
        self._writes = Batcher(self._write_record)
        self._saves = TaskCache[Hashable, None](1)

    async def read_record(self) -> RootRecord:
        async with self._load_lock:
            if self._record is None:
                self._record = (await run_disk_operation(self._file.load_state)).witness_record
        return self._record

    async def save_record(self, record: RootRecord) -> None:
        """Store an acknowledged record, unless the file has one with its cluster and witnesses."""
        if record.cluster_id and not record.outgoing_witnesses:
            await self._saves.get_result(_get_record_key(record), lambda: self._await_write(record))

    async def _await_write(self, record: RootRecord) -> None:
        """The write continues after SAVE_TIMEOUT."""
        try:
            async with asyncio.timeout(SAVE_TIMEOUT):
                await self._writes.submit_item(record)
        except TimeoutError:
            logger.warning("known_record_delayed timeout=%g", SAVE_TIMEOUT)

    async def _write_record(self, records: list[RootRecord]) -> None:
        if _get_record_key(await self.read_record()) == _get_record_key(records[-1]):
            return
        try:
            await run_disk_operation(self._file.save_state, WitnessState(records[-1]))
        except OSError as error:
            logger.warning("known_record_not_saved error=%s", error)
        self._record = records[-1]
