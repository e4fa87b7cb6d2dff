"""Quorum operations on the witnesses."""

import contextlib
from collections.abc import Callable, Iterable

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
    merge_generations,
    select_newest,
)
from dualgap.consensus.witness_record_chain import WitnessRecordChain
from dualgap.consensus.witness_record_conflicts import require_consistent_witness_records
from dualgap.errors import ConflictError, NotFoundError, UnavailableError
from dualgap.runtime.concurrency import gather_results
from dualgap.runtime.tasks import CompletionQueue, TaskSet
from dualgap.storage.blob_client import BlobClient
from dualgap.transport.calls import Request

RAISE_TIMEOUT = 2.0
PEEK_TIMEOUT = 1.0
Replies = dict[Witness, WitnessRecordReply]


class SplitVoteError(UnavailableError):
    """A majority answered, but its promises or witness records differ.

    Only a higher ballot can succeed.
    """


class MissingVoteError(UnavailableError):
    """A unanimous record lacks votes, but those of voters include one that decides it."""

    def __init__(self, message: str, voters: Iterable[Witness] = ()) -> None:
        super().__init__(message)
        self.voters = tuple(voters)


def describe_absent_witness(witness: Witness, address: str) -> str:
    return (
        f"witness {witness.node_id} at {address} does not answer (start it, or if its "
        f"disk is lost, run `dualgap node declare-lost {witness.node_id}`)"
    )


def _has_quorum(record: RootRecord, replies: dict[Witness, WitnessRecordReply]) -> bool:
    return record.has_quorum({witness: reply.node_id for witness, reply in replies.items()})


def _is_acknowledged(record: RootRecord, replies: dict[Witness, WitnessRecordReply]) -> bool:
    votes = {
        key: reply
        for key, reply in replies.items()
        if reply.is_vote and reply.witness_record == record
    }
    return _has_quorum(record, votes)


def _find_vote_result(record: RootRecord, replies: Replies) -> RootRecord | None:
    witness_records = dict.fromkeys(reply.witness_record for reply in replies.values())
    for witness_record in witness_records:
        if witness_record.rank >= record.rank and _is_acknowledged(witness_record, replies):
            return witness_record
    newest = select_newest([record, *witness_records])
    return newest if newest is not record and _has_quorum(record, replies) else None


def _find_majority_fork(
    record: RootRecord, replies: dict[Witness, WitnessRecordReply], addresses: dict[Witness, str]
) -> RootRecord:
    """Return the one other record of record's revision that is or can still become acknowledged.

    replies come from a quorum, and tie with record. Each of them needs a majority of the
    previous revision's witnesses. Raises SplitVoteError if there is no such record.
    """
    lost_ids = {node_id for reply in replies.values() for node_id in reply.lost_node_ids}
    for witness in record.queried_witnesses:
        if witness not in replies and witness.node_id not in lost_ids:
            cause = describe_absent_witness(witness, addresses[witness])
            raise UnavailableError(f"the witness records differ, and {cause}")
    previous_witnesses = record.outgoing_witnesses or record.witnesses
    witness_records = [
        replies[witness].witness_record for witness in previous_witnesses if witness in replies
    ]
    for witness_record in witness_records:
        is_fork = witness_record != record and witness_record.rank == record.rank
        if is_fork and witness_records.count(witness_record) >= count_majority(previous_witnesses):
            return witness_record
    raise SplitVoteError(f"no record with revision={record.revision} has a majority of witnesses")


def _create_quorum_error(
    record: RootRecord, replies: Replies, causes: list[str]
) -> UnavailableError:
    details = f"sequence={record.pointer.sequence}; start the servers that do not answer"
    if not record.is_unanimous:
        return UnavailableError(
            f"no majority of witnesses confirmed {details} ({'; '.join(causes)})"
        )
    absent_ids = [item.node_id for item in record.witnesses if item not in replies]
    message = (
        f"not all servers confirmed {details} ({'; '.join(causes)}), or if a disk is lost, run "
        f"`dualgap node declare-lost {absent_ids[0]}`"
    )
    voters = [
        item
        for item in record.witnesses
        if item in replies and replies[item].witness_record == record
    ]
    if set(voters) - {item.witness for item in record.lagging_servers}:
        return MissingVoteError(message, voters)
    return UnavailableError(message)


