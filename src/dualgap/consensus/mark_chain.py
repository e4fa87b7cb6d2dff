"""Decides which of the servers' marks continue a record.

A higher revision alone proves nothing: a server that was added after a backup keeps a mark of the
history that a restore discarded. A majority of a record's witnesses stores its successor, so the
current history is the one that can be followed from witness to witness.
"""

from collections.abc import Callable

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
        while (newest := select_newest([record, *self._list_marks(record)])) != record:
            record = newest
        return record

    def require_no_later_mark(self, record: RootRecord) -> None:
        """Raise UnavailableError if a server is beyond record, the end of a chain."""
        if addresses := sorted(key for key, mark in self.marks.items() if mark.is_beyond(record)):
            node_ids = ", ".join(witness.node_id for witness in record.witnesses)
            raise UnavailableError(
                f"the servers at {', '.join(addresses)} have commits that the metadata store and "
                f"its witnesses do not confirm: start the witnesses {node_ids}. If they were "
                "replaced, start all metadata nodes with empty directories. If a backup was "
                "restored, stop the servers that it does not contain"
            )

    def select_first_record(self) -> RootRecord:
        """Return the record from which an empty store is restored. Some mark must have witnesses.

        That is the oldest one whose witnesses mostly know no later group: only they can tell
        whether they have been succeeded.
        """
        marks = [mark for mark in self.marks.values() if mark.witnesses]
        for record in sorted(marks, key=lambda mark: mark.revision):
            groups = [mark.witnesses for mark in self._list_marks(record)]
            if groups.count(record.witnesses) >= count_majority(record.witnesses):
                return record
        newest = select_newest(marks)
        silent = sorted(set(map(self._resolve_address, newest.witnesses)) - self.marks.keys())
        if len(silent) > 1:
            raise UnavailableError(
                f"the metadata store is empty: start the witnesses at {', '.join(silent)}"
            )
        return newest

    def _list_marks(self, record: RootRecord) -> list[RootRecord]:
        addresses = dict.fromkeys(map(self._resolve_address, record.all_witnesses))
        marks = (self.marks[address] for address in addresses if address in self.marks)
        return [mark for mark in marks if record.cluster_id in ("", mark.cluster_id)]
