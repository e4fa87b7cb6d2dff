"""Recognizes partitions that hold the same rows, so that no row counts twice."""

from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable, Iterator, Sequence
from functools import partial
from typing import NamedTuple

import numpy as np

from dualgap.errors import ConflictError
from dualgap.protocol.records import Partition
from dualgap.protocol.reordered_rows import find_reordered_rows
from dualgap.rows.row_identity import OverlapKeys

_NO_KEYS = OverlapKeys(0, False)
_SHARED_RUN_REASON = "it shares a run of rows with {}, which would count twice"


def remove_duplicates(partitions: Iterable[Partition]) -> tuple[Partition, ...]:
    """Keep the first of the partitions with equal rows, and of those of one file."""
    by_key: dict[Hashable, Partition] = {}
    distinct = []
    for partition in partitions:
        keys = partition.identity, get_rows_key(partition)
        if known := by_key.get(keys[0]) or by_key.get(keys[1]):
            require_same_sampling_rate(partition.name, partition.negative_sampling_rate, known)
        else:
            distinct.append(partition)
            by_key.update(dict.fromkeys(keys, partition))
    return tuple(distinct)


def require_same_sampling_rate(name: str, negative_sampling_rate: float, known: Partition) -> None:
    if negative_sampling_rate != known.negative_sampling_rate:
        raise ConflictError(
            f"{name}: negative_sampling_rate={negative_sampling_rate}, but the same rows are "
            f"stored as partition {known.name!r} with {known.negative_sampling_rate}; "
            "delete that partition first"
        )


class Overlap(NamedTuple):
    """Rows of partition would count twice, or might, because of other. reason has a {} for it.

    groups has the two sets of partitions with equal rows, if those are needed to show the overlap.
    """

    partition: Partition
    other: Partition
    reason: str
    groups: tuple[Sequence[Partition], ...] = ()

    def format_message(self) -> str:
        return f"{self.partition.name}: {self.reason.format(repr(self.other.name))}"


def get_rows_key(partition: Partition) -> Hashable:
    """Partitions with equal rows have equal keys, except the numbered parts of one matrix.

    Every data file of a table counts, whatever its rows are.
    """
    if partition.row_identity is None or partition.is_data_file:
        return partition.identity
    occurrence = partition.identity.split("-")[1:2] if partition.is_appended else []
    return partition.summary.row_count, partition.row_identity.digest, "".join(occurrence) or "0"


def _have_disjoint_intervals(*partitions: Partition) -> bool:
    """The partitions of one dataset have the same time column and resolution."""
    first, second = sorted(part.interval_row_counts for part in partitions)
    return bool(first) and first[-1][0] < second[0][0]


def find_overlap(
    stored: Sequence[Partition],
    new: Sequence[Partition],
    have_other_times: Callable[[Partition, Partition], bool] = _have_disjoint_intervals,
) -> Overlap | None:
    """Compare each of new that is not appended with stored, and with the others. Reads nothing."""
    new = [part for part in new if not part.is_appended]
    partitions = [*stored, *new]
    for find_pair in (
        _find_shared_run,
        partial(_find_other_columns, have_other_times),
        find_reordered_copy,
        _find_repeated_end,
        _find_equal_bytes,
        _find_filtered_rows,
    ):
        if new and (overlap := find_pair(partitions, len(stored))):
            return overlap
    return None


def _get_keys(partition: Partition) -> OverlapKeys:
    return (partition.row_identity and partition.row_identity.overlap_keys) or _NO_KEYS


