"""Detects a witness whose directory the restore of a backup has omitted.

Its mark resembles the proof of a rollback of etcd. But a rollback is repaired only together with
one old disk, whereas a restore gives old disks to all other witnesses. etcd need not be behind,
because the restore may also have omitted the member that won the next election.
"""

from collections.abc import Iterable

from dualgap.consensus.root_record import NO_BALLOT, MarkReply, RootRecord, Witness, count_majority
from dualgap.errors import UnavailableError

FULL_RESTORE_REMEDY = "stop every node, and restore all servers and metadata nodes again"


class MarkConflictError(UnavailableError):
    """Only an operator knows whether the old disks or the newer marks are intended."""


def require_consistent_marks(replies: Iterable[MarkReply], stored: RootRecord) -> None:
    """Raise MarkConflictError if a minority has commits that several peers have lost."""
    by_node_id = _index_replies(replies)
    for mark in dict.fromkeys(reply.mark for reply in by_node_id.values()):
        if not (behind := _list_old_disks(by_node_id, mark)):
            continue
        witnesses = stored.witnesses or mark.witnesses
        ahead = [
            item for item in _list_replies(by_node_id, witnesses) if not mark.contradicts(item.mark)
        ]
        if 0 < len(ahead) < count_majority(witnesses):
            ahead_ids = _join_node_ids(ahead)
            remedy = f"stop {ahead_ids}, and restore or empty each data directory"
            raise _create_conflict_error(
                behind, ahead_ids, remedy if mark.contradicts(stored) else FULL_RESTORE_REMEDY
            )


def require_stored_parent(replies: Iterable[MarkReply], record: RootRecord) -> None:
    """Raise MarkConflictError if several witnesses have lost record's parent, and none has it.

    record must be older than the replies, which a concurrent commit would otherwise make look old.
    """
    by_node_id = _index_replies(replies)
    behind = _list_old_disks(by_node_id, record)
    if behind and all(record.contradicts(reply.mark) for reply in by_node_id.values()):
        raise _create_conflict_error(behind, "the metadata nodes", FULL_RESTORE_REMEDY)


def _index_replies(replies: Iterable[MarkReply]) -> dict[str, MarkReply]:
    return {reply.node_id: reply for reply in replies if reply.mark.witnesses}


def _list_replies(replies: dict[str, MarkReply], witnesses: Iterable[Witness]) -> list[MarkReply]:
    return [replies[item.node_id] for item in witnesses if item.node_id in replies]


def _join_node_ids(replies: list[MarkReply]) -> str:
    return ", ".join(sorted(reply.node_id for reply in replies))


def _create_conflict_error(behind: list[MarkReply], holders: str, remedy: str) -> MarkConflictError:
    behind_ids = _join_node_ids(behind)
    return MarkConflictError(
        f"the witnesses {behind_ids} have lost commits that are stored on {holders}. If "
        f"a backup was restored, {remedy}. To keep the commits instead, restart "
        f"{behind_ids} without marks/mark-0 and marks/mark-1"
    )


def _list_old_disks(replies: dict[str, MarkReply], mark: RootRecord) -> list[MarkReply]:
    """Return the replies without mark's parent, or none if one old disk can explain them."""
    parent_replies = _list_replies(replies, mark.outgoing_witnesses or mark.witnesses)
    behind = [reply for reply in parent_replies if mark.contradicts(reply.mark)]
    return behind if _has_several_old_disks(mark, behind) else []


def _has_several_old_disks(mark: RootRecord, behind: list[MarkReply]) -> bool:
    """Return whether one old disk cannot explain that the witnesses in behind lack mark's parent.

    A majority has stored that parent, and a witness that has caught up since has it again.
    """
    witnesses = mark.outgoing_witnesses or mark.witnesses
    has_restart = any(reply.generation == NO_BALLOT for reply in behind)
    if len(behind) > len(witnesses) - count_majority(witnesses) + has_restart:
        return True
    return sum(reply.mark.revision < mark.unanimous_revision for reply in behind) > 1
