"""The value that the metadata store and the witnesses keep, and the requests that carry it."""

from collections.abc import Iterable, Mapping

import msgspec

from dualgap.storage.digests import Digest, compute_digest
from dualgap.transport.calls import Request


class RootPointer(msgspec.Struct, frozen=True):
    sequence: int
    digest: Digest | None


INITIAL_POINTER = RootPointer(0, None)
# A counter and the unique id of a process, as in Paxos.
Ballot = tuple[int, str]
NO_BALLOT: Ballot = (0, "")
# By witness id, the number of its last catch-up, and the process that performed it.
Generations = dict[str, Ballot]
MAX_EPOCH_COUNT = 32
EPOCH_ID_LENGTH = 12


def merge_generations(first: Generations, second: Generations) -> Generations:
    """Return the higher generation of each witness. Neither argument changes."""
    higher = {key: value for key, value in second.items() if value > first.get(key, NO_BALLOT)}
    return first | higher if higher else first


class Witness(msgspec.Struct, frozen=True, array_like=True):
    """A server that starts at the address of a lost witness is that witness with an empty disk."""

    node_id: str
    address: str


class LaggingServer(msgspec.Struct, frozen=True, array_like=True):
    """A server that may lack a record's parent, but has stored revision."""

    witness: Witness
    revision: int


def count_majority(witnesses: tuple[Witness, ...]) -> int:
    return len(witnesses) // 2 + 1


def count_optional_peers(witnesses: tuple[Witness, ...]) -> int:
    """Return how many peers a restarted witness may omit: 0 among three witnesses, 1 among five.

    Without its own disk, each acknowledged record is on count_majority - 1 peers, and it must read
    one.
    """
    return count_majority(witnesses) - 2


class Epoch(msgspec.Struct, frozen=True, array_like=True):
    """The revisions from one change of the witnesses to the next."""

    epoch_id: str
    first_revision: int
    added_node_ids: tuple[str, ...]


Epochs = tuple[Epoch, ...]


def _create_epoch(parent: "RootRecord", witnesses: tuple[Witness, ...]) -> Epoch:
    digest = compute_digest(msgspec.msgpack.encode((parent, witnesses)))
    added_ids = {item.node_id for item in witnesses} - {item.node_id for item in parent.witnesses}
    return Epoch(digest[:EPOCH_ID_LENGTH], parent.revision + 1, tuple(sorted(added_ids)))


