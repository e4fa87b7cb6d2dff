"""Determines which cluster the blobs of a server belong to. Functions that take a disk block.

The *owner file* is an empty file among the packs whose name contains the cluster id. It moves with
the blobs, and it has no content that could be torn or corrupt.
"""

import contextlib

import msgspec
from xxhash import xxh3_64_hexdigest

from dualgap.errors import FormatVersionError
from dualgap.storage.disk import Disk
from dualgap.storage.pack_format import read_extent, scan_pack
from dualgap.storage.record_files import create_empty_file
from dualgap.storage.records import decode_record

OWNER_FILE_PREFIX = "cluster-"
# The root that commits the cluster id is stored before any server can know that id.
FIRST_ROOT_WRITE_SEQUENCE = 1
MAX_SEARCHED_ROOT_SIZE = 1 << 20


class RootAuthor(msgspec.Struct, frozen=True):
    """The field of a root that no other cluster has: its leader's node id and incarnation."""

    leader: str

    def derive_cluster_id(self) -> str:
        """Return the id that a cluster gets if this is its first root."""
        return xxh3_64_hexdigest(self.leader.encode())


def list_owner_ids(disk: Disk) -> set[str]:
    names = (name for name in disk.list_files() if name.startswith(OWNER_FILE_PREFIX))
    return {name.removeprefix(OWNER_FILE_PREFIX) for name in names}


def write_owner_file(disk: Disk, cluster_id: str) -> None:
    create_empty_file(disk, OWNER_FILE_PREFIX + cluster_id)


def derive_owner_ids(disk: Disk) -> set[str] | None:
    """Return the cluster ids that the stored roots prove, or None if disk has no data to lose."""
    entries = [
        entry
        for name, size in disk.list_files().items()
        for _, entry in scan_pack(disk, name, size)
        if entry.write_sequence > FIRST_ROOT_WRITE_SEQUENCE
    ]
    if not entries:
        return None
    cluster_ids = set()
    for name, offset, length, _ in entries:
        if length <= MAX_SEARCHED_ROOT_SIZE and (blob := read_extent(disk, name, offset, length)):
            with contextlib.suppress(FormatVersionError, UnicodeDecodeError):
                cluster_ids.add(decode_record(blob, RootAuthor).derive_cluster_id())
    return cluster_ids
