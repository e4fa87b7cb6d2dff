"""Detects a witness whose directory the restore of a backup has omitted.

Its witness record resembles the proof of a rollback of etcd. But a rollback is repaired only
together with one old disk, whereas a restore gives old disks to all other witnesses. etcd need not
be behind, because the restore may also have omitted the member that won the next election.
"""

from collections.abc import Iterable

from dualgap.consensus.root_record import (
    NO_BALLOT,
    RootRecord,
    Witness,
    WitnessRecordReply,
    count_majority,
)
from dualgap.errors import UnavailableError

FULL_RESTORE_REMEDY = "stop every node, and restore all servers and metadata nodes again"


class WitnessConflictError(UnavailableError):
    """Only an operator knows whether the old disks or the newer witness records are intended."""


def require_consistent_witness_records(
    replies: Iterable[WitnessRecordReply], stored: RootRecord
) -> None:
    """Raise WitnessConflictError if a minority has commits that several peers have lost."""
    by_node_id = _index_replies(replies)
    for witness_record in dict.fromkeys(reply.witness_record for reply in by_node_id.values()):
        if not (behind := _list_old_disks(by_node_id, witness_record)):
            continue
        witnesses = stored.witnesses or witness_record.witnesses
        ahead = [
            item
            for item in _list_replies(by_node_id, witnesses)
            if not witness_record.contradicts(item.witness_record)
        ]
        if 0 < len(ahead) < count_majority(witnesses):
            ahead_ids = _join_node_ids(ahead)
            remedy = f"stop {ahead_ids}, and restore or empty each data directory"
            raise _create_conflict_error(
                behind,
                ahead_ids,
                remedy if witness_record.contradicts(stored) else FULL_RESTORE_REMEDY,
            )


def require_stored_parent(replies: Iterable[WitnessRecordReply], record: RootRecord) -> None:
    """Raise WitnessConflictError if several witnesses have lost record's parent, and none has it.

    record must be older than the replies, which a concurrent commit would otherwise make look old.
    """
    by_node_id = _index_replies(replies)
    behind = _list_old_disks(by_node_id, record)
    if behind and all(record.contradicts(reply.witness_record) for reply in by_node_id.values()):
        raise _create_conflict_error(behind, "the metadata nodes", FULL_RESTORE_REMEDY)


def _index_replies(replies: Iterable[WitnessRecordReply]) -> dict[str, WitnessRecordReply]:
    return {reply.node_id: reply for reply in replies if reply.witness_record.witnesses}


def _list_replies(
    replies: dict[str, WitnessRecordReply], witnesses: Iterable[Witness]
) -> list[WitnessRecordReply]:
    return [replies[item.node_id] for item in witnesses if item.node_id in replies]


def _join_node_ids(replies: list[WitnessRecordReply]) -> str:
    return ", ".join(sorted(reply.node_id for reply in replies))


def _create_conflict_error(
    behind: list[WitnessRecordReply], server_names: str, remedy: str
) -> WitnessConflictError:
    behind_ids = _join_node_ids(behind)
    return WitnessConflictError(
        f"the witnesses {behind_ids} have lost commits that are stored on {server_names}. If "
        f"a backup was restored, {remedy}. To keep the commits instead, restart "
        f"{behind_ids} without marks/mark-0 and marks/mark-1"
    )


def _list_old_disks(
    replies: dict[str, WitnessRecordReply], witness_record: RootRecord
) -> list[WitnessRecordReply]:
    """Return the replies without witness_record's parent, or none if one old disk can explain
    them.
    """
    parent_replies = _list_replies(
        replies, witness_record.outgoing_witnesses or witness_record.witnesses
    )
    behind = [reply for reply in parent_replies if witness_record.contradicts(reply.witness_record)]
    return behind if _has_several_old_disks(witness_record, behind) else []


def _has_several_old_disks(witness_record: RootRecord, behind: list[WitnessRecordReply]) -> bool:
    """Return whether one old disk cannot explain that the witnesses in behind lack witness_record's
    parent.

    A majority has stored that parent, and a witness that has caught up since has it again.
    """
    witnesses = witness_record.outgoing_witnesses or witness_record.witnesses
    has_restart = any(reply.generation == NO_BALLOT for reply in behind)
    if len(behind) > len(witnesses) - count_majority(witnesses) + has_restart:
        return True
    return (
        sum(reply.witness_record.revision < witness_record.unanimous_revision for reply in behind)
        > 1
    )
