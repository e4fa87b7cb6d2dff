"""Detects a witness whose directory the restore of a backup has omitted.

Its mark resembles the proof of a rollback of etcd. But a rollback is repaired only together with
one old disk, whereas a restore gives old disks to all other witnesses. etcd need not be behind,
because the restore may also have omitted the member that won the next election.
"""

from collections.abc import Iterable

from dualgap.consensus.root_record import NO_BALLOT, MarkReply, RootRecord, Witness, count_majority
from dualgap.errors import UnavailableError


class MarkConflictError(UnavailableError):
    """Only an operator knows whether the old disks or the newer marks are intended."""


def require_consistent_marks(replies: Iterable[MarkReply], stored: RootRecord) -> None:
    """Raise MarkConflictError if a minority has commits that several peers have lost."""
    by_node_id = {reply.node_id: reply for reply in replies if reply.mark.witnesses}

    def list_replies(witnesses: Iterable[Witness]) -> list[MarkReply]:
        return [by_node_id[item.node_id] for item in witnesses if item.node_id in by_node_id]

    for mark in dict.fromkeys(reply.mark for reply in by_node_id.values()):
        parent_witnesses = mark.outgoing_witnesses or mark.witnesses
        behind = [item for item in list_replies(parent_witnesses) if mark.contradicts(item.mark)]
        if not _has_several_old_disks(mark, behind):
            continue
        witnesses = stored.witnesses or mark.witnesses
        ahead = [item for item in list_replies(witnesses) if not mark.contradicts(item.mark)]
        if 0 < len(ahead) < count_majority(witnesses):
            ahead_ids, behind_ids = (
                ", ".join(sorted(item.node_id for item in group)) for group in (ahead, behind)
            )
            remedy = (
                f"stop {ahead_ids}, and restore or empty each data directory"
                if mark.contradicts(stored)
                else "stop every node, and restore all servers and metadata nodes again"
            )
            raise MarkConflictError(
                f"the witnesses {behind_ids} have lost commits that are stored on {ahead_ids}. If "
                f"a backup was restored, {remedy}. To keep the commits instead, restart "
                f"{behind_ids} without marks/mark-0 and marks/mark-1"
            )


def _has_several_old_disks(mark: RootRecord, behind: list[MarkReply]) -> bool:
    """Return whether one old disk cannot explain that the witnesses in behind lack mark's parent.

    A majority has stored that parent, and a witness that has caught up since has it again.
    """
    witnesses = mark.outgoing_witnesses or mark.witnesses
    has_restart = any(reply.generation == NO_BALLOT for reply in behind)
    if len(behind) > len(witnesses) - count_majority(witnesses) + has_restart:
        return True
    return sum(reply.mark.revision < mark.unanimous_revision for reply in behind) > 1
