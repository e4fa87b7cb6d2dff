"""The root pointer: a compare-and-swap register in the metadata store, backed by the mark."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Container
from typing import TypeVar

from msgspec.structs import replace

from dualgap.concurrency import gather_results, get_loop_time
from dualgap.consensus.known_record import KnownRecordFile, KnownRecordReader
from dualgap.consensus.mark_revisions import update_mark_revisions
from dualgap.consensus.metadata import MetadataStore
from dualgap.consensus.root_record import (
    INITIAL_RECORD,
    RootPointer,
    RootRecord,
    count_optional_peers,
    select_newest,
)
from dualgap.consensus.witness_client import SplitVoteError, WitnessClient
from dualgap.consensus.witness_selection import WitnessSelector, select_initial_witnesses
from dualgap.errors import ConflictError, UnavailableError
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.blob_messages import ListBlobs
from dualgap.storage.records import decode_record, encode_record
from dualgap.tasks import Batcher

logger = logging.getLogger(__name__)

ROOT_KEY = "root"
RETRY_TIMEOUT = 5.0
RETRY_INTERVAL = 0.05
MARK_WRITE_TIMEOUT = 10.0  # A disk may take as long for a mark as for the root's blob.
# A read does not wait for an earlier one that busy witnesses delay.
READ_OVERLAP_SECONDS = 0.01
Prefetch = Callable[[RootPointer], object]
Result = TypeVar("Result")


def _decode_value(value: bytes | None) -> RootRecord:
    return INITIAL_RECORD if value is None else decode_record(value, RootRecord)


async def read_root_record(metadata: MetadataStore) -> RootRecord:
    return _decode_value(await metadata.read_value(ROOT_KEY))


async def _retry_operation(
    operation: Callable[[], Awaitable[Result]], timeout: float | None = None
) -> tuple[Result, bool]:
    """Return the result of operation, and whether an earlier attempt had an unknown outcome."""
    deadline = get_loop_time() + (timeout or RETRY_TIMEOUT)
    is_retry = False
    while True:
        try:
            return await operation(), is_retry
        except UnavailableError as error:
            if get_loop_time() >= deadline or isinstance(error, SplitVoteError):
                raise
        is_retry = True
        await asyncio.sleep(RETRY_INTERVAL)


class RootRegister:
    """No method returns or acknowledges a pointer before its record is marked (see RootRecord).

    With replica_count = 1 there are no witnesses, and every stored record counts as marked. All
    servers then keep the last commit, and refuse to start with a store that lacks it.
    The first commit of a cluster gives it new_cluster_id, which no other register may have,
    because it also distinguishes this one's ballots. Without witnesses, verify_store must succeed
    once before any record counts as marked.
    """

    def __init__(
        self,
        metadata: MetadataStore,
        blobs: BlobClient,
        new_cluster_id: str,
        known_record_file: KnownRecordFile | None = None,
        read_known_records: KnownRecordReader | None = None,
        verify_store: Callable[[], Awaitable[None]] | None = None,
    ) -> None:
        self.marked_server_ids: list[str] = []  # Without witnesses, those with the last commit.
        self._verify_store = verify_store
        self._known_record_file = known_record_file
        self._read_known_records = read_known_records
        self._new_cluster_id = new_cluster_id
        self._metadata = metadata
        self._blobs = blobs
        self._has_marks = metadata.replica_count > 1
        self._marks = WitnessClient(blobs)
        self._selector = WitnessSelector()
        self._reads = Batcher(self._read_marked_pointer, READ_OVERLAP_SECONDS)
        self._write_lock = asyncio.Lock()
        self._marked_record: RootRecord | None = None  # None while the stored one is unknown.
        self._newest_marked = INITIAL_RECORD
        self._recovery_error = ""  # Of the last recover_pointer, until a record is marked.
        # Once this record is marked, its votes are also promises for one proposal of a successor.
        self._last_proposal: RootRecord | None = None

    @property
    def cluster_id(self) -> str:
        """The committed cluster id, or empty until a marked record with one was seen."""
        return self._newest_marked.cluster_id

    async def read_pointer(self, prefetch: Prefetch = lambda _: None) -> RootPointer:
        """Return the committed pointer. Concurrent calls share a read that starts after them.

        prefetch may receive the likely result, while the witnesses have not confirmed it yet.
        """
        return await self._reads.submit_item(prefetch)

    async def recover_pointer(self) -> RootPointer:
        """Return the committed pointer, after restoring a rolled-back store from the mark.

        In a new replicated cluster this chooses the witnesses, and raises UnavailableError until
        three servers of the server set answer.
        """
        async with self._write_lock:
            try:
                return (await self._recover_record()).pointer
            except UnavailableError as error:
                self._recovery_error = str(error)
                raise

    async def swap_pointer(
        self, expected: RootPointer, new: RootPointer, skipped_ids: Container[str] = ()
    ) -> None:
        """Commit new if the pointer is expected.

        ConflictError means that new was not stored, UnavailableError that the outcome is unknown.
        Without witnesses, the servers in skipped_ids receive no mark.
        """
        async with self._write_lock:
            base = self._marked_record
            if base is None or base.pointer != expected or self._needs_ballot(base):
                base = await self._recover_record()
            while base.pointer == expected:
                record = base.derive_record(new, base.witnesses)
                record = replace(record, cluster_id=base.cluster_id or self._new_cluster_id)
                if await self._commit_record(base, record, skipped_ids):
                    return
                # A rollback or a change of witnesses fails the swap although the pointer is equal.
                base = await self._recover_record()
            if base.pointer != new:
                raise ConflictError(f"the root pointer is {base.pointer}, expected {expected}")

    async def require_quorums(self) -> None:
        """Raise UnavailableError, which names the nodes to start, unless the voters answer."""
        record = await read_root_record(self._metadata)
        if record.witnesses:
            await self._raise_marks(record)

    async def require_all_witnesses(self) -> None:
        """Raise UnavailableError unless every witness votes. A restarted one then catches up."""
        await self._marks.require_all_votes(await read_root_record(self._metadata))

    async def declare_witness_lost(self, node_id: str) -> None:
        """Apply an operator's decision that a witness will not return with its disk."""
        await self._marks.declare_witness_lost(node_id, await read_root_record(self._metadata))

    async def maintain_witnesses(self) -> None:
        """Restore a rolled-back store, and adapt the witnesses to the live servers."""
        if not self._has_marks:
            return
        base = self._marked_record
        if base is None or (await read_root_record(self._metadata)) != base:
            async with self._write_lock:
                latest = self._marked_record
                # Recovery is unnecessary if a concurrent commit explains the difference.
                base = await self._recover_record() if latest is None or latest is base else latest
        if self._marks.highest_ballot > base.ballot:
            # A failed candidate's promise would keep restarted witnesses from voting for base.
            async with self._write_lock:
                if self._marked_record is base:
                    await self._commit_record(
                        base, base.derive_record(base.pointer, base.witnesses)
                    )
            return
        now = get_loop_time()
        witnesses = self._selector.select_witnesses(
            base.witnesses, self._blobs.server_set.servers, now
        )
        if witnesses == base.witnesses and not base.outgoing_witnesses:
            # In an idle cluster, a restarted witness must catch up while its peers still answer.
            with contextlib.suppress(UnavailableError):
                await self._marks.require_all_votes(base)
            return
        # A new witness must read its peers before it votes.
        marks = await self._marks.peek_marks(witness.address for witness in witnesses)
        if len(witnesses) - len(marks) > count_optional_peers(witnesses):
            return
        async with self._write_lock:
            current = await self._recover_record()
            if current.witnesses != base.witnesses:
                return
            if any(mark.is_beyond(current) for mark in marks.values()):
                return  # That server belongs to a discarded history, and will exit.
            # The first record needs majorities of both groups, and the second ends the transition.
            while current.witnesses != witnesses or current.outgoing_witnesses:
                record = current.derive_record(current.pointer, witnesses)
                if not await self._commit_record(current, record):
                    return
                current = record
        logger.info("witnesses_changed node_ids=%s", [witness.node_id for witness in witnesses])

    async def _read_marked_pointer(self, prefetches: list[Prefetch]) -> RootPointer:
        record = await read_root_record(self._metadata)
        if self._has_marks and not record.witnesses and self._recovery_error:
            raise UnavailableError(f"the cluster has no leader: {self._recovery_error}")
        prefetches[0](record.pointer)
        mark = await self._raise_marks(record)
        if mark == record:
            return record.pointer
        while True:
            # Either a commit overtook this read, or the store was rolled back.
            queried, record = record, await read_root_record(self._metadata)
            if record != mark and record.revision <= mark.revision:
                raise UnavailableError(
                    f"the metadata store at sequence={record.pointer.sequence} is behind the "
                    f"high-water mark at sequence={mark.pointer.sequence}"
                )
            # If the witnesses are unchanged, no revision above mark's was marked before this read.
            is_bounded = mark.witnesses == queried.witnesses == record.witnesses
            mark = await self._raise_marks(record)
            if mark == record:
                return record.pointer
            has_marked_parent = mark.previous_pointer != mark.pointer
            if is_bounded and mark.revision > record.revision and has_marked_parent:
                return mark.previous_pointer

    async def _raise_marks(self, record: RootRecord) -> RootRecord:
        if self._has_marks and not record.witnesses:
            raise UnavailableError("no leader has initialized or restored the root pointer yet")
        if not self._has_marks and self._verify_store:
            await self._verify_store()
            self._verify_store = None
        mark = await self._marks.raise_marks(record) if self._has_marks else record
        if mark == record:
            self._newest_marked = select_newest([self._newest_marked, record])
            self._recovery_error = ""
            if self._has_marks and self._known_record_file:
                await self._known_record_file.save_record(record)
        return mark

    async def _swap_record(self, expected: RootRecord, record: RootRecord) -> RootRecord:
        value = None if expected == INITIAL_RECORD else encode_record(expected)
        return _decode_value(
            await self._metadata.swap_value(ROOT_KEY, value, encode_record(record))
        )

    async def _restore_record(self, stored: RootRecord, mark: RootRecord) -> RootRecord:
        await self._marks.verify_rollback(stored, mark)
        return await self._swap_record(stored, mark)

    def _needs_ballot(self, base: RootRecord) -> bool:
        is_promised = base == self._last_proposal and self._marks.highest_ballot == base.ballot
        return self._has_marks and not is_promised

    async def _commit_record(
        self, base: RootRecord, record: RootRecord, skipped_ids: Container[str] = ()
    ) -> bool:
        """Store and mark record. Return False if it certainly was not stored."""
        self._marked_record, ballot = None, base.ballot
        if self._needs_ballot(base):
            (ballot, newest), _ = await _retry_operation(
                lambda: self._marks.prepare_ballot(base, self._new_cluster_id)
            )
            if newest.revision > base.revision:
                await self._restore_record(base, newest)
                return False
        revision = self._marks.get_unanimous_revision(base)
        record = self._last_proposal = replace(record, ballot=ballot, unanimous_revision=revision)
        stored, is_retry = await _retry_operation(lambda: self._swap_record(base, record))
        if stored != record and not is_retry:
            return False
        if stored == record and not self._has_marks:
            node_ids, _ = await _retry_operation(
                lambda: self._marks.broadcast_mark(record, skipped_ids), MARK_WRITE_TIMEOUT
            )
            self.marked_server_ids = node_ids
            revisions = dict.fromkeys(node_ids, record.revision)
            await _retry_operation(lambda: update_mark_revisions(self._metadata, revisions))
        if stored == record:
            stored, _ = await _retry_operation(lambda: self._raise_marks(record))
        if stored != record:
            raise UnavailableError(
                f"the swap to sequence={record.pointer.sequence} has an unknown outcome: "
                f"the root pointer is now {stored.pointer}"
            )
        self._marked_record = record
        return True

    async def _recover_record(self) -> RootRecord:
        """Return a record that is both stored and marked."""
        record = await read_root_record(self._metadata)
        while True:
            try:
                successor = await self._raise_marks(record)
            except SplitVoteError:
                ballot, successor = await self._marks.prepare_ballot(record, self._new_cluster_id)
                if successor.revision == record.revision:
                    successor = self._last_proposal = replace(successor, ballot=ballot)
            except UnavailableError:
                # The store may have been rolled back to before its current witnesses were chosen.
                successor = await self._search_servers(record) if self._has_marks else record
                if successor == record:
                    raise
            if successor == record:
                self._marked_record = record
                return record
            logger.info(
                "root_record_behind_mark stored_revision=%d mark_revision=%d",
                record.revision,
                successor.revision,
            )
            record = await self._restore_record(record, successor)

    async def _search_servers(self, record: RootRecord) -> RootRecord:
        """Return the newest mark that continues record, or a new cluster's first record."""
        servers = {server.address: server for server in self._blobs.server_set.servers}
        chain = await self._marks.read_chain(record)
        marks = chain.marks
        if record.witnesses:
            if (newest := chain.follow_witnesses(record)) == record:
                chain.require_no_later_mark(record)
            return newest
        if self._read_known_records:
            chain.require_known_witnesses(await self._read_known_records(), record)
        if any(mark.witnesses for mark in marks.values()):
            return chain.select_current_record()
        if len(silent := sorted(servers.keys() - marks.keys())) > 1:
            raise UnavailableError(
                f"the cluster may not be new: start the servers at {', '.join(silent)}"
            )
        # An erased store also loses the registrations, so the witnesses may not be known yet.
        listings = await gather_results(
            self._blobs.network.call(address, ListBlobs(), RETRY_TIMEOUT) for address in marks
        )
        if any(listings):
            raise UnavailableError("servers store blobs, but no known server has a high-water mark")
        witnesses = select_initial_witnesses([servers[address] for address in sorted(marks)])
        return record.derive_record(record.pointer, witnesses)
