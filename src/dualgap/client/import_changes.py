"""Decides which partitions an import adds and deletes, so that each file's rows are stored once."""

from collections import defaultdict
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass
from posixpath import dirname

from msgspec.structs import replace

from dualgap.client.worker_volumes import WorkerVolumes
from dualgap.ingest.rotated_names import RotationIndex, is_rotation_of
from dualgap.protocol.duplicates import (
    get_rows_digest,
    list_identities,
    number_copies,
    remove_duplicates,
    require_same_sampling_rate,
)
from dualgap.protocol.file_origins import FileOrigin, PartitionOrigins, list_origin_workers
from dualgap.protocol.import_planning import PartitionPlan, SourceDescription
from dualgap.protocol.records import Dataset, Partition

MAX_PREDECESSOR_COUNT = 64


@dataclass(frozen=True)
class Source:
    """A file or matrix. write_partition may be called again after a lease has expired.

    origins are the copies of a file that workers read.
    """

    description: SourceDescription
    write_partition: Callable[[PartitionPlan], Awaitable[Partition]]
    origins: tuple[FileOrigin, ...] = ()
    is_file: bool = True

    def collect_workers(self) -> set[str]:
        return {node_id for origin in self.origins for node_id in origin.workers}

    def shares_machine(self, other: "Source") -> bool:
        """Whether the client or one worker has both files."""
        return not self.origins or bool(self.collect_workers() & other.collect_workers())

    def may_be_rotation_copy(self, other: "Source") -> bool:
        """Whether a rotation may have copied one file to the other, and not yet emptied the first.

        Any other two files on one machine are distinct.
        """
        first, second = self.description, other.description
        return first.head_digest == second.head_digest != "" and (
            is_rotation_of(first.name, second.name) or is_rotation_of(second.name, first.name)
        )

    def has_replaced(self, other: "Source", stored: Partition) -> bool:
        """Whether a worker that had the file of stored now has this one, and lacks other."""
        workers = self.collect_workers() - other.collect_workers()
        return bool(list_origin_workers(other.origins) and workers & set(stored.workers or ()))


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


def may_have_more_rows(source: SourceDescription, stored: Partition) -> bool:
    """Return whether rows that were skipped in the same file may be within the new --features."""
    if source.specification.hashing or not stored.invalid_row_count:
        return False
    if source.feature_count:
        return source.feature_count > stored.feature_count
    return stored.stated_feature_count > 0 or stored.lacks_read_options()


def plan_changes(
    dataset: Dataset,
    sources: Sequence[Source],
    known: Mapping[int, Partition],
    written: Mapping[int, Partition],
    lagging_copies: Mapping[int, Sequence[str]],
    longer_partitions: Mapping[int, str],
    volumes: WorkerVolumes | None,
    replaces_others: bool,
) -> tuple[ImportResult, PartitionOrigins | None]:
    """known and written have the stored or new partition of each source, by its index.

    lagging_copies has the identities of those among them that are the first rows of a source.
    longer_partitions has the identity of a stored partition whose first rows a source is.
    """
    source_partitions = {**known, **written}
    originals = _find_originals(sources, source_partitions, known, dataset.origins)
    indices = [index for index in written if originals[index] == index]
    numbered = number_copies((written[index] for index in indices), known.values())
    stored = dataset.partitions
    new = remove_duplicates([*stored, *numbered])[len(stored) :]
    holders = {key: part for part in (*stored, *new) for key in list_identities(part)}
    partitions = {**known, **dict(zip(indices, numbered, strict=True))}
    seen: PartitionOrigins = defaultdict(tuple)
    empty_files: list[FileOrigin] = []
    source_holders: dict[int, Partition] = {}
    for index, original in originals.items():
        part = partitions.get(index) or partitions[original]
        holder = next(filter(None, map(holders.get, list_identities(part))))
        source_holders[index] = holder
        seen[holder.identity] += sources[index].origins
        empty_files += () if part.summary.row_count else sources[index].origins
    grown: dict[str, Partition] = {}
    for index, identity in longer_partitions.items():
        longer = grown.get(identity, holders[identity])
        grown[identity] = _inherit_predecessors(longer, [source_holders[index]])
    replaceable = [part for part in stored if part.identity not in seen]
    origins = None
    if volumes:
        origins = volumes.update_origins(replace(dataset, partitions=stored + new), seen)
        replaceable = volumes.list_replaceable(replaceable, origins, empty_files)
        files = {
            key: seen[part.identity]
            for part in source_holders.values()
            for key in list_identities(part)
        }
        replaceable = [
            part
            for part in replaceable
            if not _is_truncated(grown.get(part.identity, part), origins, files, volumes)
        ]
        volumes.record_removed_files(replaceable, origins, seen)
    omitted = {part.identity for part in replaceable if replaces_others}
    aliases = {source_partitions[index].identity: part for index, part in source_holders.items()}
    find_superseded = _create_predecessor_resolver(stored, sources, source_holders)
    stored_identities = {part.identity for part in stored}
    for index, holder in sorted(source_holders.items(), key=lambda item: item[1].summary.row_count):
        matches = written[index].predecessors if index in written else ()
        predecessors = [
            *filter(None, (find_superseded(sources[index], holders[key]) for key in matches)),
            *(aliases.get(key) or holders[key] for key in lagging_copies.get(index, ())),
        ]
        if matches or predecessors:
            confirmed = holder.predecessors if holder.identity in stored_identities else ()
            grown[holder.identity] = _inherit_predecessors(
                grown.get(holder.identity) or replace(holder, predecessors=confirmed),
                [grown.get(part.identity, part) for part in predecessors],
            )
    new = tuple(grown.get(part.identity, part) for part in new)
    # Partitions that differ in their last rows can precede each other. The first one stays.
    for part in (item for item in (*grown.values(), *stored) if item.identity not in omitted):
        for predecessor in filter(None, map(holders.get, part.predecessors)):
            # A file that has only gained a line ending has the rows that it had.
            if (
                predecessor.identity not in omitted
                and predecessor.rows_identity != part.rows_identity
            ):
                require_same_sampling_rate(part.name, part.negative_sampling_rate, predecessor)
                omitted.add(predecessor.identity)
    skipped = seen.keys() - omitted
    stored = tuple(grown.get(part.identity, part) for part in stored)
    result = ImportResult(
        tuple(part for part in new if part.identity not in omitted),
        tuple(part for part in stored if part.identity in skipped),
        tuple(part for part in stored if part.identity not in skipped),
        tuple(part for part in stored if part.identity in omitted),
    )
    return result, origins


