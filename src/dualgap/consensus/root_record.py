"""The value that the metadata store and the witnesses keep, and the requests that carry it."""

from collections.abc import Iterable

import msgspec
from msgspec.structs import replace

from dualgap.storage.digests import Digest
from dualgap.transport.calls import Request


class RootPointer(msgspec.Struct, frozen=True):
    sequence: int
    digest: Digest | None


INITIAL_POINTER = RootPointer(0, None)


class Witness(msgspec.Struct, frozen=True, array_like=True):
    """A server that starts at the address of a lost witness is that witness with an empty disk."""

    node_id: str
    address: str


def count_majority(witnesses: tuple[Witness, ...]) -> int:
    return len(witnesses) // 2 + 1


def count_optional_peers(witnesses: tuple[Witness, ...]) -> int:
    """Return how many peers a restarted witness may omit: 0 among three witnesses, 1 among five.

    Without its own disk, each marked record is on count_majority - 1 peers, and it must read one.
    """
    return count_majority(witnesses) - 2


class RootRecord(msgspec.Struct, frozen=True, omit_defaults=True):
    """revision increases by 1 with each change of the pointer or of the witnesses.

    A record is *marked* once a majority of witnesses, and of outgoing_witnesses if any, has
    stored it. A witness stores at most one record per revision, and a record is only derived from
    a marked one. Marked records therefore form one chain, even if the store is rolled back, and
    previous_pointer, the pointer of the preceding revision, is committed. The one exception is
    repeat_record, whose result has previous_pointer == pointer.

    cluster_id is set by the first commit. A swap compares encodings, so an empty one must remain
    omitted, as in the records of release 0.1.0.
    """

    revision: int
    pointer: RootPointer
    previous_pointer: RootPointer
    witnesses: tuple[Witness, ...] = msgspec.field(name="holders")
    outgoing_witnesses: tuple[Witness, ...] = msgspec.field(name="outgoing_holders")
    cluster_id: str = ""

    @property
    def all_witnesses(self) -> tuple[Witness, ...]:
        """The current and the outgoing witnesses, each once."""
        return tuple(dict.fromkeys(self.witnesses + self.outgoing_witnesses))

    def is_beyond(self, other: "RootRecord") -> bool:
        """Return whether this record proves a commit that is neither other nor its ancestor."""
        is_child = self.revision == other.revision + 1 and self.previous_pointer == other.pointer
        return self.revision > other.revision and not is_child

    def derive_record(self, pointer: RootPointer, witnesses: tuple[Witness, ...]) -> "RootRecord":
        outgoing_witnesses = () if witnesses == self.witnesses else self.witnesses
        return RootRecord(
            self.revision + 1, pointer, self.pointer, witnesses, outgoing_witnesses, self.cluster_id
        )

    def repeat_record(self) -> "RootRecord":
        """Propose the same state in the next revision, because none of this one can be marked."""
        return replace(self, revision=self.revision + 1, previous_pointer=self.pointer)


INITIAL_RECORD = RootRecord(0, INITIAL_POINTER, INITIAL_POINTER, (), ())


def select_newest(records: Iterable[RootRecord]) -> RootRecord:
    """Return the first record that has the highest revision."""
    return max(records, key=lambda record: record.revision)


class MarkReply(msgspec.Struct, frozen=True):
    """peek_count is the number of PeekMark requests that the server has answered.

    lost_node_ids are the witnesses that were declared lost since the server last voted.
    """

    node_id: str
    mark: RootRecord
    peek_count: int
    lost_node_ids: tuple[str, ...]


class RaiseMark(Request[MarkReply], frozen=True):
    """Store record durably if its revision exceeds the mark's, and return the resulting mark."""

    record: RootRecord


class PeekMark(Request[MarkReply], frozen=True):
    """Return the stored mark, even if the server has not caught up since it started."""


class SkipHolder(Request[None], frozen=True):
    """Stop waiting for a witness whose disk an operator has declared lost."""

    node_id: str
