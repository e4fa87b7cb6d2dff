"""Divides stored blocks into batches, and reads those for one scan."""

import contextlib
import dataclasses
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from itertools import chain
from typing import Protocol, TypeVar

from msgspec.structs import replace

from dualgap.rows.packed.encoder import encode_blocks
from dualgap.rows.packed.layout import read_header, require_valid
from dualgap.rows.row_filter import RowFilter, filter_blocks
from dualgap.rows.sampling import correct_rows
from dualgap.rows.sparse_rows import Rows, concatenate_rows
from dualgap.runtime.concurrency import map_concurrently, run_blocking
from dualgap.runtime.retries import retry_unavailable
from dualgap.solver.local.block_table import PackedBlock
from dualgap.storage.block_cache import BlockCache
from dualgap.storage.stored_blocks import (
    MIN_DECODED_ROW_BYTES,
    BlockReader,
    StoredBlock,
    convert_blocks,
    create_local_dictionary,
    decode_stored_blocks,
    verify_afterwards,
)
from dualgap.training.manifest import Block

Result = TypeVar("Result")

READ_TIMEOUT = 60.0
RETRY_TIMEOUT = 15.0
READ_BYTE_COUNT = 8 * 2**20
# A scan of a dataset reads batches of this size, which bounds its memory.
SCAN_BATCH_SIZE = 2_000_000
# Both kinds verify each block against its digest whenever they read it.
BlockSource = BlockReader | BlockCache
# Decoded rows, and their copies while they are filtered and encoded again.
DECODED_BYTES_PER_ROW, DECODED_BYTES_PER_ENTRY = 128, 32


class ReserveMemory(Protocol):
    """That of a worker's OperationMemory."""

    def __call__(
        self, byte_count: float, is_dependent: bool = False, is_prerequisite: bool = False
    ) -> contextlib.AbstractAsyncContextManager[object]: ...


def reserve_nothing(
    byte_count: float, is_dependent: bool = False, is_prerequisite: bool = False
) -> contextlib.nullcontext[None]:
    return contextlib.nullcontext()


def estimate_decoded_bytes(row_count: int, nonzero_count: int) -> int:
    return DECODED_BYTES_PER_ROW * row_count + DECODED_BYTES_PER_ENTRY * nonzero_count


async def read_stored_blocks(source: BlockSource, blocks: Sequence[Block]) -> list[StoredBlock]:
    read = partial(source.read_blocks, [block.reference.location for block in blocks], READ_TIMEOUT)
    if isinstance(source, BlockCache):
        read = partial(read, [block.cache_key for block in blocks])
    return await retry_unavailable(read, RETRY_TIMEOUT)


async def read_packed_blocks(
    source: BlockSource, blocks: Sequence[Block], concurrency: int
) -> list[PackedBlock]:
    return await map_packed_blocks(lambda _, packed: packed, source, blocks, concurrency)


async def map_packed_blocks(
    function: Callable[[list[Block], list[PackedBlock]], list[Result]],
    source: BlockSource,
    blocks: Sequence[Block],
    concurrency: int,
) -> list[Result]:
    """Concatenate the results of function for consecutive batches. It runs on other threads.

    Blocks of earlier formats are encoded with a dictionary of their own.
    """

    async def pack_batch(index: int) -> list[Result]:
        part = parts[index]
        async with verify_afterwards([item.reference.location for item in batches[index]], part):
            if dictionary is not None:
                part = await run_blocking(convert_blocks, part, dictionary)
            filter_part = partial(filter_stored_blocks, source, batches[index], part)
            part = await retry_unavailable(filter_part, RETRY_TIMEOUT)
            packed = list(map(pack_block, batches[index], part))
            return await run_blocking(function, batches[index], packed)

    batches, dictionary = split_blocks(blocks, READ_BYTE_COUNT, MIN_DECODED_ROW_BYTES), None
    parts = await map_concurrently(partial(read_stored_blocks, source), batches, concurrency)
    if not all(block.dictionary for block in chain(*parts)):
        locations, stored = [block.reference.location for block in blocks], [*chain(*parts)]
        async with verify_afterwards(locations, stored):
            dictionary = await run_blocking(create_local_dictionary, stored)
    return [*chain(*await map_concurrently(pack_batch, range(len(parts)), concurrency))]


