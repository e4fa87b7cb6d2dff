"""A worker's part of turning the selected rows of a partition into a partition of their own.

The workers that cache the blocks filter them, so unselected rows do not cross the network. A block
with many selected rows is only referenced. The few rows of the others are stored in new blocks.
"""

import asyncio
import dataclasses
import logging
from collections import defaultdict
from collections.abc import Sequence
from functools import partial
from itertools import chain, islice
from typing import Any, NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from dualgap.errors import UnavailableError
from dualgap.ingest.importer import join_summaries, retry_put
from dualgap.membership.heartbeats import GetIdentity
from dualgap.operations.block_groups import READ_TIMEOUT, read_stored_blocks, split_blocks
from dualgap.protocol.records import BlockList, BlockReference
from dualgap.rows.blocks import split_into_blocks
from dualgap.rows.packed.dictionary import Dictionary
from dualgap.rows.packed.encoder import encode_blocks
from dualgap.rows.packed.layout import MAX_BLOCK_ROW_COUNT
from dualgap.rows.row_filter import RowFilter, filter_blocks, select_label
from dualgap.rows.sparse_rows import Rows, concatenate_rows, select_rows, take_rows
from dualgap.rows.summary import RowSummary, summarize_intervals, summarize_rows
from dualgap.runtime.concurrency import gather_results, map_concurrently, run_blocking
from dualgap.runtime.tasks import TaskSet
from dualgap.scheduling.holders import NO_HOLDER
from dualgap.storage.blob_client import BlobClient, BlobRange
from dualgap.storage.block_cache import BlockCache
from dualgap.storage.digests import Digest, compute_digest
from dualgap.storage.stored_blocks import BlockReader, StoredBlock, verify_afterwards
from dualgap.training.manifest import Block, compute_block_key
from dualgap.transport.calls import Network, Request

logger = logging.getLogger(__name__)

# A job reads at most this multiple of its selected bytes, and stores at most its inverse of all.
MAX_READ_AMPLIFICATION = 8
# The new blocks of this many stored bytes form one segment. Their rows are in memory together.
BATCH_BYTE_COUNT = 2**26
RUN_BYTE_COUNT = 2**22
MIN_COPIED_BLOCK_ROW_COUNT = 256
FILTER_TIMEOUT = 60.0
PROBE_INTERVAL, PROBE_TIMEOUT = 1.0, 3.0
# More calls would only wait at the holders.
CALLS_PER_THREAD, MIN_CALL_COUNT = 2, 8


class RowTotals(msgspec.Struct, frozen=True):
    """intervals has the summary of each interval of event time."""

    summary: RowSummary
    intervals: dict[int, RowSummary]


class FilteredBlocks(msgspec.Struct, frozen=True):
    """counts has each block's selected rows and their nonzeros.

    totals cover the referenced blocks, and copied_rows are the encoded rows of the others.
    """

    counts: list[tuple[int, int]]
    totals: list[RowTotals]
    copied_rows: bytes


class FilterBlocks(Request[FilteredBlocks], frozen=True):
    blocks: tuple[Block, ...]
    row_filter: RowFilter


class PartitionFilter(msgspec.Struct, frozen=True):
    """holders has an int32 for each block: the index of a worker that caches it, or NO_HOLDER."""

    identity: str
    block_list: Digest
    row_filter: RowFilter
    holders: bytes


class SelectedRows(msgspec.Struct, frozen=True):
    block_list: Digest
    summary: RowSummary
    interval_row_counts: tuple[tuple[int, int], ...]


class SelectPartitions(Request[list[SelectedRows] | None], frozen=True):
    """Store a block list for each partition's selected rows. addresses are those of holders."""

    has_idle_timeout = True

    operation_id: str
    partitions: tuple[PartitionFilter, ...]
    addresses: tuple[str, ...]
    write_sequence: int


class _SelectedBatch(NamedTuple):
    """segment has the blocks of references that are new."""

    references: list[BlockReference]
    totals: list[RowTotals]
    segment: bytes


