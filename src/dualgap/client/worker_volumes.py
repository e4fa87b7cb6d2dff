"""Distinguishes a file that its owner has removed from one that was lost with a worker's disk.

A partition may be the only copy of its rows, so a replacement needs proof: one of its files still
exists, or each was removed from a volume that has lost nothing since
(journal/bug-replacement-deletes-lost-files.md).
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import TYPE_CHECKING

from msgspec.structs import replace

from dualgap.client.restored_files import find_unrestored_files, sort_by_age
from dualgap.protocol.duplicates import get_rows_digest, is_distinctive
from dualgap.protocol.file_origins import (
    MAX_RECORDED_WORKERS,
    FileOrigin,
    ListingHistory,
    PartitionOrigins,
    VolumeState,
)
from dualgap.protocol.records import Dataset, Partition
from dualgap.storage.digests import Digest, compute_digest

if TYPE_CHECKING:  # Its module imports Numba.
    from dualgap.protocol.worker_operations import FileListing

MAX_EXPIRED_FILE_COUNT = 1024
EXPIRED_DIGEST_LENGTH = 12
MAX_UNCHECKED_VOLUME_COUNT = 1024

VolumeKey = tuple[str, str]  # A node id and a mount point.
VolumeStates = Mapping[str, Sequence[VolumeState]]  # By node id.


def assign_origins(
    dataset: Dataset | None, node_ids: Collection[str]
) -> dict[str, tuple[FileOrigin, ...]]:
    """Return the files that each worker checks. Any may have the disk of one that is gone."""
    assigned: dict[str, list[FileOrigin]] = {node_id: [] for node_id in node_ids}
    for origins in _list_stored_origins(dataset).values() if dataset else ():
        for origin in origins:
            for node_id in [item for item in origin.workers if item in assigned] or node_ids:
                assigned[node_id].append(origin)
    return {node_id: tuple(origins) for node_id, origins in assigned.items()}


def list_file_keys(origin: FileOrigin, node_ids: Iterable[str]) -> list[tuple[str, str]]:
    """A truncated file keeps one of these: its name, or its inode if it was also renamed."""
    return [(node_id, key) for node_id in node_ids for key in (origin.name, origin.inode_id) if key]


class WorkerVolumes:
    """listings are the workers' replies about the files that assign_origins has given them."""

    def __init__(
        self,
        dataset: Dataset | None,
        assigned: Mapping[str, Sequence[FileOrigin]],
        listings: Mapping[str, "FileListing"],
        history: ListingHistory,
    ) -> None:
        self.node_ids = set(listings)
        self._assigned, self._listings = assigned, listings
        self._listed_dataset = dataset
        self._listed_partitions = set(dataset.partitions if dataset else ())
        self._current: dict[Digest, FileOrigin] = {}
        for node_id, listing in sorted(listings.items()):
            # A worker of release 0.2.0 reports no origins.
            files = (FileOrigin(file.name, file.fingerprint) for file in listing.files)
            for origin in listing.origins or files:
                first = self._current.get(origin.fingerprint, origin)
                if len(first.workers) <= MAX_RECORDED_WORKERS and node_id not in first.workers:
                    workers = (*first.workers, node_id)
                    self._current[origin.fingerprint] = replace(first, workers=workers)
        self._incarnations = {
            item.origins[0].incarnation for item in listings.values() if item.origins
        }
        self._checked = {origin for origins in assigned.values() for origin in origins}
        self._intact_stores = {
            origin.mount_point for origin in self._checked if origin.fingerprint in self._current
        }
        self._lost, unproven = set[FileOrigin](), set[FileOrigin]()
        # Also those without proof: the commit replaces the evidence that they may have been lost.
        self._missing = set[FileOrigin]()
        for node_id, listing in listings.items():
            removed_files = set(listing.removed_files)
            unproven_removals = set(listing.unproven_removals)
            newest = {origin.mount_point: origin for origin in sort_by_age(listing.origins)}
            rewritten = {
                (origin.name, origin.modification_time)
                for origin in assigned[node_id]
                if origin.fingerprint not in self._current
            }
            for origin in assigned[node_id]:
                if origin.fingerprint not in removed_files:
                    if node_id not in origin.workers:
                        continue
                    unproven.add(origin)
                    if origin.fingerprint not in unproven_removals:
                        continue
                if self._may_be_lost(origin, newest.get(origin.mount_point), rewritten):
                    self._lost.add(origin)
                else:
                    self._missing.add(origin)
        self._history = history
        self._removed_entirely = set[FileOrigin]()  # Those of _removed that were not truncated.
        self._new_files = set[tuple[str, str]]()  # The node id and name of each with new rows.
        self._removed = self._missing - unproven - self._lost
        self._unproven_identities: tuple[str, ...] = ()
        self._volume_ids = {
            (node_id, file.mount_point): part.volume_id
            for part in (dataset.partitions if dataset else ())
            if part.volume_id is not None and (file := self._current.get(part.fingerprint))
            for node_id in file.workers
        }

    def assign_volume_id(self, origin: FileOrigin) -> str:
        """Return the id of a stored file that remains on origin's file system, or else a new one.

        A client of release 0.2.0 takes a file for proof that no file with its volume_id was lost.
        """
        key = origin.workers[0], origin.mount_point
        return self._volume_ids.setdefault(key, origin.fingerprint)

    def get_origin(self, fingerprint: Digest) -> FileOrigin:
        return self._current[fingerprint]

    def has_file(self, origin: FileOrigin) -> bool:
        return origin.fingerprint in self._current

    def update_origins(self, dataset: Dataset, seen: PartitionOrigins) -> PartitionOrigins:
        """seen has the files of this import, by the identity of their partition in dataset."""
        updated, matched = {}, _match_identical_files(dataset, seen)
        self._record_unrestored_files(dataset, seen)
        if lost_volumes := self._find_lost_volumes():
            files_with_copies = {file for key in seen for file in matched[key]}
            self._record_possible_moves(lost_volumes, files_with_copies)
        has_concurrent_loss = self.has_concurrent_loss(dataset)
        for identity, stored in matched.items():
            files = seen.get(identity, ())
            workers = _collect_workers(files)
            has_moved = not workers <= _collect_workers(stored)
            origins = {origin.fingerprint: origin for origin in files}
            for origin in stored:
                has_successor = bool(files) and (
                    has_moved or origin in self._removed or not workers.isdisjoint(origin.workers)
                )
                if origin.fingerprint in self._current:
                    # The listing may precede a loss that a concurrent import has recorded.
                    is_lost = has_concurrent_loss and (
                        origin.is_lost or identity not in dataset.origins
                    )
                    current = self._current[origin.fingerprint]
                    origins[origin.fingerprint] = replace(current, is_lost=is_lost)
                # An origin that was not checked is from a concurrent import, and may be newer.
                elif not has_successor or origin not in self._checked:
                    is_lost = origin.is_lost or origin in self._lost
                    origins[origin.fingerprint] = replace(origin, is_lost=is_lost)
            if origins:
                updated[identity] = tuple(origins.values())
        return updated

    def list_replaceable(
        self,
        partitions: Iterable[Partition],
        origins: PartitionOrigins,
        empty_files: Iterable[FileOrigin],
    ) -> list[Partition]:
        """origins are the result of update_origins. empty_files are the import's without rows."""
        truncated = {key for file in empty_files for key in list_file_keys(file, file.workers)}

        def is_removed(origin: FileOrigin) -> bool:
            node_ids = self.node_ids.intersection(origin.workers) or self.node_ids
            keys = list_file_keys(origin, node_ids)
            return origin in self._removed and truncated.isdisjoint(keys)

        def is_replaceable(partition: Partition) -> bool:
            if partition not in self._listed_partitions:  # It is from a concurrent import.
                return False
            if not partition.summary.row_count:
                return True
            if not (files := origins.get(partition.identity)):
                return partition.volume_id is None  # A client read its rows.
            return any(map(self.has_file, files)) or all(map(is_removed, files))

        return list(filter(is_replaceable, partitions))

    def record_removed_files(
        self, replaceable: Sequence[Partition], origins: PartitionOrigins, seen: PartitionOrigins
    ) -> None:
        absent = {part.identity for part in self._listed_partitions} - seen.keys()
        self._unproven_identities = tuple(sorted(absent - {part.identity for part in replaceable}))
        files = (file for part in replaceable for file in origins.get(part.identity, ()))
        self._removed_entirely = self._removed.intersection(files)

    def create_history(self, dataset: Dataset, deleted: Sequence[Partition]) -> ListingHistory:
        """A file that was overwritten has not expired, because its owner may write it back."""
        history = dataset.listing_history or self._history
        volumes, removed_files = history.volumes, history.removed_files
        unproven = tuple(sorted({*history.unproven_identities, *self._unproven_identities}))
        if volumes == self._history.volumes:  # Those of a concurrent import may be newer.
            volumes = {key: self._list_persistent_volumes(key) for key in sorted(self._listings)}
            removed = self._removed_entirely.difference(
                *(dataset.origins.get(part.identity, ()) for part in deleted)
            )
            removed_files = tuple(sorted(file.fingerprint for file in removed))
            unproven = self._unproven_identities
        unchecked = self._list_unchecked_volumes(history, volumes)
        if newly_listed := self._list_unrecorded_volumes(volumes):
            removed_files = tuple(item for item in removed_files if item not in self._current)
            unchecked = tuple(dict.fromkeys((*unchecked, *newly_listed)))
        expired = (
            _hash_expired_file(node_id, part)
            for part in filter(is_distinctive, deleted)
            for origin in dataset.origins.get(part.identity, ())
            for node_id in origin.workers
            if origin in self._removed and (node_id, origin.name) not in self._new_files
        )
        expired_files = (*history.expired_files, *expired)[-MAX_EXPIRED_FILE_COUNT:]
        unchecked = unchecked[-MAX_UNCHECKED_VOLUME_COUNT:]
        return ListingHistory(volumes, expired_files, removed_files, unproven, unchecked)

    def _list_unchecked_volumes(
        self, history: ListingHistory, volumes: VolumeStates
    ) -> tuple[tuple[str, VolumeState], ...]:
        """Return those of history that this import has not checked, because of an absent worker."""
        checked = {item for item in self._history.unchecked_volumes if item[0] in self.node_ids}
        return tuple(item for item in history.unchecked_volumes if item not in checked) + tuple(
            (node_id, volume)
            for node_id in sorted(history.volumes.keys() - volumes.keys())
            for volume in history.volumes[node_id]
            if volume.marker_id  # A directory without a marker may be ephemeral.
        )

    def _list_unrecorded_volumes(self, volumes: VolumeStates) -> list[tuple[str, VolumeState]]:
        """Return the listed states that have no successor in volumes, which may be older or lost.

        Omit those whose loss a concurrent import has recorded, which update_origins has applied.
        """
        return [
            (node_id, listed)
            for node_id in sorted(self._listings)
            for listed in self._list_persistent_volumes(node_id)
            if not _has_successor(volumes, node_id, listed)
            and all(
                _has_successor(volumes, node_id, previous)
                for previous in self._history.volumes.get(node_id, ())
                if listed.is_successor_of(previous)
            )
        ]

    def _list_persistent_volumes(self, node_id: str) -> tuple[VolumeState, ...]:
        """A directory that was replaced before it had a file is ephemeral, until it has one."""
        listing, previous = self._listings[node_id], self._history.volumes.get(node_id)
        if self._history.list_unchecked_volumes(node_id):
            return listing.volumes
        has_marker = any(volume.marker_id for volume in (*(previous or ()), *listing.volumes))
        was_replaced = bool(listing.lost_mount_points) or previous == ()
        return () if was_replaced and not (has_marker or listing.origins) else listing.volumes

    def _record_possible_moves(
        self, lost_volumes: set[VolumeKey], files_with_copies: set[FileOrigin]
    ) -> None:
        """A file that was unlinked since the last listing may have been moved to a lost volume.

        So may one that no worker can check, unless only its own volume is in lost_volumes.
        """
        unlisted = {
            file
            for file in self._checked
            if not self.has_file(file) and not lost_volumes <= _get_volume_keys(file)
        }
        removed_earlier = set(self._history.removed_files)
        inode_ids = {"", *(origin.inode_id for origin in self._current.values())}
        self._lost.update(
            file
            for file in (self._missing | unlisted) - files_with_copies
            if file.inode_id not in inode_ids and file.fingerprint not in removed_earlier
        )
        self._removed -= self._lost

    def _find_lost_volumes(self) -> set[VolumeKey]:
        """Return the volumes of the last listing that are gone, or have left with their worker."""
        absent_workers = self._history.volumes.keys() - self.node_ids
        return {
            (node_id, mount_point)
            for node_id, listing in self._listings.items()
            for mount_point in listing.lost_mount_points
        } | {
            (node_id, origin.mount_point)
            for origin in self._checked - self._removed
            for node_id in absent_workers.intersection(origin.workers)
            if not self.has_file(origin)
        }

    def has_concurrent_loss(self, dataset: Dataset) -> bool:
        """Whether a concurrent import has set is_lost, or recorded a lost volume or worker."""
        volumes = (dataset.listing_history or self._history).volumes
        file_workers = {node_id for node_id, listing in self._listings.items() if listing.origins}
        if volumes != self._history.volumes and not file_workers <= volumes.keys():
            return True
        return any(
            origin.is_lost and origin not in self._checked
            for origins in dataset.origins.values()
            for origin in origins
        ) or not all(
            _has_successor(volumes, node_id, previous)
            for node_id, previous_volumes in self._history.volumes.items()
            for previous in previous_volumes
        )

    def _record_unrestored_files(self, dataset: Dataset, seen: PartitionOrigins) -> None:
        """A file's successor has its fingerprint, its rows, or its name and modification time."""
        if not self._listed_dataset:
            return
        stored = _match_identical_files(self._listed_dataset, seen)
        nonempty = (part.identity for part in self._listed_partitions if part.summary.row_count)
        identities = {origin: key for key in sorted(nonempty) for origin in stored[key]}
        expired_files = set(self._history.expired_files)
        for node_id, listing in self._listings.items():
            files = [
                file for file in self._assigned[node_id] if file.inode_id and file in identities
            ]
            by_fingerprint = {file.fingerprint: file for file in listing.origins}
            by_name = {(file.name, file.modification_time): file for file in listing.origins}
            successors = {}
            for file in files:
                namesake = by_name.get((file.name, file.modification_time), file)
                candidates = (file, *seen.get(identities[file], ()), namesake)
                matches = (by_fingerprint.get(item.fingerprint) for item in candidates)
                if successor := next(filter(None, matches), None):
                    successors[file] = successor
            if not (self._missing - self._lost).isdisjoint(files):
                new_files = set(listing.origins) - set(successors.values())
                self._new_files.update((node_id, file.name) for file in new_files)
                returned = {
                    file.fingerprint
                    for part in dataset.partitions
                    for file in seen.get(part.identity, ())
                    if node_id in file.workers
                    and _hash_expired_file(node_id, part) in expired_files
                }
                unrestored = find_unrestored_files(files, new_files, successors, returned)
                self._lost |= self._missing & unrestored
        self._removed -= self._lost

    def _may_be_lost(
        self, origin: FileOrigin, newest: FileOrigin | None, rewritten: set[tuple[str, int]]
    ) -> bool:
        """Whether to doubt a reported removal. newest is the newest file left on the volume.

        An object store has no marker, and is recognized by an unmodified object. A marker outlasts
        a repair, or a restore that omits hidden files. Those leave only older files, and either
        rewrite them or restart the worker.
        """
        if origin.is_lost or (origin.is_remote and origin.mount_point not in self._intact_stores):
            return True
        if origin.is_remote or newest is None:
            return False
        has_restarted = origin.incarnation not in self._incarnations
        is_restored = (newest.name, newest.modification_time) in rewritten
        return (has_restarted or is_restored) and sort_by_age([origin, newest])[-1] is origin


