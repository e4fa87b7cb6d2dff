"""Replaces a job's datasets by their selected rows, so that it is planned like any other."""

import asyncio
import contextlib
import logging
import math
from collections.abc import AsyncIterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from dualgap.checkpoints.committed_state import RECORD_TIMEOUT, find_manifest, read_block_lists
from dualgap.coordinator.state.term import Term
from dualgap.errors import InvalidInputError, MissingBlobError, UnavailableError
from dualgap.ingest.damaged_partitions import find_damaged_partitions
from dualgap.operations.selection_tasks import (
    PartitionFilter,
    SelectedRows,
    SelectPartitions,
)
from dualgap.operations.worker_calls import create_operation_id, run_hedged_operations
from dualgap.protocol import transitions
from dualgap.protocol.api import MAX_WAIT_SECONDS
from dualgap.protocol.intervals import is_expired
from dualgap.protocol.records import BlockList, Dataset, JobOptions, Partition, Root
from dualgap.rows.row_filter import RowFilter
from dualgap.rows.summary import merge_summaries
from dualgap.runtime.concurrency import get_loop_time, run_blocking, start_shared_task
from dualgap.scheduling.holders import HolderIndex
from dualgap.storage.digests import Digest
from dualgap.training.manifest import compute_block_key
from dualgap.training.selection import ALL_ROWS, DatasetSelection, compute_selection_key

logger = logging.getLogger(__name__)

# Each selection occupies all workers, so more at a time would only cause timeouts.
MAX_RUNNING_COUNT = 2
# A submission may need the partitions of an import that overtook it, within its client's timeout.
# So selections of at most this fraction of the partitions do not wait for larger ones.
MAX_INCREMENTAL_FRACTION = 0.25
# Selected rows wait this long for their submission, and delay garbage collection meanwhile.
RETENTION_SECONDS = 20.0
REQUESTS_PER_WORKER = 2
MIN_HEDGE_SECONDS, HEDGE_SECONDS_PER_ROW = 5.0, 2e-6
RETRY_TIMEOUT = 1.0


class SelectedDatasets(NamedTuple):
    """datasets includes the validation dataset. write_sequence is that of the new blobs, if any."""

    datasets: dict[str, Dataset]
    write_sequence: int | None = None


@dataclass
class _PendingRows:
    """The partitions for a model's next job, by selection key.

    written are protected by write_sequence, and inherited by the version with manifest.
    """

    write_sequence: int
    exit_stack: contextlib.ExitStack
    written: dict[Digest, Partition] = field(default_factory=dict)
    manifest: Digest = ""
    inherited: dict[object, Partition] = field(default_factory=dict)
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    user_count: int = 0
    expiry_time: float = math.inf