async def filter_stored_blocks(
    source: BlockSource, blocks: Sequence[Block], stored: list[StoredBlock]
) -> list[StoredBlock]:
    """Encode the selected rows of each block, unless its filter only selects a label."""

    def filter_run(row_filter: RowFilter, indices: list[int]) -> None:
        dictionary = stored[indices[0]].dictionary
        assert dictionary
        contents = [stored[index].content for index in indices]
        rows, counts = filter_blocks(contents, dictionary, row_filter)
        expected_counts = [blocks[index].reference.row_count for index in indices]
        require_valid(counts.tolist() == expected_counts, "its filter selects other rows")
        rows = dataclasses.replace(rows, attributes=())
        for index, block in zip(indices, encode_blocks(rows, dictionary, counts), strict=True):
            filtered[index] = StoredBlock(bytes(block.content), dictionary)

    # The blocks of a segment have the same columns and dictionary.
    runs, filtered = defaultdict(list), list(stored)
    for index, (block, (content, _)) in enumerate(zip(blocks, stored, strict=True)):
        reference, row_filter = block.reference, block.reference.row_filter
        if row_filter and (
            row_filter.sampling or reference.row_count < read_header(content).row_count
        ):
            runs[row_filter, reference.conditions_blob, reference.location.blob].append(index)
    for (row_filter, conditions_blob, _), indices in runs.items():
        if conditions_blob:
            conditions = await source.read_conditions(conditions_blob, READ_TIMEOUT)
            row_filter = replace(row_filter, conditions=conditions)
        await run_blocking(filter_run, row_filter, indices)
    return filtered


def pack_block(block: Block, stored: StoredBlock) -> PackedBlock:
    """stored is a result of filter_stored_blocks, in format 4."""
    assert stored.dictionary
    row_filter = block.reference.row_filter
    return PackedBlock(
        stored.content, stored.dictionary, row_filter.label_index if row_filter else 0
    )


def split_blocks(
    blocks: Sequence[Block], byte_count: int, min_row_bytes: int = 0
) -> list[list[Block]]:
    """Return consecutive parts whose stored size is about byte_count.

    A row counts with at least min_row_bytes, for callers that allocate memory for each.
    """
    parts, offset = dict[int, list[Block]](), 0
    for block in blocks:
        parts.setdefault(offset // byte_count, []).append(block)
        offset += max(block.reference.location.length, min_row_bytes * block.reference.row_count)
    return list(parts.values())


def measure_block(block: Block) -> int:
    """Return a size that is proportional to the memory and time that the block's rows take."""
    return block.reference.nonzero_count + 8 * block.reference.row_count


def batch_blocks(blocks: Iterable[Block], batch_size: int = SCAN_BATCH_SIZE) -> list[list[Block]]:
    """Split blocks in order. Each batch ends with the block that makes it reach batch_size."""
    batches: list[list[Block]] = []
    size = batch_size
    for block in blocks:
        if size >= batch_size:
            batches.append([])
            size = 0
        batches[-1].append(block)
        size += measure_block(block)
    return batches


def decode_batch(
    blocks: Sequence[Block], stored: Sequence[StoredBlock], class_labels: tuple[float, float] | None
) -> Rows:
    """Decode blocks, and weight their negatives by the inverse of their sampling rates."""
    parts = [decode_stored_blocks([block]) for block in stored]
    for index, block in enumerate(blocks):
        if class_labels is not None and block.negative_sampling_rate != 1:
            parts[index] = correct_rows(parts[index], class_labels, block.negative_sampling_rate)
    return concatenate_rows(parts)
