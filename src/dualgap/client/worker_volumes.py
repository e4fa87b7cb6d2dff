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
        by_name = defaultdict(list)
        for partition in stored:
            by_name[partition.name].append(partition)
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

    def is_replaceable(self, partition: Partition) -> bool:
        """Return False if the partition's file may have been lost, or its worker is absent."""
        if partition.volume_id is None:
            return True
        if partition.workers is None:  # Release 0.1.0 did not record which worker had the file.
            return all(self._rules_out_loss(node_id, partition) for node_id in self._listings)
        node_ids = self._listings.keys() & (partition.workers or self._listings)
        return any(self._rules_out_loss(node_id, partition) for node_id in node_ids)

    def _rules_out_loss(self, node_id: str, partition: Partition) -> bool:
        """A file that still exists can be imported again, or was overwritten by its successor."""
        return (
            partition.name in self._listings[node_id].devices
            or partition.volume_id in self._present_ids[node_id]
        )