def _has_successor(volumes: VolumeStates, node_id: str, previous: VolumeState) -> bool:
    return any(volume.is_successor_of(previous) for volume in volumes.get(node_id, ()))


def _get_volume_keys(origin: FileOrigin) -> set[VolumeKey]:
    return {(node_id, origin.mount_point) for node_id in origin.workers}


def _hash_expired_file(node_id: str, partition: Partition) -> str:
    digest = compute_digest(f"{node_id} {get_rows_digest(partition)}".encode())
    return digest[:EXPIRED_DIGEST_LENGTH]


def _list_stored_origins(dataset: Dataset) -> PartitionOrigins:
    """Release 0.2.0 stored one fingerprint in the partition, and release 0.1.0 nothing."""
    origins: PartitionOrigins = {}
    for part in dataset.partitions:
        origin = FileOrigin(part.name, part.fingerprint, part.workers or ())
        default = (origin,) if part.fingerprint else ()
        origins[part.identity] = dataset.origins.get(part.identity, default)
    return origins


def _match_identical_files(dataset: Dataset, seen: PartitionOrigins) -> PartitionOrigins:
    """Return the stored origins, each with the partition that its file has in this import.

    Files with equal rows take their partitions in order, so they shift when the first is missing.
    """
    origins = _list_stored_origins(dataset)
    groups = defaultdict(list)
    for part in dataset.partitions:
        if part.summary.row_count:
            groups[get_rows_digest(part)].append(part.identity)

    def list_locations(files: Iterable[FileOrigin]) -> set[tuple[str, str]]:
        return {(node_id, file.name) for file in files for node_id in file.workers}

    for identities in groups.values():
        owners = {key: item for item in identities for key in list_locations(origins[item])}
        unmatched, matched = {identity: origins[identity] for identity in identities}, {}
        for identity in identities:
            for key in sorted(list_locations(seen.get(identity, ()))):
                if identity not in matched and owners.get(key) in unmatched:
                    matched[identity] = unmatched.pop(owners[key])
        remaining = (identity for identity in identities if identity not in matched)
        origins |= matched | dict(zip(remaining, unmatched.values(), strict=True))
    return origins


def _collect_workers(origins: Iterable[FileOrigin]) -> set[str]:
    return {node_id for origin in origins for node_id in origin.workers}
