"""A worker's part of the evaluation of a version on a stored dataset."""

from itertools import groupby

from dualgap.checkpoints.stored_models import ModelCache
from dualgap.model.linear_model import Model
from dualgap.model.metrics import MetricSums, merge_metric_sums, sum_checked_metrics
from dualgap.operations.block_groups import BlockSource, read_packed_blocks, split_blocks
from dualgap.operations.worker_operations import BlockMetrics, EvaluateVersion
from dualgap.runtime.concurrency import run_blocking
from dualgap.solver.kernels.threads import Threads
from dualgap.solver.local.block_table import BlockSelection, PackedBlock
from dualgap.solver.local.margins import compute_margins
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
        for blocks in split_blocks(request.blocks, BATCH_BYTE_COUNT):
            packed = await read_packed_blocks(source, blocks, threads.count + 1)
            is_sampled = request.class_labels is not None
            parts.append(await run_blocking(_sum_batch, model, blocks, packed, is_sampled, threads))
    return BlockMetrics(model.metadata, await run_blocking(merge_metric_sums, parts))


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
