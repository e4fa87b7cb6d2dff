"""A worker's part of turning the selected rows of a partition into a partition of their own.

The workers that cache the blocks filter them, so unselected rows do not cross the network. A block
with many selected rows is only referenced. The few rows of the others are stored in new blocks.
One scan of a block serves any number of filters.
"""

import asyncio
import dataclasses
import logging
from collections import defaultdict
from collections.abc import Awaitable, Callable, Mapping, Sequence
from functools import partial
from itertools import chain, islice, starmap
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from dualgap.errors import UnavailableError
from dualgap.ingest.importer import join_summaries, retry_put
from dualgap.membership.heartbeats import GetIdentity
from dualgap.node.context import NodeContext
from dualgap.operations.block_groups import (
    READ_TIMEOUT,
    ReserveMemory,
    estimate_decoded_bytes,
    read_stored_blocks,
    split_blocks,
)
from dualgap.protocol.records import BlockList, BlockReference
from dualgap.rows.blocks import split_into_blocks
from dualgap.rows.packed.dictionary import Dictionary
from dualgap.rows.packed.encoder import encode_blocks
from dualgap.rows.packed.layout import MAX_BLOCK_ROW_COUNT
from dualgap.rows.row_filter import (
    ALL_ROWS,
    ConditionList,
    RowFilter,
    correct_weights,
    decode_matches,
    filter_blocks,
    match_filters,
    select_label,
)
from dualgap.rows.sparse_rows import Rows, select_rows
from dualgap.rows.summary import RowSummary, summarize_intervals, summarize_rows
from dualgap.rows.value_matches import ValueMatches, find_filter_matches, merge_value_matches
from dualgap.runtime.concurrency import (
    SendWindow,
    gather_results,
    map_concurrently,
    run_blocking,
    run_blocking_if,
)
from dualgap.runtime.tasks import TaskCache, TaskSet
from dualgap.scheduling.holders import NO_HOLDER
from dualgap.storage.blob_client import BlobClient, BlobRange
from dualgap.storage.block_cache import BlockCache
from dualgap.storage.digests import Digest, compute_digest
from dualgap.storage.records import EncodedRecord
from dualgap.storage.stored_blocks import (
    MIN_DECODED_ROW_BYTES,
    BlockReader,
    StoredBlock,
    verify_afterwards,
)
from dualgap.training.manifest import Block, compute_block_key
from dualgap.transport.calls import Network, Request

logger = logging.getLogger(__name__)

# A job reads at most this multiple of its selected bytes, and stores at most its inverse of all.
MAX_READ_AMPLIFICATION = 8
# A filter's new blocks from this many stored bytes form one segment, and are in memory together.
BATCH_BYTE_COUNT = 2**29
# The batches in progress have at most this fraction of the worker's memory as their stored size.
BATCH_MEMORY_FRACTION = 1 / 32
CONCURRENT_FILTER_COUNT = 4
CALL_BYTE_COUNT = 2**26
RUN_BYTE_COUNT = 2**22
MIN_COPIED_BLOCK_ROW_COUNT = 256
FILTER_TIMEOUT = 60.0
PROBE_INTERVAL, PROBE_TIMEOUT = 1.0, 3.0
# More calls would only wait at the holders.
CALLS_PER_THREAD, MIN_CALL_COUNT = 2, 8
MAX_CACHED_PUT_COUNT = 256


class RowTotals(msgspec.Struct, frozen=True):
    """intervals has the summary of each interval of event time."""

    summary: RowSummary
    intervals: dict[int, RowSummary]


class FilterMatches(msgspec.Struct, frozen=True):
    """counts has each block's selected rows and their nonzeros. totals cover referenced blocks."""

    counts: list[tuple[int, int]]
    totals: list[RowTotals]
    value_matches: list[ValueMatches]


class FilteredBlocks(msgspec.Struct, frozen=True):
    """matches is by filter. extracts has, by block id, a block of the rows that any must copy."""

    matches: list[FilterMatches]
    extracts: dict[int, bytes]


class FilterBlocks(Request[FilteredBlocks], frozen=True):
    blocks: tuple[Block, ...]
    row_filters: tuple[RowFilter, ...]


class PartitionFilters(msgspec.Struct, frozen=True):
    """holders has an int32 for each block: the index of a worker that caches it, or NO_HOLDER."""

    identity: str
    block_list: Digest
    row_filters: tuple[RowFilter, ...]
    holders: bytes


class SelectedRows(msgspec.Struct, frozen=True):
    block_list: Digest
    summary: RowSummary
    interval_row_counts: tuple[tuple[int, int], ...]
    value_matches: tuple[ValueMatches, ...] = ()


