"""A worker's disk cache of row blocks."""

import asyncio
import logging
from collections.abc import Sequence

from dualgap.concurrency import run_disk_operation
from dualgap.storage.blob_client import BlobClient, BlobRange
from dualgap.storage.digests import Buffer, Digest
from dualgap.storage.disk import Disk
from dualgap.storage.hedged_read import split_into_batches
from dualgap.storage.pack_store import PackStore, StampedBlob
from dualgap.tasks import TaskSet

logger = logging.getLogger(__name__)

DEFAULT_CAPACITY = 8 << 30
# Above the servers' reserve, so that a cache never makes a server on the same disk unwritable.
MIN_FREE_SIZE = 512 << 20
# The cache takes at most this share of the free space, because import files may need the rest.
MAX_DISK_SHARE = 0.5
MAX_UNWRITTEN_SIZE = 256 << 20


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
        self._store: PackStore | None = None
        self._load_lock = asyncio.Lock()
        self._write_lock = asyncio.Lock()
        self._writes = TaskSet()
        self._unwritten_size = 0
        self._request_count = 0
        self._last_request_indices: dict[Digest, int] = {}

    def reserve_capacity(self, byte_count: int) -> None:
        """Set capacity to the largest byte_count of all calls so far."""
        self.capacity = self._reserved_size = max(self._reserved_size, byte_count)

    async def get_ranges(self, ranges: Sequence[BlobRange], timeout: float) -> list[Buffer]:
        self._request_count += 1
        contents: dict[Digest, Buffer] = {}
        try:
            store = await self._load_store()
            for blob in await store.read_blobs(item.digest for item in ranges):
                contents[blob.digest] = blob.content
                self._last_request_indices[blob.digest] = self._request_count
        except OSError as error:
            logger.warning("cache_read_failed error=%s", error)
        if missing := [item for item in ranges if item.digest not in contents]:
            buffers = await self._blobs.get_ranges(missing, timeout)
            fetched = {item.digest: buffer for item, buffer in zip(missing, buffers, strict=True)}
            contents.update(fetched)
            if self._is_writable and self._unwritten_size < MAX_UNWRITTEN_SIZE:
                self._unwritten_size += sum(item.length for item in missing)
                self._writes.start_task(self._store_ranges(missing, fetched))
        return [contents[item.digest] for item in ranges]

    async def _load_store(self) -> PackStore:
        async with self._load_lock:
            if self._store is None:
                store = PackStore(self._disk, is_durable=False)
                await run_disk_operation(store.load_index)
                self._store = store
            return self._store

    async def _store_ranges(self, ranges: list[BlobRange], contents: dict[Digest, Buffer]) -> None:
        """Write ranges, and pop each from contents to release its memory."""
        try:
            async with self._write_lock:
                store = await self._load_store()
                for batch in split_into_batches(ranges):
                    if not await self._evict_ranges(store, sum(item.length for item in batch)):
                        return
                    blobs = [
                        StampedBlob(item.digest, 0, contents.pop(item.digest))
                        for item in batch
                        if item.digest in contents
                    ]
                    await store.write_blobs(blobs)
                    for blob in blobs:
                        self._last_request_indices[blob.digest] = self._request_count
        except OSError as error:
            logger.warning("cache_write_failed error=%s", error)
        finally:
            self._unwritten_size -= sum(item.length for item in ranges)

    async def _evict_ranges(self, store: PackStore, required_size: int) -> bool:
        """Evict until required_size more bytes fit, and return whether they do."""
        usable_size = store.live_byte_count + self._disk.get_free_byte_count() - MIN_FREE_SIZE
        size_limit = min(self.capacity, MAX_DISK_SHARE * usable_size) - required_size
        if store.live_byte_count > size_limit:
            indices = self._last_request_indices
            for digest in sorted(store.entries, key=lambda digest: indices.get(digest, 0)):
                if store.live_byte_count <= size_limit:
                    break
                store.remove_blob(digest)
                indices.pop(digest, None)
            await store.reclaim_space()
        return size_limit >= 0
