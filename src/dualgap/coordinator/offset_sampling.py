"""Estimates the offset_bins that partitions of releases before 0.3.0 lack, from their blocks."""

from collections import defaultdict
from collections.abc import Mapping, Sequence

import msgspec
import numpy as np
from msgspec.structs import replace

from dualgap.concurrency import map_concurrently, run_blocking
from dualgap.coordinator.term import Term
from dualgap.data.blocks import decode_block
from dualgap.data.offset_statistics import OffsetBin, create_offset_bins
from dualgap.data.sampling import ClassLabels
from dualgap.data.summary import RowSummary, get_offset_bins
from dualgap.node.committed_state import SHARD_TIMEOUT
from dualgap.protocol.manifest import Plan
from dualgap.protocol.records import BlockReference, Partition

# The sample has about this many rows plus nonzeros, but at least this many blocks.
MAX_SAMPLE_SIZE, MIN_SAMPLE_BLOCK_COUNT = 2**25, 16
# Each block takes milliseconds of a submission, however few rows it has.
MAX_SAMPLE_BLOCK_COUNT = 512
_CONCURRENT_READ_COUNT = 4


async def estimate_missing_offset_bins(term: Term, plan: Plan) -> dict[str, RowSummary]:
    """Return a summary with offset_bins for the identity of each partition that needs them."""
    indices = [
        index
        for index, partition in enumerate(plan.partitions)
        if partition.summary.max_base_margin and not partition.summary.offset_bins
    ]
    if not indices or (class_labels := plan.problem.class_labels) is None:
        return {}
    table = await term.read_block_table(plan)
    block_ids = np.flatnonzero(np.isin(table.partition_indices, indices))
    size = int((table.row_counts + table.nonzero_counts)[block_ids].sum())
    count = max(MIN_SAMPLE_BLOCK_COUNT, len(block_ids) * MAX_SAMPLE_SIZE // size)
    count = min(count, MAX_SAMPLE_BLOCK_COUNT)
    samples: dict[int, list[OffsetBin]] = defaultdict(list)

    def summarize_block(content: bytes | memoryview) -> tuple[OffsetBin, ...]:
        rows = decode_block(content)
        offsets = np.zeros(rows.row_count) if rows.base_margins is None else rows.base_margins
        return create_offset_bins(offsets, rows.labels, rows.weights)

    async def sample_block(block_id: int) -> None:
        reference = msgspec.msgpack.decode(table.references[block_id], type=BlockReference)
        (content,) = await term.blobs.get_ranges([reference.location], SHARD_TIMEOUT)
        bins = await run_blocking(summarize_block, content)
        samples[int(table.partition_indices[block_id])].extend(bins)

    # Weighted sampling without replacement: a half-life gives a few partitions all the weight.
    summaries = [partition.summary for partition in plan.partitions]
    row_weights = np.array([item.weight_sum / max(1, item.row_count) for item in summaries])
    weights = (table.row_counts * table.weight_scales)[block_ids]
    weights *= row_weights[table.partition_indices[block_ids]]
    priorities = weights / np.random.default_rng(0).exponential(size=len(block_ids))
    sampled_ids = block_ids[np.argsort(-priorities)[:count]].tolist()
    await map_concurrently(sample_block, sampled_ids, _CONCURRENT_READ_COUNT)
    partitions = {index: plan.partitions[index] for index in indices}
    return await run_blocking(complete_summaries, partitions, samples, class_labels)


def complete_summaries(
    partitions: Mapping[int, Partition],
    samples: Mapping[int, Sequence[OffsetBin]],
    class_labels: ClassLabels,
) -> dict[str, RowSummary]:
    """Each class keeps its weight. If a partition's sample lacks it, all samples replace that."""
    pooled = _merge_bins([item for sample in samples.values() for item in sample])
    summaries = {}
    for index, partition in partitions.items():
        totals, bins = get_offset_bins(partition.summary), list[OffsetBin]()
        sources = _merge_bins(samples[index]) if index in samples else (), pooled, totals
        for labels in class_labels, class_labels[::-1]:
            for total in _select_class(totals, *labels):
                sample = next(filter(None, (_select_class(item, *labels) for item in sources)))
                factor = total.weight / sum(item.weight for item in sample)
                bins += (item._replace(weight=factor * item.weight) for item in sample)
        summaries[partition.identity] = replace(partition.summary, offset_bins=tuple(bins))
    return summaries


def _merge_bins(bins: Sequence[OffsetBin]) -> tuple[OffsetBin, ...]:
    return create_offset_bins(*np.array(sorted(bins)).T)


def _select_class(bins: Sequence[OffsetBin], label: float, other_label: float) -> list[OffsetBin]:
    """Return the part of each bin's weight that belongs to label, unless it is a rounding error."""
    shares = ((item, (item.label - other_label) / (label - other_label)) for item in bins)
    return [
        OffsetBin(item.offset, label, share * item.weight)
        for item, share in shares
        if share > 1e-12
    ]
