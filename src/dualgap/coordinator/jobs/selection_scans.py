"""Runs the filters of all waiting selections in one scan of their partitions on the workers."""

import asyncio
import contextlib
import logging
import math
from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from itertools import chain

import numpy as np

from dualgap.checkpoints.committed_state import read_block_lists
from dualgap.coordinator.state.term import Term
from dualgap.errors import LostRecordError, UnavailableError
from dualgap.membership.heartbeats import NodeIdentity
from dualgap.operations.selection_tasks import PartitionFilters, SelectedRows, SelectPartitions
from dualgap.operations.worker_calls import (
    AVOIDANCE_SECONDS,
    create_operation_id,
    run_hedged_operations,
)
from dualgap.operations.worker_links import wait_for_cut_off_workers
from dualgap.protocol.records import Partition
from dualgap.rows.row_filter import RowFilter
from dualgap.runtime.concurrency import get_loop_time, run_blocking
from dualgap.runtime.tasks import TaskSet
from dualgap.scheduling.holders import HolderIndex
from dualgap.storage.digests import Digest
from dualgap.training.manifest import compute_block_key

logger = logging.getLogger(__name__)

REQUESTS_PER_WORKER = 4
MIN_HEDGE_SECONDS, HEDGE_SECONDS_PER_ROW = 5.0, 5e-7
RETRY_TIMEOUT, DELETION_CHECK_SECONDS = 1.0, 1.0
LINK_PROBE_TIMEOUT = 2.0
# A scan waits for further selections for a fraction of its duration, by the rows of one worker.
LINGER_SECONDS_PER_ROW, MAX_LINGER_SECONDS = 3e-8, 5.0

# By selection key.
Sources = Mapping[Digest, tuple[Partition, RowFilter]]


def require_scan_workers(term: Term) -> list[NodeIdentity]:
    if not (workers := list(term.membership.list_available_nodes("worker").values())):
        raise UnavailableError("the cluster has no live worker to select the rows")
    return workers


@dataclass(eq=False)
class _Selection:
    sources: Sources
    results: Mapping[Digest, SelectedRows] | None = None


