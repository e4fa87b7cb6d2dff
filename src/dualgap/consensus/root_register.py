"""The root pointer: a compare-and-swap register in the metadata store, backed by the witness
record.
"""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Collection
from typing import TypeVar

from msgspec.structs import replace

from dualgap.consensus.known_record import KnownRecordFile, KnownRecordReader
from dualgap.consensus.metadata import MetadataStore
from dualgap.consensus.root_record import (
    INITIAL_RECORD,
    RootPointer,
    RootRecord,
    Witness,
    count_optional_peers,
    select_newest,
)
from dualgap.consensus.stored_record import (
    read_recent_root_record,
    read_root_record,
    swap_root_record,
)
from dualgap.consensus.unanimous_witnesses import (
    adapt_witnesses,
    derive_witness_change,
    list_candidates,
    remove_lost_servers,
)
from dualgap.consensus.witness_client import MissingVoteError, SplitVoteError, WitnessClient
from dualgap.consensus.witness_selection import WitnessSelector, select_initial_witnesses
from dualgap.errors import ConflictError, NotFoundError, UnavailableError
from dualgap.runtime.concurrency import gather_results, get_loop_time
from dualgap.runtime.retries import create_interval_policy, retry_operation
from dualgap.runtime.tasks import Batcher, TaskSet
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.blob_messages import ListBlobs
from dualgap.storage.placement import ServerInfo, ServerSet

logger = logging.getLogger(__name__)

RETRY_TIMEOUT = 5.0
RETRY_INTERVAL = 0.05
# A disk may take as long for a witness record as for the root's blob.
WITNESS_RECORD_WRITE_TIMEOUT = 10.0
# A new witness that fails to catch up blocks commits for up to RAISE_TIMEOUT in each attempt.
WITNESS_CHANGE_RETRY_INTERVAL = 5.0
# A read does not wait for an earlier one that busy witnesses delay.
READ_OVERLAP_SECONDS = 0.01
# A read queries the witnesses of the last read's record at once, if that was stored this recently.
MAX_REUSED_RECORD_SECONDS = 1.0
Prefetch = Callable[[RootPointer], object]
Result = TypeVar("Result")


async def _retry_step(
    operation: Callable[[], Awaitable[Result]], timeout: float | None = None
) -> tuple[Result, bool]:
    """Return the result of operation, and whether an earlier attempt had an unknown outcome."""
    is_retry = False

    def is_transient(error: UnavailableError) -> bool:
        nonlocal is_retry
        is_retry = True
        return not isinstance(error, SplitVoteError | MissingVoteError)

    policy = create_interval_policy(RETRY_INTERVAL, timeout or RETRY_TIMEOUT, is_transient)
    result = await retry_operation(operation, UnavailableError, policy)
    return result, is_retry