class RootRecord(msgspec.Struct, frozen=True, omit_defaults=True):
    """revision increases by 1 with each change of the pointer or of the witnesses.

    Each revision is one instance of Paxos, whose acceptors are the witnesses. A record is
    *acknowledged* once a majority of witnesses, and of outgoing_witnesses if any, has voted for it.
    The acknowledged records of one revision differ only in ballot, and a record is only derived
    from an acknowledged one. Acknowledged records therefore form one chain, even if the store is
    rolled back, and previous_pointer, the pointer of the preceding revision, is committed unless it
    equals pointer.

    cluster_id is set by the first commit. A cluster's first record has no ballot. A swap compares
    encodings, so all defaults must remain omitted, as in the records of earlier releases.

    Restoring a backup forks the chain. epochs, which is empty until the witnesses first change,
    identifies the branch. Every witness of the parent has stored unanimous_revision or a later one.

    Without replicas, a record is_unanimous: the quorum is all of its witnesses, and none of the
    outgoing ones (see unanimous_witnesses). Only then does it have lagging_servers, and
    lost_node_ids, which an operator has declared lost.
    """

    revision: int
    pointer: RootPointer
    previous_pointer: RootPointer
    witnesses: tuple[Witness, ...] = msgspec.field(name="holders")
    outgoing_witnesses: tuple[Witness, ...] = msgspec.field(name="outgoing_holders")
    cluster_id: str = ""
    ballot: Ballot = NO_BALLOT
    epochs: Epochs = ()
    unanimous_revision: int = 0
    is_unanimous: bool = False
    lagging_servers: tuple[LaggingServer, ...] = ()
    lost_node_ids: tuple[str, ...] = ()

    @property
    def record_version(self) -> int:
        return 3 if self.is_unanimous else 1

    @property
    def lineage(self) -> Epochs:
        """The last MAX_EPOCH_COUNT epochs at most, ending with that of this record."""
        return self.epochs or (_create_epoch(INITIAL_RECORD, self.witnesses),)

    @property
    def rank(self) -> tuple[int, Ballot]:
        """A record supersedes those of lower rank. Only records without a ballot can tie."""
        return self.revision, self.ballot

    @property
    def all_witnesses(self) -> tuple[Witness, ...]:
        """The current and the outgoing witnesses, each once."""
        return tuple(dict.fromkeys(self.witnesses + self.outgoing_witnesses))

    @property
    def queried_witnesses(self) -> tuple[Witness, ...]:
        """Those whose votes count."""
        return self.witnesses if self.is_unanimous else self.all_witnesses

    @property
    def members(self) -> tuple[Witness, ...]:
        """The witnesses and the lagging servers, each once."""
        lagging = (item.witness for item in self.lagging_servers)
        return tuple(dict.fromkeys((*self.witnesses, *lagging)))

    def has_quorum(self, node_ids: Mapping[Witness, str]) -> bool:
        """node_ids has the server that answered for each witness."""
        if self.is_unanimous:
            return bool(self.witnesses) and all(witness in node_ids for witness in self.witnesses)
        return all(
            len({node_ids[witness] for witness in witnesses if witness in node_ids})
            >= count_majority(witnesses)
            for witnesses in (self.witnesses, self.outgoing_witnesses or self.witnesses)
        )

    def is_witness_record_outdated(self, node_id: str, witness_record: "RootRecord") -> bool:
        """Return whether this unanimous record proves that node_id has stored another witness
        record.
        """
        if not self.is_unanimous or witness_record.rank > self.rank:
            return False
        for server in self.lagging_servers:
            if server.witness.node_id == node_id:
                return witness_record.revision < server.revision
        return self.contradicts(witness_record) and any(
            item.node_id == node_id for item in self.witnesses
        )

    def is_beyond(self, other: "RootRecord") -> bool:
        """Return whether this record proves a commit that is neither other nor its ancestor."""
        is_child = self.revision == other.revision + 1 and self.previous_pointer == other.pointer
        return self.revision > other.revision and not is_child

    def contradicts(self, other: "RootRecord") -> bool:
        """Like is_beyond, and also true if both have one revision but different parents."""
        has_other_parent = self.previous_pointer != other.previous_pointer
        return self.is_beyond(other) or (self.revision == other.revision and has_other_parent)

    def list_epochs_since_fork(self, other: "RootRecord") -> Epochs | None:
        """Return the epochs after the last one shared with other, or None if none is shared."""
        other_epochs, lineage = set(other.lineage), self.lineage
        indexes = [index for index, epoch in enumerate(lineage) if epoch in other_epochs]
        return lineage[indexes[-1] + 1 :] if indexes else None

    def has_diverged_from(self, other: "RootRecord") -> bool:
        """Return whether the epochs prove that the parents, which are acknowledged, are on two
        branches.

        Earlier releases omit the epochs together with the ballot, so their witness records prove
        nothing.
        """
        branches = self.list_epochs_since_fork(other), other.list_epochs_since_fork(self)
        return NO_BALLOT not in (self.ballot, other.ballot) and any(
            epochs and epochs[0].first_revision < min(self.revision, other.revision)
            for epochs in branches
        )

    def list_witnesses_since_fork(self, other: "RootRecord") -> list[Witness]:
        """Return the witnesses that have remained since the last epoch shared with other.

        The backup contains them, so after its restore they store no witness record of the discarded
        branch.
        """
        if (epochs := self.list_epochs_since_fork(other)) is None:
            return []
        added_ids = {node_id for epoch in epochs for node_id in epoch.added_node_ids}
        return [witness for witness in self.witnesses if witness.node_id not in added_ids]

    def derive_record(self, pointer: RootPointer, witnesses: tuple[Witness, ...]) -> "RootRecord":
        outgoing_witnesses = () if witnesses == self.witnesses else self.witnesses
        epochs = self.epochs
        if outgoing_witnesses:
            epochs = (*self.lineage, _create_epoch(self, witnesses))[-MAX_EPOCH_COUNT:]
        witness_ids = {witness.node_id for witness in self.witnesses}
        return RootRecord(
            self.revision + 1,
            pointer,
            self.pointer,
            witnesses,
            outgoing_witnesses,
            self.cluster_id,
            self.ballot,
            epochs,
            is_unanimous=self.is_unanimous,
            lagging_servers=tuple(
                item for item in self.lagging_servers if item.witness.node_id not in witness_ids
            ),
            lost_node_ids=self.lost_node_ids,
        )


INITIAL_RECORD = RootRecord(0, INITIAL_POINTER, INITIAL_POINTER, (), ())


def select_newest(records: Iterable[RootRecord]) -> RootRecord:
    """Return the first record that has the highest rank."""
    return max(records, key=lambda record: record.rank)


class WitnessRecordReply(msgspec.Struct, frozen=True):
    """peek_count is the number of PeekWitnessRecord requests that the server has answered.

    lost_node_ids are the witnesses that were declared lost since the server last voted. generation
    is that of this process's last catch-up: its reply is void if another one names a higher one.
    is_vote is false if witness_record was copied in a catch-up, although its ballot is below
    promised_ballot.
    """

    node_id: str
    witness_record: RootRecord = msgspec.field(name="mark")
    peek_count: int
    lost_node_ids: tuple[str, ...]
    promised_ballot: Ballot = NO_BALLOT
    is_vote: bool = True
    generation: Ballot = NO_BALLOT
    generations: Generations = {}


class StoreWitnessRecord(Request[WitnessRecordReply], frozen=True):
    """Store record durably if it supersedes the witness record and breaks no promise, and return
    the result.

    Afterwards, vote for no record with a ballot below promised_ballot. witness_id is the witness
    that the caller takes the server for, by default the server's own node id.
    """

    record: RootRecord
    promised_ballot: Ballot = NO_BALLOT
    witness_id: str = ""
    generations: Generations = msgspec.field(default_factory=dict)


class PeekWitnessRecord(Request[WitnessRecordReply], frozen=True):
    """Store generations, and return the witness record, even if the server has not caught up."""

    generations: Generations = msgspec.field(default_factory=dict)


class SkipWitness(Request[None], frozen=True):
    """Stop waiting for a witness whose disk an operator has declared lost."""

    node_id: str
