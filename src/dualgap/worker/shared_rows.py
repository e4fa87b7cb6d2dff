"""A worker's open blocks and its memory, which the row stores of all jobs share."""

import contextlib
import math
from collections.abc import AsyncIterator, Iterable, Sequence
from typing import TYPE_CHECKING

from dualgap.storage.block_cache import BlockCache
from dualgap.training.manifest import Block
from dualgap.training.memory import (
    MAX_RESIDENT_FRACTION,
    compute_resident_bytes,
    select_evicted_jobs,
)
from dualgap.worker.open_blocks import READ_TIMEOUT, OpenBlocks, count_stored_bytes

if TYPE_CHECKING:
    from dualgap.worker.row_store import RowStore

# Rows that no job needs yet stay open while all rows fill at most this fraction of the memory.
MAX_PRELOADED_MEMORY_FRACTION = 0.5
# Solvers may copy their rows while all rows take this fraction of the memory that is left for them.
MAX_COPIED_FRACTION = 0.75


class SharedRows:
    """stores has the oldest first. An open block that none of them uses was preloaded."""

    def __init__(
        self, cache: BlockCache, thread_count: int, memory_byte_count: float | None
    ) -> None:
        self.cache, self.thread_count = cache, thread_count
        self.memory_byte_count = memory_byte_count or math.inf
        self.open_blocks = OpenBlocks(cache, thread_count, self._compute_resident_bytes)
        self.stores: list[RowStore] = []
        self._suspension_count = 0

    async def preload_rows(self, blocks: Sequence[Block]) -> int:
        """Open the rows of an import. Those that would crowd the memory only go to the disk."""
        size = self.open_blocks.byte_count + count_stored_bytes(blocks)
        if size > MAX_PRELOADED_MEMORY_FRACTION * self.memory_byte_count:
            locations = {block.key: block.reference.location for block in blocks}
            await self.cache.store_ranges(locations, READ_TIMEOUT)
            return 0
        return await self.open_blocks.open_blocks(blocks)

    def close_unused_blocks(self, keys: Iterable[int]) -> None:
        unused = set(keys)
        for store in self.stores:
            unused = unused - store.blocks.keys() - store.loading_blocks.keys()
        self.open_blocks.close_blocks(unused)

    def evict_stopped_jobs(self) -> None:
        """Keep their stores only while the rows of the running jobs are resident beside them.

        Jobs that are together much smaller than a stopped one rather stream some of the rows.
        """
        stopped = {store: store.estimate_bytes() for store in self.stores if store.has_stopped()}
        required = sum(store.estimate_bytes() for store in self.stores if store not in stopped)
        available = MAX_RESIDENT_FRACTION * self.memory_byte_count
        if stopped and 4 * required < max(stopped.values()):
            largest = max(stopped, key=stopped.__getitem__)
            if required + stopped[largest] - largest.byte_count <= available:
                available = max(available, required + stopped[largest] + 1)
        for store in select_evicted_jobs(stopped, required, available):
            store.close()
        if not self._has_spare_memory():
            self.close_unused_blocks(self.open_blocks.blocks)
        if not self._has_spare_memory():
            for store in stopped:
                store.discard_copies()
        self.open_blocks.limit_resident_blocks()

    def can_copy_rows(self) -> bool:
        return self._has_spare_memory() and not self._suspension_count

    @contextlib.asynccontextmanager
    async def suspend_copies(self, byte_count: float = math.inf) -> AsyncIterator[None]:
        """The solvers make no ranked copy until the context ends.

        They free their records and copies, unless byte_count more bytes fit beside those.
        """
        self._suspension_count += 1
        try:
            byte_count += sum(store.estimate_bytes() + store.byte_count for store in self.stores)
            if byte_count >= MAX_RESIDENT_FRACTION * self.memory_byte_count:
                for store in list(self.stores):
                    await store.release_memory()
            yield
        finally:
            self._suspension_count -= 1

    def _has_spare_memory(self) -> bool:
        """Each solver has its own copies, also of a shared block."""
        size = max(self.open_blocks.byte_count, sum(store.byte_count for store in self.stores))
        limit = MAX_COPIED_FRACTION * self._compute_resident_bytes()
        return size + self.open_blocks.heap_byte_count <= limit

    def _compute_resident_bytes(self) -> float:
        row_count = sum(store.row_count for store in self.stores)
        feature_count = sum(store.feature_count for store in self.stores)
        return compute_resident_bytes(self.memory_byte_count, row_count, feature_count)