def _list_shared_anchors(
    encoded_anchors: Sequence[bytes], groups: Sequence[Hashable], min_index: int
) -> Iterator[tuple[int, int]]:
    """Yield (index, earlier index) for items of different groups that have an anchor in common."""
    anchors = np.frombuffer(b"".join(encoded_anchors), "<u8")
    counts = [len(item) // anchors.itemsize for item in encoded_anchors]
    owners = np.repeat(np.arange(len(counts)), counts)
    ascending = np.sort(anchors)
    is_shared = np.isin(anchors, ascending[1:][ascending[1:] == ascending[:-1]])
    earlier = defaultdict[int, dict[Hashable, list[int]]](dict)
    for anchor, owner in zip(anchors[is_shared].tolist(), owners[is_shared].tolist(), strict=True):
        for group, others in earlier[anchor].items() if owner >= min_index else ():
            if group != groups[owner]:
                yield from ((owner, other) for other in others)
        earlier[anchor].setdefault(groups[owner], []).append(owner)


def _find_shared_run(partitions: Sequence[Partition], stored_count: int) -> Overlap | None:
    anchors = [part.row_identity.anchors if part.row_identity else b"" for part in partitions]
    for index, other in _list_shared_anchors(anchors, range(len(partitions)), stored_count):
        return Overlap(partitions[index], partitions[other], _SHARED_RUN_REASON)
    return None


def _find_repeated_end(partitions: Sequence[Partition], stored_count: int) -> Overlap | None:
    """A writer that resumes from a checkpoint starts a file with the last rows of another."""
    keys = list(map(_get_keys, partitions))
    anchors = [edge for item in keys for edge in (item.start_anchors, item.end_anchors)]
    for edge, other_edge in _list_shared_anchors(
        anchors, ["start", "end"] * len(keys), 2 * stored_count
    ):
        if other_edge // 2 != edge // 2:
            return Overlap(partitions[edge // 2], partitions[other_edge // 2], _SHARED_RUN_REASON)
    return None


def _find_other_columns(
    have_other_times: Callable[[Partition, Partition], bool],
    partitions: Sequence[Partition],
    stored_count: int,
) -> Overlap | None:
    """Other label, weight or time columns give one file other rows, but the same features."""
    identities = [part.row_identity for part in partitions]
    options = [identity and identity.column_digest for identity in identities]
    if len({*options} - {None}) < 2:
        return None
    anchors = [
        identity.feature_digest.to_bytes(8, "little") + _get_keys(part).feature_anchors
        if identity
        else b""
        for part, identity in zip(partitions, identities, strict=True)
    ]
    for index, other in _list_shared_anchors(anchors, options, stored_count):
        if not have_other_times(partitions[index], partitions[other]):
            reason = (
                "{} has the same features, which may have been read with another --label-column, "
                "--weight-column, --time-column or --time-resolution, and would count twice"
            )
            return Overlap(partitions[index], partitions[other], reason)
    return None


def find_reordered_copy(partitions: Sequence[Partition], stored_count: int) -> Overlap | None:
    keys = list(map(_get_keys, partitions))
    if not (groups := find_reordered_rows(partitions, keys, stored_count)):
        return None
    group, others = groups
    subject = f"it and {len(group) - 1} more files have" if group[1:] else "it has"
    rest = f" and {len(others) - 1} more files" if others[1:] else ""
    row_count = sum(part.summary.row_count for part in group)
    reason = (
        f"{subject} the same {row_count} rows as {{}}{rest}, in another order or division into "
        "files, and they would count twice"
    )
    return Overlap(group[0], others[0], reason, groups)


def _find_equal_bytes(partitions: Sequence[Partition], stored_count: int) -> Overlap | None:
    """The columns of Hive directories give each copy of a file other rows."""
    originals: dict[str, Partition] = {}
    for index, part in enumerate(partitions):
        if part.byte_digest and _get_keys(part).is_diverse:
            original = originals.setdefault(part.byte_digest, part)
            if original is not part and index >= stored_count:
                reason = "it is a copy of {}, so its rows would count twice"
                return Overlap(part, original, reason)
    return None


def _find_filtered_rows(partitions: Sequence[Partition], stored_count: int) -> Overlap | None:
    """A file that lost rows to --features shares no run with a complete version of itself."""
    filtered = [
        (part.stated_feature_count, index)
        for index, part in enumerate(partitions)
        if part.stated_feature_count and part.invalid_row_count
    ]
    widths = [(part.summary.feature_count, index) for index, part in enumerate(partitions)]
    widest, widest_new = max(widths), max(widths[stored_count:])
    for limit, index in filtered:
        width, wider_index = widest if index >= stored_count else widest_new
        if width > limit:
            cause = f"may lack rows that exceeded --features {limit}"
            reason = f"it {cause}, so it cannot be compared with {{}}, which has larger indices"
            if index > wider_index:
                return Overlap(partitions[index], partitions[wider_index], reason)
            reason = f"it has larger indices than {{}}, which {cause}, so they cannot be compared"
            return Overlap(partitions[wider_index], partitions[index], reason)
    return None
