"""A worker's disk cache of row blocks and dictionaries, which the kernels read through maps."""

import asyncio
import contextlib
import logging
import os
import tempfile
import weakref
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Protocol

from dualgap.errors import UnavailableError
from dualgap.runtime.concurrency import run_disk_operation
from dualgap.storage.blob_client import BlobClient, BlobRange
from dualgap.storage.blob_messages import FindBlobs
from dualgap.storage.digests import Buffer, Digest, compute_digest
from dualgap.storage.disk import Disk, FileDisk
from dualgap.storage.file_maps import map_descriptor
from dualgap.storage.stored_blocks import BlockReader, StoredBlock

logger = logging.getLogger(__name__)

# Above the servers' reserve, so that a cache never makes a server on the same disk unwritable.
MIN_FREE_SIZE = 512 << 20
# The files take at most this fraction of the free space, because import files may need the rest.
MAX_DISK_FRACTION = 0.5
MIN_MAPPED_SIZE = 64 << 10
EXPIRY_SECONDS = 10.0


class MappingDisk(Disk, Protocol):
    def map_file(self, name: str) -> memoryview:
        """Return the content, which stays readable after the file is deleted."""
        ...

    def map_temporary_file(self, content: Buffer) -> memoryview:
        """Return a copy of content in a file without a name."""
        ...


class CacheDisk(FileDisk):
    """A directory that may be deleted at any time. Every write first asks for the free space."""

    def __init__(self, directory: Path) -> None:
        with contextlib.suppress(OSError):
            super().__init__(directory)

    def get_free_byte_count(self) -> int:
        self._directory.mkdir(exist_ok=True)
        return super().get_free_byte_count()

    def map_file(self, name: str) -> memoryview:
        with (self._directory / name).open("rb", buffering=0) as file:
            is_small = os.fstat(file.fileno()).st_size < MIN_MAPPED_SIZE
            return memoryview(file.read()) if is_small else map_descriptor(file.fileno())

    def map_temporary_file(self, content: Buffer) -> memoryview:
        with tempfile.TemporaryFile(dir=self._directory) as file:
            file.write(content)
            file.flush()
            return map_descriptor(file.fileno())


@dataclass
class _File:
    """Its name is BLOB.DIGEST, followed by .KEY if key was known when it was written."""

    name: str
    size: int
    key: int = 0
    views: list[weakref.ref[memoryview]] = field(default_factory=list)

    def list_views(self) -> list[weakref.ref[memoryview]]:
        return [view for view in self.views if view() is not None]


