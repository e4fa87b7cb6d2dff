"""Quorum operations on the witnesses."""

import contextlib
from collections.abc import Iterable

from dualgap.concurrency import gather_results
from dualgap.consensus.mark_chain import MarkChain
from dualgap.consensus.root_record import (
    MarkReply,
    PeekMark,
    RaiseMark,
    RootRecord,
    SkipHolder,
    Witness,
    count_majority,
    select_newest,
)
from dualgap.errors import ConflictError, NotFoundError, UnavailableError
from dualgap.storage.blob_client import BlobClient
from dualgap.tasks import CompletionQueue, TaskSet
from dualgap.transport.calls import Request

RAISE_TIMEOUT = 2.0
PEEK_TIMEOUT = 1.0


class SplitVoteError(UnavailableError):
    """Rollbacks have left witnesses with different records of one revision, and none is marked."""


def describe_absent_witness(witness: Witness, address: str) -> str:
    return (
        f"witness {witness.node_id} at {address} does not answer (start it, or if its "
        f"disk is lost, run `dualgap node declare-lost {witness.node_id}`)"
    )


def _has_quorum(record: RootRecord, replies: dict[Witness, MarkReply]) -> bool:
    return all(
        len({replies[witness].node_id for witness in witnesses if witness in replies})
        >= count_majority(witnesses)
        for witnesses in (record.witnesses, record.outgoing_witnesses or record.witnesses)
    )


def _is_marked(record: RootRecord, replies: dict[Witness, MarkReply]) -> bool:
    votes = {witness: reply for witness, reply in replies.items() if reply.mark == record}
    return _has_quorum(record, votes)


def _find_majority_fork(
    record: RootRecord, replies: dict[Witness, MarkReply], addresses: dict[Witness, str]
) -> RootRecord:
    """Return the one other record of record's revision that is or can still become marked.

    replies come from a quorum and have that revision. Every record of it needs a majority of the
    previous revision's witnesses. Raises SplitVoteError if there is no such record.
    """
    lost_ids = {node_id for reply in replies.values() for node_id in reply.lost_node_ids}
    for witness in record.all_witnesses:
        if witness not in replies and witness.node_id not in lost_ids:
            cause = describe_absent_witness(witness, addresses[witness])
            raise UnavailableError(f"the marks differ, and {cause}")
    previous_witnesses = record.outgoing_witnesses or record.witnesses
    marks = [replies[witness].mark for witness in previous_witnesses if witness in replies]
    for mark in marks:
        if mark != record and marks.count(mark) >= count_majority(previous_witnesses):
            return mark
    raise SplitVoteError(f"no record with revision={record.revision} has a majority of witnesses")


