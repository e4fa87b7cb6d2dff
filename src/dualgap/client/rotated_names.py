"""Relates the names that a file has before and after a rotation."""

import re
from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import PurePosixPath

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
    return strip_rotation(rotated_path) == strip_compression(path)


class RotationIndex:
    """Finds the paths that a file may have had before it was rotated or compressed."""

    def __init__(self, paths: Iterable[tuple[int, str]]) -> None:
        self._entries = defaultdict[str, list[tuple[int, PurePosixPath, int]]](list)
        for index, name in paths:
            path = PurePosixPath(name)
            stem = strip_compression(path.name)
            self._entries[stem].append((index, path, 0))
            if match := ROTATION_INDEX.search(stem):
                self._entries[ROTATION_INDEX.sub("", stem)].append((index, path, int(match[1]) + 1))

    def find_former_names(self, name: str) -> Iterator[tuple[int, str]]:
        """Yield the index and the file name of each such path."""
        path = PurePosixPath(name)
        stem, directories = strip_compression(path.name), _list_directories(path)
        rotation = int(match[1]) if (match := ROTATION_INDEX.search(stem)) else 0
        stems = {stem[: suffix.start()] for suffix in re.finditer(r"[._-]|$", stem)}
        stems |= {
            stem[: item.start()] + item[1] for item in NUMBERS_BEFORE_EXTENSION.finditer(stem)
        }
        stems.add(ROTATION_INDEX.sub("", stem))
        for key in sorted(stems, key=lambda key: (len(key), key)):
            for index, former, min_rotation in self._entries.get(key, ()):
                if rotation >= min_rotation and all(
                    map(str.__eq__, directories, _list_directories(former))
                ):
                    yield index, former.name


def _list_directories(path: PurePosixPath) -> list[str]:
    """Return the innermost first, because a path may be relative to any of the others."""
    return [part for part in reversed(path.parts[:-1]) if part != ".."]
