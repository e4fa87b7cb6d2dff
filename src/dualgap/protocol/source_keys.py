"""Keys that the partitions of one file share, whatever its length and read options were."""

from collections.abc import Iterable

import msgspec
from xxhash import xxh3_64_intdigest

from dualgap.protocol.records import FilePath, Partition


class PartitionSource(msgspec.Struct, frozen=True):
    """These fields of a Partition in a plan. Before release 0.4.0, name is its only path."""

    identity: str
    name: str
    paths: tuple[FilePath, ...] = ()


def compute_trained_keys(partitions: Iterable[PartitionSource]) -> frozenset[int]:
    return frozenset(
        key
        for part in partitions
        for key in _hash_source(
            part.identity, [path.resolved for path in part.paths] or [part.name]
        )
    )


def compute_deleted_keys(partitions: Iterable[Partition]) -> frozenset[int]:
    """A matrix has no paths, so only its content can match."""
    keys = set[int]()
    for part in partitions:
        names = [name for path in part.paths for name in (part.name, path.resolved, *path.aliases)]
        keys.update(_hash_source(part.identity, names))
    return frozenset(keys)


def _hash_source(identity: str, paths: Iterable[str]) -> list[int]:
    content_digest = identity.partition("-")[0]
    return [xxh3_64_intdigest(text.encode()) for text in (content_digest, *paths)]
