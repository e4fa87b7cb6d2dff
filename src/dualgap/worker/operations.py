"""Serves a client's requests to import the worker's files, and to evaluate or audit a model."""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from functools import partial
from typing import Any

from msgspec.structs import replace

from dualgap.checkpoints.stored_models import ModelCache
from dualgap.node.context import NodeContext
from dualgap.node.leader_link import LeaderLink
from dualgap.operations.audit_tasks import AuditTasks
from dualgap.operations.block_groups import RETRY_TIMEOUT
from dualgap.operations.evaluation_tasks import evaluate_blocks
from dualgap.operations.import_requests import (
    ChunkedListing,
    DescribeWorkerFiles,
    HashWorkerFile,
    ImportWorkerFile,
    ImportWorkerPart,
    ListWorkerFiles,
    SampleWorkerFile,
)
from dualgap.operations.selection_tasks import FilterBlocks, SelectionTasks, SelectPartitions
from dualgap.operations.worker_calls import POLL_SECONDS, run_operation
from dualgap.operations.worker_operations import (
    AuditShard,
    AuditSplit,
    EvaluateVersion,
    SplitResult,
    SumLosses,
)
from dualgap.protocol.api import NodeStatus
from dualgap.runtime.concurrency import (
    has_task_failed,
    start_shared_task,
)
from dualgap.solver.certificate.audit import ShardAudit
from dualgap.solver.kernels.threads import Threads
from dualgap.training.memory import MODEL_MEMORY_FRACTION
from dualgap.transport.calls import Access, Network
from dualgap.worker.import_directory import ImportDirectory
from dualgap.worker.shared_rows import SharedRows

# An operation is cancelled, and its result dropped, when no request has named it for this long.
EXPIRY_SECONDS = 30.0
# A reply of None restarts the client's retry_timeout, so an operation that fails after such a
# reply is started again only this often.
MAX_RESTART_COUNT = 3

_Handler = Callable[[Any], Coroutine[Any, Any, Any]]


def add_operation_handlers(
    context: NodeContext, link: LeaderLink, shared: SharedRows
) -> "PolledOperations":
    async def poll_operation(handler: _Handler, request: Any) -> Any:
        return await operations.poll_operation(
            lambda request: link.run_with_current_servers(partial(handler, request)), request
        )

    blobs, block_cache, operations = link.blobs, shared.cache, PolledOperations()
    models = ModelCache(blobs, context.memory_byte_count, MODEL_MEMORY_FRACTION)
    reserve_memory = shared.operations.reserve_memory
    files = ImportDirectory(context, blobs, reserve_memory)
    audits = AuditTasks(
        blobs,
        block_cache,
        models,
        context.thread_count,
        reserve_memory,
        shared.open_blocks.packed_blocks,
        shared.find_feature_counts,
    )
    handlers: dict[Any, _Handler] = {
        DescribeWorkerFiles: files.describe_files,
        HashWorkerFile: files.hash_file,
        SampleWorkerFile: files.sample_file,
        ImportWorkerFile: files.import_file,
        ImportWorkerPart: files.import_part,
        EvaluateVersion: partial(
            evaluate_blocks,
            models,
            block_cache,
            Threads(context.thread_count),
            reserve_memory=reserve_memory,
            memory_byte_count=shared.memory_byte_count,
        ),
        SumLosses: audits.sum_losses,
        AuditShard: partial(_audit_shard, context.network, audits),
    }
    for request_type, handler in handlers.items():
        context.router.add_handler(request_type, partial(poll_operation, handler), Access.OPERATOR)

    async def poll_listing(request: ListWorkerFiles) -> ChunkedListing | None:
        listing: ChunkedListing | None = await poll_operation(files.list_files, request)
        return listing and listing.select_chunks(request.requested_digests)

    context.router.add_handler(ListWorkerFiles, poll_listing, Access.OPERATOR)
    selections = SelectionTasks(context, blobs, block_cache, reserve_memory)

    async def filter_blocks(request: FilterBlocks) -> Any:
        return await link.run_with_current_servers(partial(selections.filter_blocks, request))

    context.router.add_handler(FilterBlocks, filter_blocks)
    context.router.add_handler(
        SelectPartitions, partial(poll_operation, selections.select_partitions)
    )

    async def poll_split(request: AuditSplit) -> SplitResult | None:
        if (result := await poll_operation(audits.audit_split, request)) is None:
            if request.shard_index is not None:
                shared.operations.report_blocked_dependent()
            return None
        rows, updates = result
        return SplitResult(
            rows, b"" if request.shard_index is None else updates[request.shard_index]
        )

    context.router.add_handler(AuditSplit, poll_split, Access.OPERATOR)
    return operations


@dataclass
class _Operation:
    task: asyncio.Task[Any] | None = None
    expiry_timer: asyncio.TimerHandle | None = None
    has_outlasted_poll: bool = False
    restart_count: int = 0


class PolledOperations:
    def __init__(self) -> None:
        self._operations = defaultdict[str, _Operation](_Operation)

    def is_running(self) -> bool:
        return any(item.task and not item.task.done() for item in self._operations.values())

    async def poll_operation(self, handler: _Handler, request: Any) -> Any:
        """Start the operation unless it is known. Return its result, or None while it runs."""
        operation = self._operations[request.operation_id]
        if operation.expiry_timer:
            operation.expiry_timer.cancel()
        operation.expiry_timer = asyncio.get_running_loop().call_later(
            EXPIRY_SECONDS, self._expire_operation, request.operation_id
        )
        task = operation.task = operation.task or start_shared_task(handler(request))
        await asyncio.wait([task], timeout=POLL_SECONDS)
        if operation.task is not task:
            return None
        if not task.done():
            operation.has_outlasted_poll = True
            return None
        if has_task_failed(task) and operation.restart_count < MAX_RESTART_COUNT:
            operation.restart_count += operation.has_outlasted_poll
            operation.task, operation.has_outlasted_poll = None, False  # For the client's retry.
        return task.result()

    def _expire_operation(self, operation_id: str) -> None:
        operation = self._operations.pop(operation_id)
        if operation.task:
            operation.task.cancel()
        operation.task = None


async def _audit_shard(network: Network, audits: AuditTasks, request: AuditShard) -> ShardAudit:
    async def read_update(worker: NodeStatus, split: AuditSplit) -> bytes:
        split = replace(split, shard_index=request.shard_index)
        return (await run_operation(network, [worker], split, RETRY_TIMEOUT)).update

    updates = [partial(read_update, *source) for source in request.splits]
    return await audits.audit_shard(request.splits[0][1].manifest, request.shard_index, updates)
