"""Replaces a job's datasets by their selected rows, so that it is planned like any other."""

import asyncio
import contextlib
import math
from collections.abc import AsyncIterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple
from weakref import WeakValueDictionary

import msgspec
from msgspec.structs import replace

from dualgap.checkpoints.committed_state import RECORD_TIMEOUT, find_manifest
from dualgap.coordinator.jobs.selection_scans import ScanQueue, require_scan_workers
from dualgap.coordinator.state.term import Term
from dualgap.errors import (
    InvalidInputError,
    MissingBlobError,
    RequestPendingError,
    UnavailableError,
)
from dualgap.ingest.damaged_partitions import find_damaged_partitions
from dualgap.operations.selection_tasks import (
    SelectedRows,
)
from dualgap.protocol import transitions
from dualgap.protocol.intervals import is_expired
from dualgap.protocol.records import BlockList, Dataset, JobOptions, Partition, Root
from dualgap.rows.row_filter import ALL_ROWS, RowFilter
from dualgap.rows.summary import merge_summaries
from dualgap.rows.value_matches import find_unmatched_values
from dualgap.runtime.concurrency import get_loop_time, start_shared_task
from dualgap.schema.conditions import Conditions
from dualgap.storage.digests import Digest
from dualgap.training.planning import require_partition_count
from dualgap.training.selection import DatasetSelection, compute_selection_key

# The new partitions of a model's dataset wait neither for larger selections nor for any job.
MAX_INCREMENTAL_FRACTION = 0.25
# Selected rows wait this long for their client's next request.
RETENTION_SECONDS = 20.0
# All pending rows share a lease. It also retains the blobs of other operations with its write
# sequence, so a selection that waits for a worker has none.
LEASE_ID = "selections"
SLICE_PARTITION_COUNT = 64

_Partitions = dict[str, tuple[Partition, ...]]


class SelectedDatasets(NamedTuple):
    """datasets includes the validation dataset. write_sequence is that of the new blobs, if any."""

    datasets: dict[str, Dataset]
    write_sequence: int | None = None
    unmatched_values: Conditions | None = None


@dataclass
class _PendingRows:
    """The selected rows for a model's next job, by selection key.

    written are protected by write_sequence, and inherited by the version with manifest.
    partitions is the result for inputs, and error has ended the scan for failed_inputs.
    """

    write_sequence: int | None = None
    written: dict[Digest, SelectedRows] = field(default_factory=dict)
    manifest: Digest = ""
    inherited: dict[object, SelectedRows] = field(default_factory=dict)
    inputs: object = None
    partitions: _Partitions = field(default_factory=dict)
    failed_inputs: object = None
    error: InvalidInputError | None = None
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    user_count: int = 0
    expiry_time: float = math.inf


