"""A worker's part of the evaluation of a version on a stored dataset."""

from collections.abc import Hashable, Sequence
from itertools import groupby

import numpy as np

from dualgap.checkpoints.stored_models import ModelCache
from dualgap.model.group_metrics import GroupSums, merge_groups
from dualgap.model.linear_model import Model
from dualgap.model.metrics import (
    DEFAULT_BIN_COUNT,
    MetricSums,
    merge_metric_sums,
    sum_checked_metrics,
    sum_sampled_metrics,
)
from dualgap.operations.block_groups import (
    READ_BYTE_COUNT,
    BlockSource,
    read_packed_blocks,
    read_stored_blocks,
    split_blocks,
)
from dualgap.operations.worker_operations import BlockMetrics, EvaluateVersion
from dualgap.rows.labels import validate_labels
from dualgap.rows.row_filter import filter_blocks, select_label
from dualgap.rows.sparse_rows import Attribute, Rows, select_rows
from dualgap.runtime.concurrency import map_concurrently, run_blocking
from dualgap.solver.kernels.threads import Threads
from dualgap.solver.local.block_table import BlockSelection, PackedBlock
from dualgap.solver.local.margins import compute_margins
from dualgap.storage.stored_blocks import StoredBlock, decode_stored_blocks, verify_afterwards
from dualgap.training.manifest import Block

# Each batch looks up the weights of its distinct features, and keeps 24 bytes for each row.
BATCH_BYTE_COUNT = 2**28
# The arrays of this many rows fit in the cache, and far exceed their histogram.
PART_ROW_COUNT = 2**16


async def evaluate_blocks(
    models: ModelCache, source: BlockSource, threads: Threads, request: EvaluateVersion
) -> BlockMetrics:
    parts = []
    async with models.open_model(request.version) as model:
        await run_blocking(lambda: model.penalty)  # Otherwise each thread would compute it.
        if request.blocks[0].reference.row_filter:
            return await _evaluate_selection(model, source, threads, request)
        for blocks in split_blocks(request.blocks, BATCH_BYTE_COUNT):
            packed = await read_packed_blocks(source, blocks, threads.count + 1)
            is_sampled = request.class_labels is not None
            parts.append(await run_blocking(_sum_batch, model, blocks, packed, is_sampled, threads))
    return BlockMetrics(model.metadata, await run_blocking(merge_metric_sums, parts))


async def _evaluate_selection(
    model: Model, source: BlockSource, threads: Threads, request: EvaluateVersion
) -> BlockMetrics:
    """Only the selected rows are decoded."""
    block_ids = (block.block_id for block in request.blocks)
    group_indices = dict(zip(block_ids, request.group_indices, strict=False))

    def sum_blocks(blocks: list[Block], stored: list[StoredBlock]) -> BlockMetrics:
        parts, groups = [], GroupSums(model, DEFAULT_BIN_COUNT)
        pairs = zip(blocks, stored, strict=True)
        for _, run in groupby(pairs, lambda pair: _get_run_key(pair[0])):
            (block, *_), contents = zip(*run, strict=True)
            if not (rows := _read_selected_rows(block, contents)).row_count:
                continue
            if class_labels := model.metadata.class_labels:
                validate_labels(class_labels, rows.labels)
            columns = model.compute_margins(rows), rows.labels, rows.weights
            sums, columns = sum_sampled_metrics(model, columns, block.negative_sampling_rate)
            parts.append(sums)
            if request.group_indices:
                index = group_indices[block.block_id]
                missing = Attribute((b"",), np.zeros(rows.row_count, np.int32))
                values, indices = missing if index is None else rows.attributes[index]
                groups.add_rows(values, indices, columns)
        return BlockMetrics(model.metadata, merge_metric_sums(parts), groups.get_sums())

    async def sum_batch(blocks: list[Block]) -> BlockMetrics:
        stored = await read_stored_blocks(source, blocks)
        async with verify_afterwards([block.reference.location for block in blocks], stored):
            return await run_blocking(sum_blocks, blocks, stored)

    def merge_results(parts: list[BlockMetrics]) -> BlockMetrics:
        sums = merge_metric_sums(part.sums for part in parts)
        return BlockMetrics(model.metadata, sums, merge_groups(part.groups for part in parts))

    results: list[BlockMetrics] = []
    for blocks in split_blocks(request.blocks, BATCH_BYTE_COUNT):
        batches = split_blocks(blocks, READ_BYTE_COUNT)
        results += await map_concurrently(sum_batch, batches, threads.count + 1)
        results = [await run_blocking(merge_results, results)]
    return results[0]


def _get_run_key(block: Block) -> Hashable:
    """The blocks of a segment have the same columns and dictionary."""
    reference = block.reference
    return reference.location.blob, reference.row_filter, block.negative_sampling_rate, block.decay


def _read_selected_rows(first_block: Block, stored: Sequence[StoredBlock]) -> Rows:
    """stored have the run key of first_block."""
    row_filter, dictionary = first_block.reference.row_filter, stored[0].dictionary
    if not (row_filter and dictionary):  # Blocks of earlier formats have no extra columns.
        return decode_stored_blocks(stored)
    rows, _ = filter_blocks([item.content for item in stored], dictionary, row_filter)
    rows = select_label(rows, row_filter.label_index)
    if first_block.decay and rows.times is not None:
        return select_rows(rows, rows.times >= first_block.decay.min_interval)
    return rows


def _sum_batch(
    model: Model, blocks: list[Block], packed: list[PackedBlock], is_sampled: bool, threads: Threads
) -> MetricSums:
    def sum_part(part: tuple[int, int, float]) -> MetricSums:
        values = columns[:, part[0] : part[1]]
        margins, labels, weights = values if values[2].all() else values[:, values[2] > 0]
        return sum_checked_metrics(model, (margins, labels, weights), part[2])

    selection = [BlockSelection(block.key, decay=block.decay) for block in blocks]
    columns = compute_margins(packed, selection, model.sparse_weights, model.intercept, threads)
    parts, stop = list[tuple[int, int, float]](), 0
    for rate, run in groupby(blocks, lambda block: block.negative_sampling_rate):
        first, stop = stop, stop + sum(block.reference.row_count for block in run)
        for start in range(first, stop, PART_ROW_COUNT):
            parts.append((start, min(stop, start + PART_ROW_COUNT), rate if is_sampled else 1.0))
    return merge_metric_sums(threads.map_items(sum_part, parts))
