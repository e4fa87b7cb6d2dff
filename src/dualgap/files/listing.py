"""Finds the data files under directories."""

import contextlib
import functools
import lzma
import re
import zipfile
import zlib
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

from dualgap.errors import (
    InvalidInputError,
    InvalidRowError,
    PermissionDeniedError,
    UnavailableError,
)
from dualgap.files.locations import (
    AnyLocation,
    Location,
    RemotePath,
    format_location,
    parse_location,
    sort_naturally,
)
from dualgap.files.outages import is_outage

PathCheck = Callable[[Location], None]

# Spark's rule, which skips _SUCCESS and .crc files but not the partition directory _slot=3, and
# the markers that Hadoop's connectors put beside each directory of an object store.
HIDDEN_NAME = re.compile(r"\..*|_[^=]*|.*\._COPYING_|.*_\$folder\$", re.DOTALL)
MAX_WALK_COUNT = 5
# Only the log in these directories tells which files and rows belong to a table.
TABLE_LOGS = {
    "_delta_log": "Delta Lake",
    ".hoodie": "Apache Hudi",
    "_spark_metadata": "Spark Structured Streaming",
    "metadata": "Apache Iceberg",
}


class FileState(NamedTuple):
    """inode is 0 for an object, and modification_time for a local file."""

    inode: int
    byte_count: int
    modification_time: int = 0

    def is_successor_of(self, earlier: "FileState") -> bool:
        """Whether this can be the same file, to which rows may have been appended."""
        return self.inode == earlier.inode and self.byte_count >= earlier.byte_count


def list_partition_files(
    paths: Sequence[AnyLocation], keep_duplicates: bool = False
) -> list[Location]:
    return [path for path, _ in list_partition_states(paths, keep_duplicates)]


def iterate_unmoved_files(files: Iterable[tuple[Location, FileState]]) -> Iterator[Location]:
    """Check each local file once the caller has read it. Readers compare an object's revision."""
    for path, state in files:
        yield path
        if isinstance(path, Path):
            require_unmoved(path, state)


def list_partition_states(
    paths: Sequence[AnyLocation], keep_duplicates: bool = False
) -> list[tuple[Location, FileState]]:
    """Expand directories recursively, in natural order. A file that is named twice counts once.

    With keep_duplicates, the order is that of paths, and lexicographic within a directory.
    """
    listing = list_files(list(map(parse_location, paths)))
    items = [item for found in listing for item in found.items()]
    states = dict(items)
    if keep_duplicates:
        return items
    return [(file, states[file]) for file in select_distinct_files(resolve_files(states))]


def list_files(
    paths: Sequence[Location],
    allow_missing: bool = False,
    check_child: PathCheck = lambda _: None,
    allow_empty: bool = False,
) -> list[dict[Location, FileState]]:
    """Return the data files at or under each of paths.

    A walk can miss a file that moves meanwhile, so the result must have all files of the previous
    walk. It is the first such walk during which no local directory has changed, or else the last.
    With allow_missing, a path that is absent or has no data files is no error.
    With allow_empty, a directory may lack them if another path has some.
    """
    check_directory = functools.cache(_require_plain_directory)
    change_times: dict[Path, int] = {}

    def walk_path(path: Location) -> dict[Location, FileState]:
        with translate_errors(path):
            if allow_missing and not path.exists():
                return {}
            files = _find_files(path, check_child, check_directory, change_times)
            return {file: _read_state(file) for file in files}

    previous: dict[Location, FileState] | None = None
    accepted = None
    for _ in range(MAX_WALK_COUNT):
        change_times.clear()
        try:
            listing = list(map(walk_path, paths))
        except InvalidInputError as error:
            if not isinstance(error.__cause__, FileNotFoundError):
                raise
            previous, failure = None, error
            continue
        states = {file: state for found in listing for file, state in found.items()}
        moved_files = [
            file
            for file, earlier in (previous or {}).items()
            if not (file in states and states[file].is_successor_of(earlier))
        ]
        if moved_files:
            failure = _create_move_error(moved_files[0])
        elif previous is not None:
            accepted = listing
            if not _has_changed_directory(change_times):
                break
        previous = states
    if accepted is None:
        raise failure
    for path, found in zip(paths, accepted, strict=True):
        if not (found or allow_missing or (allow_empty and any(accepted))):
            raise InvalidInputError(f"{path}: the directory contains no data files")
    return accepted


def _has_changed_directory(change_times: dict[Path, int]) -> bool:
    try:
        return any(path.stat().st_ctime_ns != time for path, time in change_times.items())
    except OSError:
        return True


def require_unmoved(path: Location, listed_state: FileState) -> None:
    """Refuse a file that was rotated since list_files, whose rows now have an unlisted name."""
    with translate_errors(path):
        state = _read_state(parse_location(format_location(path)))  # Without the cached status.
    if not state.is_successor_of(listed_state):
        raise _create_move_error(path)


