"""Decides whether `promote --if-newer` replaces a model's latest version. It performs no I/O."""

from collections.abc import Hashable, Mapping, Sequence

from dualgap.protocol.records import Dataset, ModelRecord, Version
from dualgap.protocol.transitions import RETAINED_CERTIFIED_VERSIONS
from dualgap.protocol.windows import get_window
from dualgap.storage.digests import Digest


def list_compared_versions(record: ModelRecord) -> list[Version]:
    """Return the last release. After a rollback, also return the newest certified versions."""
    if not _is_rolled_back(record):
        return list(record.versions[-1:])
    newest = [item for item in record.versions if item.certified][-RETAINED_CERTIFIED_VERSIONS:]
    return [
        item for item in record.versions if item in newest or item.version == record.last_release
    ]


def is_newer(
    source: Version, record: ModelRecord, rows: Mapping[Digest, Dataset], wall_time: float
) -> bool:
    """rows has, by manifest, the training rows of source and of list_compared_versions.

    Times after a version's release come from a wrong clock, and must not block later releases.
    """
    compared = [item for item in list_compared_versions(record) if item.manifest in rows]
    if not compared:
        return True
    if source.manifest not in rows:
        return False
    own_rows = rows[source.manifest]
    if own_times := _list_last_time(own_rows, wall_time):
        times = (_list_last_time(rows[item.manifest], item.committed_at) for item in compared)
        if own_times < max(times):
            return False
    released_keys = _collect_keys([rows[item.manifest] for item in compared])
    return not (_is_rolled_back(record) and _collect_keys([own_rows]) <= released_keys)


def _is_rolled_back(record: ModelRecord) -> bool:
    """Any version that `promote --if-newer` has not published counts as a rollback."""
    return record.last_release != record.next_version - 1


def _list_last_time(rows: Dataset, max_time: float) -> list[float]:
    """Return the start of the last interval, or nothing for rows without times."""
    interval = get_window(rows).find_newest_interval(rows.partitions)
    return [] if interval is None else [min(interval, max_time)]


def _collect_keys(datasets: Sequence[Dataset]) -> set[Hashable]:
    return {
        part.row_identity.digest if part.row_identity else part.identity
        for dataset in datasets
        for part in dataset.partitions
        if part.summary.row_count
    }
