"""Recognizes partitions that hold the same rows, so that no row counts twice."""

from collections import defaultdict
from collections.abc import Hashable, Iterable, Sequence
from typing import NamedTuple

import numpy as np

from dualgap.errors import ConflictError
from dualgap.protocol.records import Partition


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
    """Rows of partition would count twice, or might, because of other. reason has a {} for it."""

    partition: Partition
    other: Partition
    reason: str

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


def find_overlap(stored: Sequence[Partition], new: Sequence[Partition]) -> Overlap | None:
    """Compare each of new that is not appended with stored, and with the others. Reads nothing."""
    new = [part for part in new if not part.is_appended]
    partitions = [*stored, *new]
    for find_pair in (_find_shared_run, _find_other_columns, _find_filtered_rows):
        if new and (overlap := find_pair(partitions, len(stored))):
            return overlap
    return None


def _find_shared_run(partitions: Sequence[Partition], stored_count: int) -> Overlap | None:
    parts = [part.row_identity.anchors if part.row_identity else b"" for part in partitions]
    anchors = np.frombuffer(b"".join(parts), "<u8")
    owners = np.repeat(np.arange(len(parts)), [len(part) // anchors.itemsize for part in parts])
    ascending = np.sort(anchors)
    is_shared = np.isin(anchors, ascending[1:][ascending[1:] == ascending[:-1]])
    first_owners: dict[int, int] = {}
    for anchor, owner in zip(anchors[is_shared].tolist(), owners[is_shared].tolist(), strict=True):
        if (other := first_owners.setdefault(anchor, owner)) != owner >= stored_count:
            reason = "it shares a run of rows with {}, which would count twice"
            return Overlap(partitions[owner], partitions[other], reason)
    return None


def _find_other_columns(partitions: Sequence[Partition], stored_count: int) -> Overlap | None:
    """Other label or weight columns give one file other rows, but the same features."""
    by_features = defaultdict[int, dict[int, Partition]](dict)
    for index, part in enumerate(partitions):
        if identity := part.row_identity:
            by_columns = by_features[identity.feature_digest]
            by_columns.setdefault(identity.column_digest, part)
            others = (item for key, item in by_columns.items() if key != identity.column_digest)
            if index >= stored_count and (other := next(others, None)):
                reason = (
                    "{} has the same features, which may have been read with another "
                    "--label-column or --weight-column, and would count twice"
                )
                return Overlap(part, other, reason)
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