class WitnessClient:
    """highest_ballot is the highest that this client has requested or has seen promised."""

    def __init__(self, blobs: BlobClient) -> None:
        self.highest_ballot = NO_BALLOT
        self._generations: Generations = {}
        self._blobs = blobs
        self._calls = TaskSet()
        self._peek_counts: dict[str, int] = {}
        self._revisions: dict[str, int] = {}  # Of the last reply of each witness.

    def get_unanimous_revision(self, record: RootRecord) -> int:
        """Return a revision up to that of record, which is acknowledged, that all its witnesses
        have.
        """
        revision = min(
            (self._revisions.get(item.node_id, 0) for item in record.witnesses), default=0
        )
        inherited = 0 if record.outgoing_witnesses else record.unanimous_revision
        return max(inherited, min(revision, record.revision))

    def resolve_address(self, witness: Witness) -> str:
        for server in self._blobs.server_set.servers:
            if server.node_id == witness.node_id:
                return server.address
        return witness.address

    async def store_witness_records(self, record: RootRecord) -> RootRecord:
        """Return record once it is acknowledged, or else a record that supersedes it.

        That is the newest witness record of a majority, or the only record of the same revision
        that can be acknowledged. Raises SplitVoteError if record needs a higher ballot.
        """
        witness_record, replies = await self._query_witnesses(
            record, NO_BALLOT, lambda replies: _find_vote_result(record, replies)
        )
        if witness_record is not None:
            return witness_record
        if any(
            item.witness_record != record and item.witness_record.rank == record.rank
            for item in replies.values()
        ):
            addresses = {witness: self.resolve_address(witness) for witness in record.all_witnesses}
            return _find_majority_fork(record, replies, addresses)
        raise SplitVoteError(
            f"a new leader has not confirmed sequence={record.pointer.sequence} yet"
        )

    async def prepare_ballot(
        self, record: RootRecord, process_id: str
    ) -> tuple[Ballot, RootRecord]:
        """Return a new ballot that a majority of record's witnesses has promised, and the newest
        of record and their witness records."""
        ballot = self.highest_ballot = max(self.highest_ballot, record.ballot)[0] + 1, process_id

        def find_newest_witness_record(replies: Replies) -> RootRecord | None:
            promises = {
                key: item for key, item in replies.items() if item.promised_ballot == ballot
            }
            witness_records = (reply.witness_record for reply in promises.values())
            return (
                select_newest([record, *witness_records]) if _has_quorum(record, promises) else None
            )

        newest, _ = await self._query_witnesses(record, ballot, find_newest_witness_record)
        if newest is None:
            raise UnavailableError(f"another leader has a higher ballot than {ballot[0]}")
        return ballot, newest

    async def _query_witnesses(
        self,
        record: RootRecord,
        ballot: Ballot,
        find_result: Callable[[Replies], RootRecord | None],
    ) -> tuple[RootRecord | None, Replies]:
        """Like _collect_replies, but the result holds although a witness then loses its disk.

        A witness can vote, lose its disk, and catch up from a peer that receives record only later.
        That peer's peek_count has then changed, and the votes are collected a second time. The
        peer now has record, so no later catch-up can miss it. The same holds for a promise.
        """
        known_counts = dict(self._peek_counts)
        result, replies = await self._collect_replies(record, ballot, find_result)
        if any(known_counts.get(reply.node_id) != reply.peek_count for reply in replies.values()):
            return await self._collect_replies(record, ballot, find_result)
        return result, replies

    async def _collect_replies(
        self,
        record: RootRecord,
        ballot: Ballot,
        find_result: Callable[[Replies], RootRecord | None],
    ) -> tuple[RootRecord | None, Replies]:
        """Return the first result, or else None with the valid replies of at least a quorum."""
        calls: CompletionQueue[WitnessRecordReply] = CompletionQueue(self._calls)
        witnesses = {
            calls.start_task(self._call_witness(witness, record, ballot, RAISE_TIMEOUT)): witness
            for witness in record.queried_witnesses
        }
        replies: Replies = {}
        causes = []
        while calls.pending_count:
            task = await calls.pop_task()
            try:
                replies[witnesses[task]] = task.result()
            except UnavailableError as error:
                causes.append(f"{witnesses[task].node_id}: {error}")
                continue
            self._peek_counts[task.result().node_id] = task.result().peek_count
            for witness, reply in list(replies.items()):
                if not record.is_unanimous and self._is_superseded(witness, reply):
                    del replies[witness]
                    causes.append(f"{witness.node_id}: another process has acted as this witness")
            if (result := find_result(replies)) is not None:
                return result, replies
        if _has_quorum(record, replies):
            return None, replies
        raise _create_quorum_error(record, replies, causes)

    async def _call_witness(
        self, witness: Witness, record: RootRecord, ballot: Ballot, timeout: float
    ) -> WitnessRecordReply:
        request = StoreWitnessRecord(record, ballot, witness.node_id, self._generations)
        reply = await self._blobs.network.call(self.resolve_address(witness), request, timeout)
        if record.is_unanimous and reply.node_id != witness.node_id:
            raise UnavailableError(f"server {reply.node_id} has its address")
        self.highest_ballot = max(self.highest_ballot, reply.promised_ballot)
        self._generations = merge_generations(self._generations, reply.generations)
        self._revisions[witness.node_id] = reply.witness_record.revision
        return reply

    def _is_superseded(self, witness: Witness, reply: WitnessRecordReply) -> bool:
        return reply.generation < self._generations.get(witness.node_id, NO_BALLOT)

    async def require_all_votes(self, record: RootRecord) -> None:
        """Raise UnavailableError unless every witness has caught up to the acknowledged record."""
        await self.require_catch_up(record, record.queried_witnesses, PEEK_TIMEOUT)

    async def require_catch_up(
        self, record: RootRecord, witnesses: Iterable[Witness], timeout: float = RAISE_TIMEOUT
    ) -> None:
        """Send record to witnesses, and raise UnavailableError unless each has caught up."""
        calls = [self._call_witness(item, record, NO_BALLOT, timeout) for item in witnesses]
        for task in list(map(self._calls.start_task, calls)):  # A failure cancels no other call.
            await task

    async def verify_rollback(self, stored: RootRecord, witness_record: RootRecord) -> None:
        """Raise WitnessConflictError if the restore of a backup may have put stored behind
        witness_record.
        """
        # Otherwise old disks refuse it.
        if witness_record.contradicts(stored) and not witness_record.is_unanimous:
            witnesses = stored.witnesses + witness_record.all_witnesses
            addresses = dict.fromkeys(map(self.resolve_address, witnesses))
            replies = await self.call_servers(addresses, PeekWitnessRecord(), PEEK_TIMEOUT)
            require_consistent_witness_records(replies.values(), stored)

    async def declare_witness_lost(self, node_id: str, stored: RootRecord) -> None:
        """Let the running servers continue without a witness. stored may be rolled back."""
        chain = await self.read_chain(stored)
        witness_records = chain.witness_records
        if len(witness_records) < 2:
            raise UnavailableError(f"{len(witness_records)} servers answered, 2 are required")
        witnesses = {
            witness.node_id: witness
            for record in (*witness_records.values(), stored)
            for witness in record.outgoing_witnesses + record.witnesses
        }
        if node_id not in witnesses:
            raise NotFoundError(f"node {node_id!r} is not a witness")
        if (address := self.resolve_address(witnesses[node_id])) in witness_records:
            raise ConflictError(f"node {node_id!r} is not lost: a server answers at {address}")
        if stored.witnesses:
            chain.require_no_later_witness_record(chain.follow_witnesses(stored))
        silent_ids = [
            key for key in witnesses if self.resolve_address(witnesses[key]) not in witness_records
        ]
        if not any(  # A witness that starts later would not know of the declaration.
            sum(item.node_id not in silent_ids for item in record.witnesses)
            >= count_majority(record.witnesses)
            for record in (*witness_records.values(), stored)
        ):
            other_ids = ", ".join(key for key in silent_ids if key != node_id)
            raise UnavailableError(
                f"no majority of witnesses answers: start {other_ids}, with an empty directory "
                "if its disk is lost too, and repeat the declaration"
            )
        await gather_results(
            self._blobs.network.call(address, SkipWitness(node_id), RAISE_TIMEOUT)
            for address in witness_records
        )

    async def copy_witness_record(
        self, record: RootRecord, servers: list[Witness]
    ) -> dict[Witness, RootRecord]:
        """Send an acknowledged record to servers.

        Return the witness records that are it or a later one.
        """

        async def send_record(server: Witness) -> RootRecord:
            with contextlib.suppress(UnavailableError):
                return (
                    await self._call_witness(server, record, NO_BALLOT, RAISE_TIMEOUT)
                ).witness_record
            return INITIAL_RECORD

        witness_records = zip(servers, await gather_results(map(send_record, servers)), strict=True)
        return {
            server: witness_record
            for server, witness_record in witness_records
            if witness_record.rank >= record.rank
        }

    async def read_unanimous_parent(self, record: RootRecord) -> RootRecord | None:
        """Return the parent of a unanimous record, if that is the newest vote of all its witnesses.

        It is then acknowledged, and no successor was when this call began. A record that changes
        the pointer has no such result, because a swap of the store counts as its commit.
        """
        if not record.is_unanimous or record.pointer != record.previous_pointer:
            return None
        addresses = {self.resolve_address(item): item for item in record.all_witnesses}
        replies = await self.call_servers(addresses, PeekWitnessRecord(), PEEK_TIMEOUT)
        votes = {
            addresses[key]: reply
            for key, reply in replies.items()
            if reply.node_id == addresses[key].node_id
        }
        parent = select_newest([INITIAL_RECORD, *(item.witness_record for item in votes.values())])
        is_previous = parent.revision + 1 == record.revision and parent.is_unanimous
        is_parent = is_previous and parent.pointer == record.previous_pointer
        # After a declaration of loss, record can have witnesses that its parent lacks.
        has_all_votes = _has_quorum(record, votes) and _is_acknowledged(parent, votes)
        return parent if is_parent and has_all_votes else None

    async def read_chain(self, stored: RootRecord) -> WitnessRecordChain:
        """Return the witness records of all known servers, and of the witnesses of stored."""
        addresses = [server.address for server in self._blobs.server_set.servers]
        addresses += map(self.resolve_address, stored.all_witnesses + stored.members)
        return WitnessRecordChain(
            await self.peek_witness_records(dict.fromkeys(addresses)), self.resolve_address
        )

    async def peek_witness_records(self, addresses: Iterable[str]) -> dict[str, RootRecord]:
        """Return the stored witness records of the servers that answer, by address."""
        replies = await self.call_servers(addresses, PeekWitnessRecord(), PEEK_TIMEOUT)
        return {address: reply.witness_record for address, reply in replies.items()}

    async def call_servers(
        self, addresses: Iterable[str], request: Request[WitnessRecordReply], timeout: float
    ) -> dict[str, WitnessRecordReply]:
        """Return the replies of the servers that answer, by address."""
        replies = {}

        async def call_server(address: str) -> None:
            with contextlib.suppress(UnavailableError):
                replies[address] = await self._blobs.network.call(address, request, timeout)

        await gather_results(map(call_server, addresses))
        return replies
