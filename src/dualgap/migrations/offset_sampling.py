"""Estimates the offset_bins that partitions of releases before 0.3.0 lack, from their blocks."""

from collections import defaultdict
from collections.abc import Container, Iterable, Mapping, Sequence
from itertools import chain

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from dualgap.checkpoints.committed_state import SHARD_TIMEOUT
from dualgap.coordinator.state.term import Term
from dualgap.protocol.records import BlockReference, Partition
from dualgap.rows.offset_statistics import Floats, OffsetBin, create_offset_bins
from dualgap.rows.sampling import ClassLabels
from dualgap.rows.summary import RowSummary, get_offset_bins, merge_summaries, scale_summary
from dualgap.runtime.concurrency import map_concurrently, run_blocking
from dualgap.storage.stored_blocks import BlockReader, StoredBlock, decode_stored_blocks
from dualgap.training.block_table import BlockTable
from dualgap.training.manifest import Plan
from dualgap.training.planning import merge_offset_bins

# The sample has about this many rows plus nonzeros, but at least this many blocks.
MAX_SAMPLE_SIZE, MIN_SAMPLE_BLOCK_COUNT = 2**25, 16
# A read takes milliseconds however few rows it has, so it covers a batch of blocks. The batch has
# about this many rows plus nonzeros, where each block counts as at least _MIN_BLOCK_SIZE.
_BATCH_SIZE, _MIN_BLOCK_SIZE = 2**20, 2**10
# More threads only wait for the GIL.
_CONCURRENT_READ_COUNT = 2


async def estimate_missing_offset_bins(term: Term, plan: Plan) -> tuple[OffsetBin, ...]:
    """Return the bins of all rows of plan, or none unless a partition lacks its own.

    Partitions with the same sampling rate share their bins, because there can be many thousands.
    """
    indices = [
        index
        for index, partition in enumerate(plan.partitions)
        if partition.summary.max_base_margin and not partition.summary.offset_bins
    ]
    if not indices or plan.problem.class_labels is None:
        return ()
    table = await term.read_block_table(plan)
    block_ids = np.flatnonzero(np.isin(table.partition_indices, indices))
    sampled_ids, factors = _sample_blocks(plan, table, block_ids)

    reader = BlockReader(term.blobs)

    def summarize_batch(
        batch: NDArray[np.int64], blocks: Sequence[StoredBlock]
    ) -> dict[float, tuple[OffsetBin, ...]]:
        rows, row_counts = decode_stored_blocks(blocks), table.row_counts[batch]
        offsets = np.zeros(rows.row_count) if rows.base_margins is None else rows.base_margins
        weights = rows.weights * np.repeat(factors[batch], row_counts)
        row_rates = np.repeat(table.sampling_rates[batch], row_counts)
        rates, starts = np.unique(row_rates, return_index=True)
        columns = (np.split(item, starts[1:]) for item in (offsets, rows.labels, weights))
        return dict(zip(rates.tolist(), map(create_offset_bins, *columns), strict=True))

    async def sample_batch(batch: NDArray[np.int64]) -> dict[float, tuple[OffsetBin, ...]]:
        locations = [
            msgspec.msgpack.decode(reference, type=BlockReference).location
            for reference in table.references[batch]
        ]
        blocks = await reader.read_blocks(locations, SHARD_TIMEOUT)
        return await run_blocking(summarize_batch, batch, blocks)

    sampled_ids = sampled_ids[np.lexsort((sampled_ids, table.sampling_rates[sampled_ids]))]
    sizes = (table.row_counts + table.nonzero_counts)[sampled_ids]
    batch_numbers = np.cumsum(sizes.clip(_MIN_BLOCK_SIZE)) // _BATCH_SIZE
    batches = np.split(sampled_ids, np.flatnonzero(np.diff(batch_numbers)) + 1)
    samples: dict[float, list[OffsetBin]] = defaultdict(list)
    for result in await map_concurrently(sample_batch, batches, _CONCURRENT_READ_COUNT):
        for rate, bins in result.items():
            samples[rate].extend(bins)
    return await run_blocking(_merge_samples, plan, set(indices), samples)


