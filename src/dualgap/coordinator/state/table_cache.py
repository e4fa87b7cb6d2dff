"""Caches the block tables of recent plans, so that a job reads only its new block lists."""

import asyncio
from collections.abc import Collection, Iterable, Sequence
from itertools import accumulate, chain, pairwise, starmap

from msgspec.structs import replace

from dualgap.checkpoints.committed_state import read_block_lists, read_plan_blocks
from dualgap.protocol.records import Dataset, Partition
from dualgap.rows.summary import RowSummary
from dualgap.runtime.tasks import TaskCache
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.digests import Digest
from dualgap.training.block_table import (
    BlockTable,
    concatenate_tables,
    create_block_table,
    select_partitions,
)
from dualgap.training.manifest import Plan


def _list_partition_keys(partitions: Iterable[Partition]) -> tuple[object, ...]:
    """Only these fields affect a table. Hashing and comparing all takes 20 times as long."""
    return tuple(
        [(item.identity, item.block_list, item.negative_sampling_rate) for item in partitions]
    )


def _get_table_key(plan: Plan) -> object:
    keys = _list_partition_keys(plan.partitions + plan.retired_partitions)
    scales = plan.weight_scales, plan.retired_weight_scales
    return keys, len(plan.partitions), scales, plan.decays, plan.problem.has_sampling_offsets


class _TableCache:
    def __init__(self, blobs: BlobClient, table_count: int) -> None:
        self._blobs = blobs
        self._tables = TaskCache[object, BlockTable](table_count)
        # The last plan's table and the block ids of its partitions, which a moved window reuses.
        self._last_table, self._last_ranges = create_block_table([]), dict[object, range]()
        self._interval_summaries: dict[Digest, Sequence[RowSummary]] = {}

    async def read_interval_summaries(
        self, datasets: Iterable[Dataset]
    ) -> dict[Digest, Sequence[RowSummary]]:
        """Return those of the partitions with several intervals, by block list."""
        partitions, cached = (
            chain(*(item.partitions for item in datasets)),
            self._interval_summaries,
        )
        split = [part for part in partitions if len(part.interval_row_counts) > 1]
        summaries = {item.block_list: cached.get(item.block_list, ()) for item in split}
        missing = [part for part in split if not summaries[part.block_list]]
        block_lists = await read_block_lists(self._blobs, missing)
        for partition, block_list in zip(missing, block_lists, strict=True):
            summaries[partition.block_list] = block_list.interval_summaries
            await asyncio.sleep(0)
        self._interval_summaries = summaries
        return summaries

    async def read_table(self, plan: Plan) -> BlockTable:
        table = await self._tables.get_result(
            _get_table_key(plan), lambda: self._create_table(plan)
        )
        if plan.retired_partitions:  # The next warm start needs this one.
            key = _get_table_key(plan.remove_retired_partitions())
            self._tables.put_result(key, table.current_table)
        return table

    async def _create_table(self, plan: Plan) -> BlockTable:
        partitions = plan.partitions + plan.retired_partitions
        keys, ranges = _list_partition_keys(partitions), dict(self._last_ranges)
        tables, block_count = [self._last_table], len(self._last_table)
        missing = {
            key: item for key, item in zip(keys, partitions, strict=True) if key not in ranges
        }
        part = replace(
            plan.remove_retired_partitions(),
            partitions=tuple(missing.values()),
            weight_scales=(1.0,) * len(missing),
        )
        for key, blocks in zip(missing, await read_plan_blocks(self._blobs, part), strict=True):
            tables.append(create_block_table(blocks))
            ranges[key] = range(block_count, block_count := block_count + len(blocks))
            await asyncio.sleep(0)
        block_ranges = [ranges[key] for key in keys]
        table = self._last_table = select_partitions(
            concatenate_tables(tables),
            block_ranges,
            plan.list_weightings(),
            len(plan.partitions),
            plan.problem.has_sampling_offsets,
        )
        bounds = pairwise(accumulate(map(len, block_ranges), initial=0))
        self._last_ranges = dict(zip(keys, starmap(range, bounds), strict=True))
        return table


class BlockTableCache:
    """Small jobs have their own cache, so that they do not displace the tables of a large one."""

    def __init__(self, blobs: BlobClient) -> None:
        self._large, self._small = _TableCache(blobs, 3), _TableCache(blobs, 8)
        self._max_row_count = 0

    async def read_interval_summaries(
        self, datasets: Collection[Dataset]
    ) -> dict[Digest, Sequence[RowSummary]]:
        partitions = chain(*(item.partitions for item in datasets))
        return await self._select_cache(partitions).read_interval_summaries(datasets)

    async def read_table(self, plan: Plan) -> BlockTable:
        return await self._select_cache(plan.partitions).read_table(plan)

    def _select_cache(self, partitions: Iterable[Partition]) -> _TableCache:
        row_count = sum(partition.summary.row_count for partition in partitions)
        self._max_row_count = max(self._max_row_count, row_count)
        return self._large if 2 * row_count >= self._max_row_count else self._small
