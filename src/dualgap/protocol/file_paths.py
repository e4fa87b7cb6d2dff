"""Finds the partitions that a path names. Partition.paths is the only record of that."""

import math
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from posixpath import dirname, isabs
from typing import Literal

from msgspec.structs import replace

from dualgap.protocol.intervals import count_interval_rows
from dualgap.protocol.records import FilePath, Partition

DirectoryMatch = Literal["same", "probable", "unknown", "different"]
# A listed file has only an alias of a partition, one of its resolved paths while another is
# unlisted, or one while all are listed.
Reference = Literal["link", "copy", "file"]


def list_names(path: FilePath) -> list[str]:
    """Omit a client's relative aliases, which name other files in another working directory."""
    aliases = (name for name in path.aliases if path.workers is not None or isabs(name))
    return [path.resolved, *aliases]


def list_owned_names(partition: Partition) -> list[str]:
    return [name for path in partition.paths if not path.is_reused for name in list_names(path)]


def find_relative_name(name: str, named_paths: Collection[str]) -> str | None:
    """Return the part of name below the nearest of named_paths, or None if it is outside them."""
    parent = name
    while not (parent in named_paths or f"{parent}/" in named_paths):  # As in "s3://bucket/".
        if parent == (parent := dirname(parent)):
            return name if "." in named_paths else None
    return name.removeprefix(parent)


def is_inside(partition: Partition, named_paths: Collection[str]) -> bool:
    """Whether a worker has listed the file of partition at or under one of named_paths."""
    return any(
        find_relative_name(name, named_paths) is not None
        for path in partition.paths
        if path.workers is not None
        for name in list_names(path)
    )


def release_name(path: FilePath, name: str) -> FilePath:
    """Return the record that name, one of those of path, now leads to other rows."""
    aliases = path.aliases if name == path.resolved else ()
    return replace(path, resolved=name, aliases=aliases, is_reused=True)


def match_selector(partitions: Iterable[Partition], *selectors: str) -> list[Partition]:
    """Return those whose identity, path or WORKER:PATH is one of selectors.

    Partition.name can be a former path, so it counts only if the partition has no current one.
    """

    def list_selectors(partition: Partition) -> Iterator[str]:
        yield partition.identity
        if not list_owned_names(partition):
            yield partition.name
            yield from (f"{node}:{partition.name}" for node in partition.workers or ())
        for path in (path for path in partition.paths if not path.is_reused):
            for name in (path.resolved, *path.aliases):
                yield name
                yield from (f"{node}:{name}" for node in path.workers or ())

    return [part for part in partitions if any(x in selectors for x in list_selectors(part))]


class WorkerDirectories:
    """The import directories of the workers that have answered a listing, by their keys."""

    def __init__(self, directory_keys: Mapping[str, int]) -> None:
        self._keys_by_worker, self._keys = directory_keys, set(directory_keys.values())

    def list_answering_workers(self, path: FilePath) -> list[str]:
        return [node_id for node_id in path.workers or () if node_id in self._keys_by_worker]

    def compare_paths(self, stored: FilePath, listed: FilePath) -> DirectoryMatch:
        """Return whether both are in one import directory, so that equal names are one file.

        A worker of stored that has answered decides that. Otherwise directory_key does, which can
        collide: machines that were started from one image have equal paths and inode numbers.
        """
        if stored.workers is None or listed.workers is None:
            return "same"
        if node_ids := self.list_answering_workers(stored):
            if listed.workers:
                return "different" if set(listed.workers).isdisjoint(node_ids) else "same"
            keys = map(self._keys_by_worker.__getitem__, node_ids)
            return "probable" if listed.directory_key in keys else "different"
        if not stored.directory_key:  # Releases up to 0.4.0 stored neither it nor is_shared.
            if not stored.workers:
                return "probable"
            return "unknown" if len(stored.workers) > 1 else "different"
        if stored.directory_key == listed.directory_key:
            return "probable" if stored.is_shared else "unknown"
        may_have_moved = stored.is_shared and stored.directory_key not in self._keys
        return "unknown" if may_have_moved else "different"