class RowSelector:
    def __init__(self, term: Term) -> None:
        self._term = term
        self._pending: dict[str, _PendingRows] = {}
        self._tasks: dict[str, asyncio.Task[None]] = {}
        self._slots = asyncio.Semaphore(MAX_RUNNING_COUNT)
        self._incremental_slots = asyncio.Semaphore(MAX_RUNNING_COUNT)

    async def poll_selection(self, options: JobOptions) -> bool:
        """Serve SelectRows."""
        if (task := self._tasks.get(options.job_id)) is None:
            task = self._tasks[options.job_id] = start_shared_task(self.prepare_rows(options))
            task.add_done_callback(lambda _: self._tasks.pop(options.job_id))
        await asyncio.wait([task], timeout=MAX_WAIT_SECONDS)
        return task.done() and task.result() is None

    async def prepare_rows(self, options: JobOptions) -> None:
        """Do the slow part of open_datasets, unless the submission is refused or repeated."""
        root = self._term.writer.root
        with contextlib.suppress(InvalidInputError):  # The submission commits the refusal.
            if options.has_selection and not await self._term.reader.find_job(root, options.job_id):
                transitions.require_unprotected_model(root, options.model)
                transitions.require_idle_model(root, options.model)
                async with self.open_datasets(root, options):
                    pass

    @contextlib.asynccontextmanager
    async def open_datasets(
        self, root: Root, options: JobOptions
    ) -> AsyncIterator[SelectedDatasets]:
        """The blobs of the result are protected from garbage collection until the context ends."""
        selections = []
        for name in filter(None, (*options.datasets, options.validation_dataset)):
            dataset = await self._term.reader.read_dataset(root, name)
            selections.append(DatasetSelection(name, dataset, options.label_column, options.where))
        if all(selection.has_all_rows for selection in selections):
            partitions = {item.name: item.dataset.partitions for item in selections}
            yield SelectedDatasets(_create_datasets(selections, partitions))
            return
        if (pending := self._pending.get(options.model)) is None:
            stack = contextlib.ExitStack()
            write_sequence = stack.enter_context(self._term.writer.hold_write_sequence())
            pending = self._pending[options.model] = _PendingRows(write_sequence, stack)
        pending.user_count += 1
        try:
            async with pending.lock:
                await self._inherit_partitions(root, options.model, pending)
                partitions = await self._select_partitions(selections, pending)
            _require_rows(
                [item for item in selections if item.name in options.datasets], partitions
            )
            _require_rows(selections[len(options.datasets) :], partitions)
            yield SelectedDatasets(_create_datasets(selections, partitions), pending.write_sequence)
        finally:
            pending.user_count -= 1
            pending.expiry_time = min(pending.expiry_time, get_loop_time() + RETENTION_SECONDS)

    def release_rows(self, model: str) -> None:
        """A submission has committed the model's rows."""
        if pending := self._pending.get(model):
            pending.expiry_time = 0.0
            self.expire_rows()

    def expire_rows(self) -> None:
        for model, pending in list(self._pending.items()):
            if not pending.user_count and get_loop_time() >= pending.expiry_time:
                self._pending.pop(model).exit_stack.close()

    async def _inherit_partitions(self, root: Root, model: str, pending: _PendingRows) -> None:
        """The model's certified version has the selected rows of all but the new partitions."""
        version, blobs = transitions.find_certified_version(root, model), self._term.blobs
        if (manifest := version.state_manifest if version else "") != pending.manifest:
            inherited: list[Partition] = []
            with contextlib.suppress(MissingBlobError):
                if head := await find_manifest(blobs, manifest):
                    inherited = [part for part in head[1].partitions if part.selection_key]
            damaged = {
                part.block_list for part, _ in await find_damaged_partitions(blobs, inherited)
            }
            intact = (part for part in inherited if part.block_list not in damaged)
            pending.manifest = manifest
            pending.inherited = {part.selection_key: part for part in intact}

    async def _select_partitions(
        self, selections: Sequence[DatasetSelection], pending: _PendingRows
    ) -> dict[str, tuple[Partition, ...]]:
        keys: dict[str, list[Digest]] = {}
        sources: dict[Digest, tuple[Partition, RowFilter | None]] = {}
        for selection in selections:
            keys[selection.name] = []
            for partition in selection.dataset.partitions:
                row_filter = selection.create_filter(partition)
                keys[selection.name].append(key := compute_selection_key(partition, row_filter))
                sources[key] = partition, row_filter
        known = pending.inherited | pending.written
        missing = {
            key: source
            for key, source in sources.items()
            if key not in known and source[1] != ALL_ROWS
        }
        if missing:
            is_incremental = len(missing) <= MAX_INCREMENTAL_FRACTION * len(sources)
            async with self._incremental_slots if is_incremental else self._slots:
                results = await self._write_rows(list(missing.values()), pending.write_sequence)
            for (key, (partition, row_filter)), rows in zip(missing.items(), results, strict=True):
                known[key] = pending.written[key] = _replace_rows(partition, row_filter, key, rows)

        def get_partition(key: Digest) -> Partition:
            source = sources[key][0]
            return replace(known.get(key, source), name=source.name, paths=source.paths)

        # As in an import, a partition leaves the dataset with its last row.
        return {
            item.name: tuple(
                partition
                for partition in map(get_partition, keys[item.name])
                if not is_expired(partition, item.dataset.min_interval)
            )
            for item in selections
        }

    async def _write_rows(
        self, sources: Sequence[tuple[Partition, RowFilter | None]], write_sequence: int
    ) -> list[SelectedRows]:
        blobs, start_time = self._term.blobs, get_loop_time()
        empty_list = await blobs.put_record(BlockList(()), write_sequence, RECORD_TIMEOUT)
        empty = SelectedRows(empty_list, merge_summaries([]), ())
        scanned = [(partition, row_filter) for partition, row_filter in sources if row_filter]
        results = iter(await self._run_requests(scanned, write_sequence) if scanned else ())
        logger.info(
            "rows_selected partitions=%d seconds=%.3f", len(scanned), get_loop_time() - start_time
        )
        return [next(results) if row_filter else empty for _, row_filter in sources]

    async def _run_requests(
        self, sources: Sequence[tuple[Partition, RowFilter]], write_sequence: int
    ) -> list[SelectedRows]:
        blobs, membership = self._term.blobs, self._term.membership
        if not (workers := list(membership.list_available_nodes("worker").values())):
            raise UnavailableError("the cluster has no live worker to select the rows")
        holders = await run_blocking(HolderIndex, list(self._term.list_cached_keys().values()))
        block_lists = await read_block_lists(blobs, [partition for partition, _ in sources])
        row_count = sum(partition.summary.row_count for partition, _ in sources)
        request_size = math.ceil(row_count / (REQUESTS_PER_WORKER * len(workers)))
        groups, offset = dict[int, list[PartitionFilter]](), 0
        for (partition, row_filter), block_list in zip(sources, block_lists, strict=True):
            identity, blocks = partition.identity, enumerate(block_list.blocks)
            keys = np.array([compute_block_key(identity, *item) for item in blocks], np.uint64)
            source = PartitionFilter(
                identity, partition.block_list, row_filter, holders.find_holders(keys).tobytes()
            )
            groups.setdefault(offset // request_size, []).append(source)
            offset += partition.summary.row_count
            await asyncio.sleep(0)
        addresses = tuple(worker.address for worker in workers)
        requests = [
            SelectPartitions(create_operation_id(), tuple(group), addresses, write_sequence)
            for group in groups.values()
        ]
        hedge_delay = MIN_HEDGE_SECONDS + HEDGE_SECONDS_PER_ROW * row_count / len(requests)
        replies: list[list[SelectedRows]] = await run_hedged_operations(
            blobs.network, workers, requests, hedge_delay, RETRY_TIMEOUT
        )
        return [rows for reply in replies for rows in reply]


def _replace_rows(
    partition: Partition, row_filter: RowFilter | None, key: Digest, rows: SelectedRows
) -> Partition:
    has_rows = rows.summary.row_count > 0
    is_sampled = has_rows and row_filter and not row_filter.sampling
    return replace(
        partition,
        block_list=rows.block_list,
        summary=rows.summary,
        negative_sampling_rate=partition.negative_sampling_rate if is_sampled else 1.0,
        row_identity=partition.row_identity if has_rows else None,
        dictionary=partition.dictionary if has_rows else "",
        interval_row_counts=rows.interval_row_counts,
        selection_key=key,
    )


def _require_rows(
    selections: Sequence[DatasetSelection], partitions: Mapping[str, Sequence[Partition]]
) -> None:
    counts = (part.summary.row_count for item in selections for part in partitions[item.name])
    if selections and not any(counts):
        raise selections[0].create_empty_error()


def _create_datasets(
    selections: Sequence[DatasetSelection], partitions: Mapping[str, tuple[Partition, ...]]
) -> dict[str, Dataset]:
    return {item.name: item.replace_partitions(partitions[item.name]) for item in selections}
