"""The files of a worker's cache. Each has an index and some ranges of one blob."""

import contextlib
import os
import tempfile
import weakref
from collections.abc import Sequence
from itertools import accumulate, pairwise
from pathlib import Path
from typing import NamedTuple, Protocol

import msgspec
import numpy as np
from numpy.typing import NDArray

from dualgap.storage.digests import Buffer, Digest, compute_digest
from dualgap.storage.disk import Disk, FileDisk
from dualgap.storage.file_maps import has_max_map_count, map_descriptor

MIN_MAPPED_SIZE = 64 << 10
_PREFIX_SIZE = 4  # The length of the index.


class MappingDisk(Disk, Protocol):
    def map_file(self, name: str) -> NDArray[np.uint8]:
        """Return the content, which stays readable after the file is deleted."""
        ...

    def map_temporary_file(self, parts: Sequence[Buffer]) -> NDArray[np.uint8]:
        """Return the concatenated parts in a file without a name."""
        ...


class CacheDisk(FileDisk):
    """A directory that may be deleted at any time. Every write first asks for the free space."""

    def __init__(self, directory: Path) -> None:
        with contextlib.suppress(OSError):
            super().__init__(directory)

    def get_free_byte_count(self) -> int:
        self._directory.mkdir(exist_ok=True)
        return super().get_free_byte_count()

    def map_file(self, name: str) -> NDArray[np.uint8]:
        """Return a copy if the file is not worth a map. Copies can share a temporary file."""
        with (self._directory / name).open("rb", buffering=0) as file:
            if os.fstat(file.fileno()).st_size < MIN_MAPPED_SIZE or has_max_map_count():
                return np.frombuffer(file.read(), np.uint8)
            return map_descriptor(file.fileno())

    def map_temporary_file(self, parts: Sequence[Buffer]) -> NDArray[np.uint8]:
        with tempfile.TemporaryFile(dir=self._directory) as file:
            file.write(b"".join(parts))
            file.flush()
            return map_descriptor(file.fileno())


class Entry(NamedTuple):
    """key is 0 if it is unknown."""

    digest: Digest
    length: int
    key: int


class CacheFile:
    """Its name is BLOB.DIGEST, with the digest of its index. It is never synced or changed."""

    def __init__(self, name: str, index_size: int, entries: Sequence[Entry]) -> None:
        self.name, self.keys = name, [entry.key for entry in entries if entry.key]
        offsets = list(accumulate((item.length for item in entries), initial=index_size))
        self.size = offsets[-1]
        self.ranges = dict(zip((item.digest for item in entries), pairwise(offsets), strict=True))
        self._content: weakref.ref[NDArray[np.uint8]] | None = None

    @property
    def is_in_use(self) -> bool:
        return self._content is not None and self._content() is not None

    def read_ranges(self, disk: MappingDisk, digests: Sequence[Digest]) -> dict[Digest, Buffer]:
        """Return views of one shared map, or raise OSError unless all have their digests."""
        if self._content is None or (content := self._content()) is None:
            content = disk.map_file(self.name)
            self._content = weakref.ref(content)
        views = {digest: content.data[slice(*self.ranges[digest])] for digest in digests}
        if any(compute_digest(view) != digest for digest, view in views.items()):
            raise OSError(f"cache file {self.name} is corrupt")
        return dict(views)


def write_cache_file(
    disk: Disk, blob: Digest, entries: Sequence[Entry], contents: Sequence[Buffer]
) -> CacheFile:
    index = msgspec.msgpack.encode(entries)
    name, prefix = f"{blob}.{compute_digest(index)}", len(index).to_bytes(_PREFIX_SIZE, "little")
    disk.delete_file(name)  # A map of it must not change.
    try:
        # One write lets the page cache use large pages, which are faster to write and to map.
        disk.write_file(name, 0, [b"".join([prefix, index, *contents])])
    except OSError:
        disk.delete_file(name)
        raise
    return CacheFile(name, _PREFIX_SIZE + len(index), entries)


def list_cache_files(disk: Disk) -> list[CacheFile]:
    """Delete the files that are incomplete, have a corrupt index, or are of an earlier release."""
    files = []
    for name, size in list_file_sizes(disk).items():
        with contextlib.suppress(OSError):
            length = int.from_bytes(disk.read_file(name, 0, _PREFIX_SIZE), "little")
            index = disk.read_file(name, _PREFIX_SIZE, length) if length < size else b""
            if name.endswith(compute_digest(index)):
                entries = msgspec.msgpack.decode(index, type=list[Entry])
                if (file := CacheFile(name, _PREFIX_SIZE + length, entries)).size == size:
                    files.append(file)
                    continue
            disk.delete_file(name)
    return files


def list_file_sizes(disk: Disk) -> dict[str, int]:
    with contextlib.suppress(OSError):
        return disk.list_files()
    return {}
