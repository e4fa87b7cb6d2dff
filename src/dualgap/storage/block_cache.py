"""A worker's disk cache of row blocks, which the kernels read through memory maps."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Mapping, Sequence
from itertools import accumulate, pairwise

from dualgap.errors import DualgapError, UnavailableError
from dualgap.runtime.concurrency import run_disk_operation
from dualgap.storage.blob_client import BlobClient, BlobRange
from dualgap.storage.blob_messages import FindBlobs
from dualgap.storage.cache_files import (
    MIN_MAPPED_SIZE,
    CacheFile,
    Entry,
    MappingDisk,
    list_cache_files,
    list_file_sizes,
    write_cache_file,
)
from dualgap.storage.digests import Buffer, Digest
from dualgap.storage.stored_blocks import BlockReader, StoredBlock, verify_maps

logger = logging.getLogger(__name__)

# Above the servers' reserve, so that a cache never makes a server on the same disk unwritable.
MIN_FREE_SIZE = 512 << 20
# The files take at most this fraction of the free space, because import files may need the rest.
MAX_DISK_FRACTION = 0.5
# A file is the unit of eviction and of streaming, and a process can map only 65,530.
MAX_FILE_SIZE = 4 << 20
EXPIRY_SECONDS = 10.0


class BlockCache:
    """Keeps ranges in files, and evicts the least recently used files that nobody references.

    Every read verifies its ranges, and a disk error only causes cache misses.
    A key is any nonzero uint64 by which list_keys reports a range.
    """

    def __init__(self, disk: MappingDisk, blobs: BlobClient, is_writable: bool = True) -> None:
        self._is_writable = is_writable
        self._disk = disk
        self._blobs, self._reader = blobs, BlockReader(blobs)
        self.read_conditions = self._reader.read_conditions
        self._files: dict[str, CacheFile] = {}  # In the order of their last use.
        self._range_files: dict[Digest, CacheFile] = {}
        self._keys: list[int] | None = None
        self._used_size = self._unwritten_size = 0
        self._requested_blobs: set[Digest] = set()
        self._segments_by_address: dict[str, set[Digest]] = {}  # From the last check.
        self._add_files(list_cache_files(disk))

    def list_keys(self) -> list[int]:
        """Return the same object until the keys change."""
        if self._keys is None:
            self._keys = [key for file in self._files.values() for key in file.keys]
        return self._keys

    def get_capacity(self) -> int:
        """Return the bytes that the cache and the temporary files could hold together."""
        return max(0, self._used_size + self._get_free_size())

    async def read_blocks(
        self, locations: Sequence[BlobRange], timeout: float, keys: Sequence[int] = ()
    ) -> list[StoredBlock]:
        contents = await self.get_ranges(locations, timeout, keys)
        try:
            return await self._reader.attach_dictionaries(contents, timeout)
        except DualgapError:
            await verify_maps(locations, contents)
            raise

    async def get_ranges(
        self, ranges: Sequence[BlobRange], timeout: float, keys: Sequence[int] = ()
    ) -> list[Buffer]:
        """Return verified contents. Those that the disk holds are mapped, unless they are small."""
        self._requested_blobs.update(item.blob for item in ranges)
        digests = [item.digest for item in ranges]
        contents = await self._read_files(digests)
        if missing := [item for item in ranges if item.digest not in contents]:
            digest_keys = dict(zip(digests, keys, strict=False))
            contents |= await self._fetch_ranges(missing, digest_keys, timeout)
            contents |= await self._read_files([item.digest for item in missing], MIN_MAPPED_SIZE)
        return [contents[digest] for digest in digests]

    async def store_ranges(self, ranges: Mapping[int, BlobRange], timeout: float) -> list[int]:
        """Fetch ranges to the disk if they fit, and return the keys of those that it has."""
        missing = [item for item in ranges.values() if item.digest not in self._range_files]
        if missing and await self._evict_files(sum(item.length for item in missing)):
            keys = {item.digest: key for key, item in ranges.items()}
            await self._fetch_ranges(missing, keys, timeout)
        return [key for key, item in ranges.items() if item.digest in self._range_files]

    async def spill_contents(self, contents: Sequence[Buffer]) -> list[Buffer] | None:
        """Return copies in one temporary file, which may fill the disk, or None if that fails."""
        offsets = list(accumulate(map(len, contents), initial=0))
        await self._evict_files(offsets[-1])
        with contextlib.suppress(OSError):
            if await run_disk_operation(self._get_free_size) >= offsets[-1]:
                copy = await run_disk_operation(self._disk.map_temporary_file, contents)
                return [copy.data[start:stop] for start, stop in pairwise(offsets)]
        return None

    async def run_expiry(
        self,
        release_segments: Callable[[set[Digest]], None],
        are_blobs_reachable: Callable[[], Awaitable[bool]],
    ) -> None:
        """Delete the files whose segments garbage collection has deleted from the servers.

        release_segments receives those segments, so that the caller can unmap their rows too.
        are_blobs_reachable decides while all replicas of a segment could be on absent servers.
        """
        while True:
            await asyncio.sleep(EXPIRY_SECONDS)
            # The directory is listed, because a deletion may have failed.
            names = [*self._files, *await run_disk_operation(list_file_sizes, self._disk)]
            segments = self._requested_blobs.union(map(_get_segment, names))
            with contextlib.suppress(UnavailableError):
                is_conclusive = self._has_few_absent_servers()
                deleted = await self._find_deleted_segments(segments)
                if deleted and (is_conclusive or await are_blobs_reachable()):
                    release_segments(deleted)
                    self._requested_blobs -= deleted
                    names = [name for name in names if _get_segment(name) in deleted]
                    await self._delete_files(names)
            if self._files:
                await self._evict_files(0)

    def _has_few_absent_servers(self) -> bool:
        server_set = self._blobs.server_set
        absent_count = sum(not server.is_live for server in server_set.list_remaining_servers())
        return absent_count < server_set.replica_count

    async def _find_deleted_segments(self, segments: set[Digest]) -> set[Digest]:
        """Return those that no live server has."""
        addresses = [server.address for server in self._blobs.server_set.servers if server.is_live]
        if not addresses:
            raise UnavailableError("no server is live")

        async def find_segments(address: str, candidates: set[Digest]) -> None:
            if candidates:
                request = FindBlobs(sorted(candidates), includes_recoverable=False)
                found = await self._blobs.network.call(address, request, EXPIRY_SECONDS)
                self._segments_by_address.setdefault(address, set()).update(found)
                segments.difference_update(found)

        # Each server is first asked only for those that it had, instead of all that remain.
        previous, self._segments_by_address = self._segments_by_address, {}
        for address in addresses:
            await find_segments(address, segments.intersection(previous.get(address, ())))
        for address in addresses:
            await find_segments(address, segments)
        return segments

    async def _fetch_ranges(
        self, ranges: Sequence[BlobRange], keys: Mapping[Digest, int], timeout: float
    ) -> dict[Digest, Buffer]:
        """Return the contents from the servers, and write them to the disk if they fit."""

        def write_files() -> None:
            groups, offset = dict[tuple[Digest, int], list[Entry]](), 0
            for item in ranges:
                entry = Entry(item.digest, len(contents[item.digest]), keys.get(item.digest, 0))
                groups.setdefault((item.blob, offset // MAX_FILE_SIZE), []).append(entry)
                offset += entry.length
            for (blob, _), entries in groups.items():
                parts = [contents[entry.digest] for entry in entries]
                files.append(write_cache_file(self._disk, blob, entries, parts))

        buffers, files = await self._blobs.get_ranges(ranges, timeout), list[CacheFile]()
        contents = {item.digest: buffer for item, buffer in zip(ranges, buffers, strict=True)}
        if await self._evict_files(size := sum(map(len, buffers))):
            self._unwritten_size += size
            try:
                await run_disk_operation(write_files)
            except OSError as error:
                logger.warning("cache_write_failed error=%s", error)
            finally:
                self._unwritten_size -= size
                self._add_files(files)
        return contents

    async def _read_files(
        self, digests: Sequence[Digest], min_file_size: int = 0
    ) -> dict[Digest, Buffer]:
        """Return the ranges that are in intact files, and delete the other files."""

        def read_files() -> None:
            for file, members in groups.items():
                try:
                    contents.update(file.read_ranges(self._disk, members))
                except OSError as error:
                    logger.warning("cache_read_failed error=%s", error)
                    failed_names.append(file.name)

        contents: dict[Digest, Buffer] = {}
        groups, failed_names = dict[CacheFile, list[Digest]](), list[str]()
        for digest in digests:
            if (file := self._range_files.get(digest)) and file.size >= min_file_size:
                groups.setdefault(file, []).append(digest)
        if groups:
            self._files |= {file.name: self._files.pop(file.name) for file in groups}
            await run_disk_operation(read_files)
            await self._delete_files(failed_names)
        return contents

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
            if not file.is_in_use:
                excess_size -= file.size
                names.append(name)
        await self._delete_files(names)
        return excess_size <= 0

    def _add_files(self, files: Sequence[CacheFile]) -> None:
        for file in files:
            if file.name not in self._files:
                self._files[file.name], self._keys = file, None
                self._used_size += file.size
            self._range_files |= dict.fromkeys(file.ranges, self._files[file.name])

    async def _delete_files(self, names: Sequence[str]) -> None:
        def delete_files() -> None:
            for name in names:
                with contextlib.suppress(OSError):
                    self._disk.delete_file(name)

        for file in filter(None, (self._files.pop(name, None) for name in names)):
            self._used_size, self._keys = self._used_size - file.size, None
            for digest in file.ranges:
                if self._range_files.get(digest) is file:
                    del self._range_files[digest]
        if names:
            await run_disk_operation(delete_files)

    def _get_free_size(self) -> int:
        with contextlib.suppress(OSError):
            return self._disk.get_free_byte_count() - MIN_FREE_SIZE
        return 0


def _get_segment(file_name: str) -> Digest:
    return file_name.partition(".")[0]
