"""The verified blocks that a worker's kernels can read: resident, streamed or on the heap."""

import asyncio
import contextlib
import itertools
import math
import weakref
from collections.abc import Callable, Iterable, Sequence

from dualgap.operations.block_groups import filter_stored_blocks, pack_block, split_blocks
from dualgap.rows.packed.dictionary import Dictionary
from dualgap.runtime.concurrency import map_concurrently, run_blocking
from dualgap.scheduling.stripes import GOLDEN_RATIO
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

READ_TIMEOUT = 60.0
READ_BATCH_BYTES = MAX_FILE_SIZE
CONCURRENT_BATCHES_PER_THREAD, MIN_CONCURRENT_BATCH_COUNT = 2, 3
# Blocks that the cache does not hold go to temporary files, beyond this fraction of the memory
# that is left for rows.
MAX_HEAP_FRACTION = 0.5
# A load waits this long for another one that has some of its blocks, and then reads them itself.
MAX_LOAD_WAIT_SECONDS = 1.0


def count_stored_bytes(blocks: Iterable[Block]) -> int:
    return sum(block.reference.location.length for block in blocks)


class OpenBlocks:
    """All jobs share them. A block is unmapped with its last reference.

    blocks and packed_blocks have the same keys. get_resident_bytes returns the memory for them.
    """

    def __init__(
        self, cache: BlockCache, thread_count: int, get_resident_bytes: Callable[[], float]
    ) -> None:
        self.blocks: dict[int, Block] = {}
        self.packed_blocks: dict[int, PackedBlock] = {}
        self.byte_count = self.heap_byte_count = 0
        self._cache, self._thread_count = cache, thread_count
        self._get_resident_bytes = get_resident_bytes
        # The blocks of each running load, and an event for its end.
        self._loads: dict[asyncio.Event, dict[int, Block]] = {}
        self.heap_sizes: dict[int, int] = {}
        self._max_heap_size = math.inf
        # Each file has a position in [0, 1), and is streamed from _resident_fraction on. The
        # positions are spread evenly over any run of files.
        self._positions = weakref.WeakKeyDictionary[FileMap, float]()
        self._file_indices, self._resident_fraction = itertools.count(), 1.0
        # For blocks of formats 1 and 3, and the stored size of the sample that it was made from.
        self._local_dictionary: Dictionary | None = None
        self._sample_size = 0

    async def open_blocks(
        self, blocks: Sequence[Block], require_memory: Callable[[], None] = lambda: None
    ) -> int:
        """Return the stored size of those that were not open. require_memory follows each batch."""

        async def open_batch(batch: list[Block]) -> None:
            if unopened := [block for block in batch if block.key not in self.blocks]:
                await self._open_batch(unopened, batch is batches[0])
            require_memory()

        keys = {block.key for block in blocks}
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(MAX_LOAD_WAIT_SECONDS):
                for end in [end for end, load in self._loads.items() if not keys.isdisjoint(load)]:
                    await end.wait()
        missing = {block.key: block for block in blocks if block.key not in self.blocks}
        if batches := split_blocks(list(missing.values()), READ_BATCH_BYTES):
            count = max(
                MIN_CONCURRENT_BATCH_COUNT, CONCURRENT_BATCHES_PER_THREAD * self._thread_count
            )
            self._loads[end := asyncio.Event()] = missing
            try:
                self.limit_resident_blocks(count_stored_bytes(missing.values()))
                await open_batch(batches[0])
                await map_concurrently(open_batch, batches[1:], count)
            finally:
                del self._loads[end]
                end.set()
            self.limit_resident_blocks()  # The heap may have grown.
        return count_stored_bytes(missing.values())

    def close_blocks(self, keys: Iterable[int]) -> None:
        for key in keys:
            if block := self.blocks.pop(key, None):
                del self.packed_blocks[key]
                self.byte_count -= block.reference.location.length
                self.heap_byte_count -= self.heap_sizes.pop(key, 0)
        if not self.blocks:
            self._local_dictionary, self._sample_size = None, 0

    @property
    def is_streaming(self) -> bool:
        return self._resident_fraction < 1

    def limit_resident_blocks(self, added_byte_count: int = 0) -> None:
        """Stream the blocks for which the duals and the features leave no memory."""
        size, limit = self.byte_count + added_byte_count, self._get_resident_bytes()
        fraction, self._max_heap_size = 1.0, MAX_HEAP_FRACTION * limit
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
        locations = [block.reference.location for block in blocks]
        cache_keys = [block.cache_key for block in blocks]
        stored = await self._cache.read_blocks(locations, READ_TIMEOUT, cache_keys)
        async with verify_afterwards(locations, stored):
            packed, sizes = await self._pack_blocks(blocks, stored, is_first)
        self._set_sources(packed.values())
        for block in blocks:
            if (key := block.key) not in self.blocks:  # Another load may have opened it meanwhile.
                self.blocks[key], self.packed_blocks[key] = block, packed[key]
                self.byte_count += block.reference.location.length
                if key in sizes:
                    self.heap_sizes[key] = sizes[key]
                    self.heap_byte_count += sizes[key]

    async def _pack_blocks(
        self, blocks: Sequence[Block], stored: list[StoredBlock], is_first: bool
    ) -> tuple[dict[int, PackedBlock], dict[int, int]]:
        """Also return the size of each that is on the heap."""
        if not all(item.dictionary for item in stored):
            stored = await run_blocking(self._convert_blocks, stored, is_first)
        stored = await filter_stored_blocks(self._cache, blocks, stored)
        contents = {block.key: item.content for block, item in zip(blocks, stored, strict=True)}
        sizes = {key: len(content) for key, content in contents.items() if not find_map(content)}
        heap_size = self.heap_byte_count + sum(sizes.values())
        if sizes and heap_size > self._max_heap_size:
            copies = await self._cache.spill_contents([contents[key] for key in sizes])
            if copies is not None:
                contents, sizes = contents | dict(zip(sizes, copies, strict=True)), {}
        packed = {
            block.key: pack_block(block, item._replace(content=contents[block.key]))
            for block, item in zip(blocks, stored, strict=True)
        }
        return packed, sizes

    def _convert_blocks(self, blocks: list[StoredBlock], is_first: bool) -> list[StoredBlock]:
        """Few dictionaries make a fast pass, so only a much larger sample gives a new one."""
        size = sum(len(item.content) for item in blocks if not item.dictionary)
        if self._local_dictionary is None or (is_first and size > 4 * self._sample_size):
            self._local_dictionary, self._sample_size = create_local_dictionary(blocks), size
        return convert_blocks(blocks, self._local_dictionary)