def _is_truncated(
    partition: Partition, origins: PartitionOrigins, files: PartitionOrigins, volumes: WorkerVolumes
) -> bool:
    """Whether only the first rows of its file remain, on a worker that had it or in the cluster.

    files are the import's.
    """
    stored = origins.get(partition.identity, ())
    is_gone = bool(stored) and not any(map(volumes.has_file, stored))
    workers = {node_id for item in stored for node_id in item.workers}
    prefixes = (file for identity in partition.predecessors for file in files.get(identity, ()))
    return any(is_gone or workers.intersection(file.workers) for file in prefixes)


def _find_originals(
    sources: Sequence[Source],
    partitions: Mapping[int, Partition],
    known: Mapping[int, Partition],
    origins: PartitionOrigins,
) -> dict[int, int]:
    """Map each source to the first of its copies, which workers compress and rotate separately."""
    groups, related = defaultdict(list), defaultdict[int, set[int]](set)
    for index, part in partitions.items():
        groups[get_rows_digest(part)].append((index, sources[index].description.name))
    for paths in (group for group in groups.values() if len(group) > 1):
        names = RotationIndex(paths)
        for index, name in paths:
            for other, _ in names.find_former_names(name):
                if dirname(name) == dirname(sources[other].description.name):
                    related[index].add(other)
                    related[other].add(index)
    originals, copy_workers = {}, dict[int, set[str]]()

    def is_copy(source: Source, original: int) -> bool:
        first, stored = sources[original], known.get(original)
        is_mirror = source.origins and source.collect_workers().isdisjoint(copy_workers[original])
        if is_mirror or source.may_be_rotation_copy(first):
            return True
        if not stored:
            return False
        stored_names = {origin.name for origin in origins.get(stored.identity, ())}
        return any(
            former.description.name in stored_names and rotated.has_replaced(former, stored)
            for former, rotated in ((first, source), (source, first))
        )

    for index in partitions:
        candidates = sorted(related[index] & copy_workers.keys())
        copies = (other for other in candidates if is_copy(sources[index], other))
        originals[index] = next(copies, index)
        copy_workers.setdefault(originals[index], set()).update(sources[index].collect_workers())
    return originals


def _create_predecessor_resolver(
    stored: Sequence[Partition], sources: Sequence[Source], holders: Mapping[int, Partition]
) -> Callable[[Source, Partition], Partition | None]:
    """Return a function that selects the partition that a source with a stored prefix supersedes.

    The partition of another file on its machine stays, unless that is a rotation's copy, or the
    source has replaced it on another worker. Files with equal rows take their partitions in order,
    so the source's own is one with those rows that no file has taken.
    """
    owners = {part.identity: sources[index] for index, part in holders.items()}
    unowned = {get_rows_digest(part): part for part in stored if part.identity not in owners}

    def find_superseded(source: Source, prefix: Partition) -> Partition | None:
        owner = owners.get(prefix.identity)
        if owner and owner is not source and source.shares_machine(owner):
            is_lagging = source.has_replaced(owner, prefix) or source.may_be_rotation_copy(owner)
            return unowned.get(get_rows_digest(prefix), prefix if is_lagging else None)
        return prefix

    return find_superseded


def _inherit_predecessors(partition: Partition, predecessors: Sequence[Partition]) -> Partition:
    identities = list(partition.predecessors)
    for predecessor in predecessors:
        identities += (*predecessor.predecessors, *list_identities(predecessor))
    distinct = tuple(dict.fromkeys(identities))
    return replace(partition, predecessors=distinct[-MAX_PREDECESSOR_COUNT:])