def _read_state(path: Location) -> FileState:
    if isinstance(path, RemotePath):
        return FileState(0, *path.stat())
    status = path.stat()
    return FileState(status.st_ino, status.st_size)


def _create_move_error(path: Location) -> InvalidInputError:
    return InvalidInputError(
        f"{path} was moved, replaced or truncated while its directory was read, so its rows could "
        "be omitted; repeat the command"
    )


def _find_files(
    path: Location,
    check_child: PathCheck,
    check_directory: PathCheck,
    change_times: dict[Path, int],
) -> list[Location]:
    """Return the data files at or under path. check_child may refuse a path before it is read."""
    files = list(walk_files(path, check_directory, check_child, change_times))
    for parent in path.resolve().parents:
        try:
            check_directory(parent)
        except OSError as error:  # Access may be limited to path.
            if _is_outage(parent, error):
                raise
    return files


def resolve_files(files: Iterable[Location]) -> dict[Location, Location]:
    """Return each file's path without symbolic links. A directory is resolved only once."""
    resolve_directory = functools.cache(Path.resolve)
    return {
        file: resolve_directory(file.parent) / file.name
        if isinstance(file, Path) and not file.is_symlink()
        else file.resolve()
        for file in files
    }


def select_distinct_files(targets: Mapping[Location, Location]) -> list[Location]:
    """Return one path to each file, in natural order. targets is a result of resolve_files.

    A path without links is preferred: a link such as `latest` later leads to another file.
    """
    distinct: dict[Location, Location] = {}
    for path, target in targets.items():
        if target not in distinct or _count_links(path) <= _count_links(distinct[target]):
            distinct[target] = path
    return sort_naturally(distinct.values(), str)


def walk_files(
    path: Location,
    check_directory: PathCheck,
    check_child: PathCheck = lambda _: None,
    change_times: dict[Path, int] | None = None,
) -> Iterator[Location]:
    """change_times receives that of each local directory, from before its entries are read."""
    is_file = path.is_file()
    if is_file:
        yield path
    if path.is_dir() or (is_file and isinstance(path, RemotePath) and path.is_also_prefix()):
        if change_times is not None and isinstance(path, Path):
            change_times.setdefault(path, path.stat().st_ctime_ns)
        children: list[Location] = list(path.iterdir())
        if any(child.name in TABLE_LOGS for child in children):
            check_directory(path)
        for child in sorted(children, key=lambda child: child.name):
            if not HIDDEN_NAME.fullmatch(child.name):
                check_child(child)
                yield from walk_files(child, check_directory, check_child, change_times)
    elif not is_file:
        path.stat()  # Raises the cause if the path is missing or inaccessible.
        raise InvalidInputError(f"{path.name} is not a regular file; save its content to one")


def _count_links(path: Location) -> int:
    return sum(map(Path.is_symlink, (path, *path.parents))) if isinstance(path, Path) else 0


def has_table_log(directory: Location, name: str) -> bool:
    log = directory / name
    return log.is_dir() and (
        name != "metadata" or any(".metadata.json" in file.name for file in log.iterdir())
    )


def _require_plain_directory(directory: Location) -> None:
    for name, table_format in TABLE_LOGS.items():
        if has_table_log(directory, name):
            remedy = f"its log {name!r} is not read, so export the table as Parquet"
            if name in ("_delta_log", "metadata"):
                remedy = "pass the whole table to `import` or `train`, as their only FILE"
            raise InvalidInputError(
                f"{directory} is a table of {table_format}, whose files may hold deleted or "
                f"uncommitted rows; {remedy}"
            )


def _is_outage(path: Location, error: OSError) -> bool:
    return not isinstance(path, Path) and is_outage(error)


@contextlib.contextmanager
def translate_errors(path: Location, action: str = "read") -> Iterator[None]:
    """Raise InvalidInputError with path for every error of that action or of decoding.

    An outage of an object store raises UnavailableError instead.
    """
    try:
        yield
    except (InvalidRowError, PermissionDeniedError):
        raise
    except InvalidInputError as error:
        raise InvalidInputError(f"{path}: {error}") from error
    except OSError as error:
        raise (UnavailableError if _is_outage(path, error) else InvalidInputError)(
            f"{error.filename or path}: cannot {action}: {error.strerror or error}"
        ) from error
    except (
        ValueError,  # Includes pyarrow.ArrowInvalid.
        NotImplementedError,
        EOFError,
        lzma.LZMAError,
        zipfile.BadZipFile,
        zlib.error,
    ) as error:
        raise InvalidInputError(f"{path}: cannot decode: {error}") from error
    except Exception as error:
        if type(error).__name__ != "ArrowException":  # pyarrow is slow to import.
            raise
        # GCS reports an untrusted certificate with this base class.
        raise InvalidInputError(f"{path}: cannot {action}: {error}") from error
