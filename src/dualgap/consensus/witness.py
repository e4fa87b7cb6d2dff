"""A server's copy of the witness record, which exposes a rollback of the metadata store."""

import asyncio
import contextlib
import logging
from collections.abc import Iterable

from msgspec.structs import replace

from dualgap.consensus.known_record import KnownRecordReader
from dualgap.consensus.metadata import MetadataStore
from dualgap.consensus.root_record import (
    INITIAL_RECORD,
    NO_BALLOT,
    Ballot,
    Generations,
    PeekWitnessRecord,
    RootRecord,
    SkipWitness,
    StoreWitnessRecord,
    Witness,
    WitnessRecordReply,
    count_majority,
    count_optional_peers,
    merge_generations,
    select_newest,
)
from dualgap.consensus.stored_record import read_root_record
from dualgap.consensus.witness_client import PEEK_TIMEOUT, WitnessClient, describe_absent_witness
from dualgap.consensus.witness_record_conflicts import (
    WitnessConflictError,
    require_consistent_witness_records,
    require_stored_parent,
)
from dualgap.consensus.witness_record_file import WitnessRecordFile, WitnessState
from dualgap.errors import ConflictError, DualgapError, MissingBlobError, UnavailableError
from dualgap.runtime.concurrency import run_disk_operation
from dualgap.runtime.tasks import Batcher
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.disk import Disk
from dualgap.transport.calls import Router

logger = logging.getLogger(__name__)

CATCH_UP_RETRY_INTERVAL = 0.1
CATCH_UP_WAIT_TIMEOUT = 1.0
# A disk that fails or stalls delays a peer's catch-up, or a promise without replicas, this long.
OPTIONAL_WRITE_TIMEOUT = PEEK_TIMEOUT / 2


