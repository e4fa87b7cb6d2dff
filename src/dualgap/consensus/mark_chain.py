"""Decides which of the servers' marks continue a record.

A higher revision alone proves nothing: a server that was added after a backup keeps a mark of the
history that a restore discarded. A majority of a record's witnesses stores its successor, so the
current history is the one that can be followed from witness to witness. Where several can,
their epochs locate the fork, and the witnesses of that time decide.
"""

from collections.abc import Callable, Iterable

from dualgap.consensus.known_record import KnownRecords
from dualgap.consensus.root_record import RootRecord, Witness, count_majority, select_newest
from dualgap.errors import UnavailableError


class MarkChain:
    """marks holds the marks of the servers that answered, by address."""

    def __init__(
        self, marks: dict[str, RootRecord], resolve_address: Callable[[Witness], str]
    ) -> None:
        self.marks = marks
        self._resolve_address = resolve_address

    def follow_witnesses(self, record: RootRecord) -> RootRecord:
        """Return the newest mark that record's witnesses, and then that mark's, have stored."""
        marks = self._list_marks(record, record.all_witnesses)
        newest = select_newest([record, *marks])
        return record if newest == record else self.follow_witnesses(newest)

    def require_no_later_mark(self, record: RootRecord) -> None:
        """Raise UnavailableError if a server is beyond record, the end of a chain."""
        if addresses := sorted(key for key, mark in self.marks.items() if mark.is_beyond(record)):
            node_ids = ", ".join(witness.node_id for witness in record.witnesses)
            raise UnavailableError(
                f"the servers at {', '.join(addresses)} have commits that the metadata store and "
                f"its witnesses do not confirm: start the witnesses {node_ids}. If they were "
                "replaced, start all metadata nodes with empty directories, or all nodes with an "
                "empty SQLite file. If a backup was restored, stop the servers that it does not "
                "contain"
            )

    def require_known_witnesses(self, known_records: KnownRecords, stored: RootRecord) -> None:
        """Raise UnavailableError if a coordinator knows a history that silent servers may have."""
        cluster_ids = {mark.cluster_id for mark in (stored, *self.marks.values())} - {""}
        for address, record in known_records.items():
            witnesses = self.follow_witnesses(record).witnesses
            reply_count = len(self.marks.keys() & map(self._resolve_address, witnesses))
            is_awaited = record.cluster_id in cluster_ids and reply_count < count_majority(
                witnesses
            )
            if is_awaited or not cluster_ids:
                raise UnavailableError(
                    f"the coordinator at {address} last saw a cluster with the witnesses "
                    f"{', '.join(witness.node_id for witness in witnesses)}: start them with their "
                    "data. If they were removed, or to create a new cluster, restart that "
                    "coordinator with an empty data directory"
                )

    def select_current_record(self) -> RootRecord:
        """Return the newest mark of the current history. Some mark must have witnesses.

        Raises UnavailableError unless the marks alone identify that history.
        """
        marks = [mark for mark in dict.fromkeys(self.marks.values()) if mark.witnesses]
        starts = list(filter(self._is_epoch_open, marks)) or [self._require_newest_mark(marks)]
        heads = list({head.rank: head for head in map(self.follow_witnesses, starts)}.values())
        current = [head for head in heads if not self._is_discarded(head, heads)]
        if len(current) != 1:
            groups = {
                ", ".join(witness.node_id for witness in mark.witnesses)
                for mark in marks
                if mark in heads or any(map(mark.has_diverged_from, heads))
            }
            raise UnavailableError(
                f"the servers have several histories, with the witnesses {sorted(groups)}: start "
                "the current ones, and stop those that the restore of a backup has discarded"
            )
        return current[0]

    def _is_epoch_open(self, record: RootRecord) -> bool:
        """Return whether one of record's witnesses has it, and a majority knows no successors."""
        marks = self._list_marks(record, record.witnesses)
        member_count = sum(mark.witnesses == record.witnesses for mark in marks)
        return record in marks and member_count >= count_majority(record.witnesses)

    def _is_discarded(self, head: RootRecord, heads: list[RootRecord]) -> bool:
        """Return whether a server that was a witness at a fork is on another branch than head."""
        return any(
            other in self._list_marks(other, other.list_witnesses_since_fork(head))
            for other in set(self.marks.values()) - {head}
            if other in heads or other.has_diverged_from(head)
        )

    def _require_newest_mark(self, marks: list[RootRecord]) -> RootRecord:
        newest = select_newest(marks)
        silent = sorted(set(map(self._resolve_address, newest.witnesses)) - self.marks.keys())
        if len(silent) > 1:
            raise UnavailableError(
                f"the metadata store is empty or old: start the witnesses at {', '.join(silent)}"
            )
        return newest

    def _list_marks(self, record: RootRecord, witnesses: Iterable[Witness]) -> list[RootRecord]:
        addresses = dict.fromkeys(map(self._resolve_address, witnesses))
        marks = (self.marks[address] for address in addresses if address in self.marks)
        return [mark for mark in marks if record.cluster_id in ("", mark.cluster_id)]
