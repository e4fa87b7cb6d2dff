"""A worker's disk cache of row blocks, with one file per block."""

import asyncio
import contextlib
import functools
import logging
from collections.abc import Callable, Iterable, Sequence

from dualgap.errors import UnavailableError
from dualgap.runtime.concurrency import run_disk_operation
from dualgap.runtime.tasks import TaskSet
from dualgap.storage.blob_client import BlobClient, BlobRange
from dualgap.storage.blob_messages import FindBlobs
from dualgap.storage.digests import Buffer, Digest, compute_digest
from dualgap.storage.disk import Disk, FileDisk

logger = logging.getLogger(__name__)

DEFAULT_CAPACITY = 8 << 30
# Above the servers' reserve, so that a cache never makes a server on the same disk unwritable.
MIN_FREE_SIZE = 512 << 20
# The cache takes at most this fraction of the free space, because import files may need the rest.
MAX_DISK_FRACTION = 0.5
MAX_UNWRITTEN_SIZE = 256 << 20
EXPIRY_SECONDS = 10.0


class CacheDisk(FileDisk):
    """A directory that may be deleted at any time. Every write first asks for the free space."""

    def get_free_byte_count(self) -> int:
        self._directory.mkdir(exist_ok=True)
        return super().get_free_byte_count()


class BlockCache:
    """Keeps up to capacity bytes of verified ranges, and evicts the least recently used.

    Writes happen in the background and are never synced. A disk error only causes cache misses,
    and so does a disk that is slower than the network.
    """

    def __init__(self, disk: Disk, blobs: BlobClient, is_writable: bool = True) -> None:
        self.capacity = DEFAULT_CAPACITY
        self._reserved_size = 0
        self._is_writable = is_writable
        self._disk = disk
        self._blobs = blobs
        self._write_lock = asyncio.Lock()
        self._writes = TaskSet()
        self._unwritten_size = 0
        # Listing the files for each write would take quadratic time. Changes hold _write_lock.
        self._get_file_sizes = functools.cache(disk.list_files)
        self._request_count = 0
        self._last_request_indices: dict[str, int] = {}

    def reserve_capacity(self, byte_count: int) -> None:
        """Set capacity to the largest byte_count of all calls so far."""
        self.capacity = self._reserved_size = max(self._reserved_size, byte_count)

    async def get_ranges(self, ranges: Sequence[BlobRange], timeout: float) -> list[Buffer]:
        self._request_count += 1
        names = {f"{item.blob}.{item.digest}": item for item in ranges}
        self._last_request_indices.update(dict.fromkeys(names, self._request_count))
        contents = await run_disk_operation(self._read_files, names)
        if missing := {name: item for name, item in names.items() if name not in contents}:
            buffers = await self._blobs.get_ranges(list(missing.values()), timeout)
            fetched = dict(zip(missing, buffers, strict=True))
            contents.update(fetched)
            if self._is_writable and self._unwritten_size < MAX_UNWRITTEN_SIZE:
                self._unwritten_size += sum(map(len, buffers))
                self._writes.start_task(self._store_files(fetched))
        return [contents[f"{item.blob}.{item.digest}"] for item in ranges]

    async def run_expiry(self, release_segments: Callable[[set[Digest]], None]) -> None:
        """Delete the blocks whose segments garbage collection has deleted from the servers.

        release_segments receives those segments, so that the caller can free their rows too.
        """
        while True:
            await asyncio.sleep(EXPIRY_SECONDS)
            with contextlib.suppress(UnavailableError, OSError):
                names = [
                    *await run_disk_operation(self._disk.list_files),
                    *self._last_request_indices,
                ]
                if segments := await self._find_deleted_segments(set(map(_get_segment, names))):
                    release_segments(segments)
                    names = [name for name in names if _get_segment(name) in segments]
                    for name in names:
                        self._last_request_indices.pop(name, None)
                    async with self._write_lock:
                        await run_disk_operation(self._delete_files, names)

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

    async def _store_files(self, contents: dict[str, Buffer]) -> None:
        try:
            async with self._write_lock:
                await run_disk_operation(self._write_files, contents)
        except OSError as error:
            logger.warning("cache_write_failed error=%s", error)
        finally:
            self._unwritten_size -= sum(map(len, contents.values()))

    def _read_files(self, ranges: dict[str, BlobRange]) -> dict[str, Buffer]:
        contents: dict[str, Buffer] = {}
        for name, item in ranges.items():
            with contextlib.suppress(OSError):
                if name not in self._get_file_sizes():
                    continue
                content = self._disk.read_file(name, 0, item.length)
                if compute_digest(content) == item.digest:
                    contents[name] = content
        return contents

    def _write_files(self, contents: dict[str, Buffer]) -> None:
        sizes = self._get_file_sizes()
        used_size = sum(sizes.values())
        usable_size = used_size + self._disk.get_free_byte_count() - MIN_FREE_SIZE
        size_limit = min(self.capacity, MAX_DISK_FRACTION * usable_size)
        size_limit -= sum(map(len, contents.values()))
        for name in sorted(sizes, key=lambda name: self._last_request_indices.get(name, 0)):
            if used_size > size_limit:
                self._disk.delete_file(name)
                used_size -= sizes.pop(name)
        if size_limit >= 0:
            for name, content in contents.items():
                sizes[name] = len(content)
                self._disk.write_file(name, 0, [content])

    def _delete_files(self, names: Iterable[str]) -> None:
        for name in names:
            self._disk.delete_file(name)
            self._get_file_sizes().pop(name, None)


def _get_segment(file_name: str) -> Digest:
    """The pack files of release 0.1.0 name no existing segment, so they are deleted."""
    return file_name.partition(".")[0]