class BlockCache:
    """Keeps each range in a file, and evicts the least recently used ones that nobody references.

    Files are never synced or changed, and are verified at each read. A disk error only causes
    cache misses. A key is any nonzero uint64 by which list_keys reports a range.
    """

    def __init__(self, disk: MappingDisk, blobs: BlobClient, is_writable: bool = True) -> None:
        self._is_writable = is_writable
        self._disk = disk
        self._blobs, self._reader = blobs, BlockReader(blobs)
        self._files: dict[str, _File] = {}  # By BLOB.DIGEST, in the order of their last use.
        self._used_size = self._unwritten_size = 0
        self._requested_blobs: set[Digest] = set()
        self._index_files(self._list_files())

    def list_keys(self) -> list[int]:
        return [file.key for file in self._files.values() if file.key]

    def get_capacity(self) -> int:
        """Return the bytes that the cache and the temporary files could hold together."""
        return max(0, self._used_size + self._get_free_size())

    async def read_blocks(
        self, locations: Sequence[BlobRange], timeout: float, keys: Sequence[int] = ()
    ) -> list[StoredBlock]:
        contents = await self.get_ranges(locations, timeout, keys)
        return await self._reader.attach_dictionaries(contents, timeout)

    async def get_ranges(
        self, ranges: Sequence[BlobRange], timeout: float, keys: Sequence[int] = ()
    ) -> list[Buffer]:
        """Return verified contents. Those that the disk holds are mapped, unless they are small."""
        requested = dict(zip(map(_format_name, ranges), ranges, strict=True))
        named_keys = dict(zip(map(_format_name, ranges), keys, strict=False))
        self._requested_blobs.update(item.blob for item in ranges)
        contents = await self._read_files(requested)
        if missing := {name: item for name, item in requested.items() if name not in contents}:
            fetched = await self._fetch_ranges(missing, timeout)
            await self._store_files(fetched, named_keys)
            large = {
                name: missing[name] for name in fetched if len(fetched[name]) >= MIN_MAPPED_SIZE
            }
            contents |= fetched | await self._read_files(large)
        for name, key in named_keys.items():
            if name in self._files:
                self._files[name].key = key
        return [contents[name] for name in map(_format_name, ranges)]

    async def store_ranges(self, ranges: Mapping[int, BlobRange], timeout: float) -> list[int]:
        """Fetch ranges to the disk if they fit, and return the keys of those that it has."""
        names = {_format_name(item): key for key, item in ranges.items()}
        missing = {name: ranges[key] for name, key in names.items() if name not in self._files}
        if missing and await self._evict_files(sum(item.length for item in missing.values())):
            await self._store_files(await self._fetch_ranges(missing, timeout), names)
        return [key for key, item in ranges.items() if _format_name(item) in self._files]

    async def spill_contents(self, contents: Sequence[Buffer]) -> list[Buffer]:
        """Return maps of temporary copies, which may fill the disk, or else contents themselves."""

        def map_content(content: Buffer) -> Buffer:
            with contextlib.suppress(OSError):
                if self._get_free_size() >= len(content):
                    return self._disk.map_temporary_file(content)
            return content

        await self._evict_files(sum(map(len, contents)))
        return await run_disk_operation(lambda: list(map(map_content, contents)))

    async def run_expiry(self, release_segments: Callable[[set[Digest]], None]) -> None:
        """Delete the files whose blobs garbage collection has deleted from the servers.

        release_segments receives those blobs, so that the caller can unmap their rows too.
        """
        while True:
            await asyncio.sleep(EXPIRY_SECONDS)
            # The directory is listed, because a deletion may have failed.
            names = list(await run_disk_operation(self._list_files))
            blobs = self._requested_blobs.union(map(_get_blob, [*names, *self._files]))
            with contextlib.suppress(UnavailableError):
                if deleted := await self._find_deleted_segments(blobs):
                    release_segments(deleted)
                    self._requested_blobs -= deleted
                    names = [name for name in (*names, *self._files) if _get_blob(name) in deleted]
                    await self._delete_files(names)
            if self._files:
                await self._evict_files(0)

    async def _find_deleted_segments(self, segments: set[Digest]) -> set[Digest]:
        server_set = self._blobs.server_set
        addresses = [server.address for server in server_set.servers if server.is_live]
        if not addresses or len(server_set.servers) - len(addresses) >= server_set.replica_count:
            raise UnavailableError("all replicas of a segment may be on absent servers")
        for address in addresses:
            if segments:
                request = FindBlobs(sorted(segments), includes_recoverable=False)
                segments -= set(await self._blobs.network.call(address, request, EXPIRY_SECONDS))
        return segments

    async def _fetch_ranges(
        self, ranges: dict[str, BlobRange], timeout: float
    ) -> dict[str, Buffer]:
        contents = await self._blobs.get_ranges(list(ranges.values()), timeout)
        return dict(zip(ranges, contents, strict=True))

    async def _read_files(self, ranges: dict[str, BlobRange]) -> dict[str, Buffer]:
        """Return the contents of the intact files, and delete the others."""

        def map_files() -> None:
            for name, file in files.items():
                with contextlib.suppress(OSError):
                    content = self._disk.map_file(file.name)
                    if compute_digest(content) == ranges[name].digest:
                        contents[name] = content

        contents: dict[str, memoryview] = {}
        if files := {name: self._files.pop(name) for name in ranges if name in self._files}:
            self._files |= files
            await run_disk_operation(map_files)
            for name, content in contents.items():
                files[name].views = [*files[name].list_views(), weakref.ref(content)]
            await self._delete_files([name for name in files if name not in contents])
        return dict(contents)

    async def _store_files(self, contents: dict[str, Buffer], keys: dict[str, int]) -> None:
        def write_files() -> None:
            for name, content in contents.items():
                name += f".{keys[name]}" if name in keys else ""
                try:
                    self._disk.delete_file(name)  # A map of it must not change.
                    self._disk.write_file(name, 0, [content])
                except OSError as error:
                    logger.warning("cache_write_failed error=%s", error)
                    with contextlib.suppress(OSError):
                        self._disk.delete_file(name)
                    return
                sizes[name] = len(content)

        sizes, size = dict[str, int](), sum(map(len, contents.values()))
        if await self._evict_files(size):
            self._unwritten_size += size
            try:
                await run_disk_operation(write_files)
            finally:
                self._unwritten_size -= size
                self._index_files(sizes)

    async def _evict_files(self, added_size: int) -> bool:
        """Return whether files of added_size may be written."""
        if not self._is_writable:
            return False
        free_size = await run_disk_operation(self._get_free_size)
        size_limit = MAX_DISK_FRACTION * (self._used_size + free_size)
        excess_size, names = self._used_size + self._unwritten_size + added_size - size_limit, []
        for name, file in self._files.items():
            if excess_size <= 0:
                break
            if not file.list_views():
                excess_size -= file.size
                names.append(name)
        await self._delete_files(names)
        return excess_size <= 0

    async def _delete_files(self, names: Sequence[str]) -> None:
        def delete_files() -> None:
            for name in (*names, *(file.name for file in files)):
                with contextlib.suppress(OSError):
                    self._disk.delete_file(name)

        files = [self._files.pop(name) for name in names if name in self._files]
        self._used_size -= sum(file.size for file in files)
        if names:
            await run_disk_operation(delete_files)

    def _index_files(self, sizes: dict[str, int]) -> None:
        for file_name, size in sizes.items():
            *parts, key = [*file_name.split("."), "", ""][:3]
            if (name := ".".join(parts)) not in self._files:
                self._files[name] = _File(file_name, size, int(key) if key.isdecimal() else 0)
                self._used_size += size

    def _list_files(self) -> dict[str, int]:
        with contextlib.suppress(OSError):
            return self._disk.list_files()
        return {}

    def _get_free_size(self) -> int:
        with contextlib.suppress(OSError):
            return self._disk.get_free_byte_count() - MIN_FREE_SIZE
        return 0


def _format_name(item: BlobRange) -> str:
    return f"{item.blob}.{item.digest}"


def _get_blob(file_name: str) -> Digest:
    """The pack files of release 0.1.0 name no existing segment, so they are deleted."""
    return file_name.partition(".")[0]
