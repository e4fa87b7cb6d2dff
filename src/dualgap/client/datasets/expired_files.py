"""Records the files whose rows have all expired, so that an import need not read them again."""

import math
from collections.abc import Iterable, Sequence

from dualgap.client.datasets.sources import Source
from dualgap.ingest.import_planning import compute_file_key
from dualgap.protocol.import_decision import ImportResult
from dualgap.protocol.intervals import is_expired
from dualgap.protocol.records import Dataset, Partition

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
        if is_expired(partition, result.min_interval):
            digests = (path.content_digest for path in partition.paths)
            last_interval, _ = partition.interval_row_counts[-1]
            intervals |= dict.fromkeys((*keys, *map(compute_file_key, digests)), last_interval)
    items = sorted(intervals.items(), key=lambda item: item[1])[-MAX_EXPIRED_KEY_COUNT:]
    return {key: interval for key, interval in items if interval < get_min_interval(result)}
