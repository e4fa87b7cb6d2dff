"""Has workers write the parts of large files, the first ones while the files are hashed."""

import asyncio
import math
from collections import Counter
from collections.abc import Callable, Coroutine, Sequence
from functools import partial
from typing import Any, NamedTuple

from msgspec.structs import replace

from dualgap.client.datasets.worker_scheduler import WorkerScheduler
from dualgap.ingest.file_parts import FilePart, write_file
from dualgap.ingest.import_planning import PartitionPlan, SourceFile
from dualgap.operations.import_requests import ImportWorkerPart
from dualgap.operations.worker_calls import create_operation_id
from dualgap.protocol.api import NodeStatus
from dualgap.protocol.records import Partition
from dualgap.runtime.tasks import TaskSet
from dualgap.schema.specification import ReadOptions
from dualgap.storage.blob_client import BlobClient

# Relays cost the servers CPU time, so workers with an average share should not use them.
RELAY_MARGIN = 0.8
# Reading a file from a disk takes up to this fraction of the time to parse it. It also bounds the
# work that a wrong guess wastes.
PREFETCHED_PART_FRACTION = 1 / 3

# Each copy of one file, with the workers that have it.
Copies = Sequence[tuple[SourceFile, list[NodeStatus]]]
_PartWriter = Callable[[int], Coroutine[Any, Any, FilePart]]


class _Prefetch(NamedTuple):
    key: object
    write_part: _PartWriter
    tasks: Sequence[asyncio.Task[FilePart]]


class WorkerParts:
    def __init__(self, blobs: BlobClient, scheduler: WorkerScheduler) -> None:
        self._blobs, self._scheduler = blobs, scheduler
        self._unwritten_rows = Counter[frozenset[str]]()  # By the workers that have them.
        self._prefetches: dict[SourceFile, _Prefetch] = {}

    def prefetch_parts(
        self, copies: Copies, options: ReadOptions, plan: PartitionPlan, tasks: TaskSet
    ) -> None:
        """Start the first parts in tasks. plan may lack the file's digests.

        The last part is never among them: it verifies that the file has not changed since it was
        described, and so while it was hashed.
        """
        if plan.source.part_count > 1:
            write_part = self._create_part_writer(copies, options, plan)
            count = math.ceil(PREFETCHED_PART_FRACTION * plan.source.part_count)
            started = [tasks.start_task(write_part(index)) for index in range(count)]
            key = _compute_key(copies, options, plan)
            self._prefetches[copies[0][0]] = _Prefetch(key, write_part, started)

    async def write_parts(
        self, copies: Copies, options: ReadOptions, plan: PartitionPlan
    ) -> Partition:
        prefetch = self._prefetches.pop(copies[0][0], None)
        if not (prefetch and prefetch.key == _compute_key(copies, options, plan)):
            prefetch = _Prefetch(None, self._create_part_writer(copies, options, plan), ())
        _, write_part, tasks = prefetch
        return await write_file(
            self._blobs, plan, lambda index: tasks[index] if tasks[index:] else write_part(index)
        )

    def _create_part_writer(
        self, copies: Copies, options: ReadOptions, plan: PartitionPlan
    ) -> _PartWriter:
        """A worker that falls behind the others gets a larger traffic_fraction, and so relays."""
        node_ids = frozenset(worker.node_id for _, workers in copies for worker in workers)
        rows = self._unwritten_rows
        row_count = plan.source.estimated_row_count // plan.source.part_count
        rows[node_ids] += row_count * plan.source.part_count

        def create_request(file: SourceFile, index: int) -> ImportWorkerPart:
            fraction = RELAY_MARGIN * rows[node_ids] / len(node_ids) / max(1, rows.total())
            part_plan = replace(plan, traffic_fraction=fraction)
            return ImportWorkerPart(create_operation_id(), file, options, part_plan, index)

        async def write_part(index: int) -> FilePart:
            readers = [(workers, partial(create_request, file, index)) for file, workers in copies]
            part: FilePart = await self._scheduler.run_on_any_worker("part", readers)
            rows[node_ids] -= row_count
            return part

        return write_part


def _compute_key(copies: Copies, options: ReadOptions, plan: PartitionPlan) -> object:
    """Return everything that decides the result of a part. Only the client uses the digests."""
    source = replace(plan.source, content_digest="", byte_digest="", unhashed_chunk_count=0)
    plan = replace(plan, source=source, identity="", traffic_fraction=0.0)
    return [file for file, _ in copies], options, plan