class RowSelector:
    def __init__(self, term: Term) -> None:
        self._term = term
        self._pending: dict[str, _PendingRows] = {}
        self._tasks: dict[str, asyncio.Task[None]] = {}
        self._scans = WeakValueDictionary[object, ScanQueue]()
        self._cut_off_times: dict[str, float] = {}

    async def poll_selection(self, options: JobOptions, timeout: float) -> None:
        """Do the slow part of open_datasets. It continues after a RequestPendingError."""
        if (task := self._tasks.get(options.job_id)) is None:
            task = self._tasks[options.job_id] = start_shared_task(self._prepare_rows(options))
            task.add_done_callback(lambda _: self._tasks.pop(options.job_id))
        if not (await asyncio.wait([task], timeout=timeout))[0]:
            raise self._create_pending_error(options)
        task.result()

    async def _prepare_rows(self, options: JobOptions) -> None:
        root = self._term.writer.root
        with contextlib.suppress(InvalidInputError):  # The submission commits the refusal.
            transitions.require_unprotected_model(root, options.model)
            transitions.require_idle_model(root, options.model)
            async with self.open_datasets(root, options, may_scan=True):
                pass

    @contextlib.asynccontextmanager
    async def open_datasets(
        self, root: Root, options: JobOptions, may_scan: bool = False
    ) -> AsyncIterator[SelectedDatasets]:
        """The blobs of the result are protected from garbage collection until the context ends.

        Without may_scan, it raises RequestPendingError if poll_selection has rows left to select.
        """
        selections = []
        for name in filter(None, (*options.datasets, options.validation_dataset)):
            dataset = await self._term.reader.read_dataset(root, name)
            selections.append(DatasetSelection(name, dataset, options.label_column, options.where))
        training = [item for item in selections if item.name in options.datasets]
        require_partition_count(options, (item.dataset for item in training))
        if all(selection.has_all_rows for selection in selections):
            partitions = {item.name: item.dataset.partitions for item in selections}
            yield SelectedDatasets(_create_datasets(selections, partitions))
            return
        pending = self._pending.setdefault(options.model, _PendingRows())
        if pending.lock.locked() and not may_scan:
            raise self._create_pending_error(options)
        pending.user_count += 1
        try:
            async with pending.lock:
                await self._update_partitions(root, options, selections, pending, may_scan)
                partitions = pending.partitions
            unmatched: Conditions = {}
            for group in filter(None, (training, selections[len(training) :])):
                for column, values in _validate_rows(group, partitions, options.where).items():
                    unmatched[column] = tuple(sorted({*values, *unmatched.get(column, ())}))
            datasets = _create_datasets(selections, partitions)
            yield SelectedDatasets(datasets, self._lease_write_sequence(pending), unmatched)
        finally:
            pending.user_count -= 1
            pending.expiry_time = get_loop_time() + RETENTION_SECONDS

    def release_rows(self, model: str) -> None:
        """A submission of model has been committed or refused."""
        if pending := self._pending.get(model):
            pending.expiry_time = 0.0
            self.expire_rows()

    def expire_rows(self) -> None:
        for model, pending in list(self._pending.items()):
            if not pending.user_count and get_loop_time() >= pending.expiry_time:
                del self._pending[model]
        if self._find_leased_sequence() is None:
            self._term.writer.release_import_lease(LEASE_ID)

    def _find_leased_sequence(self) -> int | None:
        return next(filter(None, (item.write_sequence for item in self._pending.values())), None)

    def _lease_write_sequence(self, pending: _PendingRows) -> int:
        if pending.write_sequence is None:
            shared, writer = self._find_leased_sequence(), self._term.writer
            pending.write_sequence = writer.renew_import_lease(LEASE_ID, shared, math.inf)
        return pending.write_sequence

    async def _update_partitions(
        self,
        root: Root,
        options: JobOptions,
        selections: Sequence[DatasetSelection],
        pending: _PendingRows,
        may_scan: bool,
    ) -> None:
        """A scan's error counts only for the same inputs: a partition may have been deleted."""
        await self._inherit_partitions(root, options.model, pending)
        digests = [(item.name, root.datasets[item.name]) for item in selections]
        inputs = digests, options.label_column, options.where, pending.manifest
        if inputs == pending.inputs:
            return
        if pending.error and inputs == pending.failed_inputs and not may_scan:
            raise pending.error
        try:
            partitions = await self._select_partitions(options, selections, pending, may_scan)
        except InvalidInputError as error:
            pending.failed_inputs, pending.error = inputs, error
            raise
        pending.inputs, pending.partitions = inputs, partitions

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
            pending.inherited = {part.selection_key: _get_rows(part) for part in intact}

    async def _select_partitions(
        self,
        options: JobOptions,
        selections: Sequence[DatasetSelection],
        pending: _PendingRows,
        may_scan: bool,
    ) -> _Partitions:
        keys: dict[str, list[Digest]] = {}
        sources: dict[Digest, tuple[Partition, RowFilter | None]] = {}
        for selection in selections:
            keys[selection.name] = []
            for partition in selection.dataset.partitions:
                row_filter = selection.create_filter(partition)
                keys[selection.name].append(key := compute_selection_key(partition, row_filter))
                sources[key] = partition, row_filter
                if len(sources) % SLICE_PARTITION_COUNT == 0:
                    await asyncio.sleep(0)
        known = pending.inherited | pending.written
        missing = {
            key: source
            for key, source in sources.items()
            if key not in known and source[1] != ALL_ROWS
        }
        if missing and not may_scan:
            raise self._create_pending_error(options)
        if missing:
            is_incremental = len(missing) <= MAX_INCREMENTAL_FRACTION * len(sources)
            priority = None if is_incremental else options.priority
            queue = ScanQueue(self._term, tuple(keys), priority, self._cut_off_times)
            queue = self._scans.setdefault((*keys, priority), queue)
            try:
                results = await self._write_rows(queue, missing, pending)
            except UnavailableError:  # The client may repeat its request for an unlimited time.
                pending.write_sequence, pending.written, pending.inputs = None, {}, None
                raise
            pending.written |= results
            known.update(results.items())
            if len(results) < len(missing):  # The next request has the current datasets.
                raise self._create_pending_error(options)

        def get_partition(key: Digest) -> Partition:
            """The key covers only the rows, so all other fields are those of the current import."""
            source, row_filter = sources[key]
            return _replace_rows(source, row_filter, key, known[key]) if key in known else source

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
        self,
        queue: ScanQueue,
        sources: Mapping[Digest, tuple[Partition, RowFilter | None]],
        pending: _PendingRows,
    ) -> dict[Digest, SelectedRows]:
        if scanned := {key: (part, item) for key, (part, item) in sources.items() if item}:
            require_scan_workers(self._term)
        write_sequence = self._lease_write_sequence(pending)
        empty_list = await self._term.blobs.put_record(
            BlockList(()), write_sequence, RECORD_TIMEOUT
        )
        empty_rows = SelectedRows(empty_list, merge_summaries([]), ())
        results = {key: empty_rows for key in sources if key not in scanned}
        return results | (await queue.select_rows(scanned, write_sequence) if scanned else {})

    def _create_pending_error(self, options: JobOptions) -> RequestPendingError:
        message = f"the rows of model {options.model!r} are still being selected"
        if other := self._term.job_slots.find_preempting_job(options.priority):
            message += f", and job {other.job_id} has a higher priority"
        return RequestPendingError(message)


def _get_rows(partition: Partition) -> SelectedRows:
    counts, matches = partition.interval_row_counts, partition.value_matches or ()
    return SelectedRows(partition.block_list, partition.summary, counts, matches)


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
        value_matches=rows.value_matches or msgspec.UNSET,
    )


def _validate_rows(
    selections: Sequence[DatasetSelection], partitions: _Partitions, conditions: Conditions
) -> Conditions:
    """Return the values of conditions that none of the datasets has."""
    parts = [part for item in selections for part in partitions[item.name]]
    owner = f"dataset {' or '.join(repr(item.name) for item in selections)}"
    matches = (item for part in parts for item in part.value_matches or ())
    specifications = [item.specification for item in selections]
    unmatched = find_unmatched_values(owner, conditions, matches, specifications)
    if not any(part.summary.row_count for part in parts):
        raise selections[0].create_empty_error()
    return unmatched


def _create_datasets(
    selections: Sequence[DatasetSelection], partitions: Mapping[str, tuple[Partition, ...]]
) -> dict[str, Dataset]:
    return {item.name: item.replace_partitions(partitions[item.name]) for item in selections}
