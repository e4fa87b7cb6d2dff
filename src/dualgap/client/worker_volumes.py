"""Distinguishes a file that its owner has removed from one that was lost with a worker's disk.

A volume is a file system under an import directory. It is recognized by the files that remain on it
from earlier imports, so a replaced, unmounted or emptied disk is a new volume
(journal/stored-rows.md).
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence

from dualgap.protocol.import_planning import SourceFile
from dualgap.protocol.records import Partition
from dualgap.protocol.worker_operations import FileListing


def list_stored_names(partitions: Sequence[Partition], node_id: str) -> tuple[str, ...]:
    """Return the names of the partitions that may have come from the worker node_id."""
    return tuple(
        part.name
        for part in partitions
        if part.volume_id is not None and (not part.workers or node_id in part.workers)
    )


class WorkerVolumes:
    """listings has an entry for every worker of the cluster; that of an absent one is empty."""

    def __init__(self, stored: Sequence[Partition], listings: Mapping[str, FileListing]) -> None:
        self._listings = listings
        self._present_ids = defaultdict[str, set[str]](set)
        self._ids_by_device: dict[tuple[str, int], str] = {}
        self._names_by_id = defaultdict[str | None, set[str]](set)
        by_name = defaultdict(list)
        for partition in stored:
            by_name[partition.name].append(partition)
            if partition.summary.row_count:
                self._names_by_id[partition.volume_id].add(partition.name)
        for node_id, listing in listings.items():
            for file in listing.stored_files:
                for part in by_name[file.name]:
                    # Release 0.1.0 stored no fingerprint.
                    if part.volume_id is not None and part.fingerprint in ("", file.fingerprint):
                        self._present_ids[node_id].add(part.volume_id)
                        self._ids_by_device[node_id, listing.devices[file.name]] = part.volume_id

    def assign_volume_id(self, file: SourceFile, node_id: str) -> str:
        """A new volume is named after its first file."""
        device = self._listings[node_id].devices[file.name]
        return self._ids_by_device.setdefault((node_id, device), file.fingerprint)

    def list_replaceable(
        self, partitions: Sequence[Partition], nonempty_names: set[str]
    ) -> list[Partition]:
        """Omit the partitions whose files may have been lost, or whose workers are absent.

        nonempty_names are the files of the replacing import that have rows.
        """
        successors = {
            node_id: nonempty_names.intersection(listing.devices)
            for node_id, listing in self._listings.items()
        }

        def rules_out_loss(node_id: str, volume_id: str) -> bool:
            names = self._names_by_id[volume_id]  # Empty if a concurrent import added the volume.
            is_overwritten = bool(names) and names <= successors[node_id]
            return is_overwritten or volume_id in self._present_ids[node_id]

        def is_replaceable(part: Partition) -> bool:
            if part.volume_id is None:
                return True
            if part.workers is None:  # Release 0.1.0 did not record which worker had the file.
                return all(rules_out_loss(node_id, part.volume_id) for node_id in self._listings)
            node_ids = self._listings.keys() & (part.workers or self._listings)
            return any(rules_out_loss(node_id, part.volume_id) for node_id in node_ids)

        return list(filter(is_replaceable, partitions))
