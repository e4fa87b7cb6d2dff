"""Recognizes partitions that hold the same rows, so that no row counts twice."""

import itertools
import math
import re
from collections import defaultdict
from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from dualgap.data.specification import FeatureSpecification
from dualgap.errors import ConflictError
from dualgap.protocol.records import Partition

COMPRESSION_SUFFIX = re.compile(r"\.(gz|bz2|xz|zstd?|lz4|zip)$")
# Unrelated files can start with fewer equal labels and nonzeros. These are about 1 KiB of text.
MIN_DISTINCTIVE_VALUE_COUNT = 128


def strip_compression(name: str) -> str:
    return COMPRESSION_SUFFIX.sub("", name)


def list_identities(partition: Partition) -> list[str]:
    """Two partitions are duplicates if they share one of these."""
    identities = partition.identity, partition.rows_identity, partition.portable_identity
    return list(filter(None, identities))


def list_digests(partition: Partition) -> list[str]:
    """Return the identities without their occurrence numbers."""
    return [identity.partition("-")[0] for identity in list_identities(partition)]


def depends_on_cpu(specification: FeatureSpecification) -> bool:
    """Whether the values are logarithms of hashing version 1, whose last bits differ by CPU."""
    hashing = specification.hashing
    return hashing is not None and (hashing.version, hashing.numeric_transform) == (1, "log")


def get_rows_digest(partition: Partition) -> str:
    """Return a digest that identical files share, without their occurrence numbers."""
    return (partition.rows_identity or partition.identity).partition("-")[0]


def is_distinctive(partition: Partition) -> bool:
    row_count, nonzero_count = partition.summary.row_count, partition.summary.nonzero_count
    return row_count > 1 and row_count + nonzero_count >= MIN_DISTINCTIVE_VALUE_COUNT


def may_be_shorter(partition: Partition, other: Partition) -> bool:
    """With equal row counts, the file of partition may have ended within its last line."""
    if partition.summary.row_count != other.summary.row_count:
        return partition.summary.row_count < other.summary.row_count
    if partition.unterminated_byte_count:
        return partition.unterminated_byte_count < (other.unterminated_byte_count or math.inf)
    return partition.is_compressed_text and get_rows_digest(partition) != get_rows_digest(other)


def number_copies(written: Iterable[Partition], skipped: Iterable[Partition]) -> list[Partition]:
    """Append an occurrence number to each row digest: the files of one import are distinct."""
    used = {identity for partition in skipped for identity in list_identities(partition)}
    numbered, counters = [], defaultdict[str, Iterator[int]](itertools.count)
    for partition in written:
        for field in ("rows_identity", "portable_identity"):
            if digest := getattr(partition, field):
                candidates = map(f"{digest}-{{}}".format, counters[digest])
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