class ScanQueue:
    """Runs one scan at a time. Jobs with a higher priority than its own, if any, suspend it.

    A scan retains no rows, so it abandons the requests with a partition that has left datasets.
    All queues share cut_off_times, in which they note each worker that they find cut off.
    """

    def __init__(
        self,
        term: Term,
        datasets: Sequence[str],
        priority: int | None,
        cut_off_times: dict[str, float],
    ) -> None:
        self._cut_off_times = cut_off_times
        self._term, self._datasets, self._priority = term, datasets, priority
        self._waiting: list[_Selection] = []
        self._lock = asyncio.Lock()

    async def select_rows(
        self, sources: Sources, write_sequence: int
    ) -> dict[Digest, SelectedRows]:
        """All callers lease the same write_sequence. The next one repeats a failed scan.

        The result omits some of sources if a partition was deleted or a worker cut off meanwhile.
        """
        self._waiting.append(selection := _Selection(sources))
        try:
            async with self._lock:
                if selection.results is None:
                    await asyncio.sleep(self._compute_linger_seconds(sources))
                    selections = [item for item in self._waiting if item.results is None]
                    await self._scan_partitions(selections, write_sequence)
        finally:
            self._waiting.remove(selection)
        assert selection.results is not None
        return {key: selection.results[key] for key in sources if key in selection.results}

    def _compute_linger_seconds(self, sources: Sources) -> float:
        row_count = sum(partition.summary.row_count for partition, _ in sources.values())
        worker_count = max(1, len(self._term.membership.list_available_nodes("worker")))
        return min(MAX_LINGER_SECONDS, LINGER_SECONDS_PER_ROW * row_count / worker_count)

    def _is_suspended(self) -> bool:
        slots = self._term.job_slots
        return self._priority is not None and slots.find_preempting_job(self._priority) is not None

    async def _scan_partitions(self, selections: Sequence[_Selection], write_sequence: int) -> None:
        start_time, filters = get_loop_time(), dict[Partition, dict[Digest, RowFilter]]()
        stored = await self._read_stored_block_lists()
        for selection in selections:
            for key, (partition, row_filter) in selection.sources.items():
                if partition.block_list in stored:
                    filters.setdefault(partition, {})[key] = row_filter
            await asyncio.sleep(0)
        results = await self._run_requests(filters, write_sequence) if filters else {}
        for selection in selections:
            selection.results = results
        counts, seconds = (len(selections), len(filters)), get_loop_time() - start_time
        logger.info("rows_selected selections=%d partitions=%d seconds=%.3f", *counts, seconds)

    async def _read_stored_block_lists(self) -> set[Digest]:
        root = self._term.writer.root
        names = (name for name in self._datasets if name in root.datasets)
        datasets = [await self._term.reader.read_dataset(root, name) for name in names]
        return {partition.block_list for item in datasets for partition in item.partitions}

    async def _abandon_requests(
        self, requests: Sequence[SelectPartitions], replies: dict[int, list[SelectedRows]]
    ) -> None:
        """While a server is absent, a read of collected rows would only end with its timeout."""
        checked = None
        while True:
            await asyncio.sleep(DELETION_CHECK_SECONDS)
            digests = [self._term.writer.root.datasets.get(name) for name in self._datasets]
            with contextlib.suppress(UnavailableError, LostRecordError):
                if digests != checked:
                    stored, checked = await self._read_stored_block_lists(), digests
                    for index, request in enumerate(requests):
                        if any(item.block_list not in stored for item in request.partitions):
                            replies[index] = []

    def _select_workers(self) -> list[NodeIdentity]:
        workers, times = require_scan_workers(self._term), self._cut_off_times
        for key in [key for key in times if times[key] < get_loop_time() - AVOIDANCE_SECONDS]:
            del times[key]
        return [worker for worker in workers if worker.node_id not in times] or workers

    async def _abandon_cut_off_workers(
        self, workers: Sequence[NodeIdentity], count: int, replies: dict[int, list[SelectedRows]]
    ) -> None:
        """End all count requests. As a holder, such a worker would delay each of them."""
        node_ids = await wait_for_cut_off_workers(self._term.blobs, workers, LINK_PROBE_TIMEOUT)
        logger.warning("scan_workers_cut_off workers=%s", sorted(node_ids))
        self._cut_off_times.update(dict.fromkeys(node_ids, get_loop_time()))
        replies.update({index: [] for index in range(count)})

    async def _run_requests(
        self, filters: Mapping[Partition, Mapping[Digest, RowFilter]], write_sequence: int
    ) -> dict[Digest, SelectedRows]:
        blobs, workers = self._term.blobs, self._select_workers()
        keys_by_id = self._term.list_cached_keys()
        cached_keys = [keys_by_id.get(worker.node_id, b"") for worker in workers]
        holders = await run_blocking(HolderIndex, cached_keys)
        block_lists = await read_block_lists(blobs, list(filters))
        row_count = sum(partition.summary.row_count for partition in filters)
        request_size = math.ceil(row_count / (REQUESTS_PER_WORKER * len(workers)))
        groups, offset = dict[int, list[PartitionFilters]](), 0
        selection_keys = defaultdict[int, list[Digest]](list)
        for (partition, row_filters), block_list in zip(filters.items(), block_lists, strict=True):
            identity, blocks = partition.identity, enumerate(block_list.blocks)
            keys = np.array([compute_block_key(identity, *item) for item in blocks], np.uint64)
            indices = holders.find_holders(keys).tobytes()
            source = PartitionFilters(
                identity, partition.block_list, tuple(row_filters.values()), indices
            )
            groups.setdefault(offset // request_size, []).append(source)
            selection_keys[offset // request_size] += row_filters
            offset += partition.summary.row_count
            await asyncio.sleep(0)
        addresses = tuple(worker.address for worker in workers)
        requests = [
            SelectPartitions(create_operation_id(), tuple(group), addresses, write_sequence)
            for group in groups.values()
        ]
        hedge_delay = MIN_HEDGE_SECONDS + HEDGE_SECONDS_PER_ROW * row_count / len(requests)
        early_replies: dict[int, list[SelectedRows]] = {}
        with TaskSet() as tasks:
            tasks.start_background_task(self._abandon_requests(requests, early_replies))
            tasks.start_background_task(
                self._abandon_cut_off_workers(workers, len(requests), early_replies)
            )
            replies = await run_hedged_operations(
                blobs.network,
                workers,
                requests,
                hedge_delay,
                RETRY_TIMEOUT,
                is_suspended=self._is_suspended,
                failure_times=self._term.scan_failure_times,
                early_replies=early_replies,
            )
        pairs = zip(selection_keys.values(), replies, strict=True)
        return dict(chain(*(zip(group, rows, strict=True) for group, rows in pairs if rows)))
