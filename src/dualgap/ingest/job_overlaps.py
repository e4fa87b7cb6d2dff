"""Checks that no rows would count twice in a job."""

from collections.abc import Mapping, Sequence

from dualgap.ingest.copies import find_copies
from dualgap.protocol.api import TEMPORARY_DATASET_PREFIX
from dualgap.protocol.duplicates import Overlap, find_overlap, remove_duplicates
from dualgap.protocol.records import Dataset, Partition
from dualgap.runtime.concurrency import run_blocking
from dualgap.storage.blob_client import BlobClient


async def describe_overlap(blobs: BlobClient, datasets: Mapping[str, Dataset]) -> str:
    """Return the message of a refusal, or "". A job uses the first of equal partitions.

    Partitions of one dataset are compared too, because earlier releases imported them unchecked.
    """
    partitions = [part for dataset in datasets.values() for part in dataset.partitions]
    if overlap := _find_partial_copy(partitions):
        return _format_refusal(overlap, datasets)
    distinct = await run_blocking(remove_duplicates, partitions)
    if overlap := await run_blocking(find_overlap, (), distinct):
        return _format_refusal(overlap, datasets)
    if overlap := _find_repeated_file(distinct):
        return _format_refusal(overlap, datasets)
    specification = next(iter(datasets.values())).specification
    for shorter, longer in (await find_copies(blobs, specification, (), distinct)).prefixes.items():
        reason = "its rows are the first ones of {}, and would count twice"
        return _format_refusal(Overlap(distinct[shorter], distinct[longer], reason), datasets)
    return ""


def _find_partial_copy(partitions: Sequence[Partition]) -> Overlap | None:
    """One file has the same identity for every --features, but not the same rows."""
    first_partitions: dict[str, Partition] = {}
    for part in partitions:
        first = first_partitions.setdefault(part.identity, part)
        if first.summary.row_count < part.summary.row_count:
            return Overlap(part, first, "{} has only some of its rows, for a smaller --features")
    return None


def _find_repeated_file(partitions: Sequence[Partition]) -> Overlap | None:
    """Datasets with different --feature-columns have different rows for one file."""
    first_partitions: dict[str, Partition] = {}
    for part in partitions:
        first = first_partitions.setdefault(part.identity.rpartition("-")[0] or part.identity, part)
        if first is not part and not (part.is_appended or first.is_appended):
            return Overlap(part, first, "{} is this file with other columns, and would count twice")
    return None


def _format_refusal(overlap: Overlap, datasets: Mapping[str, Dataset]) -> str:
    remedies, acceptance = [], ""
    for part in overlap.partition, overlap.other:
        name = next(name for name, dataset in datasets.items() if part in dataset.partitions)
        rows, partitions = f"{part.summary.row_count} rows", datasets[name].partitions
        if name.startswith(f"{TEMPORARY_DATASET_PREFIX}."):
            remedies.append(f"omit the file {part.name} ({rows})")
            continue
        arguments = f"{name} --partition {part.identity}"
        position = f"partition {partitions.index(part) + 1} of {len(partitions)}"
        remedies.append(f"run `dualgap dataset delete {arguments}` ({rows}, {position})")
        acceptance = f". To keep both, run `dualgap dataset accept-overlap {arguments}`"
    return f"{overlap.format_message()}; {', or '.join(remedies)}{acceptance}"