class WitnessClient:
    def __init__(self, blobs: BlobClient) -> None:
        self._blobs = blobs
        self._calls = TaskSet()
        self._peek_counts: dict[str, int] = {}

    def resolve_address(self, witness: Witness) -> str:
        for server in self._blobs.server_set.servers:
            if server.node_id == witness.node_id:
                return server.address
        return witness.address

    async def raise_marks(self, record: RootRecord) -> RootRecord:
        """Return record once it is marked, or else a record that supersedes it.

        That is the newest mark of a majority, or the only record of the same revision that can
        be marked.

        A witness can vote, lose its disk, and catch up from a peer that receives record only later.
        That peer's peek_count has then changed, and the votes are collected a second time. The
        peer now has record, so no later catch-up can miss it.
        """
        known_counts = dict(self._peek_counts)
        mark, replies = await self._collect_votes(record)
        if any(known_counts.get(reply.node_id) != reply.peek_count for reply in replies):
            mark, _ = await self._collect_votes(record)
        return mark

    async def _collect_votes(self, record: RootRecord) -> tuple[RootRecord, Iterable[MarkReply]]:
        calls: CompletionQueue[MarkReply] = CompletionQueue(self._calls)
        network, request = self._blobs.network, RaiseMark(record)
        addresses = {witness: self.resolve_address(witness) for witness in record.all_witnesses}
        witnesses = {
            calls.start_task(network.call(address, request, RAISE_TIMEOUT)): witness
            for witness, address in addresses.items()
        }
        replies: dict[Witness, MarkReply] = {}
        causes = []
        while calls.pending_count:
            task = await calls.pop_task()
            try:
                reply = replies[witnesses[task]] = task.result()
            except UnavailableError as error:
                causes.append(f"{witnesses[task].node_id}: {error}")
                continue
            self._peek_counts[reply.node_id] = reply.peek_count
            if _is_marked(reply.mark, replies):
                return reply.mark, replies.values()
            newest = select_newest(reply.mark for reply in replies.values())
            if newest.revision > record.revision and _has_quorum(record, replies):
                return newest, replies.values()
        if _has_quorum(record, replies):
            return _find_majority_fork(record, replies, addresses), replies.values()
        raise UnavailableError(
            f"no majority of witnesses confirmed sequence={record.pointer.sequence}; "
            f"start the servers that do not answer ({'; '.join(causes)})"
        )

    async def require_all_votes(self, record: RootRecord) -> None:
        """Raise UnavailableError unless every witness has caught up to the marked record."""
        network, request = self._blobs.network, RaiseMark(record)
        addresses = map(self.resolve_address, record.all_witnesses)
        calls = [network.call(address, request, PEEK_TIMEOUT) for address in addresses]
        for task in list(map(self._calls.start_task, calls)):  # A failure cancels no other call.
            await task

    async def declare_witness_lost(self, node_id: str, stored: RootRecord) -> None:
        """Let the running servers continue without a witness. stored may be rolled back."""
        chain = await self.read_chain(stored)
        marks = chain.marks
        if len(marks) < 2:
            raise UnavailableError(f"{len(marks)} servers answered, 2 are required")
        witnesses = {
            witness.node_id: witness
            for record in (*marks.values(), stored)
            for witness in record.outgoing_witnesses + record.witnesses
        }
        if node_id not in witnesses:
            raise NotFoundError(f"node {node_id!r} is not a witness")
        if (address := self.resolve_address(witnesses[node_id])) in marks:
            raise ConflictError(f"node {node_id!r} is not lost: a server answers at {address}")
        if stored.witnesses:
            chain.require_no_later_mark(chain.follow_witnesses(stored))
        await gather_results(
            self._blobs.network.call(address, SkipHolder(node_id), RAISE_TIMEOUT)
            for address in marks
        )

    async def broadcast_mark(self, record: RootRecord) -> None:
        """Store a committed record without witnesses on every live server that answers."""
        addresses = [server.address for server in self._blobs.server_set.servers if server.is_live]
        if not await self._collect_marks(addresses, RaiseMark(record), RAISE_TIMEOUT):
            raise UnavailableError(f"no server stored the mark: start one of {addresses}")

    async def read_chain(self, stored: RootRecord) -> MarkChain:
        """Return the marks of all known servers, and of the witnesses of stored."""
        addresses = [server.address for server in self._blobs.server_set.servers]
        addresses += map(self.resolve_address, stored.all_witnesses)
        return MarkChain(await self.peek_marks(dict.fromkeys(addresses)), self.resolve_address)

    async def peek_marks(self, addresses: Iterable[str]) -> dict[str, RootRecord]:
        """Return the stored marks of the servers that answer, by address."""
        return await self._collect_marks(addresses, PeekMark(), PEEK_TIMEOUT)

    async def _collect_marks(
        self, addresses: Iterable[str], request: Request[MarkReply], timeout: float
    ) -> dict[str, RootRecord]:
        marks = {}

        async def call_server(address: str) -> None:
            with contextlib.suppress(UnavailableError):
                marks[address] = (await self._blobs.network.call(address, request, timeout)).mark

        await gather_results(map(call_server, addresses))
        return marks
