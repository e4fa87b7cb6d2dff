"""A worker's open blocks and its memory, which the row stores of all jobs share."""

import math
from collections.abc import Iterable, Sequence
from typing import TYPE_CHECKING

from dualgap.storage.block_cache import BlockCache
from dualgap.training.manifest import Block
from dualgap.training.memory import (
    MAX_RESIDENT_FRACTION,
    FeatureCounts,
    compute_resident_bytes,
    select_evicted_jobs,
)
from dualgap.worker.open_blocks import READ_TIMEOUT, OpenBlocks, count_stored_bytes
from dualgap.worker.operation_memory import OperationMemory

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
        self.operations = OperationMemory(
            self._compute_spare_bytes, self._get_free_bytes, self._make_room
        )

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
        return self._has_spare_memory() and self._can_keep_copies()

    def estimate_required_bytes(self) -> float:
        """Return the memory of the running jobs that streaming cannot reduce."""
        stores = (store for store in self.stores if not store.has_stopped())
        state_bytes = sum(store.estimate_state_bytes() for store in stores)
        return state_bytes + self.open_blocks.heap_byte_count

    def find_feature_counts(self, blocks: Sequence[Block]) -> FeatureCounts | None:
        """Return those of a job that has most of blocks."""
        for store in self.stores:
            count = sum(block.key in store.blocks for block in blocks)
            if store.feature_counts.column_count and 2 * count > len(blocks):
                return store.feature_counts
        return None

    def _get_free_bytes(self) -> float:
        return self.memory_byte_count - self.estimate_required_bytes()

    def _compute_spare_bytes(self) -> float:
        """Count the records that a running job has released, because its next step needs them."""
        used = sum(
            (store.estimate_held_bytes() if store.has_stopped() else store.estimate_state_bytes())
            + store.has_copies * store.byte_count
            for store in self.stores
        )
        return (
            MAX_RESIDENT_FRACTION * self.memory_byte_count - used - self.open_blocks.heap_byte_count
        )

    async def _make_room(self) -> None:
        """Free memory for the operations, and first what costs the least to restore."""

        def is_full() -> bool:
            used = sum(store.estimate_held_bytes() for store in self.stores)
            used += self.open_blocks.heap_byte_count + self.operations.byte_count
            return used > self.memory_byte_count

        stores = sorted(self.stores, key=lambda store: not store.has_stopped())
        for store in stores:
            if not self._can_keep_copies():
                await store.release_memory(store.has_stopped() or is_full())
        for store in stores:
            if is_full() and store.has_stopped():
                await store.discard_solver()
        for store in stores:
            if is_full() and store.has_stopped():
                store.close()
        for store in stores:
            if is_full():
                await store.discard_solver(keeps_demand=True)

    def _can_keep_copies(self) -> bool:
        size = sum(store.byte_count for store in self.stores) + self.open_blocks.heap_byte_count
        return size + self.operations.byte_count <= self._compute_resident_bytes()

    def _has_spare_memory(self) -> bool:
        """Each solver has its own copies, also of a shared block."""
        size = max(self.open_blocks.byte_count, sum(store.byte_count for store in self.stores))
        limit = MAX_COPIED_FRACTION * self._compute_resident_bytes()
        return size + self.open_blocks.heap_byte_count <= limit

    def _compute_resident_bytes(self) -> float:
        row_count = sum(store.row_count for store in self.stores)
        feature_bytes = sum(store.feature_bytes for store in self.stores)
        return compute_resident_bytes(self.memory_byte_count, row_count, feature_bytes)
