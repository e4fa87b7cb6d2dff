"""Selects the partitions that may be the first rows of a file, which its parser then compares."""

import re
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import PurePosixPath

from msgspec.structs import replace

from dualgap.client.import_changes import Source
from dualgap.client.worker_volumes import WorkerVolumes
from dualgap.protocol.duplicates import COMPRESSION_SUFFIX
from dualgap.protocol.file_origins import list_origin_workers
from dualgap.protocol.import_planning import PartitionPlan, RowPrefix
from dualgap.protocol.records import Dataset, Partition

# As in log.1 and log.1.csv. Each rotation increments it.
ROTATION_INDEX = re.compile(r"\.(0|[1-9]\d{0,2})(?=(\.[A-Za-z]\w*)?$)")
# As in log-2026-01-31.csv.
NUMBERS_BEFORE_EXTENSION = re.compile(r"([._-]\d+)+(?=\.[A-Za-z]\w*$)")


class _RotationIndex:
    """Finds the paths that a file may have had before it was rotated or compressed."""

    def __init__(self, paths: Iterable[tuple[int, str]]) -> None:
        self._entries = defaultdict[str, list[tuple[int, PurePosixPath, int]]](list)
        for index, name in paths:
            path = PurePosixPath(name)
            stem = COMPRESSION_SUFFIX.sub("", path.name)
            self._entries[stem].append((index, path, 0))
            if match := ROTATION_INDEX.search(stem):
                self._entries[ROTATION_INDEX.sub("", stem)].append((index, path, int(match[1]) + 1))

    def find_former_names(self, name: str) -> Iterator[tuple[int, str]]:
        """Yield the index and the file name of each such path."""
        path = PurePosixPath(name)
        stem, directories = COMPRESSION_SUFFIX.sub("", path.name), _list_directories(path)
        rotation = int(match[1]) if (match := ROTATION_INDEX.search(stem)) else 0
        stems = {stem[: suffix.start()] for suffix in re.finditer(r"[._-]|$", stem)}
        stems |= {ROTATION_INDEX.sub("", stem), NUMBERS_BEFORE_EXTENSION.sub("", stem)}
        for key in sorted(stems, key=lambda key: (len(key), key)):
            for index, former, min_rotation in self._entries.get(key, ()):
                if rotation >= min_rotation and all(
                    map(str.__eq__, directories, _list_directories(former))
                ):
                    yield index, former.name


def add_prefixes(
    plans: Mapping[int, PartitionPlan],
    sources: Sequence[Source],
    dataset: Dataset,
    volumes: WorkerVolumes | None,
) -> dict[int, PartitionPlan]:
    """Add to each plan the partitions that its file may have had before it grew."""
    stored = [part for part in dataset.partitions if part.summary.row_count]
    names = _RotationIndex(
        (index, name)
        for index, part in enumerate(stored)
        for name in {part.name, *(item.name for item in dataset.origins.get(part.identity, ()))}
    )

    def list_prefixes(source: Source) -> tuple[RowPrefix, ...]:
        workers = set(list_origin_workers(source.origins))
        other_workers = volumes.node_ids - workers if volumes and workers else set()
        prefixes = []
        for index, file_name in dict(names.find_former_names(source.description.name)).items():
            part = stored[index]
            # The workers of a file that has grown omit those with a lagging copy.
            if part.predecessors or not (part.workers and other_workers.issuperset(part.workers)):
                prefixes.append(_create_prefix(part, file_name))
        return tuple(prefixes)

    return {
        index: replace(plan, prefixes=list_prefixes(sources[index]))
        for index, plan in plans.items()
    }


def list_copy_prefixes(
    sources: Sequence[Source], known: Mapping[int, Partition], written: Mapping[int, Partition]
) -> dict[int, tuple[RowPrefix, ...]]:
    """Return, by source index, the files of other workers that may be its lagging copies.

    Unrelated files can start with a few equal rows, so one that is too short for a head_digest
    is compared only with a file that is known to grow.
    """
    partitions = {
        index: part
        for index, part in {**known, **written}.items()
        if part.summary.row_count and sources[index].origins
    }
    groups = defaultdict(list)
    for index in partitions:
        description = sources[index].description
        groups[description.head_digest].append((index, description.name))
    names = {head_digest: _RotationIndex(paths) for head_digest, paths in groups.items()}

    def find_prefixes(source: Source, part: Partition, is_known: bool) -> Iterator[RowPrefix]:
        for head_digest in sorted(names.keys() & {source.description.head_digest, ""}):
            if not (head_digest or part.predecessors):
                continue
            for index, file_name in names[head_digest].find_former_names(source.description.name):
                copy = partitions[index]
                complete_row_count = copy.summary.row_count - bool(copy.unterminated_byte_count)
                if (
                    complete_row_count < part.summary.row_count
                    and not (is_known and index in known)
                    and copy.identity not in part.predecessors
                    and not source.shares_machine(sources[index])
                ):
                    yield _create_prefix(copy, file_name)

    return {
        index: prefixes
        for index, part in partitions.items()
        if (prefixes := tuple(find_prefixes(sources[index], part, index in known)))
    }


def _create_prefix(part: Partition, file_name: str) -> RowPrefix:
    digest = part.rows_identity.partition("-")[0]
    return RowPrefix(
        part.identity, part.summary.row_count, digest, part.unterminated_byte_count, file_name
    )


def _list_directories(path: PurePosixPath) -> list[str]:
    """Return the innermost first, because a path may be relative to any of the others."""
    return [part for part in reversed(path.parts[:-1]) if part != ".."]
