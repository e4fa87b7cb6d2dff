"""Checks that no rows would count twice in a job."""

import math
from collections.abc import Mapping, Sequence
from functools import partial
from itertools import combinations, groupby
from operator import itemgetter

from msgspec import UNSET
from msgspec.structs import replace

from dualgap.ingest.copies import find_copies
from dualgap.protocol.api import TEMPORARY_DATASET_PREFIX
from dualgap.protocol.duplicates import Overlap, find_overlap, remove_duplicates
from dualgap.protocol.records import Dataset, Partition
from dualgap.runtime.concurrency import run_blocking
from dualgap.schema.read_digest import compute_read_digest
from dualgap.schema.specification import FeatureSpecification
from dualgap.storage.blob_client import BlobClient


async def describe_overlap(blobs: BlobClient, datasets: Mapping[str, Dataset]) -> str:
    """Return the message of a refusal, or "". A job uses the first of equal partitions.

    Partitions of one dataset are compared too, because earlier releases imported them unchecked.
    """
    mirrors = [(name, item.snapshot) for name, item in datasets.items() if item.snapshot]
    for (name, snapshot), (other_name, other) in combinations(mirrors, 2):
        if snapshot.table_id == other.table_id:
            return (
                f"dataset {name!r} has {snapshot}, and {other_name!r} has {other}, so the rows of "
                "one table would count twice; omit one of them"
            )
    partitions = [part for dataset in datasets.values() for part in dataset.partitions]
    if overlap := _find_partial_copy(partitions):
        return _format_refusal(overlap, datasets)
    distinct = await run_blocking(remove_duplicates, partitions)
    specifications = {
        part.block_list: dataset.specification
        for dataset in reversed(list(datasets.values()))
        for part in dataset.partitions
    }
    compared = await run_blocking(_add_read_digests, distinct, datasets)
    if overlap := await run_blocking(
        find_overlap, (), compared, partial(_have_other_times, specifications)
    ):
        return _format_refusal(overlap, datasets)
    is_optional = any(dataset.specification.has_optional_columns for dataset in datasets.values())
    if is_optional and (message := await run_blocking(_describe_other_columns, distinct, datasets)):
        return message
    specification = next(iter(datasets.values())).specification
    for shorter, longer in (await find_copies(blobs, specification, (), distinct)).prefixes.items():
        reason = "its rows are the first ones of {}, and would count twice"
        return _format_refusal(Overlap(distinct[shorter], distinct[longer], reason), datasets)
    return ""


def _add_read_digests(
    partitions: Sequence[Partition], datasets: Mapping[str, Dataset]
) -> list[Partition]:
    """Add each dataset's read options to column_digest, which suffices within one dataset.

    The datasets of a job cannot differ in a column's type, only in whether it is known.
    """
    digests: dict[str, int] = {}
    for dataset in reversed(list(datasets.values())):
        digest = compute_read_digest(replace(dataset.specification, column_types=UNSET))
        digests |= {part.block_list: digest for part in dataset.partitions}

    def add_digest(part: Partition) -> Partition:
        if not (identity := part.row_identity):
            return part
        column_digest = identity.column_digest ^ digests[part.block_list]
        return replace(part, row_identity=replace(identity, column_digest=column_digest))

    return list(map(add_digest, partitions) if len({*digests.values()}) > 1 else partitions)


def _have_other_times(
    specifications: Mapping[str, FeatureSpecification], *partitions: Partition
) -> bool:
    """Whether one time column places the rows of two partitions in disjoint spans."""
    pairs = [(part, specifications[part.block_list]) for part in partitions]
    first, second = sorted(_get_span([part], specification) for part, specification in pairs)
    columns = {item.event_time and item.event_time.columns for _, item in pairs}
    return len(columns) == 1 and first[1] <= second[0]


def _find_partial_copy(partitions: Sequence[Partition]) -> Overlap | None:
    """One file has the same identity for every --features, but not the same rows."""
    first_partitions: dict[str, Partition] = {}
    for part in partitions:
        first = first_partitions.setdefault(part.identity, part)
        if first.summary.row_count < part.summary.row_count:
            return Overlap(part, first, "{} has only some of its rows, for a smaller --features")
    return None


def _describe_other_columns(
    partitions: Sequence[Partition], datasets: Mapping[str, Dataset]
) -> str:
    """Rows that were read with other columns are comparable only by an import, which has a file.

    Rows of different times are different rows.
    """
    unassigned = {part.identity for part in partitions if not part.is_appended}
    groups: dict[tuple[str, FeatureSpecification], list[Partition]] = {}
    for name, dataset in datasets.items():
        for part in dataset.partitions:
            if part.identity in unassigned:
                unassigned.remove(part.identity)
                groups.setdefault((name, dataset.get_specification(part)), []).append(part)
    features = [
        (name, parts[0], specification.hashing.list_features(), _get_span(parts, specification))
        for (name, specification), parts in groups.items()
        if specification.hashing
    ]
    # The remedy names a stored dataset, preferably the one with the fewest features.
    features.sort(key=lambda item: (_is_temporary(item[0]), len(item[2])))
    for (name, part, own, span), (other_name, other, others, other_span) in combinations(
        features, 2
    ):
        if (
            name != other_name
            and own != others
            and span[0] < other_span[1]
            and other_span[0] < span[1]
        ):
            return (
                f"{part.name}: its features and those of {other.name!r} differ in "
                f"{'; '.join(map(','.join, sorted(own ^ others)))}, so rows that they share would "
                "count twice undetected; import the files into one dataset, or if they share no "
                f"rows, run `dualgap dataset accept-overlap {name}`"
            )
    return ""


def _get_span(
    partitions: Sequence[Partition], specification: FeatureSpecification
) -> tuple[float, float]:
    """Return the start and the end of the rows' times."""
    starts = [start for part in partitions for start, _ in part.interval_row_counts]
    if not (starts and specification.event_time):
        return -math.inf, math.inf
    return min(starts), max(starts) + specification.event_time.resolution


def _is_temporary(name: str) -> bool:
    return name.startswith(f"{TEMPORARY_DATASET_PREFIX}.")


def _format_refusal(overlap: Overlap, datasets: Mapping[str, Dataset]) -> str:
    locations = {
        (part.identity, part.name, part.block_list): (name, index)
        for name, dataset in reversed(list(datasets.items()))
        for index, part in enumerate(dataset.partitions)
    }
    remedies, acceptance = [], ""
    for group in overlap.groups or ([overlap.partition], [overlap.other]):
        members = [(*locations[part.identity, part.name, part.block_list], part) for part in group]
        actions = []
        for name, items in groupby(members, itemgetter(0)):
            _, indices, parts = zip(*items, strict=True)
            rows = f"{sum(part.summary.row_count for part in parts)} rows"
            if _is_temporary(name):
                names = ", ".join(part.name for part in parts)
                actions.append(f"omit the file{'s' * (len(parts) > 1)} {names} ({rows})")
                continue
            arguments = " --partition ".join([name, *(part.identity for part in parts)])
            positions = ", ".join(str(index + 1) for index in indices)
            position = f"partition {positions} of {len(datasets[name].partitions)}"
            actions.append(f"run `dualgap dataset delete {arguments}` ({rows}, {position})")
            acceptance = f". To keep both, run `dualgap dataset accept-overlap {arguments}`"
        remedies.append(" and ".join(actions))
    return f"{overlap.format_message()}; {', or '.join(remedies)}{acceptance}"