class PathIndex:
    """The files of one listing. One path in two import directories names two files."""

    def __init__(
        self,
        stored: Sequence[Partition],
        files: Sequence[Partition],
        directory_keys: Mapping[str, int] | None = None,
    ) -> None:
        self._files = defaultdict[tuple[str, str | int], list[tuple[FilePath, Partition]]](list)
        for file in files:
            for path in file.paths:
                keys: list[str | int] = ["*", path.directory_key, *(path.workers or ("",))]
                for name in (path.resolved, *path.aliases):
                    for key in keys:
                        self._files[name, key].append((path, file))
        self._names = {name for name, _ in self._files}
        self._stored = defaultdict[str, list[tuple[FilePath, str]]](list)
        for part in stored:
            for path in (path for path in part.paths if not path.is_reused):
                self._stored[path.resolved].append((path, part.identity))
        if directory_keys is None:
            paths = (path for file in files for path in file.paths)
            directory_keys = {x: path.directory_key for path in paths for x in path.workers or ()}
        self._directories = WorkerDirectories(directory_keys)

    def has_listed_name(self, partition: Partition) -> bool:
        """If it is false, no method finds a file for partition."""
        return any(
            path.resolved in self._names or not self._names.isdisjoint(path.aliases)
            for path in partition.paths
        )

    def find_files(self, partition: Partition) -> list[Partition]:
        """Return the listed files that are other versions of the file of partition.

        A name does not prove that if it is a retargeted symbolic link, or if the partition has an
        unlisted copy. The file must then have the same events, or no rows.
        """
        return [
            file
            for file, reference in self._list_references(partition)
            if reference == "file"
            or (reference == "copy" and not file.summary.row_count)
            or (
                _has_similar_times(partition, file)
                and (not file.summary.row_count or _has_similar_features(partition, file))
            )
        ]

    def find_ambiguous_files(self, partition: Partition, is_overwrite: bool) -> list[Partition]:
        """Return those that may correct partition, or may just follow it under one of its names.

        Behind a link or beside a copy, they have either similar times or similar features. Under a
        path from before a rotation, they have similar times. Without --overwrite, only a file that
        was rewritten beside a copy is ambiguous, and the others are new.
        """
        files = [
            file
            for file, reference in self._list_references(partition)
            if reference == "copy" or (reference == "link" and is_overwrite)
            if _has_similar_times(partition, file) != _has_similar_features(partition, file)
        ]
        if not (is_overwrite and list_owned_names(partition)):
            return files
        return files + [
            file
            for path in partition.paths
            if path.is_reused
            for name in list_names(path)
            for file in self._find_at(path, name)
            if _has_similar_times(partition, file)
        ]

    def is_rotation(self, partition: Partition, file: Partition, source: Partition) -> bool:
        """Whether a rotation has moved file, which has the rows of source, over partition's.

        A correction that was imported under a temporary name has the times of partition, and no
        other file takes that name.
        """
        if not _has_similar_times(partition, file):
            return True
        return not _has_similar_features(partition, file) and any(
            other.identity != file.identity for other in self.list_files(source)
        )

    def find_undecidable_files(self, partition: Partition, is_overwrite: bool) -> list[Partition]:
        """Return the files with a name and similar times of partition, in an unknown directory.

        A new worker's file under the name of a former worker's own is routine without --overwrite.
        """
        return [
            file
            for path in partition.paths
            if not path.is_reused
            if is_overwrite or path.is_shared or not path.directory_key
            for name in list_names(path)
            for file in self._find_at(path, name, "unknown")
            if _has_similar_times(partition, file)
        ]

    def release_paths(self, partition: Partition, owners: Collection[str]) -> Partition:
        """Mark the names of partition that now lead to a file whose identity is in owners."""
        paths: list[FilePath] = []
        for path in partition.paths:
            names = [
                name
                for name in list_names(path)
                if any(file.identity in owners for file in self._find_at(path, name))
            ]
            if path.resolved in names:
                paths.append(release_name(path, path.resolved))
                continue
            aliases = tuple(name for name in path.aliases if name not in names)
            paths += [replace(path, aliases=aliases), *(release_name(path, x) for x in names)]
        return replace(partition, paths=tuple(paths))

    def list_files(self, partition: Partition) -> list[Partition]:
        """Return the files at all names of partition, whatever their rows are."""
        return [file for file, _ in self._list_references(partition)]

    def _list_references(self, partition: Partition) -> Iterator[tuple[Partition, Reference]]:
        matches = [
            (path, name, file)
            for path in partition.paths
            if not path.is_reused
            for name in list_names(path)
            for file in self._find_at(path, name)
        ]
        listed = {name for path, name, _ in matches if name == path.resolved}
        has_copy = any(not (x.is_reused or x.resolved in listed) for x in partition.paths)
        files = {file.identity for path, name, file in matches if name == path.resolved}
        for _, _, file in matches:
            yield file, "link" if file.identity not in files else "copy" if has_copy else "file"

    def _find_at(
        self, path: FilePath, name: str, expected: DirectoryMatch = "same"
    ) -> Iterator[Partition]:
        keys: Sequence[str | int] = ["*"]  # The others only select fewer candidates.
        if node_ids := self._directories.list_answering_workers(path):
            keys = [*node_ids, ""]
        elif path.workers and not path.is_shared and (path.directory_key or not path.workers[1:]):
            keys = [path.directory_key, ""] if path.directory_key else [""]
        for listed, file in (item for key in keys for item in self._files.get((name, key), ())):
            match = self._directories.compare_paths(path, listed)
            if match == "probable":
                match = "unknown" if self._has_other_owner(path, listed) else "same"
            if match == expected:
                yield file

    def _has_other_owner(self, path: FilePath, listed: FilePath) -> bool:
        """Whether listed may be another stored file, whose rows are in listed or in no file."""
        digests = {item.content_digest for item, _ in self._files[listed.resolved, "*"]}
        owners = self._stored.get(listed.resolved, ())
        identities = {identity for other, identity in owners if other == path}
        return any(
            identity not in identities
            and other.workers is not None
            and self._directories.compare_paths(other, listed) in ("same", "probable")
            and other.content_digest not in digests - {listed.content_digest}
            for other, identity in owners
        )


def _has_similar_times(partition: Partition, file: Partition) -> bool:
    """Whether most rows of the smaller one share an interval with the other, or there are none."""
    first, second = (count_interval_rows([item], None) for item in (partition, file))
    return not first or 2 * (first & second).total() > min(first.total(), second.total())


def _has_similar_features(partition: Partition, file: Partition) -> bool:
    """Whether file has the features of all rows of partition, or most of its feature anchors.

    Successive aggregated tables have equal features too, but other weights.
    """
    first, second = partition.row_identity, file.row_identity
    if not (first and second and first.head_digests):
        return False
    weights = (item.summary.weight_sum / item.summary.row_count for item in (partition, file))
    anchors, other_anchors = (
        set(memoryview(keys.feature_anchors if keys else b"").cast("Q"))
        for keys in (first.overlap_keys, second.overlap_keys)
    )
    return math.isclose(*weights) and (
        first.feature_digest == second.feature_digest
        or 2 * len(anchors & other_anchors) > len(anchors)
    )
