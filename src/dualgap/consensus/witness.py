"""A server's copy of the high-water mark, which exposes a rollback of the metadata store."""

import asyncio
import logging

from dualgap.concurrency import run_disk_operation
from dualgap.consensus.metadata import MetadataStore
from dualgap.consensus.root_record import (
    INITIAL_RECORD,
    MarkReply,
    PeekMark,
    RaiseMark,
    RootRecord,
    SkipHolder,
    count_optional_peers,
    select_newest,
)
from dualgap.consensus.root_register import read_root_record
from dualgap.consensus.witness_client import WitnessClient, describe_absent_witness
from dualgap.errors import ConflictError, UnavailableError
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.disk import Disk
from dualgap.storage.record_files import read_record_file, write_record_file
from dualgap.tasks import Batcher
from dualgap.transport.calls import Router

logger = logging.getLogger(__name__)

SLOT_NAMES = ("mark-0", "mark-1")
CATCH_UP_RETRY_INTERVAL = 0.1
CATCH_UP_WAIT_TIMEOUT = 1.0


class MarkFile:
    """Overwrites two files alternately: a torn write keeps the previous mark, and a write needs
    one fdatasync and no free space. Methods block."""

    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        self._next_slot_index = 0

    def load_mark(self) -> RootRecord:
        mark = INITIAL_RECORD
        for index, name in enumerate(SLOT_NAMES):
            record = read_record_file(self._disk, name, RootRecord)
            if record is not None and record.revision > mark.revision:
                mark, self._next_slot_index = record, 1 - index
        return mark

    def save_mark(self, mark: RootRecord) -> None:
        write_record_file(self._disk, SLOT_NAMES[self._next_slot_index], mark)
        self._next_slot_index = 1 - self._next_slot_index


