"""Where the workers' files of a partition were last seen."""

from collections.abc import Iterable

import msgspec

from dualgap.storage.digests import Digest

# A file that more workers have is on a shared file system. Its origin names one more than this.
MAX_RECORDED_WORKERS = 8


class FileOrigin(msgspec.Struct, frozen=True, omit_defaults=True):
    """One file on one disk. name is relative to the import directory, and has no links.

    workers saw the file, and incarnation is that of the first. mount_point is the directory with
    the marker of the file system (worker/volume_markers.py), or the URI of the import directory if
    is_remote. directory_id identifies each directory from mount_point to the file, separated by
    "/", and inode_id the file. modification_time is in nanoseconds. is_lost means that an import
    found the file missing from a damaged volume.
    """

    name: str
    fingerprint: Digest
    workers: tuple[str, ...] = ()
    incarnation: str = ""
    modification_time: int = 0
    mount_point: str = "."
    directory_id: str = ""
    is_remote: bool = False
    is_lost: bool = False
    inode_id: str = ""


class VolumeState(msgspec.Struct, frozen=True, array_like=True):
    """The inodes of a mount point and its marker, if any, and the size of that append-only file."""

    mount_point: str
    directory_id: str
    marker_id: str
    marker_byte_count: int

    def is_successor_of(self, previous: "VolumeState") -> bool:
        """Whether the volume was neither replaced, unmounted nor reverted since previous."""
        return (
            previous.mount_point == self.mount_point
            and previous.directory_id in ("", self.directory_id)
            and previous.marker_id in ("", self.marker_id)
            and previous.marker_byte_count <= self.marker_byte_count
        )


class ListingHistory(msgspec.Struct, frozen=True, omit_defaults=True):
    """What the imports of a dataset have seen on workers, apart from its partitions' files.

    volumes are those of the last listing, by node id. expired_files has a digest of the node id
    and the rows for each of the last files whose removal deleted a partition. removed_files
    are the fingerprints of the origins that were already removed at the last listing.
    unproven_identities are the partitions whose files may have been lost before that listing.
    unchecked_volumes are the states, with their node ids, that are not in volumes and that no later
    listing has checked: those of absent workers, and those of a concurrent import.
    """

    volumes: dict[str, tuple[VolumeState, ...]] = {}
    expired_files: tuple[str, ...] = ()
    removed_files: tuple[Digest, ...] = ()
    unproven_identities: tuple[str, ...] = ()
    unchecked_volumes: tuple[tuple[str, VolumeState], ...] = ()

    def list_unchecked_volumes(self, node_id: str) -> tuple[VolumeState, ...]:
        return tuple(volume for owner, volume in self.unchecked_volumes if owner == node_id)


# By partition identity.
PartitionOrigins = dict[str, tuple[FileOrigin, ...]]


def list_origin_workers(origins: Iterable[FileOrigin]) -> tuple[str, ...]:
    """Return the value of Partition.workers."""
    groups = [origin.workers for origin in origins]
    if any(len(group) > MAX_RECORDED_WORKERS for group in groups):
        return ()
    return tuple(sorted({node_id for group in groups for node_id in group}))
