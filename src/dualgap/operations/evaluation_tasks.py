"""A worker's part of the evaluation of a version on a stored dataset.

It selects the rows and applies the window with the code that loads and scans the blocks of a job.
"""

import math
from collections.abc import Sequence
from functools import partial
from itertools import chain, groupby
from typing import NamedTuple

import numpy as np

from dualgap.checkpoints.stored_models import ModelCache
from dualgap.model.group_metrics import GroupSums
from dualgap.model.linear_model import Model
from dualgap.model.metrics import DEFAULT_BIN_COUNT, MetricSums, sum_checked_metrics
from dualgap.operations.block_groups import (
    READ_BYTE_COUNT,
    BlockSource,
    ReserveMemory,
    estimate_decoded_bytes,
    map_packed_blocks,
    reserve_nothing,
    split_blocks,
)
from dualgap.operations.worker_operations import (
    BlockMetrics,
    BlockQuery,
    EvaluateVersion,
    merge_block_metrics,
)
from dualgap.rows.packed.encoder import encode_blocks
from dualgap.rows.packed.reader import BlockSequence
from dualgap.rows.row_filter import ALL_ROWS, filter_blocks
from dualgap.rows.sparse_rows import Attribute, concatenate_attributes
from dualgap.rows.value_matches import ValueMatches, find_filter_matches
from dualgap.runtime.concurrency import run_blocking
from dualgap.solver.kernels.threads import Threads
from dualgap.solver.local.block_table import BlockSelection, PackedBlock
from dualgap.solver.local.margins import compute_margins
from dualgap.storage.stored_blocks import MIN_DECODED_ROW_BYTES
from dualgap.training.manifest import Block
from dualgap.training.memory import FeatureCounts, estimate_model_bytes, estimate_numbering_bytes

# Each batch looks up the weights of its distinct features. It has at most this stored size, and
# this fraction of the worker's memory.
BATCH_BYTE_COUNT, BATCH_MEMORY_FRACTION = 2**28, 1 / 12
# A margin, a label, a weight and a group; and the weight of a feature.
BYTES_PER_ROW, BYTES_PER_COLUMN = 32, 8
# The arrays of this many rows fit in the cache, and far exceed their histogram.
PART_ROW_COUNT = 2**16
# Each group of a part has a fixed cost.
GROUPED_PART_ROW_COUNT = 2**18


class _SelectedRun(NamedTuple):
    """The blocks that have selected rows, and those rows. groups has their --group-by column."""

    blocks: list[Block]
    packed: list[PackedBlock]
    groups: Attribute | None
    value_matches: list[ValueMatches]


async def evaluate_blocks(
    models: ModelCache,
    source: BlockSource,
    threads: Threads,
    request: EvaluateVersion,
    reserve_memory: ReserveMemory = reserve_nothing,
    memory_byte_count: float = math.inf,
) -> BlockMetrics:
    block_ids = (block.block_id for block in request.blocks)
    select_runs = partial(
        _select_runs, request.queries, dict(zip(block_ids, request.query_indices, strict=True))
    )
    size = max(1, int(min(BATCH_BYTE_COUNT, BATCH_MEMORY_FRACTION * memory_byte_count)))
    batches = split_blocks(request.blocks, size, BYTES_PER_ROW)
    byte_count = estimate_model_bytes(request.feature_count, request.weight_count) + max(
        (_estimate_batch_bytes(request, batch, threads.count) for batch in batches), default=0
    )
    async with reserve_memory(byte_count), models.open_model(request.version) as model:
        await run_blocking(lambda: model.penalty)  # Otherwise each thread would compute it.
        total = BlockMetrics(model.metadata, MetricSums())
        for blocks in batches:
            runs = await map_packed_blocks(select_runs, source, blocks, threads.count + 1)
            matches = tuple(chain.from_iterable(run.value_matches for run in runs))
            selected_ids = tuple(block.block_id for run in runs for block in run.blocks)
            parts = [total, BlockMetrics(model.metadata, MetricSums(), {}, matches, selected_ids)]
            if runs := [run for run in runs if run.blocks]:
                is_sampled = request.class_labels is not None
                parts += await run_blocking(_sum_runs, model, runs, is_sampled, threads)
            total = await run_blocking(merge_block_metrics, parts)
    return total