class WitnessService:
    """Runs on every server. One that is no witness only keeps a record of the current epoch.

    A server cannot tell whether its disk is current, so after every start it reads the witness
    records of its peers before it answers StoreWitnessRecord. Silent peers beyond
    count_optional_peers may have the only copies of the newest witness record, so no timeout ends
    that wait: only an operator's decision does.

    A catch-up gives the peers a new generation of this witness. That voids the votes of any other
    process that acts as this witness, until it has caught up in its turn.

    Without replicas no peer can replace a server's data, so there is no catch-up. Each record
    proves which witness record the server has stored, and the server refuses to continue with
    another.
    """

    def __init__(
        self,
        node_id: str,
        incarnation: str,
        disk: Disk,
        router: Router,
        metadata: MetadataStore,
        blobs: BlobClient,
        read_known_records: KnownRecordReader | None = None,
    ) -> None:
        self._read_known_records = read_known_records
        self._node_id = node_id
        self._file = WitnessRecordFile(disk)
        self._metadata = metadata
        self._blobs = blobs
        self._client = WitnessClient(blobs)
        self._state = self._last_write = WitnessState()
        self._unsaved_ballot = NO_BALLOT
        self._is_vote = True
        self._witness_ids = {node_id}
        self._generations: Generations = {}
        self._generation, self._next_generation = NO_BALLOT, (1, incarnation)
        self._newest_requested = self._last_requested = INITIAL_RECORD
        self._peek_count = 0
        self._lost_node_ids: tuple[str, ...] = ()
        self._catch_up_error = "it has not read its peers yet"
        self._loaded = asyncio.Event()
        self._requested = asyncio.Event()
        self._caught_up = asyncio.Event()
        self._writes = Batcher(self._store_changes)
        router.add_handler(StoreWitnessRecord, self._store_witness_record)
        router.add_handler(PeekWitnessRecord, self._peek_witness_record)
        router.add_handler(SkipWitness, self._skip_witness)

    async def run(self) -> None:
        self._state = await run_disk_operation(self._file.load_state)
        self._generations = self._state.generations
        self._loaded.set()
        while True:
            await self._requested.wait()
            try:
                await self._catch_up()
            except UnavailableError as error:
                if str(error) != self._catch_up_error:
                    logger.warning("witness_record_catch_up_delayed error=%r", str(error))
                self._catch_up_error = str(error)
                await asyncio.sleep(CATCH_UP_RETRY_INTERVAL)

    @property
    def has_witness_record(self) -> bool:
        return self._state.witness_record != INITIAL_RECORD

    def get_root_sequence(self) -> int:
        """Return that of the stored witness record. The root before it has been acknowledged."""
        return self._state.witness_record.pointer.sequence

    async def verify_disk(self, address: str) -> bool:
        """Return whether the stored record is unanimous, and has this server as a member.

        Raises ConflictError, which ends the server, if it lacks a witness record that it has
        stored.
        """
        await self._loaded.wait()
        stored = await read_root_record(self._metadata)
        node_ids = [item.node_id for item in stored.members if stored.is_unanimous]
        # Its id was on the absent disk.
        if self._node_id not in node_ids and not self.has_witness_record:
            for predecessor in (item for item in stored.members if item.address == address):
                self._require_current_witness_record(stored, predecessor.node_id, ConflictError)
        self._require_current_witness_record(stored, self._node_id, ConflictError)
        return self._node_id in node_ids

    def _require_current_witness_record(
        self, record: RootRecord, node_id: str, error_type: type[DualgapError]
    ) -> None:
        if record.is_witness_record_outdated(node_id, witness_record := self._state.witness_record):
            other_ids = [item.node_id for item in record.witnesses if item.node_id != node_id]
            raise error_type(
                f"server {node_id} has the only copy of its blobs, "
                f"but its witness record at sequence="
                f"{witness_record.pointer.sequence} does not match the metadata store at sequence="
                f"{record.pointer.sequence}. If its data directory is empty, old or unreadable, "
                "mount that disk or correct --data-directory. If the SQLite file is from another "
                "backup or copy, correct --metadata-endpoints, or stop all nodes and truncate it "
                "to 0 bytes. If the disk or its witness record is lost, run "
                f"`dualgap node declare-lost {node_id}` while a coordinator and the other "
                "servers run. In a stopped local cluster, `dualgap cluster restart --directory DIR "
                f"{' '.join(['coordinator-0', *other_ids])}` starts them"
            )

    async def verify_history(self) -> None:
        """Raise ConflictError, which ends the server, if the cluster lacks a commit of its witness
        record.

        Raises UnavailableError while a rollback may explain that. Otherwise, a server that
        is no witness replaces a record of another epoch, which may be of a discarded history.
        """
        await self._loaded.wait()
        witness_record = self._state.witness_record
        stored = await read_root_record(self._metadata)
        difference = (
            f"server {self._node_id} has the commit with "
            f"sequence={witness_record.pointer.sequence}, which "
            f"the metadata store at sequence={stored.pointer.sequence} lacks"
        )
        restore_remedy = "If a backup without this server was restored, empty its data directory"
        if self._is_member(stored.queried_witnesses):
            if await self._is_witness_record_discarded(witness_record, stored):
                raise ConflictError(
                    f"{difference}, as the other witnesses confirm. If a backup was restored, "
                    "restore or empty this server's data directory too"
                )
        elif witness_record.has_diverged_from(stored) and self._is_member(
            witness_record.list_witnesses_since_fork(stored)
        ):
            raise ConflictError(
                f"{difference}: the store has another history. If this server was restored from a "
                "backup, stop the servers that the backup does not contain, and start all metadata "
                f"nodes with empty directories. {restore_remedy}"
            )
        elif witness_record.is_beyond(stored):
            if stored.witnesses and await self._client.store_witness_records(stored) == stored:
                raise ConflictError(f"{difference}, as its witnesses confirm. {restore_remedy}")
            raise UnavailableError(
                f"{difference}, and no leader has restored it: start a coordinator, or correct "
                "--metadata-endpoints"
            )
        elif stored.cluster_id and stored.witnesses and witness_record.lineage != stored.lineage:
            with contextlib.suppress(UnavailableError):  # The next verification tries again.
                if (
                    acknowledged := await self._client.store_witness_records(stored)
                ).lineage == stored.lineage:
                    await self._writes.submit_item(WitnessState(acknowledged))

    async def _is_witness_record_discarded(
        self, witness_record: RootRecord, stored: RootRecord
    ) -> bool:
        """Stop voting if witness_record conflicts with the peers, and return whether they confirm
        stored.
        """
        try:
            await self._client.verify_rollback(stored, witness_record)
        except WitnessConflictError:
            self._caught_up.clear()
            with contextlib.suppress(UnavailableError):
                return await self._client.store_witness_records(stored) == stored
        return False

    def _is_member(self, witnesses: Iterable[Witness]) -> bool:
        return any(witness.node_id == self._node_id for witness in witnesses)

    def _get_highest_generation(self) -> Ballot:
        return max(self._generations.get(key, NO_BALLOT) for key in self._witness_ids)

    async def _catch_up(self) -> None:
        """Make one attempt. It fails if a peer knows a higher generation of this witness."""
        if (highest := self._get_highest_generation()) > self._next_generation:
            self._next_generation = highest[0] + 1, self._next_generation[1]
        announced = dict.fromkeys(sorted(self._witness_ids), self._next_generation)
        self._merge_generations(announced)
        await self._writes.submit_item(await self._read_peers(PeekWitnessRecord(announced)))
        is_highest = self._get_highest_generation() == self._next_generation
        if is_highest and announced.keys() == self._witness_ids:
            self._generation = self._next_generation
            self._requested.clear()
            self._caught_up.set()
            logger.info(
                "witness_record_caught_up sequence=%d", self._state.witness_record.pointer.sequence
            )

    async def _read_peers(self, request: PeekWitnessRecord) -> WitnessState:
        """Return the newest witness record and promise, following changes of the witnesses."""
        records, promised_ballot = [self._state.witness_record], NO_BALLOT
        queried: list[str] = []
        replies: dict[str, WitnessRecordReply] = {}
        requested_records = self._last_requested, self._newest_requested
        all_replies = [self._create_reply()]
        while True:
            # Stored witness records precede the requested record, which may be a fork of equal
            # revision.
            newest = select_newest([*records, self._newest_requested])
            peers = [witness for witness in newest.witnesses if witness.node_id != self._node_id]
            addresses = [self._client.resolve_address(witness) for witness in peers]
            if addresses == queried:
                witness_record_count = self.has_witness_record + sum(
                    item.witness_record.revision > 0 for item in replies.values()
                )
                is_erased = witness_record_count < count_majority(newest.witnesses)
                if peers and is_erased and (successor := await self._find_successor(newest)):
                    records.append(successor)
                    continue
                return WitnessState(await self._resolve_fork(newest, records), promised_ballot)
            replies = await self._client.call_servers(addresses, request, PEEK_TIMEOUT)
            all_replies += replies.values()
            await self._require_consistent_witness_records(all_replies)
            self._require_stored_parents(all_replies, requested_records)
            for reply in replies.values():
                records.append(reply.witness_record)
                promised_ballot = max(promised_ballot, reply.promised_ballot)
                self._merge_generations(reply.generations)
            queried = addresses
            if select_newest([newest, *records]).witnesses != newest.witnesses:
                continue
            silent = [item for item in zip(peers, addresses, strict=True) if item[1] not in replies]
            # A peer remembers a declaration that this server has forgotten in a restart.
            lost_ids = {key for reply in replies.values() for key in reply.lost_node_ids}
            lost_ids.update(self._lost_node_ids)
            required = [item for item in silent if item[0].node_id not in lost_ids]
            if len(required) > count_optional_peers(newest.witnesses):
                raise UnavailableError(
                    "; ".join(describe_absent_witness(*item) for item in required)
                )
            if required != silent:
                records.append(await read_root_record(self._metadata))

    def _require_stored_parents(
        self, replies: list[WitnessRecordReply], records: Iterable[RootRecord]
    ) -> None:
        """Like require_stored_parent. A conflict discards all requests but the last one."""
        try:
            for record in records:
                require_stored_parent(replies, record)
        except WitnessConflictError:
            self._newest_requested = self._last_requested
            raise

    async def _require_consistent_witness_records(self, replies: list[WitnessRecordReply]) -> None:
        """Like require_consistent_witness_records, but reads the store only if the last request
        conflicts.
        """
        try:
            require_consistent_witness_records(replies, self._last_requested)
        except WitnessConflictError:
            require_consistent_witness_records(replies, await read_root_record(self._metadata))

    async def _find_successor(self, record: RootRecord) -> RootRecord | None:
        """Search all servers for commits after record, whose witnesses mostly have no record.

        They may have been replaced and then erased, so they cannot confirm that record is current.
        """
        chain = await self._client.read_chain(record)
        witness_records = {
            address: witness_record
            for address, witness_record in chain.witness_records.items()
            if witness_record.witnesses
        }
        outgoing = witness_records.keys() & map(
            self._client.resolve_address, record.outgoing_witnesses
        )
        if len(outgoing) >= count_majority(record.outgoing_witnesses):
            return None  # They vote on record too.
        if record.cluster_id and not witness_records:
            try:  # Servers that still have the root have lost only their witness records.
                await self._blobs.get_blob(record.pointer.digest or "", PEEK_TIMEOUT)
            except (MissingBlobError, UnavailableError) as error:
                raise UnavailableError(
                    "no known server has a witness record: start the servers that have data"
                ) from error
        if record.cluster_id and self._read_known_records:
            chain.require_known_witnesses(await self._read_known_records(), record)
        if not any(witness_record.is_beyond(record) for witness_record in witness_records.values()):
            return None
        head = chain.select_current_record()
        return head if head.is_beyond(record) and not head.has_diverged_from(record) else None

    async def _resolve_fork(self, newest: RootRecord, records: list[RootRecord]) -> RootRecord:
        """The store decides between records of one revision that have no ballot."""
        if all(record == newest or record.rank < newest.rank for record in records):
            return newest
        stored = await read_root_record(self._metadata)
        return select_newest([stored, newest] if stored in records else [newest, stored])

    async def _store_changes(self, changes: list[StoreWitnessRecord | WitnessState]) -> None:
        """Apply requests and the results of catch-ups in order, and store the generations."""
        witness_record, promised, is_vote = (
            self._state.witness_record,
            self._state.promised_ballot,
            self._is_vote,
        )
        promised = max(promised, self._unsaved_ballot)
        for change in changes:
            if isinstance(change, WitnessState):
                if change.witness_record.rank >= witness_record.rank:
                    witness_record = select_newest([witness_record, change.witness_record])
                    is_vote = witness_record.ballot >= max(promised, change.promised_ballot)
            elif change.record.rank > witness_record.rank and change.record.ballot >= promised:
                witness_record, is_vote = change.record, True
            promised = max(promised, witness_record.ballot, change.promised_ballot)
        if (state := WitnessState(witness_record, promised, self._generations)) != self._state:
            self._last_write = state
            try:
                await run_disk_operation(self._file.save_state, state)
            except OSError as error:
                raise UnavailableError(
                    f"{self._node_id} cannot store its witness record: {error}"
                ) from error
        self._state, self._is_vote = state, is_vote

    def _merge_generations(self, generations: Generations) -> None:
        self._generations = merge_generations(self._generations, generations)

    async def _store_witness_record(self, request: StoreWitnessRecord) -> WitnessRecordReply:
        await self._loaded.wait()
        if request.record.is_unanimous:
            self._require_current_witness_record(request.record, self._node_id, UnavailableError)
        else:
            await self._wait_for_catch_up(request)
        if request.record.is_unanimous and request.promised_ballot != NO_BALLOT:
            return await self._promise_ballot(request)
        return await self._store_request(request)

    async def _promise_ballot(self, request: StoreWitnessRecord) -> WitnessRecordReply:
        """A witness whose disk fails must still promise, so that a leader can omit its vote."""
        with contextlib.suppress(UnavailableError, TimeoutError):
            async with asyncio.timeout(OPTIONAL_WRITE_TIMEOUT):
                return await self._store_request(request)
        ballots = self._unsaved_ballot, self._last_write.promised_ballot, request.promised_ballot
        self._unsaved_ballot = max(ballots)
        # It may still succeed.
        witness_record = select_newest(
            [self._state.witness_record, self._last_write.witness_record]
        )
        return replace(self._create_reply(), witness_record=witness_record, is_vote=False)

    async def _wait_for_catch_up(self, request: StoreWitnessRecord) -> None:
        self._merge_generations(request.generations)
        witness_id = request.witness_id or self._node_id
        if witness_id not in self._witness_ids or self._get_highest_generation() > self._generation:
            self._witness_ids.add(witness_id)
            self._caught_up.clear()
        if not self._caught_up.is_set():
            self._newest_requested = select_newest([self._newest_requested, request.record])
            self._last_requested = request.record
            self._requested.set()
            try:
                async with asyncio.timeout(CATCH_UP_WAIT_TIMEOUT):
                    await self._caught_up.wait()
            except TimeoutError:
                raise UnavailableError(
                    f"witness {self._node_id} has restarted, and {self._catch_up_error}"
                ) from None

    async def _store_request(self, request: StoreWitnessRecord) -> WitnessRecordReply:
        is_newer = request.record.rank > self._state.witness_record.rank
        if is_newer or request.promised_ballot > self._state.promised_ballot:
            await self._writes.submit_item(request)
        if is_newer:
            self._lost_node_ids = ()
        return self._create_reply()

    async def _peek_witness_record(self, request: PeekWitnessRecord) -> WitnessRecordReply:
        await self._loaded.wait()
        if request.generations:
            self._merge_generations(request.generations)
            # A disk that fails or stalls stores no later vote without the generations either.
            with contextlib.suppress(UnavailableError, TimeoutError):
                async with asyncio.timeout(OPTIONAL_WRITE_TIMEOUT):
                    await self._writes.submit_item(StoreWitnessRecord(INITIAL_RECORD))
        self._peek_count += 1
        return self._create_reply()

    async def _skip_witness(self, request: SkipWitness) -> None:
        logger.warning("witness_declared_lost node=%s", request.node_id)
        self._lost_node_ids = tuple(dict.fromkeys([*self._lost_node_ids, request.node_id]))

    def _create_reply(self) -> WitnessRecordReply:
        return WitnessRecordReply(
            self._node_id,
            self._state.witness_record,
            self._peek_count,
            self._lost_node_ids,
            max(self._state.promised_ballot, self._unsaved_ballot),
            self._is_vote,
            self._generation,
            self._generations,
        )