class SelectPartitions(Request[list[SelectedRows] | None], frozen=True):
    """Store a block list for each filter of each partition. addresses are those of holders."""

    has_idle_timeout = True

    operation_id: str
    partitions: tuple[PartitionFilters, ...]
    addresses: tuple[str, ...]
    write_sequence: int


class _SelectedBatch(NamedTuple):
    """segment has the blocks of references that are new."""

    references: list[BlockReference]
    totals: RowTotals
    segment: bytes
    value_matches: tuple[ValueMatches, ...] = ()


class SelectionTasks:
    def __init__(
        self,
        context: NodeContext,
        blobs: BlobClient,
        cache: BlockCache,
        reserve_memory: ReserveMemory,
    ) -> None:
        self.reserve_memory = reserve_memory
        self.blobs, self.reader, self._cache = blobs, BlockReader(blobs), cache
        self._address = context.address
        self._call_count = max(MIN_CALL_COUNT, CALLS_PER_THREAD * context.thread_count)
        self.call_slots = asyncio.Semaphore(self._call_count)
        memory = context.memory_byte_count
        self.batch_window = SendWindow(int(BATCH_MEMORY_FRACTION * memory) if memory else 2**30)

    async def filter_blocks(self, request: FilterBlocks) -> FilteredBlocks:
        locations = [block.reference.location for block in request.blocks]
        run_bytes = max(map(_estimate_run_bytes, _split_runs(request.blocks)))
        async with self.reserve_memory(run_bytes + sum(item.length for item in locations)):
            stored = await read_stored_blocks(self._cache, request.blocks)
            async with verify_afterwards(locations, stored):
                return await run_blocking(_filter_blocks, request, stored)

    async def select_partitions(self, request: SelectPartitions) -> list[SelectedRows]:
        select_partition = _PartitionSelector(self, request, self._address).select_partition
        return [
            *chain(*await map_concurrently(select_partition, request.partitions, self._call_count))
        ]


