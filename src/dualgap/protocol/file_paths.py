"""Finds the partitions that a path names. Partition.paths is the only record of that."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Sequence
from posixpath import dirname, isabs

from msgspec.structs import replace

from dualgap.protocol.intervals import count_interval_rows
from dualgap.protocol.records import FilePath, Partition


def list_names(path: FilePath) -> list[str]:
    """Omit a client's relative aliases, which name other files in another working directory."""
    aliases = (name for name in path.aliases if path.workers is not None or isabs(name))
    return [path.resolved, *aliases]


def list_owned_names(partition: Partition) -> list[str]:
    return [name for path in partition.paths if not path.is_reused for name in list_names(path)]


def find_relative_name(name: str, named_paths: Collection[str]) -> str | None:
    """Return the part of name below the nearest of named_paths, or None if it is outside them."""
    parent = name
    while parent not in named_paths:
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
    """Return those whose identity, name, path or WORKER:PATH is one of selectors."""

    def list_selectors(partition: Partition) -> Iterator[str]:
        yield partition.identity
        yield partition.name
        yield from (f"{node}:{partition.name}" for node in partition.workers or ())
        for path in (path for path in partition.paths if not path.is_reused):
            for name in (path.resolved, *path.aliases):
                yield name
                yield from (f"{node}:{name}" for node in path.workers or ())

    return [part for part in partitions if any(x in selectors for x in list_selectors(part))]


class PathIndex:
    """The files of one listing. One path on two workers' disks names two files."""

    def __init__(self, files: Sequence[Partition]) -> None:
        self._files = defaultdict[tuple[str, str], list[Partition]](list)
        for file in files:
            for path in file.paths:
                for name in (path.resolved, *path.aliases):
                    for node_id in ("*", *(path.workers or ("",))):
                        self._files[name, node_id].append(file)

    def find_files(self, partition: Partition) -> list[Partition]:
        """Return the listed files that have a path of partition.

        A symbolic link such as `latest` does not count if it now leads to other times.
        """
        return [
            file
            for path in partition.paths
            if not path.is_reused
            for name in list_names(path)
            for file in self._find_at(path, name)
            if name == path.resolved or _has_similar_times(partition, file)
        ]

    def find_ambiguous_files(self, partition: Partition) -> list[Partition]:
        """Return those that may correct partition, or may just follow it under one of its names.

        They are behind such a link, or have similar times and a path from before a rotation.
        """
        if all(path.is_reused for path in partition.paths):
            return []
        return [
            file
            for path in partition.paths
            for name in list_names(path)
            for file in self._find_at(path, name)
            if path.is_reused == _has_similar_times(partition, file)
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
        """Return the files at all names of partition, whatever their times are."""
        paths = (path for path in partition.paths if not path.is_reused)
        return [x for path in paths for name in list_names(path) for x in self._find_at(path, name)]

    def _find_at(self, path: FilePath, name: str) -> Iterator[Partition]:
        for node_id in (*path.workers, "") if path.workers else ("*",):
            yield from self._files.get((name, node_id), ())


def _has_similar_times(partition: Partition, file: Partition) -> bool:
    """Whether most rows of the smaller one share an interval with the other, or there are none."""
    first, second = (count_interval_rows([item], None) for item in (partition, file))
    return not first or 2 * (first & second).total() > min(first.total(), second.total())