class RootRegister:
    """No method returns or confirms a pointer before its record is acknowledged (see RootRecord).

    The first commit of a cluster gives it new_cluster_id, which no other register may have,
    because it also distinguishes this one's ballots.
    """

    def __init__(
        self,
        metadata: MetadataStore,
        blobs: BlobClient,
        new_cluster_id: str,
        known_record_file: KnownRecordFile | None = None,
        read_known_records: KnownRecordReader | None = None,
    ) -> None:
        self._known_record_file = known_record_file
        self._read_known_records = read_known_records
        self._new_cluster_id = new_cluster_id
        self._metadata = metadata
        self._blobs = blobs
        self._lost_ids: set[str] = set()  # Declarations that wait, until a record is acknowledged.
        self._undrained_ids: set[str] = set()  # The servers of the newest root, committed or not.
        self._witness_records = WitnessClient(blobs)
        self._selector = WitnessSelector()
        self._next_change_time = float("-inf")
        self._reads = Batcher(self._read_acknowledged_pointer, READ_OVERLAP_SECONDS)
        self._write_lock = asyncio.Lock()
        self._acknowledged_record: RootRecord | None = None  # None while the stored one is unknown.
        self._newest_acknowledged = INITIAL_RECORD
        self._recovery_error = ""  # Of the last recover_pointer, until a record is acknowledged.
        # Once this record is acknowledged, its votes are also promises for one proposal of a
        # successor.
        self._last_proposal: RootRecord | None = None
        self._record_without_votes: RootRecord | None = None
        # The record of the last read, and the time at which that began.
        self._last_read = INITIAL_RECORD, float("-inf")

    @property
    def cluster_id(self) -> str:
        """The committed cluster id, or empty until an acknowledged record with one was seen."""
        return self._newest_acknowledged.cluster_id

    async def read_pointer(self, prefetch: Prefetch = lambda _: None) -> RootPointer:
        """Return the committed pointer. Concurrent calls share a read that starts after them.

        prefetch may receive the likely result, while the witnesses have not confirmed it yet.
        """
        return await self._reads.submit_item(prefetch)

    async def recover_pointer(
        self, migrate_store: Callable[[], Awaitable[None]] | None = None
    ) -> RootPointer:
        """Return the committed pointer, after restoring a rolled-back store from the witness
        record.

        In a new cluster this chooses the witnesses, and raises UnavailableError until enough
        servers of the server set answer.
        """
        async with self._write_lock:
            try:
                if migrate_store:
                    await migrate_store()
                return (await self._recover_record()).pointer
            except UnavailableError as error:
                self._recovery_error = str(error)
                raise

    async def swap_pointer(
        self, expected: RootPointer, new: RootPointer, root: bytes = b""
    ) -> None:
        """Commit new if the pointer is expected.

        ConflictError means that new was not stored, UnavailableError that the outcome is unknown.
        root is the content that new refers to.
        """
        async with self._write_lock:
            base = self._acknowledged_record
            if base is None or base.pointer != expected or self._needs_ballot(base):
                base = await self._recover_record()
            while base.pointer == expected:
                record = base.derive_record(new, base.witnesses)
                record = replace(record, cluster_id=base.cluster_id or self._new_cluster_id)
                if await self._commit_record(base, record, root):
                    return
                # A rollback or a change of witnesses fails the swap although the pointer is equal.
                base = await self._recover_record()
            if base.pointer != new:
                raise ConflictError(f"the root pointer is {base.pointer}, expected {expected}")

    async def require_quorums(self) -> None:
        """Raise UnavailableError, which names the nodes to start, unless the voters answer."""
        record = await read_root_record(self._metadata)
        if record.witnesses:
            await self._store_witness_records(record)

    async def require_all_witnesses(self) -> None:
        """Raise UnavailableError unless every witness votes. A restarted one then catches up."""
        await self._witness_records.require_all_votes(await read_root_record(self._metadata))

    async def declare_server_lost(self, node_id: str) -> None:
        """Apply an operator's decision that a server will not return with its disk."""
        stored = await read_root_record(self._metadata)
        if not stored.is_unanimous:
            return await self._witness_records.declare_witness_lost(node_id, stored)
        servers = {member.node_id: member.address for member in stored.members}
        servers |= {server.node_id: server.address for server in self._blobs.server_set.servers}
        if node_id not in servers and node_id not in stored.lost_node_ids:
            raise NotFoundError(f"node {node_id!r} is not a server")
        chain = await self._witness_records.read_chain(stored)
        running_ids = {key for key, address in servers.items() if address in chain.witness_records}
        if node_id in running_ids:
            raise ConflictError(f"node {node_id!r} is not lost: it answers at {servers[node_id]}")
        lost_ids = self._lost_ids = {node_id, *self._lost_ids} - running_ids
        stored = await read_root_record(self._metadata)  # A leader may have committed meanwhile.
        base = chain.follow_witnesses(stored)
        chain.require_no_later_witness_record(base)
        record = remove_lost_servers(base, lost_ids, running_ids)
        if await swap_root_record(self._metadata, stored, record) != record:
            raise UnavailableError(f"a commit preceded the declaration of {node_id!r}; retry")
        self._lost_ids = set()

    def record_drains(self, server_set: ServerSet) -> None:
        """server_set has the drains of the root that is about to be committed."""
        self._undrained_ids = {item.node_id for item in server_set.servers if not item.is_draining}

    async def add_members(self, node_ids: Collection[str], server_set: ServerSet) -> list[str]:
        """Without replicas, make later starts require the disks of the servers in node_ids.

        Returns those for which that has failed, on whose blobs no commit may rely.
        """

        def list_missing_ids() -> list[str]:
            record, servers = self._newest_acknowledged, server_set.list_remaining_servers()
            new_ids = {item.node_id for item in servers} - {item.node_id for item in record.members}
            return sorted(new_ids.intersection(node_ids)) if record.is_unanimous else []

        if list_missing_ids():
            with contextlib.suppress(UnavailableError):
                await self._adapt_unanimous_witnesses(self._newest_acknowledged, server_set)
        return list_missing_ids()

    async def maintain_witnesses(self) -> None:
        """Restore a rolled-back store, and adapt the witnesses to the live servers."""
        base = self._acknowledged_record
        if base is None or (await read_root_record(self._metadata)) != base:
            async with self._write_lock:
                latest = self._acknowledged_record
                # Recovery is unnecessary if a concurrent commit explains the difference.
                base = await self._recover_record() if latest is None or latest is base else latest
        if self._witness_records.highest_ballot > base.ballot:
            # A failed candidate's promise would keep restarted witnesses from voting for base.
            async with self._write_lock:
                if self._acknowledged_record is base:
                    await self._commit_record(
                        base, base.derive_record(base.pointer, base.witnesses)
                    )
            return
        if base.is_unanimous:
            return await self._adapt_unanimous_witnesses(base, self._blobs.server_set)
        now = get_loop_time()
        witnesses = self._selector.select_witnesses(
            base.witnesses, self._blobs.server_set.servers, now
        )
        if witnesses == base.witnesses and not base.outgoing_witnesses:
            # In an idle cluster, a restarted witness must catch up while its peers still answer.
            with contextlib.suppress(UnavailableError):
                await self._witness_records.require_all_votes(base)
            return
        if now < self._next_change_time:
            return
        # A new witness must read its peers before it votes.
        witness_records = await self._witness_records.peek_witness_records(
            witness.address for witness in witnesses
        )
        if len(witnesses) - len(witness_records) > count_optional_peers(witnesses):
            return
        async with self._write_lock:
            current = await self._recover_record()
            if current.witnesses != base.witnesses:
                return
            if any(
                witness_record.is_beyond(current) for witness_record in witness_records.values()
            ):
                return  # That server belongs to a discarded history, and will exit.
            # The first record needs majorities of both groups, and the second ends the transition.
            while current.witnesses != witnesses or current.outgoing_witnesses:
                record = current.derive_record(current.pointer, witnesses)
                # A moved or replaced server also votes on current, so it waits for the swap.
                voting = set(map(self._witness_records.resolve_address, current.witnesses))
                incoming = [
                    item for item in witnesses if item.address in witness_records.keys() - voting
                ]
                if not await self._commit_record(current, record, incoming=incoming):
                    return
                assert self._acknowledged_record is not None
                current = self._acknowledged_record  # Unlike record, it has the stored ballot.
        logger.info("witnesses_changed node_ids=%s", [witness.node_id for witness in witnesses])

    async def _adapt_unanimous_witnesses(self, base: RootRecord, server_set: ServerSet) -> None:
        witness_records = await self._witness_records.copy_witness_record(
            base, list_candidates(base, server_set)
        )
        async with self._write_lock:
            current = self._acknowledged_record or await self._recover_record()
            if current.witnesses != base.witnesses:
                return
            # server_set may precede a commit that ends a drain, and relies on that server.
            drained_ids = {item.node_id for item in server_set.servers if item.is_draining}
            server_set = server_set.apply_drains(drained_ids - self._undrained_ids)
            if record := adapt_witnesses(current, server_set, witness_records):
                if await self._commit_record(current, record):
                    node_ids = [witness.node_id for witness in record.witnesses]
                    logger.info("witnesses_changed node_ids=%s", node_ids)
            elif current == base and base.pointer != base.previous_pointer:
                # Only a successor proves that the witnesses have stored the last commit.
                await self._commit_record(base, base.derive_record(base.pointer, base.witnesses))

    async def _read_acknowledged_pointer(self, prefetches: list[Prefetch]) -> RootPointer:
        """The witnesses decide, so their query may overlap that of the store if both agree.

        To them, a query for a superseded record is a delayed message of the last read.
        """
        (expected, last_time), start_time = self._last_read, get_loop_time()
        with TaskSet() as tasks:
            query = None
            if start_time < last_time + MAX_REUSED_RECORD_SECONDS and not expected.is_unanimous:
                query = tasks.start_task(self._store_witness_records(expected))
            record = await read_recent_root_record(self._metadata)
            self._last_read = record, start_time
            return await self._confirm_record(
                record, prefetches[0], query if record == expected else None
            )

    async def _confirm_record(
        self, record: RootRecord, prefetch: Prefetch, query: Awaitable[RootRecord] | None
    ) -> RootPointer:
        """query, if any, is _store_witness_records(record), and began during this read."""
        if not record.witnesses and self._recovery_error:
            raise UnavailableError(f"the cluster has no leader: {self._recovery_error}")
        prefetch(record.pointer)
        if record == self._record_without_votes and (pointer := await self._read_parent(record)):
            return pointer  # A stalled disk does not delay every read.
        try:
            witness_record = await (query or self._store_witness_records(record))
        except UnavailableError as error:
            has_vote = isinstance(error, MissingVoteError)
            if has_vote or not (pointer := await self._read_parent(record)):
                raise
            return pointer
        if witness_record == record:
            return record.pointer
        while True:
            # A commit overtook this read, record was stale, or the store was rolled back.
            queried, record = record, await read_root_record(self._metadata)
            if record != witness_record and record.revision <= witness_record.revision:
                raise UnavailableError(
                    f"the metadata store at sequence={record.pointer.sequence} is behind the "
                    f"witness record at sequence={witness_record.pointer.sequence}"
                )
            # If the witnesses are unchanged, no revision above witness_record's was acknowledged
            # before this read.
            is_bounded = witness_record.witnesses == queried.witnesses == record.witnesses
            witness_record = await self._store_witness_records(record)
            if witness_record == record:
                return record.pointer
            has_acknowledged_parent = witness_record.previous_pointer != witness_record.pointer
            if is_bounded and witness_record.revision > record.revision and has_acknowledged_parent:
                return witness_record.previous_pointer

    async def _read_parent(self, record: RootRecord) -> RootPointer | None:
        """Return the committed pointer if no witness has voted for record, as on failed disks."""
        parent = await self._witness_records.read_unanimous_parent(record)
        self._record_without_votes = record if parent else None
        if parent is None:
            return None
        self._newest_acknowledged = select_newest([self._newest_acknowledged, parent])
        return parent.pointer

    async def _store_witness_records(self, record: RootRecord) -> RootRecord:
        if not record.witnesses:
            raise UnavailableError("no leader has initialized or restored the root pointer yet")
        witness_record = await self._witness_records.store_witness_records(record)
        if witness_record == record:
            self._newest_acknowledged = select_newest([self._newest_acknowledged, record])
            self._recovery_error, self._lost_ids = "", set()
            if self._known_record_file:
                await self._known_record_file.save_record(record)
        return witness_record

    async def _restore_record(self, stored: RootRecord, witness_record: RootRecord) -> RootRecord:
        await self._witness_records.verify_rollback(stored, witness_record)
        return await swap_root_record(self._metadata, stored, witness_record)

    def _needs_ballot(self, base: RootRecord) -> bool:
        return base != self._last_proposal or self._witness_records.highest_ballot != base.ballot

    async def _commit_record(
        self,
        base: RootRecord,
        record: RootRecord,
        root: bytes = b"",
        incoming: Collection[Witness] = (),
    ) -> bool:
        """Store record, and have a quorum acknowledge it.

        Return False if it certainly was not stored. The incoming witnesses receive record first,
        so that base stays in force if one cannot catch up. Their votes are then the same as after
        a rollback of the swap, and the next proposal needs a new ballot.
        """
        self._acknowledged_record, ballot = None, base.ballot
        if self._needs_ballot(base):
            (ballot, newest), _ = await _retry_step(
                lambda: self._witness_records.prepare_ballot(base, self._new_cluster_id)
            )
            if newest.revision > base.revision:
                await self._restore_record(base, newest)
                return False
        revision = self._witness_records.get_unanimous_revision(base)
        record = self._last_proposal = replace(record, ballot=ballot, unanimous_revision=revision)
        try:
            await self._witness_records.require_catch_up(record, incoming)
        except UnavailableError as error:
            logger.warning("witness_change_delayed error=%r", str(error))
            self._next_change_time = get_loop_time() + WITNESS_CHANGE_RETRY_INTERVAL
            return False
        stored, is_retry = await _retry_step(
            lambda: swap_root_record(self._metadata, base, record, root)
        )
        if stored != record and not is_retry:
            return False
        if stored == record:
            timeout = WITNESS_RECORD_WRITE_TIMEOUT if record.is_unanimous else RETRY_TIMEOUT
            try:
                stored, _ = await _retry_step(lambda: self._store_witness_records(record), timeout)
            except MissingVoteError as error:
                if not self._needs_ballot(record) and await self._omit_witnesses(record, error):
                    return True
                raise
        if stored != record:
            raise UnavailableError(
                f"the swap to sequence={record.pointer.sequence} has an unknown outcome: "
                f"the root pointer is now {stored.pointer}"
            )
        self._acknowledged_record = record
        return True

    async def _omit_witnesses(self, record: RootRecord, error: MissingVoteError) -> bool:
        """Commit a successor of record, a proposal of this register, with only its voters."""
        logger.warning("witnesses_omitted error=%r", str(error))
        witness_records = {voter.node_id: record for voter in error.voters}
        return await self._commit_record(
            record, derive_witness_change(record, error.voters, witness_records)
        )

    async def _recover_record(self) -> RootRecord:
        """Return a record that is both stored and acknowledged."""
        record = await read_root_record(self._metadata)
        while True:
            try:
                successor = await self._store_witness_records(record)
            except SplitVoteError:
                successor = await self._repeat_proposal(record)
            except MissingVoteError as error:
                if self._needs_ballot(record):
                    successor = await self._repeat_proposal(record)
                else:
                    await self._omit_witnesses(record, error)
                    record = await read_root_record(self._metadata)
                    continue
            except UnavailableError:
                # The store may have been rolled back to before its current witnesses were chosen.
                successor = await self._search_servers(record)
                if successor == record:
                    raise
            if successor == record:
                self._acknowledged_record = record
                return record
            logger.info(
                "root_record_behind_witness_record stored_revision=%d witness_record_revision=%d",
                record.revision,
                successor.revision,
            )
            record = await self._restore_record(record, successor)

    async def _repeat_proposal(self, record: RootRecord) -> RootRecord:
        """Return the newest vote for record's revision with a new ballot, or a later record."""
        ballot, successor = await self._witness_records.prepare_ballot(record, self._new_cluster_id)
        if successor.revision == record.revision:
            successor = self._last_proposal = replace(successor, ballot=ballot)
        return successor

    async def _search_servers(self, record: RootRecord) -> RootRecord:
        """Return the newest witness record that continues record, or a new cluster's first
        record.
        """
        servers = {server.address: server for server in self._blobs.server_set.servers}
        chain = await self._witness_records.read_chain(record)
        witness_records = chain.witness_records
        if record.witnesses:
            if (newest := chain.follow_witnesses(record)) == record:
                chain.require_no_later_witness_record(record)
            return newest
        if record.is_unanimous:  # All witnesses were declared lost.
            if any(
                witness_record.is_unanimous and witness_record.rank > record.rank
                for witness_record in witness_records.values()
            ):
                return chain.select_current_record()
            return self._choose_witnesses(record, [servers[key] for key in sorted(witness_records)])
        if record.revision:
            raise UnavailableError("no leader has migrated the store of an earlier release yet")
        if self._read_known_records:
            chain.require_known_witnesses(await self._read_known_records(), record)
        if any(witness_record.witnesses for witness_record in witness_records.values()):
            return chain.select_current_record()
        if len(silent := sorted(servers.keys() - witness_records.keys())) > 1:
            raise UnavailableError(
                f"the cluster may not be new: start the servers at {', '.join(silent)}"
            )
        # An erased store also loses the registrations, so the witnesses may not be known yet.
        listings = await gather_results(
            self._blobs.network.call(address, ListBlobs(), RETRY_TIMEOUT)
            for address in witness_records
        )
        if any(listings):
            raise UnavailableError("servers store blobs, but no known server has a witness record")
        return self._choose_witnesses(record, [servers[key] for key in sorted(witness_records)])

    def _choose_witnesses(self, record: RootRecord, servers: list[ServerInfo]) -> RootRecord:
        if self._metadata.replica_count > 1:
            return record.derive_record(record.pointer, select_initial_witnesses(servers))
        if not servers:
            raise UnavailableError("no server answers: start one")
        witnesses = (Witness(server.node_id, server.address) for server in servers)
        return derive_witness_change(record, witnesses, {})