def _estimate_batch_bytes(
    request: EvaluateVersion, blocks: list[Block], thread_count: int
) -> float:
    """The rows are on the heap if they are filtered, or if the cache lacks them."""
    references = [block.reference for block in blocks]
    stored_bytes = sum(item.location.length for item in references)
    row_count = sum(item.row_count for item in references)
    nonzero_count = sum(item.nonzero_count for item in references)
    counts = FeatureCounts(min(request.column_count, nonzero_count), 0, nonzero_count)
    byte_count = stored_bytes + BYTES_PER_ROW * row_count + BYTES_PER_COLUMN * counts.column_count
    if any(query.row_filter != ALL_ROWS for query in request.queries):
        size = max(stored_bytes, MIN_DECODED_ROW_BYTES * row_count)
        fraction = min(1, (thread_count + 1) * READ_BYTE_COUNT / size)
        byte_count += fraction * estimate_decoded_bytes(row_count, nonzero_count)
    return byte_count + estimate_numbering_bytes(request.feature_count, counts)


def _select_runs(
    queries: Sequence[BlockQuery],
    query_indices: dict[int, int],
    blocks: list[Block],
    packed: list[PackedBlock],
) -> list[_SelectedRun]:
    """The blocks of a segment have the same columns and dictionary."""

    def get_run_key(pair: tuple[Block, PackedBlock]) -> tuple[int, str]:
        return query_indices[pair[0].block_id], pair[0].reference.location.blob

    return [
        _select_run(queries[index], *map(list, zip(*run, strict=True)))
        for (index, _), run in groupby(zip(blocks, packed, strict=True), get_run_key)
    ]


def _select_run(query: BlockQuery, blocks: list[Block], packed: list[PackedBlock]) -> _SelectedRun:
    row_filter, matches = query.row_filter, []
    if row_filter != ALL_ROWS:
        contents, dictionary = [item.content for item in packed], packed[0].dictionary
        rows, counts = filter_blocks(contents, dictionary, row_filter)
        matches = find_filter_matches(rows, row_filter)
        blocks = [block for block, count in zip(blocks, counts, strict=True) if count]
        encoded = encode_blocks(rows, dictionary, counts[counts > 0]) if blocks else []
        packed = [
            PackedBlock(bytes(item.content), dictionary, row_filter.label_index) for item in encoded
        ]
    groups = None
    if query.has_groups and packed:
        sequence = BlockSequence([item.content for item in packed])
        groups = Attribute((b"",), np.zeros(sequence.first_rows[-1], np.int32))
        if query.group_index is not None:
            groups = sequence.read_attribute(sequence.header.has_time + query.group_index)
    return _SelectedRun(blocks, packed, groups, matches)


def _sum_runs(
    model: Model, runs: Sequence[_SelectedRun], is_sampled: bool, threads: Threads
) -> list[BlockMetrics]:
    def sum_part(part: tuple[slice, float]) -> BlockMetrics:
        values = columns[:, part[0]]
        kept = slice(None) if values[2].all() else values[2] > 0
        margins, labels, weights = values[:, kept]
        sums, corrected = sum_checked_metrics(model, (margins, labels, weights), part[1])
        group_sums = GroupSums(model, DEFAULT_BIN_COUNT)
        if groups is not None and sums.row_count:
            group_sums.add_rows(groups.values, groups.indices[part[0]][kept], corrected)
        return BlockMetrics(model.metadata, sums, group_sums.get_sums())

    blocks, packed = ([*chain(*field)] for field in zip(*(run[:2] for run in runs), strict=True))
    attributes = [run.groups for run in runs if run.groups is not None]
    groups = concatenate_attributes(attributes) if attributes else None
    selection = [BlockSelection(block.key, decay=block.decay) for block in blocks]
    columns = compute_margins(packed, selection, model.sparse_weights, model.intercept, threads)
    parts, stop = list[tuple[slice, float]](), 0
    size = PART_ROW_COUNT if groups is None else GROUPED_PART_ROW_COUNT
    pairs = zip(blocks, packed, strict=True)
    for rate, run in groupby(pairs, lambda pair: pair[0].negative_sampling_rate):
        first, stop = stop, stop + sum(item.row_count for _, item in run)
        for start in range(first, stop, size):
            parts.append((slice(start, min(stop, start + size)), rate if is_sampled else 1.0))
    return threads.map_items(sum_part, parts)
