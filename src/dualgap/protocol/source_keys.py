"""Keys that the partitions of one file share, whatever its length, path or read options."""

from collections.abc import Iterable

import msgspec
from xxhash import xxh3_64_intdigest

from dualgap.protocol.records import FilePath, Partition
from dualgap.rows.row_identity import RowIdentity


class PartitionSource(msgspec.Struct, frozen=True):
    """These fields of a Partition in a plan. Before release 0.4.0, name is its only path."""

    identity: str
    name: str
    paths: tuple[FilePath, ...] = ()
    row_identity: RowIdentity | None = None


def compute_trained_keys(partitions: Iterable[PartitionSource]) -> frozenset[int]:
    return frozenset(
        key
        for part in partitions
        for key in _hash_source(part, [path.resolved for path in part.paths] or [part.name])
    )


def compute_deleted_keys(partitions: Iterable[Partition]) -> frozenset[int]:
    """A matrix has no paths, so only its content and first row can match."""
    keys = set[int]()
    for part in partitions:
        names = [name for path in part.paths for name in (part.name, path.resolved, *path.aliases)]
        keys.update(_hash_source(part, names))
    return frozenset(keys)


def _hash_source(partition: Partition | PartitionSource, paths: Iterable[str]) -> list[int]:
    content_digest = partition.identity.partition("-")[0]
    keys = [xxh3_64_intdigest(text.encode()) for text in (content_digest, *paths)]
    return keys + ([partition.row_identity.first_row_hash] if partition.row_identity else [])
