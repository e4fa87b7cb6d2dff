"""Decides whether `promote --if-newer` replaces a model's latest version. It performs no I/O."""

import math
from collections.abc import Hashable, Mapping, Sequence

from dualgap.protocol.intervals import MAX_ZONE_OFFSET_SECONDS
from dualgap.protocol.records import Dataset, ModelRecord, Partition, Version
from dualgap.protocol.transitions import RETAINED_CERTIFIED_VERSIONS
from dualgap.protocol.windows import get_window
from dualgap.rows.feature_sketch import merge_feature_sketches
from dualgap.storage.digests import Digest


def list_compared_versions(record: ModelRecord) -> list[Version]:
    """Return the last release. After a rollback, also return the newest certified versions."""
    if not _is_rolled_back(record):
        return list(record.versions[-1:])
    newest = [item for item in record.versions if item.certified][-RETAINED_CERTIFIED_VERSIONS:]
    return [
        item for item in record.versions if item in newest or item.version == record.last_release
    ]


def is_newer(source: Version, record: ModelRecord, rows: Mapping[Digest, Dataset]) -> bool:
    """rows has, by manifest, the training rows of source and of list_compared_versions."""
    compared = [item for item in list_compared_versions(record) if item.manifest in rows]
    own_rows = rows.get(source.manifest)
    if own_rows is None:
        return not compared
    window = get_window(own_rows)
    own_interval = window.find_newest_interval(own_rows.partitions)
    if own_interval is not None:
        times = [find_release_time(rows[item.manifest], item.committed_at) for item in compared]
        if any(time is not None and own_interval + window.resolution <= time for time in times):
            return False
        # The plan of the last release may be lost, and a loaded version names no rows.
        known_numbers = [item.version for item in compared]
        is_release_known = compared and record.last_release in (0, *known_numbers)
        if record.versions and not is_release_known and record.last_release_time is not None:
            if not _is_rolled_back(record):
                return own_interval + window.resolution > record.last_release_time
            if own_interval <= record.last_release_time:
                return False
    released = [rows[item.manifest].partitions for item in compared]
    return not (released and _is_rolled_back(record)) or _has_new_rows(
        own_rows.partitions, released
    )


def find_release_time(rows: Dataset, committed_at: float) -> float | None:
    """Return the start of the newest interval. A wrong clock must not block later releases."""
    interval = get_window(rows).find_newest_interval(rows.partitions)
    is_wrong = interval is not None and interval > committed_at + MAX_ZONE_OFFSET_SECONDS
    return committed_at if is_wrong else interval


def _is_rolled_back(record: ModelRecord) -> bool:
    """Any version that `promote --if-newer` has not published counts as a rollback."""
    return record.last_release != record.next_version - 1


def _has_new_rows(partitions: Sequence[Partition], released: Sequence[Sequence[Partition]]) -> bool:
    """Rows are not new if they precede all released ones, or only have another order or files."""
    known_keys = {_get_key(part) for group in released for part in group}
    start = min(min(_collect_intervals(group), default=-math.inf) for group in released)
    unknown = [
        part
        for part in partitions
        if part.summary.row_count and _get_key(part) not in known_keys
        if max(_collect_intervals([part]), default=math.inf) >= start
    ]
    own_keys, intervals = set(map(_get_key, partitions)), _collect_intervals(unknown)
    for group in released:
        replaced = [
            part
            for part in group
            if _get_key(part) not in own_keys
            if not (intervals and intervals.isdisjoint(_collect_intervals([part])))
        ]
        if _have_equal_totals(unknown, replaced):
            return False
    return bool(unknown)


def _have_equal_totals(*groups: Sequence[Partition]) -> bool:
    """Compare what a plan has that depends on no order. Sums of floats do, in their last bits."""
    first, second = (
        (
            _summarize_features(group),
            _collect_intervals(group),
            math.fsum(part.summary.label_sum for part in group),
            math.fsum(part.summary.weight_sum for part in group),
        )
        for group in groups
    )
    return first[:2] == second[:2] and all(map(math.isclose, first[2:], second[2:]))


def _summarize_features(partitions: Sequence[Partition]) -> Hashable:
    """The digest in a selected partition includes the rows that the selection omits."""
    if not any(part.selection_key for part in partitions):
        identities = filter(None, (part.row_identity for part in partitions))
        return sum(identity.feature_digest for identity in identities) % 2**64
    summaries = [part.summary for part in partitions]
    return (
        sum(summary.nonzero_count for summary in summaries),
        max(summary.max_absolute_value for summary in summaries),
        merge_feature_sketches([summary.feature_sketch for summary in summaries]),
    )


def _collect_intervals(partitions: Sequence[Partition]) -> set[int]:
    return {start for part in partitions for start, _ in part.interval_row_counts}


def _get_key(partition: Partition) -> Hashable:
    return partition.row_identity.digest if partition.row_identity else partition.identity
