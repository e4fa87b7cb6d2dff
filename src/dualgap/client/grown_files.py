"""Selects the partitions that may be the first rows of a file, which its parser then compares."""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from pathlib import PurePosixPath

from msgspec.structs import replace

from dualgap.client.import_changes import Source
from dualgap.client.worker_volumes import WorkerVolumes
from dualgap.ingest.rotated_names import RotationIndex, strip_rotation
from dualgap.protocol.duplicates import is_distinctive, may_be_shorter, strip_compression
from dualgap.protocol.file_origins import list_origin_workers
from dualgap.protocol.import_planning import PartitionPlan, RowPrefix
from dualgap.protocol.records import Dataset, Partition


def add_prefixes(
    plans: Mapping[int, PartitionPlan],
    sources: Sequence[Source],
    known: Mapping[int, Partition],
    dataset: Dataset,
    volumes: WorkerVolumes | None,
) -> dict[int, PartitionPlan]:
    """Add to each plan the partitions that its file may have had before it grew."""
    stored, names = dataset.partitions, _index_stored_names(dataset)
    owners = {part.identity: sources[index] for index, part in known.items()}
    rotated = defaultdict[str, dict[int, str]](dict)  # A log can outgrow its rotated copy.
    for index, part in enumerate(stored):
        if part.first_row_digest and is_distinctive(part) and part.identity not in owners:
            for name in sorted(dataset.collect_file_names(part)):
                rotated[strip_rotation(name)][index] = PurePosixPath(name).name

    def list_prefixes(source: Source) -> tuple[RowPrefix, ...]:
        if not source.is_file:
            return ()
        workers = set(list_origin_workers(source.origins))
        other_workers = volumes.node_ids - workers if volumes and workers else set()
        name, prefixes = source.description.name, []
        file_names = rotated[strip_compression(name)] | dict(names.find_former_names(name))
        for index, file_name in file_names.items():
            part = stored[index]
            # The workers of a file that has grown omit those with a lagging copy.
            if part.predecessors or not (part.workers and other_workers.issuperset(part.workers)):
                owner = owners.get(part.identity)
                is_rotated = owner and source.has_replaced(owner, part)
                prefixes.append(_create_prefix(part, "" if is_rotated else file_name))
        return tuple(prefixes)

    return {
        index: replace(plan, prefixes=list_prefixes(sources[index]))
        for index, plan in plans.items()
    }


def list_copy_prefixes(
    sources: Sequence[Source],
    known: Mapping[int, Partition],
    written: Mapping[int, Partition],
    dataset: Dataset,
) -> dict[int, tuple[RowPrefix, ...]]:
    """Return, by source index, the other files that may be its lagging copies.

    Unrelated files can start with a few equal rows, so one that is too short for a head_digest
    is compared only with a file that is known to grow.
    """
    partitions = {
        index: part for index, part in {**known, **written}.items() if part.summary.row_count
    }
    groups = defaultdict(list)
    for index in partitions:
        description = sources[index].description
        groups[description.head_digest].append((index, description.name))
    names = {head_digest: RotationIndex(paths) for head_digest, paths in groups.items()}

    copies = defaultdict[int, dict[int, str]](dict)
    for index, part in partitions.items():
        description = sources[index].description
        for head_digest in sorted(names.keys() & {description.head_digest, ""}):
            if head_digest or part.predecessors:
                for other, file_name in names[head_digest].find_former_names(description.name):
                    copies[index][other] = file_name
                    if head_digest:  # The lagging copy may have been rotated first.
                        copies[other][index] = PurePosixPath(description.name).name
    stored_names = _index_stored_names(dataset)
    owned = {part.identity for part in known.values()}

    def find_current_copies(index: int, part: Partition) -> Iterator[RowPrefix]:
        for other, file_name in copies[index].items():
            copy = partitions[other]
            if (
                may_be_shorter(copy, part)
                and not (index in known and other in known)
                and copy.identity not in part.predecessors
            ):
                if sources[index].may_be_rotation_copy(sources[other]):
                    yield _create_prefix(copy, "")
                elif not sources[index].shares_machine(sources[other]):
                    yield _create_prefix(copy, file_name)

    def find_former_copies(index: int, part: Partition) -> Iterator[RowPrefix]:
        """Yield the partitions of copies that may have caught up with the stored part."""
        if new_workers := set(list_origin_workers(sources[index].origins)) - set(
            part.workers or ()
        ):
            former_names = stored_names.find_former_names(sources[index].description.name)
            for other, file_name in dict(former_names).items():
                copy = dataset.partitions[other]
                if (
                    copy.identity not in owned
                    and copy.summary.row_count < part.summary.row_count
                    and new_workers.intersection(copy.workers or ())
                ):
                    yield _create_prefix(copy, file_name)

    return {
        index: prefixes
        for index, part in partitions.items()
        if (prefixes := (*find_current_copies(index, part), *find_former_copies(index, part)))
    }


def _index_stored_names(dataset: Dataset) -> RotationIndex:
    return RotationIndex(
        (index, name)
        for index, part in enumerate(dataset.partitions)
        if part.summary.row_count
        for name in dataset.collect_file_names(part)
    )


def _create_prefix(part: Partition, file_name: str) -> RowPrefix:
    """With an empty file_name, the parser does not check whether the former file still exists."""
    digest = part.rows_identity.partition("-")[0]
    return RowPrefix(
        part.identity, part.summary.row_count, digest, part.unterminated_byte_count, file_name
    )
