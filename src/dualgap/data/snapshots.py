"""Checks that a walk of local directories has missed no file, as it can during a rename."""

import os
import stat
from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path

from dualgap.data.listing import HIDDEN_NAME, PathCheck
from dualgap.data.locations import Location

MAX_SCAN_COUNT = 32
# The device, the inode, and the change time, which a rename or a write alters.
InodeVersion = tuple[int, int, int]


def read_snapshot(
    paths: Sequence[Location], check_link: PathCheck = lambda _: None
) -> set[InodeVersion] | None:
    """Return the local files that were at or under paths at one instant, or None if none is found.

    That instant is between two scans that find no directory changed. A scan reads only the changed
    ones, so it is short enough to fit between the arrivals of new files.
    """
    # The files and the subdirectories of each path, as of its last version.
    contents: dict[str, tuple[InodeVersion, list[InodeVersion], list[str]]] = {}

    def scan_paths() -> dict[str, InodeVersion]:
        versions = {}
        pending = [str(path) for path in paths if isinstance(path, Path) and path.exists()]
        while pending:
            status = os.stat(path := pending.pop())
            version = versions[path] = _get_version(status)
            if not stat.S_ISDIR(status.st_mode):
                contents[path] = version, [version], []
            elif path not in contents or contents[path][0] != version:
                contents[path] = version, *_read_directory(path, check_link)
            pending += contents[path][2]
        return versions

    previous = None
    for _ in range(MAX_SCAN_COUNT):
        with suppress(OSError, ValueError):  # The walk reports an error that persists.
            if (versions := scan_paths()) == previous:
                return {file for path in versions for file in contents[path][1]}
            previous = versions
    return None


def covers_snapshot(files: Iterable[Location], snapshot: set[InodeVersion] | None) -> bool:
    """Whether files, which were listed and inspected after snapshot, include all of it."""
    with suppress(OSError):
        versions = (_get_version(file.stat()) for file in files if isinstance(file, Path))
        return snapshot is not None and snapshot.issubset(versions)
    return False


def _read_directory(path: str, check_link: PathCheck) -> tuple[list[InodeVersion], list[str]]:
    files, directories = [], []
    with os.scandir(path) as entries:
        for entry in (item for item in entries if not HIDDEN_NAME.fullmatch(item.name)):
            if entry.is_symlink():
                check_link(Path(entry.path))
            if entry.is_dir():
                directories.append(entry.path)
            else:
                files.append(_get_version(entry.stat()))
    return files, directories


def _get_version(status: os.stat_result) -> InodeVersion:
    return status.st_dev, status.st_ino, status.st_ctime_ns