class WitnessService:
    """Runs on every server, and is idle until a RaiseMark request names it as a witness.

    A server cannot tell whether its disk is current, so after every start it reads the marks of
    its peers before it answers RaiseMark. Silent peers beyond count_optional_peers may have the
    only copies of the newest mark, so no timeout ends that wait: only an operator's decision does.
    """

    def __init__(
        self, node_id: str, disk: Disk, router: Router, metadata: MetadataStore, blobs: BlobClient
    ) -> None:
        self._node_id = node_id
        self._file = MarkFile(disk)
        self._metadata = metadata
        self._client = WitnessClient(blobs)
        self._mark = INITIAL_RECORD
        self._newest_requested = INITIAL_RECORD
        self._peek_count = 0
        self._lost_node_ids: tuple[str, ...] = ()
        self._catch_up_error = "it has not read its peers yet"
        self._loaded = asyncio.Event()
        self._requested = asyncio.Event()
        self._caught_up = asyncio.Event()
        self._writes = Batcher(self._store_newest)
        router.add_handler(RaiseMark, self._raise_mark)
        router.add_handler(PeekMark, self._peek_mark)
        router.add_handler(SkipHolder, self._skip_witness)

    async def run(self) -> None:
        self._mark = await run_disk_operation(self._file.load_mark)
        self._loaded.set()
        await self._requested.wait()
        while not self._caught_up.is_set():
            try:
                await self._writes.submit_item(await self._read_peers())
                self._caught_up.set()
            except UnavailableError as error:
                if str(error) != self._catch_up_error:
                    logger.warning("mark_catch_up_delayed error=%r", str(error))
                self._catch_up_error = str(error)
                await asyncio.sleep(CATCH_UP_RETRY_INTERVAL)
        logger.info("mark_caught_up sequence=%d", self._mark.pointer.sequence)
        await asyncio.Future()

    @property
    def has_mark(self) -> bool:
        return self._mark != INITIAL_RECORD

    async def verify_history(self) -> None:
        """Raise ConflictError, which ends the server, if the cluster lacks a commit of its mark.

        Raises UnavailableError while a rollback of etcd may explain that.
        """
        await self._loaded.wait()
        mark = self._mark
        stored = await read_root_record(self._metadata)
        difference = (
            f"server {self._node_id} has the commit with sequence={mark.pointer.sequence}, which "
            f"the metadata store at sequence={stored.pointer.sequence} lacks"
        )
        restore_remedy = "If a backup without this server was restored, empty its data directory"
        if self._metadata.replica_count == 1:
            if mark != stored and mark.revision >= stored.revision:
                raise ConflictError(
                    f"{difference}: use the current SQLite file, together with its -wal file. "
                    f"{restore_remedy}. To accept the loss of the later commits, delete "
                    "marks/mark-0 and marks/mark-1 in it"
                )
        elif mark.is_beyond(stored) and all(
            witness.node_id != self._node_id for witness in stored.all_witnesses
        ):
            if stored.witnesses and await self._client.raise_marks(stored) == stored:
                raise ConflictError(f"{difference}, as its witnesses confirm. {restore_remedy}")
            raise UnavailableError(f"{difference}, and no leader has restored it")

    async def _read_peers(self) -> RootRecord:
        """Return the newest mark, following changes of the witnesses to the current ones."""
        records = [self._mark]
        queried: list[str] = []
        while True:
            # Stored marks precede the requested record, which may be a fork of equal revision.
            newest = select_newest([*records, self._newest_requested])
            peers = [witness for witness in newest.witnesses if witness.node_id != self._node_id]
            addresses = [self._client.resolve_address(witness) for witness in peers]
            if addresses == queried:
                return await self._resolve_fork(newest, records)
            marks = await self._client.peek_marks(addresses)
            records += marks.values()
            queried = addresses
            if select_newest([newest, *records]).witnesses != newest.witnesses:
                continue
            silent = [item for item in zip(peers, addresses, strict=True) if item[1] not in marks]
            awaited = [item for item in silent if item[0].node_id not in self._lost_node_ids]
            if len(awaited) > count_optional_peers(newest.witnesses):
                raise UnavailableError(
                    "; ".join(describe_absent_witness(*item) for item in awaited)
                )
            if awaited != silent:
                records.append(await read_root_record(self._metadata))

    async def _resolve_fork(self, newest: RootRecord, records: list[RootRecord]) -> RootRecord:
        """After a rollback, peers can have different records of one revision: the store decides."""
        if all(record == newest or record.revision < newest.revision for record in records):
            return newest
        stored = await read_root_record(self._metadata)
        return select_newest([stored, newest] if stored in records else [newest, stored])

    async def _store_newest(self, records: list[RootRecord]) -> None:
        newest = select_newest(records)
        if newest.revision > self._mark.revision:
            try:
                await run_disk_operation(self._file.save_mark, newest)
            except OSError as error:
                raise UnavailableError(f"{self._node_id} cannot store its mark: {error}") from error
            self._mark = newest

    async def _raise_mark(self, request: RaiseMark) -> MarkReply:
        if not self._caught_up.is_set():
            self._newest_requested = select_newest([self._newest_requested, request.record])
            self._requested.set()
            try:
                async with asyncio.timeout(CATCH_UP_WAIT_TIMEOUT):
                    await self._caught_up.wait()
            except TimeoutError:
                raise UnavailableError(
                    f"witness {self._node_id} has restarted, and {self._catch_up_error}"
                ) from None
        if request.record.revision > self._mark.revision:
            await self._writes.submit_item(request.record)
            self._lost_node_ids = ()
        return self._create_reply()

    async def _peek_mark(self, request: PeekMark) -> MarkReply:
        await self._loaded.wait()
        self._peek_count += 1
        return self._create_reply()

    async def _skip_witness(self, request: SkipHolder) -> None:
        logger.warning("witness_declared_lost node=%s", request.node_id)
        self._lost_node_ids = tuple(dict.fromkeys([*self._lost_node_ids, request.node_id]))

    def _create_reply(self) -> MarkReply:
        return MarkReply(self._node_id, self._mark, self._peek_count, self._lost_node_ids)