def _sample_blocks(
    plan: Plan, table: BlockTable, block_ids: NDArray[np.int64]
) -> tuple[NDArray[np.int64], Floats]:
    """Return a sample, and by block id the weight scale divided by the probability of inclusion.

    It is weighted and without replacement: a half-life gives a few partitions all the weight.
    """
    size = int((table.row_counts + table.nonzero_counts)[block_ids].sum())
    count = max(MIN_SAMPLE_BLOCK_COUNT, len(block_ids) * MAX_SAMPLE_SIZE // size)
    factors = table.weight_scales.copy()
    if count >= len(block_ids):
        return block_ids, factors
    summaries = [partition.summary for partition in plan.partitions]
    row_weights = np.array([item.weight_sum / max(1, item.row_count) for item in summaries])
    weights = (table.row_counts * table.weight_scales)[block_ids]
    weights *= row_weights[table.partition_indices[block_ids]]
    keys = np.random.default_rng(0).exponential(size=len(block_ids)) / weights
    order = np.argsort(keys)
    sampled_ids = block_ids[order[:count]]
    factors[sampled_ids] /= -np.expm1(-weights[order[:count]] * keys[order[count]])
    return sampled_ids, factors


def _merge_samples(
    plan: Plan, indices: Container[int], samples: Mapping[float, Sequence[OffsetBin]]
) -> tuple[OffsetBin, ...]:
    """Replace the partitions at indices by one for each sampling rate, and merge all bins."""
    assert plan.problem.class_labels is not None
    partitions, scales, summaries_by_rate = [], [], defaultdict(list)
    for index, (item, scale) in enumerate(zip(plan.partitions, plan.weight_scales, strict=True)):
        if index in indices:
            summaries_by_rate[item.negative_sampling_rate].append(
                scale_summary(item.summary, scale)
            )
        else:
            partitions.append(item)
            scales.append(scale)
    groups = {
        rate: Partition(
            str(rate),
            "",
            "",
            replace(merge_summaries(summaries), offset_bins=()),
            0,
            negative_sampling_rate=rate,
        )
        for rate, summaries in summaries_by_rate.items()
    }
    completed = complete_summaries(groups, samples, plan.problem.class_labels)
    partitions += (replace(item, summary=completed[item.identity]) for item in groups.values())
    return merge_offset_bins(partitions, scales + [1.0] * len(groups), plan.problem)


def complete_summaries(
    partitions: Mapping[float, Partition],
    samples: Mapping[float, Sequence[OffsetBin]],
    class_labels: ClassLabels,
) -> dict[str, RowSummary]:
    """Each class keeps its weight. If a partition's sample lacks it, all samples replace that."""
    pooled = _merge_bins(samples.values())
    summaries = {}
    for key, partition in partitions.items():
        totals, bins = get_offset_bins(partition.summary), list[OffsetBin]()
        sources = samples.get(key, ()), pooled, totals
        for labels in class_labels, class_labels[::-1]:
            for total in _select_class(totals, *labels):
                sample = next(filter(None, (_select_class(item, *labels) for item in sources)))
                factor = total.weight / sum(item.weight for item in sample)
                bins += (item._replace(weight=factor * item.weight) for item in sample)
        summaries[partition.identity] = replace(partition.summary, offset_bins=tuple(bins))
    return summaries


def _merge_bins(samples: Iterable[Sequence[OffsetBin]]) -> tuple[OffsetBin, ...]:
    """Converting all samples in one call would hold the GIL for seconds."""
    arrays = [np.fromiter(chain.from_iterable(sample), float) for sample in samples]
    return create_offset_bins(*np.concatenate(arrays).reshape(-1, 3).T)


def _select_class(bins: Sequence[OffsetBin], label: float, other_label: float) -> list[OffsetBin]:
    """Return the part of each bin's weight that belongs to label, unless it is a rounding error."""
    fractions = ((item, (item.label - other_label) / (label - other_label)) for item in bins)
    return [
        OffsetBin(item.offset, label, fraction * item.weight)
        for item, fraction in fractions
        if fraction > 1e-12
    ]