class SelectionTasks:
    def __init__(
        self, blobs: BlobClient, cache: BlockCache, address: str, thread_count: int
    ) -> None:
        self._blobs, self._cache, self._reader = blobs, cache, BlockReader(blobs)
        self._address, self._call_count = (
            address,
            max(MIN_CALL_COUNT, CALLS_PER_THREAD * thread_count),
        )
        self._call_slots = asyncio.Semaphore(self._call_count)

    async def filter_blocks(self, request: FilterBlocks) -> FilteredBlocks:
        stored = await read_stored_blocks(self._cache, request.blocks)
        async with verify_afterwards([item.reference.location for item in request.blocks], stored):
            return await run_blocking(_filter_blocks, request, stored)

    async def select_partitions(self, request: SelectPartitions) -> list[SelectedRows]:
        failed_addresses = {self._address}  # This worker needs no call either.
        select_partition = partial(self._select_partition, request, failed_addresses)
        return await map_concurrently(select_partition, request.partitions, self._call_count)

    async def _select_partition(
        self, request: SelectPartitions, failed_addresses: set[str], source: PartitionFilter
    ) -> SelectedRows:
        blobs, holders = self._blobs, np.frombuffer(source.holders, np.int32).tolist()
        block_list = await blobs.get_record(source.block_list, BlockList, READ_TIMEOUT)
        dictionaries = await self._reader.read_dictionaries([block_list.dictionary], READ_TIMEOUT)
        blocks = [
            Block(index, compute_block_key(source.identity, index, reference), reference, 1.0)
            for index, reference in enumerate(block_list.blocks)
        ]

        async def filter_group(holder: int, group: list[Block]) -> FilteredBlocks:
            call = FilterBlocks(tuple(group), source.row_filter)
            address = self._address if holder == NO_HOLDER else request.addresses[holder]
            async with self._call_slots:
                if address not in failed_addresses:
                    try:
                        return await _call_holder(blobs.network, address, call)
                    except UnavailableError as error:
                        logger.warning("remote_filter_failed error=%r", str(error))
                        failed_addresses.add(address)
                return await self.filter_blocks(call)

        async def select_batch(batch: list[Block]) -> _SelectedBatch:
            groups = defaultdict[int, list[Block]](list)
            for block in batch:
                groups[holders[block.block_id]].append(block)
            results = await gather_results(filter_group(*item) for item in groups.items())
            arguments = source.row_filter, dictionaries[block_list.dictionary]
            selected = await run_blocking(_join_results, [*groups.values()], results, *arguments)
            if selected.segment:
                put = partial(blobs.put_blob, selected.segment, request.write_sequence)
                await retry_put(blobs, put)
            return selected._replace(totals=[_merge_totals(selected.totals)], segment=b"")

        batches = await map_concurrently(select_batch, split_blocks(blocks, BATCH_BYTE_COUNT), 2)
        references = tuple(chain.from_iterable(batch.references for batch in batches))
        totals = await run_blocking(_merge_totals, [batch.totals[0] for batch in batches])
        intervals = totals.intervals
        record = BlockList(
            references,
            dictionary=block_list.dictionary if references else "",
            interval_summaries=tuple(intervals.values()) if len(intervals) > 1 else (),
        )
        digest = await retry_put(blobs, partial(blobs.put_record, record, request.write_sequence))
        counts = tuple((start, summary.row_count) for start, summary in intervals.items())
        return SelectedRows(digest, totals.summary, counts)


async def _call_holder(network: Network, address: str, request: FilterBlocks) -> FilteredBlocks:
    """Probes tell a failed holder from one that is busy, or compiles its kernels."""
    with TaskSet() as tasks:
        call = tasks.start_task(network.call(address, request, FILTER_TIMEOUT))
        while not (await asyncio.wait([call], timeout=PROBE_INTERVAL))[0]:
            await network.call(address, GetIdentity(), PROBE_TIMEOUT)
        return call.result()


def _is_referenced(block: Block, selected_count: int) -> bool:
    return MAX_READ_AMPLIFICATION * selected_count >= block.reference.row_count