class _PartitionSelector:
    """Serves one request."""

    def __init__(self, tasks: SelectionTasks, request: SelectPartitions, own_address: str) -> None:
        self._tasks, self._blobs, self._request = tasks, tasks.blobs, request
        self._local_addresses = {own_address}  # Their blocks are filtered without a call.
        # Filters that differ only in the label have the same segments.
        self._puts = TaskCache[Digest, Digest](MAX_CACHED_PUT_COUNT)

    async def select_partition(self, source: PartitionFilters) -> list[SelectedRows]:
        block_list = await self._blobs.get_record(source.block_list, BlockList, READ_TIMEOUT)
        digest = block_list.dictionary
        dictionary = (await self._tasks.reader.read_dictionaries([digest], READ_TIMEOUT))[digest]
        blocks = [
            Block(index, compute_block_key(source.identity, index, reference), reference, 1.0)
            for index, reference in enumerate(block_list.blocks)
        ]
        select_batch = partial(self._select_batch, source, dictionary)
        batches = await map_concurrently(select_batch, split_blocks(blocks, BATCH_BYTE_COUNT), 2)
        store_block_list = partial(self._store_block_list, digest)
        by_filter = zip(*batches, strict=True)
        return await map_concurrently(store_block_list, by_filter, CONCURRENT_FILTER_COUNT)

    async def _select_batch(
        self, source: PartitionFilters, dictionary: Dictionary, batch: list[Block]
    ) -> list[_SelectedBatch]:
        """Return a result for each filter, once its segment is stored."""

        async def select_segment(index: int) -> _SelectedBatch:
            matches = [result.matches[index] for result in results]
            row_filter = source.row_filters[index]
            conditions = ConditionList(row_filter.conditions)
            conditions_blob = EncodedRecord.create(conditions).digest
            arguments = extracts, row_filter, conditions_blob, dictionary
            pairs = zip(blocks, chain(*(item.counts for item in matches)), strict=True)
            copied = (count for block, count in pairs if not _is_referenced(block, count[0]))
            async with self._tasks.reserve_memory(sum(starmap(estimate_decoded_bytes, copied))):
                selected = await run_blocking(_join_matches, blocks, matches, *arguments)
            if any(reference.conditions_blob for reference in selected.references):
                await self._put_once(conditions_blob, partial(self._blobs.put_record, conditions))
            if selected.segment:
                digest = selected.references[-1].location.blob
                await self._put_once(digest, partial(self._blobs.put_blob, selected.segment))
            values = merge_value_matches(chain(*(item.value_matches for item in matches)))
            return selected._replace(segment=b"", value_matches=values)

        holders, groups = (
            np.frombuffer(source.holders, np.int32),
            defaultdict[int, list[Block]](list),
        )
        for block in batch:
            groups[int(holders[block.block_id])].append(block)
        calls = [
            (holder, FilterBlocks(tuple(part), source.row_filters))
            for holder, group in groups.items()
            for part in split_blocks(group, CALL_BYTE_COUNT)
        ]
        blocks = [block for _, call in calls for block in call.blocks]
        byte_count = sum(block.reference.location.length for block in batch)
        release_bytes = await self._tasks.batch_window.acquire_bytes(byte_count)
        try:
            results = await gather_results(starmap(self._filter_blocks, calls))
            extracts = {key: item for result in results for key, item in result.extracts.items()}
            indices = range(len(source.row_filters))
            return await map_concurrently(select_segment, indices, CONCURRENT_FILTER_COUNT)
        finally:
            release_bytes(None)

    async def _filter_blocks(self, holder: int, call: FilterBlocks) -> FilteredBlocks:
        address = None if holder == NO_HOLDER else self._request.addresses[holder]
        async with self._tasks.call_slots:
            if address and address not in self._local_addresses:
                try:
                    return await _call_holder(self._blobs.network, address, call)
                except UnavailableError as error:
                    logger.warning("remote_filter_failed error=%r", str(error))
                    self._local_addresses.add(address)
            return await self._tasks.filter_blocks(call)

    async def _store_block_list(
        self, dictionary: Digest, batches: Sequence[_SelectedBatch]
    ) -> SelectedRows:
        references = tuple(chain.from_iterable(batch.references for batch in batches))
        parts = [batch.totals for batch in batches]
        totals = await run_blocking_if(len(parts) > 1, _merge_totals, parts)
        intervals = totals.intervals
        record = BlockList(
            references,
            dictionary=dictionary if references else "",
            interval_summaries=tuple(intervals.values()) if len(intervals) > 1 else (),
        )
        digest = EncodedRecord.create(record).digest
        await self._put_once(digest, partial(self._blobs.put_record, record))
        counts = tuple((start, summary.row_count) for start, summary in intervals.items())
        values = merge_value_matches(chain(*(batch.value_matches for batch in batches)))
        return SelectedRows(digest, totals.summary, counts, values)

    async def _put_once(
        self, digest: Digest, put: Callable[[int, float], Awaitable[Digest]]
    ) -> None:
        put_with_timeout = partial(put, self._request.write_sequence)
        await self._puts.get_result(digest, partial(retry_put, self._blobs, put_with_timeout))


async def _call_holder(network: Network, address: str, request: FilterBlocks) -> FilteredBlocks:
    """Probes tell a failed holder from one that is busy, or compiles its kernels."""
    with TaskSet() as tasks:
        call = tasks.start_task(network.call(address, request, FILTER_TIMEOUT))
        while not (await asyncio.wait([call], timeout=PROBE_INTERVAL))[0]:
            await network.call(address, GetIdentity(), PROBE_TIMEOUT)
        return call.result()


def _is_referenced(block: Block, selected_count: int) -> bool:
    return MAX_READ_AMPLIFICATION * selected_count >= block.reference.row_count


def _split_runs(blocks: Sequence[Block]) -> list[list[Block]]:
    return split_blocks(blocks, RUN_BYTE_COUNT, MIN_DECODED_ROW_BYTES)


def _estimate_run_bytes(blocks: Sequence[Block]) -> int:
    references = (block.reference for block in blocks)
    return sum(estimate_decoded_bytes(item.row_count, item.nonzero_count) for item in references)


