"""Relates the names that a file has before and after a rotation."""

import re
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator
from pathlib import PurePosixPath
from typing import NamedTuple

from dualgap.protocol.duplicates import strip_compression

# As in log.1 and log.1.csv. Each rotation increments it.
ROTATION_INDEX = re.compile(r"\.(0|[1-9]\d{0,2})(?=(\.[A-Za-z]\w*)?$)")
# As in log-2026-01-31.csv and log-2026-01-31T10:00:00Z.csv. It matches before each of the numbers.
NUMBERS_BEFORE_EXTENSION = re.compile(r"(?=[._-]\d+(?:[._:T+-]\d+)*Z?(\.[A-Za-z]\w*)$)")
# As in log-20260131 and log-2026-01-31T10:00:00Z.csv.
ROTATION_DATE = re.compile(r"[._-]\d{4}-?\d\d-?\d\d[\d._:T+-]*Z?(?=(\.[A-Za-z]\w*)?$)")


def strip_rotation(path: str) -> str:
    """Return path without compression and a rotation's index or date, or "" if it has neither.

    Other suffixes also name shards.
    """
    for pattern in (ROTATION_DATE, ROTATION_INDEX):
        stem, count = pattern.subn("", strip_compression(path))
        if count:
            return stem
    return ""


def is_rotation_of(rotated_path: str, path: str) -> bool:
    """A rotation copies log to log.1, and then log.1 to log.1.gz."""
    if rotated_path != path == strip_compression(rotated_path):
        return bool(strip_rotation(path))
    return strip_rotation(rotated_path) == strip_compression(path)


class _IndexEntry(NamedTuple):
    position: int
    path_index: int
    file_name: str
    min_rotation: int


class RotationIndex:
    """Finds the paths that a file may have had before it was rotated or compressed.

    The directories of one path must be the innermost directories of the other.
    """

    def __init__(self, paths: Iterable[tuple[int, str]]) -> None:
        # A key is a stem and directories: all of the path's, or for nested entries only some.
        self._exact_entries = defaultdict[tuple[str, ...], list[_IndexEntry]](list)
        self._nested_entries = defaultdict[tuple[str, ...], list[_IndexEntry]](list)
        for position, (index, name) in enumerate(paths):
            path = PurePosixPath(name)
            stem, directories = strip_compression(path.name), _list_directories(path)
            min_rotations = {stem: 0}
            if match := ROTATION_INDEX.search(stem):
                min_rotations[ROTATION_INDEX.sub("", stem)] = int(match[1]) + 1
            for key, min_rotation in min_rotations.items():
                entry = _IndexEntry(position, index, path.name, min_rotation)
                self._exact_entries[key, *directories].append(entry)
                for count in range(len(directories)):
                    self._nested_entries[key, *directories[:count]].append(entry)

    def find_former_names(self, name: str) -> Iterator[tuple[int, str]]:
        """Yield the index and the file name of each such path."""
        path = PurePosixPath(name)
        stem, directories = strip_compression(path.name), _list_directories(path)
        rotation = int(match[1]) if (match := ROTATION_INDEX.search(stem)) else 0
        for key in _list_former_stems(stem):
            for entry in sorted(self._list_entries(key, directories)):
                if rotation >= entry.min_rotation:
                    yield entry.path_index, entry.file_name

    def has_path(self, name: str) -> bool:
        """Whether a path equals name, apart from compression and the index of a rotation."""
        path = PurePosixPath(name)
        stem, directories = strip_compression(path.name), _list_directories(path)
        keys = stem, ROTATION_INDEX.sub("", stem)
        return any(self._list_entries(key, directories) for key in keys)

    def _list_entries(self, key: str, directories: list[str]) -> list[_IndexEntry]:
        entries = list(self._nested_entries.get((key, *directories), ()))
        for count in range(len(directories) + 1):
            entries += self._exact_entries.get((key, *directories[:count]), ())
        return entries


class RelatedPaths:
    """A superset of the paths that the files with names may have had, or may get by a rotation."""

    def __init__(self, names: Collection[str]) -> None:
        self._current_paths = RotationIndex((0, name) for name in names)
        former_paths = {
            f"{path.parent}/{stem}"
            for path in map(PurePosixPath, names)
            for stem in _list_former_stems(strip_compression(path.name))
        }
        former_paths.update(filter(None, map(strip_rotation, names)))
        self._former_paths = RotationIndex((0, path) for path in former_paths)

    def is_related(self, name: str) -> bool:
        return self._former_paths.has_path(name) or any(
            any(self._current_paths.find_former_names(path))
            for path in (name, strip_rotation(name) or name)
        )


def _list_former_stems(stem: str) -> list[str]:
    stems = {stem[: suffix.start()] for suffix in re.finditer(r"[._-]|$", stem)}
    stems |= {stem[: item.start()] + item[1] for item in NUMBERS_BEFORE_EXTENSION.finditer(stem)}
    stems.add(ROTATION_INDEX.sub("", stem))
    return sorted(stems, key=lambda key: (len(key), key))


def _list_directories(path: PurePosixPath) -> list[str]:
    """Return the innermost first, because a path may be relative to any of the others."""
    return [part for part in reversed(path.parts[:-1]) if part != ".."]
