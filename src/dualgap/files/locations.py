"""Locations of input: local paths, and URIs of the file systems of pyarrow.fs, such as s3://."""

import contextlib
import errno
import functools
import io
import os
import posixpath
import re
import secrets
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path, PurePosixPath
from typing import Any, NamedTuple, Self, TypeVar
from urllib.parse import quote, unquote, urlsplit

from dualgap.errors import InvalidInputError, UnavailableError
from dualgap.files.outages import is_outage
from dualgap.files.remote_file import TRANSCODING_MESSAGE, RemoteFile
from dualgap.runtime.caching import cache_property
from dualgap.runtime.fork_locks import delay_forks

Item = TypeVar("Item")

URI = re.compile(r"([a-z][a-z0-9+.-]*://[^/?]*)([^?]*)(\?.*)?")
# Each read of a remote file is a request.
REMOTE_BUFFER_BYTE_COUNT = 2**22
NULL_PARTITION_VALUE = "__HIVE_DEFAULT_PARTITION__"
# pyarrow sets no errno for these errors of S3 and Azure.
ACCESS_DENIED = re.compile(r"AWS Error ACCESS_DENIED|Azure Error: \[\w*\] 40[13]")
# This process, if it has opened an Azure file system, or the ancestor that did so before a fork.
_AZURE_PROCESS_IDS: set[int] = set()


class RemoteStatus(NamedTuple):
    st_size: int
    st_mtime: int


