"""The verified blocks that a worker's kernels can read: resident, streamed or on the heap."""

import itertools
import math
import weakref
from collections.abc import Callable, Iterable, Sequence

from dualgap.operations.block_groups import split_blocks
from dualgap.rows.packed.dictionary import Dictionary
from dualgap.runtime.concurrency import map_concurrently, run_blocking
from dualgap.scheduling.stripes import GOLDEN_RATIO
from dualgap.solver.kernels.threads import Threads
from dualgap.solver.local.block_table import PackedBlock
from dualgap.solver.local.windows import MAPPED_WINDOW_COUNT, WINDOW_SOURCE_COUNT
from dualgap.storage.block_cache import MAX_FILE_SIZE, BlockCache
from dualgap.storage.file_maps import FileMap, find_map
from dualgap.storage.stored_blocks import (
    StoredBlock,
    convert_blocks,
    create_local_dictionary,
    verify_afterwards,
)
from dualgap.training.manifest import Block
from dualgap.training.memory import compute_resident_bytes

READ_TIMEOUT = 60.0
READ_BATCH_BYTES = MAX_FILE_SIZE
CONCURRENT_BATCHES_PER_THREAD, MIN_CONCURRENT_BATCH_COUNT = 2, 3
# Blocks that the cache does not hold go to temporary files, beyond this fraction of the memory
# that is left for rows.
MAX_HEAP_FRACTION = 0.5
MAX_COPIED_FRACTION = 0.75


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
        self.heap_sizes: dict[int, int] = {}
        self._max_heap_size, self._has_spare_memory = math.inf, True
        # Each file has a position in [0, 1), and is streamed from _resident_fraction on. The
        # positions are spread evenly over any run of files.
        self._positions = weakref.WeakKeyDictionary[FileMap, float]()
        self._file_indices, self._resident_fraction = itertools.count(), 1.0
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
            count = max(
                MIN_CONCURRENT_BATCH_COUNT, CONCURRENT_BATCHES_PER_THREAD * self._threads.count
            )
            await map_concurrently(open_batch, batches[1:], count)
            self.limit_resident_blocks((), feature_count)  # The heap may have grown.
        return count_stored_bytes(missing)

    def close_blocks(self, keys: Iterable[int]) -> None:
        for key in keys:
            del self.blocks[key], self.packed_blocks[key]
            self.heap_byte_count -= self.heap_sizes.pop(key, 0)
        if not self.blocks:
            self._local_dictionary, self._sample_size = None, 0

    @property
    def is_streaming(self) -> bool:
        return self._resident_fraction < 1

    def has_spare_memory(self) -> bool:
        """Return whether the solver may copy all blocks to the heap."""
        return self._has_spare_memory

    def limit_resident_blocks(self, added_blocks: Sequence[Block], feature_count: int) -> None:
        """Stream the blocks for which the duals and the features leave no memory."""
        blocks = [*self.blocks.values(), *added_blocks]
        row_count = sum(item.reference.row_count for item in blocks)
        size = count_stored_bytes(blocks)
        limit = compute_resident_bytes(self.memory_byte_count, row_count, feature_count)
        fraction, self._max_heap_size = 1.0, MAX_HEAP_FRACTION * limit
        self._has_spare_memory = size + self.heap_byte_count <= MAX_COPIED_FRACTION * limit
        if size > max(limit, self.heap_byte_count):
            limit -= MAPPED_WINDOW_COUNT * WINDOW_SOURCE_COUNT * MAX_FILE_SIZE
            limit -= self.heap_byte_count
            fraction = max(0.0, limit / (size - self.heap_byte_count))
        if fraction != self._resident_fraction:
            self._resident_fraction = fraction
            self._set_sources(self.packed_blocks.values())

    def _set_sources(self, blocks: Iterable[PackedBlock]) -> None:
        released: dict[FileMap, None] = {}
        for block in blocks:
            if file := find_map(block.content):
                if file not in self._positions:
                    self._positions[file] = next(self._file_indices) * GOLDEN_RATIO % 1
                is_streamed = self._positions[file] >= self._resident_fraction
                if is_streamed and block.source is None:
                    released[file] = None
                block.source = file if is_streamed else None
        for file in released:
            file.release_pages()

    async def _open_batch(self, blocks: Sequence[Block], is_first: bool) -> None:
        keys = [block.key for block in blocks]
        locations = [block.reference.location for block in blocks]
        stored = await self._cache.read_blocks(locations, READ_TIMEOUT, keys)
        async with verify_afterwards(locations, stored):
            packed, sizes = await self._pack_blocks(keys, stored, is_first)
        self._set_sources(packed.values())
        self.blocks.update(zip(keys, blocks, strict=True))
        self.packed_blocks |= packed
        self.heap_sizes |= sizes
        self.heap_byte_count += sum(sizes.values())

    async def _pack_blocks(
        self, keys: list[int], stored: list[StoredBlock], is_first: bool
    ) -> tuple[dict[int, PackedBlock], dict[int, int]]:
        """Also return the size of each that is on the heap."""
        if not all(item.dictionary for item in stored):
            stored = await run_blocking(self._convert_blocks, stored, is_first)
        contents = {key: item.content for key, item in zip(keys, stored, strict=True)}
        sizes = {key: len(content) for key, content in contents.items() if not find_map(content)}
        heap_size = self.heap_byte_count + sum(sizes.values())
        if sizes and heap_size > self._max_heap_size:
            copies = await self._cache.spill_contents([contents[key] for key in sizes])
            if copies is not None:
                contents, sizes = contents | dict(zip(sizes, copies, strict=True)), {}
        packed = {}
        for key, item in zip(keys, stored, strict=True):
            assert item.dictionary
            packed[key] = PackedBlock(contents[key], item.dictionary)
        return packed, sizes

    def _convert_blocks(self, blocks: list[StoredBlock], is_first: bool) -> list[StoredBlock]:
        """Few dictionaries make a fast pass, so only a much larger sample gives a new one."""
        size = sum(len(item.content) for item in blocks if not item.dictionary)
        if self._local_dictionary is None or (is_first and size > 4 * self._sample_size):
            self._local_dictionary, self._sample_size = create_local_dictionary(blocks), size
        return convert_blocks(blocks, self._local_dictionary)