def _filter_blocks(request: FilterBlocks, stored: Sequence[StoredBlock]) -> FilteredBlocks:
    dictionary, contents = stored[0].dictionary, (item.content for item in stored)
    assert dictionary  # Only blocks of format 4 have extra columns.
    row_filters = request.row_filters
    result = FilteredBlocks([FilterMatches([], [], []) for _ in row_filters], {})
    for run in _split_runs(request.blocks):
        rows, counts = decode_matches([*islice(contents, len(run))], dictionary, row_filters)
        positions = np.repeat(np.arange(len(run)), counts)
        lengths = np.diff(rows.binary_offsets + rows.valued_offsets)
        masks = match_filters(rows.attributes.__getitem__, rows.row_count, row_filters)
        is_copied = np.zeros(rows.row_count, bool)
        for row_filter, mask, matches in zip(row_filters, masks, result.matches, strict=True):
            matches.value_matches.extend(find_filter_matches(rows, row_filter))
            if label_index := row_filter.label_index:
                mask &= ~np.isnan(rows.extra_labels[label_index - 1])
            row_counts = np.bincount(positions[mask], minlength=len(run)).tolist()
            nonzero_counts = np.bincount(positions[mask], lengths[mask], len(run)).astype(int)
            matches.counts.extend(zip(row_counts, nonzero_counts.tolist(), strict=True))
            is_referenced = np.repeat(list(map(_is_referenced, run, row_counts)), counts)
            is_copied |= mask & ~is_referenced
            if (mask := mask & is_referenced).any():
                referenced = correct_weights(_apply_mask(rows, mask), row_filter)
                matches.totals.append(_summarize_selection(referenced, label_index))
        if is_copied.any():
            copied, sizes = np.unique(positions[is_copied], return_counts=True)
            extracts = encode_blocks(_apply_mask(rows, is_copied), dictionary, sizes)
            for position, extract in zip(copied, extracts, strict=True):
                result.extracts[run[position].block_id] = bytes(extract.content)
    return result


def _apply_mask(rows: Rows, mask: NDArray[np.bool_]) -> Rows:
    return rows if mask.all() else select_rows(rows, mask)


def _join_matches(
    blocks: Sequence[Block],
    matches: Sequence[FilterMatches],
    extracts: Mapping[int, bytes],
    row_filter: RowFilter,
    conditions_blob: Digest,
    dictionary: Dictionary,
) -> _SelectedBatch:
    """The blocks depend on neither the holders nor other filters, so a segment is reproducible."""
    totals = [item for result in matches for item in result.totals]
    counts = chain.from_iterable(result.counts for result in matches)
    references, copied = [], []
    for block, count in sorted(zip(blocks, counts, strict=True), key=lambda pair: pair[0].block_id):
        if _is_referenced(block, count[0]):
            references.append(_create_reference(block, *count, row_filter, conditions_blob))
        elif count[0]:
            copied.append(block)
    if not copied:
        return _SelectedBatch(references, _merge_totals(totals), b"")
    rows, _ = filter_blocks([extracts[block.block_id] for block in copied], dictionary, row_filter)
    rows = dataclasses.replace(rows, attributes=())
    totals.append(_summarize_selection(rows, row_filter.label_index))
    stored_size = max(block.reference.row_count for block in copied)
    size = max(stored_size // MAX_READ_AMPLIFICATION, min(stored_size, MIN_COPIED_BLOCK_ROW_COUNT))
    runs = split_into_blocks([rows], MAX_BLOCK_ROW_COUNT)
    encoded = [block for run in runs for block in encode_blocks(run, dictionary, size)]
    # With all labels, the models of one selection share their segments.
    segment, offset = b"".join(block.content for block in encoded), 0
    digest = compute_digest(segment)
    label_filter = RowFilter(row_filter.label_index) if row_filter.label_index else None
    for content, row_count, nonzero_count in encoded:
        location = BlobRange(digest, offset, len(content), compute_digest(content))
        references.append(BlockReference(location, row_count, nonzero_count, label_filter))
        offset += len(content)
    return _SelectedBatch(references, _merge_totals(totals), segment)


def _create_reference(
    block: Block, row_count: int, nonzero_count: int, row_filter: RowFilter, conditions_blob: Digest
) -> BlockReference:
    location, source_row_count = block.reference.location, block.reference.row_count
    has_conditions, row_filter = bool(row_filter.conditions), replace(row_filter, conditions=())
    reference = BlockReference(location, row_count, nonzero_count, row_filter, block.key)
    if row_count == source_row_count:
        return replace(reference, row_filter=None) if row_filter == ALL_ROWS else reference
    row_filter = replace(row_filter, conditions_blob=conditions_blob if has_conditions else "")
    return replace(reference, source_row_count=source_row_count, row_filter=row_filter)


def _summarize_selection(rows: Rows, label_index: int) -> RowTotals:
    rows = select_label(rows, label_index)
    summary = summarize_rows(rows)
    return RowTotals(summary, summarize_intervals(rows, summary))


def _merge_totals(parts: Sequence[RowTotals]) -> RowTotals:
    groups = defaultdict(list)
    for start, summary in chain.from_iterable(part.intervals.items() for part in parts):
        groups[start].append(summary)
    intervals = {start: join_summaries(groups[start]) for start in sorted(groups)}
    return RowTotals(join_summaries([part.summary for part in parts]), intervals)
