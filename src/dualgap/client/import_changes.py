"""Decides which partitions an import adds and deletes, so that each file's rows are stored once."""

import re
from collections import defaultdict
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import PurePosixPath

from msgspec.structs import replace

from dualgap.client.worker_volumes import WorkerVolumes
from dualgap.protocol.duplicates import (
    list_identities,
    number_copies,
    remove_duplicates,
    require_same_sampling_rate,
)
from dualgap.protocol.file_origins import FileOrigin, PartitionOrigins, list_origin_workers
from dualgap.protocol.import_planning import PartitionPlan, RowPrefix, SourceDescription
from dualgap.protocol.records import Dataset, Partition

COMPRESSION_SUFFIX = re.compile(r"\.(gz|bz2|xz|zstd?|lz4|zip)$")
MAX_PREDECESSOR_COUNT = 64


@dataclass(frozen=True)
class Source:
    """A file or matrix. write_partition may be called again after a lease has expired.

    origins are the copies of a file that workers read.
    """

    description: SourceDescription
    write_partition: Callable[[PartitionPlan], Awaitable[Partition]]
    origins: tuple[FileOrigin, ...] = ()


@dataclass(frozen=True)
class ImportResult:
    """Of the partitions already in the dataset, skipped are among the sources and others not.

    deleted are those of others that a replacement removed, or whose files have grown. restored are
    those of skipped whose blobs were lost, and have been written again.
    """

    added: tuple[Partition, ...]
    skipped: tuple[Partition, ...]
    others: tuple[Partition, ...]
    deleted: tuple[Partition, ...] = ()
    restored: tuple[Partition, ...] = ()

    def list_kept_partitions(self) -> list[Partition]:
        deleted = {part.identity for part in self.deleted}
        return [part for part in self.others if part.identity not in deleted]

    def list_partitions(self) -> list[Partition]:
        """Return the dataset's partitions at the import's commit, in no particular order."""
        return [*self.list_kept_partitions(), *self.skipped, *self.added]


def add_prefixes(
    plans: Mapping[int, PartitionPlan],
    sources: Sequence[Source],
    dataset: Dataset,
    volumes: WorkerVolumes | None,
) -> dict[int, PartitionPlan]:
    """Add to each plan the partitions that its file may have had before it grew."""
    by_file_name = defaultdict(list)
    for part in filter(lambda part: part.summary.row_count, dataset.partitions):
        for name in {part.name, *(item.name for item in dataset.origins.get(part.identity, ()))}:
            by_file_name[PurePosixPath(name).name].append((_list_directories(name), part))

    def list_prefixes(source: Source) -> tuple[RowPrefix, ...]:
        name, workers = source.description.name, set(list_origin_workers(source.origins))
        other_workers = volumes.node_ids - workers if volumes and workers else set()
        file_name, directories = PurePosixPath(name).name, _list_directories(name)
        candidates = {
            part.identity: part
            for suffix in re.finditer(r"[._-]|$", file_name)  # Log rotation appends a suffix.
            for stored_directories, part in by_file_name.get(file_name[: suffix.start()], ())
            if all(map(str.__eq__, directories, stored_directories))
            and not (part.workers and other_workers.issuperset(part.workers))
        }
        # A comparison of bytes reads the file again, so only the latest partition gets one.
        latest = next(reversed(candidates), None)
        return tuple(
            RowPrefix(
                identity,
                part.summary.row_count,
                part.rows_identity.partition("-")[0],
                part.unterminated_byte_count if identity == latest else 0,
            )
            for identity, part in candidates.items()
        )

    return {
        index: replace(plan, prefixes=list_prefixes(sources[index]))
        for index, plan in plans.items()
    }


def may_have_more_rows(source: SourceDescription, stored: Partition) -> bool:
    """Return whether rows that were skipped in the same file may be within the new --features."""
    if source.specification.hashing or not stored.invalid_row_count:
        return False
    if source.feature_count:
        return source.feature_count > stored.feature_count
    # Release 0.2.0 stored no stated_feature_count.
    return stored.stated_feature_count > 0 or stored.feature_count > stored.summary.feature_count


def plan_changes(
    dataset: Dataset,
    sources: Sequence[Source],
    known: Mapping[int, Partition],
    written: Mapping[int, Partition],
    volumes: WorkerVolumes | None,
    replaces_others: bool,
) -> tuple[ImportResult, PartitionOrigins | None]:
    """known and written have the stored or new partition of each source, by its index."""
    originals = _find_originals(sources, {**known, **written})
    indices = [index for index in written if originals[index] == index]
    numbered = number_copies((written[index] for index in indices), known.values())
    stored = dataset.partitions
    new = remove_duplicates([*stored, *numbered])[len(stored) :]
    holders = {key: part for part in (*stored, *new) for key in list_identities(part)}
    partitions = {**known, **dict(zip(indices, numbered, strict=True))}
    seen: PartitionOrigins = defaultdict(tuple)
    empty_files: list[FileOrigin] = []
    for index, original in originals.items():
        part = partitions.get(index) or partitions[original]
        holder = next(filter(None, map(holders.get, list_identities(part))))
        seen[holder.identity] += sources[index].origins
        empty_files += () if part.summary.row_count else sources[index].origins
    deleted = [part for part in stored if replaces_others and part.identity not in seen]
    origins = None
    if volumes:
        origins = volumes.update_origins(replace(dataset, partitions=stored + new), seen)
        deleted = volumes.list_replaceable(deleted, origins, empty_files)
    omitted = {part.identity for part in deleted}
    new = tuple(_inherit_predecessors(part, holders) for part in new)
    for part in [item for item in (*stored, *new, *numbered) if item.identity not in omitted]:
        for predecessor in filter(None, map(holders.get, part.predecessors)):
            # A file that has only gained a line ending has the rows that it had.
            if (
                predecessor.identity not in omitted
                and predecessor.rows_identity != part.rows_identity
            ):
                require_same_sampling_rate(part.name, part.negative_sampling_rate, predecessor)
                omitted.add(predecessor.identity)
    skipped = seen.keys() - omitted
    result = ImportResult(
        tuple(part for part in new if part.identity not in omitted),
        tuple(part for part in stored if part.identity in skipped),
        tuple(part for part in stored if part.identity not in skipped),
        tuple(part for part in stored if part.identity in omitted),
    )
    return result, origins


def _find_originals(
    sources: Sequence[Source], partitions: Mapping[int, Partition]
) -> dict[int, int]:
    """Map each source to the first of its copies, which workers may have compressed separately."""
    originals = {}
    groups = defaultdict[tuple[str, str], dict[int, set[str]]](dict)
    for index, part in partitions.items():
        workers = {node_id for origin in sources[index].origins for node_id in origin.workers}
        name = COMPRESSION_SUFFIX.sub("", sources[index].description.name)
        group = groups[name, (part.rows_identity or part.identity).partition("-")[0]]
        copies = (other for other in group if workers and workers.isdisjoint(group[other]))
        originals[index] = next(copies, index)
        group.setdefault(originals[index], set()).update(workers)
    return originals


def _inherit_predecessors(partition: Partition, stored: Mapping[str, Partition]) -> Partition:
    identities = [
        identity
        for predecessor in map(stored.__getitem__, partition.predecessors)
        for identity in (*predecessor.predecessors, *list_identities(predecessor))
    ]
    return replace(partition, predecessors=tuple(identities[-MAX_PREDECESSOR_COUNT:]))


def _list_directories(name: str) -> list[str]:
    """Return the innermost first, because a path may be relative to any of the others."""
    return [part for part in reversed(PurePosixPath(name).parent.parts) if part != ".."]