def _filter_blocks(request: FilterBlocks, stored: Sequence[StoredBlock]) -> FilteredBlocks:
    dictionary, contents = stored[0].dictionary, (item.content for item in stored)
    assert dictionary  # Only blocks of format 4 have extra columns.
    row_filter, counts, totals, copied = request.row_filter, list[tuple[int, int]](), [], []
    for run in split_blocks(request.blocks, RUN_BYTE_COUNT):
        rows, row_counts = filter_blocks([*islice(contents, len(run))], dictionary, row_filter)
        rows, bounds = dataclasses.replace(rows, attributes=()), np.append(0, row_counts.cumsum())
        nonzero_counts = np.diff(rows.binary_offsets[bounds] + rows.valued_offsets[bounds])
        counts += zip(row_counts.tolist(), nonzero_counts.tolist(), strict=True)
        is_referenced = np.repeat(list(map(_is_referenced, run, row_counts)), row_counts)
        if not is_referenced.all():
            copied.append(select_rows(rows, ~is_referenced))
        if is_referenced.any():
            rows = rows if is_referenced.all() else select_rows(rows, is_referenced)
            totals.append(_summarize_selection(rows, row_filter.label_index))
    return FilteredBlocks(counts, totals, _encode_rows(concatenate_rows(copied)))


def _join_results(
    groups: Sequence[Sequence[Block]],
    results: Sequence[FilteredBlocks],
    row_filter: RowFilter,
    dictionary: Dictionary,
) -> _SelectedBatch:
    """The blocks do not depend on the groups, so a lost segment can be reproduced."""
    totals = [item for result in results for item in result.totals]
    counts = [*chain.from_iterable(result.counts for result in results)]
    pairs = list(zip(chain(*groups), counts, strict=True))
    references = [
        _create_reference(block, *count, row_filter)
        for block, count in sorted(pairs, key=lambda pair: pair[0].block_id)
        if _is_referenced(block, count[0])
    ]
    copied = [(block, count) for block, (count, _) in pairs if not _is_referenced(block, count)]
    block_ids = np.repeat(
        [block.block_id for block, _ in copied], [count for _, count in copied] or 0
    )
    if not len(block_ids):
        return _SelectedBatch(references, totals, b"")
    rows = concatenate_rows([_decode_rows(result.copied_rows) for result in results])
    rows = take_rows(rows, np.argsort(block_ids, kind="stable"))
    totals.append(_summarize_selection(rows, row_filter.label_index))
    stored_size = max(block.reference.row_count for block, _ in copied)
    size = max(stored_size // MAX_READ_AMPLIFICATION, min(stored_size, MIN_COPIED_BLOCK_ROW_COUNT))
    runs = split_into_blocks([rows], MAX_BLOCK_ROW_COUNT)
    blocks = [block for run in runs for block in encode_blocks(run, dictionary, size)]
    # With all labels, the models of one selection share their segments.
    segment, offset = b"".join(block.content for block in blocks), 0
    digest = compute_digest(segment)
    label_filter = RowFilter(row_filter.label_index) if row_filter.label_index else None
    for content, row_count, nonzero_count in blocks:
        location = BlobRange(digest, offset, len(content), compute_digest(content))
        references.append(BlockReference(location, row_count, nonzero_count, label_filter))
        offset += len(content)
    return _SelectedBatch(references, totals, segment)


def _create_reference(
    block: Block, row_count: int, nonzero_count: int, row_filter: RowFilter
) -> BlockReference:
    if row_count == block.reference.row_count:
        row_filter = replace(row_filter, conditions=())
    needed = None if row_filter == RowFilter() else row_filter
    return BlockReference(block.reference.location, row_count, nonzero_count, needed, block.key)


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


def _encode_rows(rows: Rows) -> bytes:
    """Plain arrays, without attributes. A block is half as large, but takes 1 us per row."""
    *arrays, extra_labels, _ = vars(rows).values()
    arrays += extra_labels
    return msgspec.msgpack.encode([a if a is None else (a.dtype.str, a.data) for a in arrays])


def _decode_rows(content: bytes) -> Rows:
    items = msgspec.msgpack.decode(content)
    arrays: list[Any] = [item and np.frombuffer(item[1], item[0]) for item in items]
    count = len(dataclasses.fields(Rows)) - 2
    return dataclasses.replace(Rows(*arrays[:count]), extra_labels=tuple(arrays[count:]))
