"""Records the files whose rows have all expired, so that an import need not read them again."""

import math
from collections.abc import Iterable, Sequence

from dualgap.client.datasets.sources import Listing, Source
from dualgap.ingest.import_planning import compute_file_key
from dualgap.protocol.file_paths import list_names, list_owned_names
from dualgap.protocol.import_decision import ImportResult
from dualgap.protocol.records import Dataset, Partition
from dualgap.protocol.windows import find_last_retaining_interval

# Each file has about two keys. An older file is parsed again, and then discarded.
MAX_EXPIRED_KEY_COUNT = 2**18


def select_expired_keys(record: Dataset | None, min_interval: float) -> frozenset[int]:
    """Return the keys of the files whose intervals all precede min_interval."""
    files = record.expired_files if record else {}
    return frozenset(key for key, interval in files.items() if interval < min_interval)


def get_min_interval(state: Dataset | ImportResult | None) -> float:
    return -math.inf if state is None or state.min_interval is None else state.min_interval


def get_content_key(source: Source) -> int:
    return compute_file_key(source.description.content_digest)


def select_rewritten_keys(
    listing: Listing, copies: Sequence[Source], stored: Sequence[Partition]
) -> set[int]:
    """Return the keys of the expired files at a stored path, which the decision must see."""
    names = {name for part in stored for name in list_owned_names(part)}
    files = [*zip(listing.expired_keys, listing.expired_paths, strict=True)]
    files += [(get_content_key(source), path) for source in copies for path in source.paths]
    return {key for key, path in files if not names.isdisjoint(list_names(path))}


def update_expired_files(
    record: Dataset | None,
    result: ImportResult,
    files: Iterable[tuple[Source, Partition]],
    copies: Sequence[Source],
) -> dict[int, int]:
    """Return Dataset.expired_files after an import. copies have the content of an expired file."""
    intervals = dict(record.expired_files if record else {})
    for source in copies:
        intervals |= dict.fromkeys(source.file_keys, intervals[get_content_key(source)])
    listed = [(source.file_keys, partition) for source, partition in files]
    for keys, partition in (*listed, *(((), partition) for partition in result.deleted)):
        if partition.identity in result.expired:
            digests = (path.content_digest for path in partition.paths)
            last_interval = find_last_retaining_interval(partition, result.window)
            intervals |= dict.fromkeys((*keys, *map(compute_file_key, digests)), last_interval)
    items = sorted(intervals.items(), key=lambda item: item[1])[-MAX_EXPIRED_KEY_COUNT:]
    return {key: interval for key, interval in items if interval < get_min_interval(result)}
