"""Quorum operations on the holders of the high-water mark."""

import contextlib
from collections.abc import Iterable

from dualgap.concurrency import gather_results
from dualgap.errors import ConflictError, NotFoundError, UnavailableError
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.root_record import (
    MarkHolder,
    MarkReply,
    PeekMark,
    RaiseMark,
    RootRecord,
    SkipHolder,
    count_majority,
)
from dualgap.tasks import CompletionQueue, TaskSet

RAISE_TIMEOUT = 2.0
PEEK_TIMEOUT = 1.0


class SplitVoteError(UnavailableError):
    """Rollbacks have left holders with different records of one revision, and none is marked."""


def describe_absent_holder(holder: MarkHolder, address: str) -> str:
    return (
        f"mark holder {holder.node_id} at {address} does not answer (start it, or if its "
        f"disk is lost, run `dualgap node declare-lost {holder.node_id}`)"
    )


def select_newest(records: Iterable[RootRecord]) -> RootRecord:
    """Return the first record that has the highest revision."""
    return max(records, key=lambda record: record.revision)


def _has_quorum(record: RootRecord, replies: dict[MarkHolder, MarkReply]) -> bool:
    return all(
        len({replies[holder].node_id for holder in holders if holder in replies})
        >= count_majority(holders)
        for holders in (record.holders, record.outgoing_holders or record.holders)
    )


def _is_marked(record: RootRecord, replies: dict[MarkHolder, MarkReply]) -> bool:
    votes = {holder: reply for holder, reply in replies.items() if reply.mark == record}
    return _has_quorum(record, votes)


def _find_majority_fork(
    record: RootRecord, replies: dict[MarkHolder, MarkReply], addresses: dict[MarkHolder, str]
) -> RootRecord:
    """Return the one other record of record's revision that is or can still become marked.

    replies come from a quorum and have that revision. Every record of it needs a majority of the
    previous revision's holders. Raises SplitVoteError if there is no such record.
    """
    lost_ids = {node_id for reply in replies.values() for node_id in reply.lost_node_ids}
    for holder in record.all_holders:
        if holder not in replies and holder.node_id not in lost_ids:
            cause = describe_absent_holder(holder, addresses[holder])
            raise UnavailableError(f"the marks differ, and {cause}")
    previous_holders = record.outgoing_holders or record.holders
    marks = [replies[holder].mark for holder in previous_holders if holder in replies]
    for mark in marks:
        if mark != record and marks.count(mark) >= count_majority(previous_holders):
            return mark
    raise SplitVoteError(f"no record with revision={record.revision} has a majority of holders")


class MarkClient:
    def __init__(self, blobs: BlobClient) -> None:
        self._blobs = blobs
        self._calls = TaskSet()
        self._peek_counts: dict[str, int] = {}

    def resolve_address(self, holder: MarkHolder) -> str:
        for server in self._blobs.server_set.servers:
            if server.node_id == holder.node_id:
                return server.address
        return holder.address

    async def raise_marks(self, record: RootRecord) -> RootRecord:
        """Return record once it is marked, or else a record that supersedes it.

        That is the newest mark of a majority, or the only record of the same revision that can
        be marked.

        A holder can vote, lose its disk, and catch up from a peer that receives record only later.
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
        addresses = {holder: self.resolve_address(holder) for holder in record.all_holders}
        holders = {
            calls.start_task(network.call(address, request, RAISE_TIMEOUT)): holder
            for holder, address in addresses.items()
        }
        replies: dict[MarkHolder, MarkReply] = {}
        causes = []
        while calls.pending_count:
            task = await calls.pop_task()
            try:
                reply = replies[holders[task]] = task.result()
            except UnavailableError as error:
                causes.append(f"{holders[task].node_id}: {error}")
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
            f"no majority of mark holders confirmed sequence={record.pointer.sequence}; "
            f"start the servers that do not answer ({'; '.join(causes)})"
        )

    async def require_all_votes(self, record: RootRecord) -> None:
        """Raise UnavailableError unless every holder has caught up to the marked record."""
        network, request = self._blobs.network, RaiseMark(record)
        addresses = map(self.resolve_address, record.all_holders)
        calls = [network.call(address, request, PEEK_TIMEOUT) for address in addresses]
        for task in list(map(self._calls.start_task, calls)):  # A failure cancels no other call.
            await task

    async def declare_holder_lost(self, node_id: str, stored: RootRecord) -> None:
        """Let the running servers continue without a holder. stored may be rolled back."""
        addresses = [server.address for server in self._blobs.server_set.servers]
        addresses += map(self.resolve_address, stored.holders)
        marks = await self.peek_marks(dict.fromkeys(addresses))
        if len(marks) < 2:
            raise UnavailableError(f"{len(marks)} servers answered, 2 are required")
        holders = {
            holder.node_id: holder
            for record in (*marks.values(), stored)
            for holder in record.outgoing_holders + record.holders
        }
        if node_id not in holders:
            raise NotFoundError(f"node {node_id!r} is not a holder of the high-water mark")
        if (address := self.resolve_address(holders[node_id])) in marks:
            raise ConflictError(f"node {node_id!r} is not lost: a server answers at {address}")
        await gather_results(
            self._blobs.network.call(address, SkipHolder(node_id), RAISE_TIMEOUT)
            for address in marks
        )

    async def peek_marks(self, addresses: Iterable[str]) -> dict[str, RootRecord]:
        """Return the stored marks of the servers that answer, by address."""
        marks = {}

        async def peek_mark(address: str) -> None:
            with contextlib.suppress(UnavailableError):
                reply = await self._blobs.network.call(address, PeekMark(), PEEK_TIMEOUT)
                marks[address] = reply.mark

        await gather_results(peek_mark(address) for address in addresses)
        return marks
