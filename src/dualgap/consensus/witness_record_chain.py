"""Decides which of the servers' witness records continue a record.

A higher revision alone proves nothing: a server that was added after a backup keeps a witness
record of the history that a restore discarded. A majority of a record's witnesses stores its
successor, so the current history is the one that can be followed from witness to witness. Where
several can, their epochs locate the fork, and the witnesses of that time decide.
"""

from collections.abc import Callable, Iterable

from dualgap.consensus.known_record import KnownRecords
from dualgap.consensus.root_record import RootRecord, Witness, count_majority, select_newest
from dualgap.errors import UnavailableError


class WitnessRecordChain:
    """witness_records holds the witness records of the servers that answered, by address."""

    def __init__(
        self, witness_records: dict[str, RootRecord], resolve_address: Callable[[Witness], str]
    ) -> None:
        self.witness_records = witness_records
        self._resolve_address = resolve_address

    def follow_witnesses(self, record: RootRecord) -> RootRecord:
        """Return the newest witness record that record's witnesses, and then that one's, have
        stored.
        """
        witness_records = self._list_witness_records(record, record.all_witnesses)
        newest = select_newest([record, *witness_records])
        return record if newest == record else self.follow_witnesses(newest)

    def require_no_later_witness_record(self, record: RootRecord) -> None:
        """Raise UnavailableError if a server is beyond record, the end of a chain."""
        if addresses := sorted(
            key
            for key, witness_record in self.witness_records.items()
            if witness_record.is_beyond(record)
        ):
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
        cluster_ids = {
            witness_record.cluster_id for witness_record in (stored, *self.witness_records.values())
        } - {""}
        for address, record in known_records.items():
            witnesses = self.follow_witnesses(record).witnesses
            reply_count = len(self.witness_records.keys() & map(self._resolve_address, witnesses))
            is_required = record.cluster_id in cluster_ids and reply_count < count_majority(
                witnesses
            )
            if is_required or not cluster_ids:
                raise UnavailableError(
                    f"the coordinator at {address} last saw a cluster with the witnesses "
                    f"{', '.join(witness.node_id for witness in witnesses)}: start them with their "
                    "data. If they were removed, or to create a new cluster, restart that "
                    "coordinator with an empty data directory"
                )

    def select_current_record(self) -> RootRecord:
        """Return the newest witness record of the current history.

        Some witness record must have witnesses.

        Raises UnavailableError unless the witness records alone identify that history.
        """
        witness_records = [
            witness_record
            for witness_record in dict.fromkeys(self.witness_records.values())
            if witness_record.witnesses
        ]
        starts = list(filter(self._is_epoch_open, witness_records)) or [
            self._require_newest_witness_record(witness_records)
        ]
        heads = list({head.rank: head for head in map(self.follow_witnesses, starts)}.values())
        current = [head for head in heads if not self._is_discarded(head, heads)]
        if len(current) != 1:
            groups = {
                ", ".join(witness.node_id for witness in witness_record.witnesses)
                for witness_record in witness_records
                if witness_record in heads or any(map(witness_record.has_diverged_from, heads))
            }
            raise UnavailableError(
                f"the servers have several histories, with the witnesses {sorted(groups)}: start "
                "the current ones, and stop those that the restore of a backup has discarded"
            )
        return current[0]

    def _is_epoch_open(self, record: RootRecord) -> bool:
        """Return whether one of record's witnesses has it, and a majority knows no successors."""
        witness_records = self._list_witness_records(record, record.witnesses)
        member_count = sum(
            witness_record.witnesses == record.witnesses for witness_record in witness_records
        )
        return record in witness_records and member_count >= count_majority(record.witnesses)

    def _is_discarded(self, head: RootRecord, heads: list[RootRecord]) -> bool:
        """Return whether a server that was a witness at a fork is on another branch than head."""
        return any(
            other in self._list_witness_records(other, other.list_witnesses_since_fork(head))
            for other in set(self.witness_records.values()) - {head}
            if other in heads or other.has_diverged_from(head)
        )

    def _require_newest_witness_record(self, witness_records: list[RootRecord]) -> RootRecord:
        newest = select_newest(witness_records)
        silent = sorted(
            set(map(self._resolve_address, newest.witnesses)) - self.witness_records.keys()
        )
        if len(silent) > 1:
            raise UnavailableError(
                f"the metadata store is empty or old: start the witnesses at {', '.join(silent)}"
            )
        return newest

    def _list_witness_records(
        self, record: RootRecord, witnesses: Iterable[Witness]
    ) -> list[RootRecord]:
        addresses = dict.fromkeys(map(self._resolve_address, witnesses))
        witness_records = (
            self.witness_records[address]
            for address in addresses
            if address in self.witness_records
        )
        return [
            witness_record
            for witness_record in witness_records
            if record.cluster_id in ("", witness_record.cluster_id)
        ]
