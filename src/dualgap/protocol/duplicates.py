"""Recognizes partitions that hold the same rows, so that no row counts twice."""

import itertools
import re
from collections.abc import Iterable

from msgspec.structs import replace

from dualgap.errors import ConflictError
from dualgap.protocol.records import Partition

COMPRESSION_SUFFIX = re.compile(r"\.(gz|bz2|xz|zstd?|lz4|zip)$")


def strip_compression(name: str) -> str:
    return COMPRESSION_SUFFIX.sub("", name)


def list_identities(partition: Partition) -> list[str]:
    """Two partitions are duplicates if they share one of these."""
    identities = partition.identity, partition.rows_identity, partition.portable_identity
    return list(filter(None, identities))


def get_rows_digest(partition: Partition) -> str:
    """Return a digest that identical files share, without their occurrence numbers."""
    return (partition.rows_identity or partition.identity).partition("-")[0]


def number_copies(written: Iterable[Partition], skipped: Iterable[Partition]) -> list[Partition]:
    """Append an occurrence number to each row digest: the files of one import are distinct."""
    used = {identity for partition in skipped for identity in list_identities(partition)}
    numbered = []
    for partition in written:
        for field in ("rows_identity", "portable_identity"):
            if digest := getattr(partition, field):
                candidates = map(f"{digest}-{{}}".format, itertools.count())
                identity = next(candidate for candidate in candidates if candidate not in used)
                used.add(identity)
                partition = replace(partition, **{field: identity})
        numbered.append(partition)
    return numbered


def remove_duplicates(partitions: Iterable[Partition]) -> tuple[Partition, ...]:
    """Keep the first of each group of duplicates."""
    by_identity: dict[str, Partition] = {}
    distinct = []
    for partition in partitions:
        identities = list_identities(partition)
        if known := next(filter(None, map(by_identity.get, identities)), None):
            require_same_sampling_rate(partition.name, partition.negative_sampling_rate, known)
        else:
            distinct.append(partition)
            by_identity.update(dict.fromkeys(identities, partition))
    return tuple(distinct)


def require_same_sampling_rate(name: str, negative_sampling_rate: float, known: Partition) -> None:
    if negative_sampling_rate != known.negative_sampling_rate:
        raise ConflictError(
            f"{name}: negative_sampling_rate={negative_sampling_rate}, but the same rows are "
            f"stored as partition {known.name!r} with {known.negative_sampling_rate}; "
            "delete that partition first"
        )
