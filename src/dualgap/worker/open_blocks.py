"""The verified blocks that a worker's kernels can read: resident, streamed or on the heap."""

import math
from collections.abc import Callable, Iterable, Sequence

from dualgap.operations.block_groups import split_blocks
from dualgap.rows.packed.dictionary import Dictionary
from dualgap.runtime.concurrency import map_concurrently, run_blocking
from dualgap.solver.kernels.threads import Threads
from dualgap.solver.local.block_table import PackedBlock
from dualgap.solver.local.windows import MAPPED_WINDOW_COUNT, WINDOW_BLOCK_COUNT
from dualgap.storage.block_cache import BlockCache
from dualgap.storage.file_maps import find_map
from dualgap.storage.stored_blocks import StoredBlock, convert_blocks, create_local_dictionary
from dualgap.training.manifest import Block
from dualgap.training.memory import compute_resident_bytes

READ_TIMEOUT = 60.0
# A batch is large enough to repay the millisecond that it costs.
READ_BATCH_BYTES = 8 * 2**20
MIN_CONCURRENT_BATCH_COUNT = 3
# Beyond this fraction of the memory, blocks that the cache does not hold go to temporary files.
MAX_HEAP_FRACTION = 0.25


def count_stored_bytes(blocks: Iterable[Block]) -> int:
    return sum(block.reference.location.length for block in blocks)


class OpenBlocks:
    """blocks and packed_blocks have the same keys. A block is unmapped with its last reference."""

    def __init__(self, cache: BlockCache, threads: Threads, memory_byte_count: int | None) -> None:
        self.blocks: dict[int, Block] = {}
        self.packed_blocks: dict[int, PackedBlock] = {}
        self.memory_byte_count = memory_byte_count or math.inf
        self.heap_byte_count = 0
        self._cache, self._threads = cache, threads
        self._heap_sizes: dict[int, int] = {}
        # Keys are hashes, so those from this one on are a random part of the blocks.
        self._min_streamed_key: float = math.inf
        # For blocks of formats 1 and 3, and the stored size of the sample that it was made from.
        self._local_dictionary: Dictionary | None = None
        self._sample_size = 0

    async def open_blocks(
        self,
        blocks: Sequence[Block],
        feature_count: int,
        require_memory: Callable[[], None] = lambda: None,
    ) -> int:
        """Return the stored size of those that were not open. require_memory follows each batch."""

        async def open_batch(batch: list[Block]) -> None:
            await self._open_batch(batch, batch is batches[0])
            require_memory()

        missing = list({item.key: item for item in blocks if item.key not in self.blocks}.values())
        if batches := split_blocks(missing, READ_BATCH_BYTES):
            self.limit_resident_blocks(missing, feature_count)
            await open_batch(batches[0])
            count = max(MIN_CONCURRENT_BATCH_COUNT, self._threads.count)
            await map_concurrently(open_batch, batches[1:], count)
        return count_stored_bytes(missing)

    def close_blocks(self, keys: Iterable[int]) -> None:
        for key in keys:
            del self.blocks[key], self.packed_blocks[key]
            self.heap_byte_count -= self._heap_sizes.pop(key, 0)
        if not self.blocks:
            self._local_dictionary, self._sample_size = None, 0

    def limit_resident_blocks(self, added_blocks: Sequence[Block], feature_count: int) -> None:
        """Stream the blocks for which the duals and the features leave no memory."""
        blocks = [*self.blocks.values(), *added_blocks]
        row_count, size = (
            sum(item.reference.row_count for item in blocks),
            count_stored_bytes(blocks),
        )
        limit = compute_resident_bytes(self.memory_byte_count, row_count, feature_count)
        previous_key, self._min_streamed_key = self._min_streamed_key, math.inf
        if blocks and size > limit:
            limit -= MAPPED_WINDOW_COUNT * WINDOW_BLOCK_COUNT * size / len(blocks)
            limit -= self.heap_byte_count
            for block in sorted(blocks, key=lambda block: block.key):
                limit -= block.reference.location.length * (block.key not in self._heap_sizes)
                if limit < 0:
                    self._min_streamed_key = block.key
                    break
        if self._min_streamed_key != previous_key:
            for key, packed in self.packed_blocks.items():
                self._set_source(key, packed)

    def _set_source(self, key: int, packed: PackedBlock) -> None:
        source = find_map(packed.content) if key >= self._min_streamed_key else None
        if source and not packed.source:
            source.release_pages()
        packed.source = source

    async def _open_batch(self, blocks: Sequence[Block], is_first: bool) -> None:
        locations, keys = (
            [item.reference.location for item in blocks],
            [item.key for item in blocks],
        )
        stored = await self._cache.read_blocks(locations, READ_TIMEOUT, keys)
        if not all(item.dictionary for item in stored):
            stored = await run_blocking(self._convert_blocks, stored, is_first)
        contents = [item.content for item in stored]
        is_on_heap = [find_map(content) is None for content in contents]
        heap = [content for content, flag in zip(contents, is_on_heap, strict=True) if flag]
        if self.heap_byte_count + sum(map(len, heap)) > MAX_HEAP_FRACTION * self.memory_byte_count:
            copies = iter(await self._cache.spill_contents(heap))
            for index, content in enumerate(contents):
                if is_on_heap[index]:
                    contents[index] = next(copies)
                    is_on_heap[index] = contents[index] is content
        for block, content, item, flag in zip(blocks, contents, stored, is_on_heap, strict=True):
            assert item.dictionary
            self.packed_blocks[block.key] = packed = PackedBlock(content, item.dictionary)
            self.blocks[block.key] = block
            self._set_source(block.key, packed)
            if flag:
                self._heap_sizes[block.key] = len(content)
                self.heap_byte_count += len(content)

    def _convert_blocks(self, blocks: list[StoredBlock], is_first: bool) -> list[StoredBlock]:
        """Few dictionaries make a fast pass, so only a much larger sample gives a new one."""
        size = sum(len(item.content) for item in blocks if not item.dictionary)
        if self._local_dictionary is None or (is_first and size > 4 * self._sample_size):
            self._local_dictionary, self._sample_size = create_local_dictionary(blocks), size
        return convert_blocks(blocks, self._local_dictionary)