@dataclass(frozen=True)
class RemotePath:
    """The methods of pathlib.Path that readers use. An instance requests its status only once.

    query holds the file system's options. str() omits it, because it may contain a token.
    """

    origin: str
    path: PurePosixPath
    query: str
    listed_info: Any = field(default=None, compare=False, repr=False)

    def __str__(self) -> str:
        return self.origin + quote(str(self.path), safe="/=:@+, ")

    def __truediv__(self, name: str) -> Self:
        return type(self)(self.origin, self.path / name, self.query)

    @property
    def name(self) -> str:
        return self.path.name

    @property
    def parents(self) -> list[Self]:
        return [self / str(parent) for parent in self.path.parents]

    def resolve(self) -> Self:
        path = PurePosixPath(posixpath.normpath(self.path))
        return self if path == self.path else self / str(path)

    def is_relative_to(self, other: Any) -> bool:
        return self.origin == other.origin and self.path.is_relative_to(other.path)

    def relative_to(self, other: Any) -> PurePosixPath:
        return self.path.relative_to(other.path)

    def exists(self) -> bool:
        return self.is_file() or self.is_dir()

    def is_file(self) -> bool:
        return bool(self._info.is_file) and not self._is_directory_marker

    def is_dir(self) -> bool:
        return bool(self._info.type.name == "Directory") or self._is_directory_marker

    def is_also_prefix(self) -> bool:
        """Whether keys exist below this object. Its parent's listing has them as a directory."""
        # An HDFS file has no children, and listing it raises an OSError without errno.
        if self.listed_info or self._locate()[0].type_name == "hdfs":
            return False
        try:
            # Without allow_not_found, GCS raises such an error too if there are no keys.
            children = self._list_children(allow_not_found=True)
        except (FileNotFoundError, NotADirectoryError):
            return False
        except OSError as error:  # Credentials may allow reading an object, but no listing.
            if not (isinstance(error, PermissionError) or ACCESS_DENIED.search(str(error))):
                raise
            if not self._info.size:
                raise PermissionError(
                    "the object is empty and may be a directory marker; omit it, or use "
                    f"credentials that allow listing: {error}"
                ) from error
            return False
        return any(info.path != self._info.path for info in children)

    def stat(self) -> RemoteStatus:
        if not self.exists():
            raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT))
        # A listing and a request for one object report the time with different precisions.
        return RemoteStatus(self._info.size or 0, (self._info.mtime_ns or 0) // 10**9)

    def iterdir(self) -> Iterator[Self]:
        directory, infos = self._locate()[1].rstrip("/"), self._list_children()
        directory_paths = {info.path for info in infos if not info.is_file}
        for info in infos:
            name = info.path.removeprefix(directory).removeprefix("/")
            if name in ("", ".", "..") or "/" in name or info.path == directory:
                raise InvalidInputError(
                    f"keys that start with {f'{directory}/{name}/'!r} have an empty, '.' or '..' "
                    "segment, and cannot be read; rename them"
                )
            if not (info.is_file and not info.size and info.path in directory_paths):
                yield type(self)(self.origin, self.path / name, self.query, info)

    def open(self, mode: str, buffering: int = REMOTE_BUFFER_BYTE_COUNT) -> io.BufferedReader:
        file = self.open_native()
        return io.BufferedReader(RemoteFile(file, self._is_transcoded(file)), buffering)

    def open_seekable(self) -> Any:
        """Like open_native, for a reader that needs the size and ranges of the object."""
        if self._is_transcoded(file := self.open_native()):
            file.close()
            raise InvalidInputError(TRANSCODING_MESSAGE)
        return file

    def open_native(self) -> Any:
        file_system, path = self._locate()
        file = file_system.open_input_file(path)
        if file.closed:  # GCS starts the download here, and discards the error if that fails.
            file_system.open_input_stream(path, compression=None).close()  # Raises the error.
            raise UnavailableError(f"{self}: cannot read: the download failed temporarily")
        return file

    def read_bytes(self) -> bytes:
        with self.open("rb") as stream:
            return stream.read()

    def write_bytes(self, content: bytes | memoryview) -> None:
        """Unlike open_output, this can leave a truncated object."""
        file_system, path = self._locate()
        with file_system.open_output_stream(path, compression=None) as stream:
            stream.write(content)

    def unlink(self) -> None:
        file_system, path = self._locate()
        file_system.delete_file(path)

    @contextlib.contextmanager
    def open_output(self) -> Iterator[Any]:
        """Yield a stream whose content replaces this object on success.

        pyarrow cannot abort an upload, so a failed one must have another name.
        """
        try:
            with delay_forks():
                file_system, path = self._locate()
            temporary_path = f"{posixpath.dirname(path)}/.dualgap-{secrets.token_hex(8)}.tmp"
            try:
                with file_system.open_output_stream(temporary_path, compression=None) as stream:
                    yield stream
                file_system.copy_file(temporary_path, path)
            finally:
                with contextlib.suppress(OSError):
                    file_system.delete_file(temporary_path)
        except OSError as error:
            error_type = UnavailableError if is_outage(error) else InvalidInputError
            raise error_type(f"{self}: cannot write: {error}") from error

    def _is_transcoded(self, native_file: Any) -> bool:
        is_gcs = self._locate()[0].type_name == "gcs"
        return bool(is_gcs and native_file.metadata().get("Content-Encoding") == b"gzip")

    @cache_property
    def _info(self) -> Any:
        from pyarrow.fs import FileInfo, FileType

        file_system, path = self._locate()
        info = self.listed_info or file_system.get_file_info(path)
        # pyarrow decides from the first page of a listing, which may be empty, and on GCS from a
        # failed one. This listing reads all pages, and raises the cause of a failure.
        if info.type == FileType.NotFound and self._list_children(allow_not_found=True):
            return FileInfo(path, FileType.Directory)
        return info

    @cache_property
    def _is_directory_marker(self) -> bool:
        """Some writers create an empty object with the name of each prefix."""
        return bool(self._info.is_file) and not self._info.size and self.is_also_prefix()

    def _list_children(self, allow_not_found: bool = False) -> list[Any]:
        from pyarrow.fs import FileInfo, FileSelector, FileType

        file_system, path = self._locate()
        if file_system.type_name != "gcs":
            return list(file_system.get_file_info(FileSelector(path, allow_not_found)))
        # Without recursion, pyarrow omits the subdirectories that have no marker object.
        prefix, children = f"{path.rstrip('/')}/", {}
        for info in file_system.get_file_info(FileSelector(path, allow_not_found, recursive=True)):
            name, separator, _ = info.path[len(prefix) :].partition("/")
            child = FileInfo(prefix + name, FileType.Directory) if separator else info
            # pyarrow refuses to list a directory that has only a marker if an object has its name.
            if separator or info.is_file or (info.path, True) not in children:
                children[child.path, child.is_file] = child
        return list(children.values())

    def _locate(self) -> tuple[Any, str]:
        environment = tuple(os.environ.items())
        file_system, root = _open_file_system(self.origin, self.query, environment, os.getpid())
        if not root and file_system.type_name == "abfs":  # The path starts with the container.
            return file_system, str(self.path).removeprefix("/")
        return file_system, root.rstrip("/") + str(self.path)


Location = Path | RemotePath
AnyLocation = str | os.PathLike[str] | RemotePath


def parse_location(location: AnyLocation) -> Location:
    if isinstance(location, RemotePath):
        return location
    # The catalogs of tables have Hadoop's spellings, s3a://bucket and file:/path.
    text = re.sub(r"^s3[an]://", "s3://", re.sub(r"^file:/(?!/)", "file:///", os.fspath(location)))
    if not (match := URI.fullmatch(text)):
        return Path(location)
    origin, path, query = match.groups("")
    if origin == "file://":
        _require_name(path)
        return Path(unquote(path))
    if urlsplit(origin).password is not None:  # Names of partitions are stored and displayed.
        raise InvalidInputError("a URI must not contain a password; set it in the environment")
    return RemotePath(origin, PurePosixPath(unquote(path) or "/"), query)


def list_locations(paths: AnyLocation | Iterable[AnyLocation]) -> list[AnyLocation]:
    listed = [paths] if isinstance(paths, str) or not isinstance(paths, Iterable) else list(paths)
    for path in listed:
        _require_name(path)
    return listed


def _require_name(path: AnyLocation) -> None:
    """pathlib would read an empty path as ".", but it is usually an unset variable."""
    if path == "":
        raise InvalidInputError("a file name is empty; pass '.' for the whole directory")


def format_location(location: AnyLocation) -> str:
    """Return the text that parse_location converts back to location."""
    return f"{location}{location.query}" if isinstance(location, RemotePath) else str(location)


def resolve_directory(directory: AnyLocation) -> str:
    """Return a worker's import directory as an absolute path or a URI, without connecting."""
    _require_name(directory)
    location = parse_location(directory)
    if isinstance(location, Path) and not location.is_dir():
        raise InvalidInputError(f"--import-directory {location} is not a directory")
    return format_location(location.resolve())


def find_partition_values(file: Location) -> dict[str, str]:
    """Return the columns of the Hive partition directories, KEY=VALUE, directly above file."""
    values: dict[str, str] = {}
    for parent in (Path(os.path.abspath(file)) if isinstance(file, Path) else file).parents:
        key, separator, value = map(unquote, parent.name.partition("="))
        if not (key and separator):
            break
        values = {key: "" if value == NULL_PARTITION_VALUE else value} | values
    return values


def sort_naturally(items: Iterable[Item], get_name: Callable[[Item], str]) -> list[Item]:
    """Order names by the first number in which they differ. Where text differs, keep the order."""
    ranks: dict[tuple[int | str, ...], int] = {}

    def compute_key(item: Item) -> list[int]:
        key: list[int] = []
        for position, token in enumerate(re.split(r"(\d+)", get_name(item))):
            key.append(int(token) if position % 2 else ranks.setdefault((*key, token), len(ranks)))
        return key

    return sorted(items, key=compute_key)


@functools.lru_cache
def _open_file_system(
    origin: str, query: str, environment: tuple[tuple[str, str], ...], process_id: int
) -> tuple[Any, str]:
    """environment and process_id are cache keys.

    A file system keeps its endpoint, its credentials, and connections that a fork would share.
    """
    from pyarrow.fs import FileSystem

    try:
        file_system, root = FileSystem.from_uri(f"{origin}/{query}")
    except ValueError as error:  # pyarrow quotes the URI.
        raise InvalidInputError(str(error).replace(query, "")) from None
    if file_system.type_name == "abfs":
        # The Azure SDK has one connection pool for all file systems, and pyarrow cannot reset it.
        if _AZURE_PROCESS_IDS - {process_id}:
            raise InvalidInputError(
                "this process was forked after its parent had read from Azure, so it shares the "
                "parent's connections and could receive another process's data; use the start "
                "method 'spawn', or first read from Azure after the fork"
            )
        _AZURE_PROCESS_IDS.add(process_id)
    return file_system, root
