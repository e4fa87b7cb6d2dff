"""Serves a client's requests to import the worker's files, and to evaluate or audit a model."""

import asyncio
from collections.abc import Callable, Coroutine
from functools import partial
from typing import Any

from msgspec.structs import replace

from dualgap.concurrency import has_task_failed, map_concurrently, run_blocking, start_shared_task
from dualgap.data.metrics import MetricSums, compute_metric_sums, merge_metric_sums
from dualgap.node.audit_tasks import RETRY_TIMEOUT, AuditTasks
from dualgap.node.block_groups import batch_blocks, decode_batch
from dualgap.node.context import NodeContext
from dualgap.node.stored_models import read_model
from dualgap.node.worker_calls import run_operation
from dualgap.protocol.api import NodeStatus
from dualgap.protocol.manifest import Block
from dualgap.protocol.worker_operations import (
    POLL_SECONDS,
    AuditShard,
    AuditShare,
    BlockMetrics,
    DescribeWorkerFile,
    EvaluateVersion,
    ImportWorkerFile,
    ListWorkerFiles,
    ShareResult,
    SumLosses,
)
from dualgap.solver.certificate.audit import ShardAudit
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.block_cache import BlockCache
from dualgap.transport.calls import Access, Network
from dualgap.worker.import_directory import ImportDirectory

# An operation is cancelled, and its result dropped, when no request has named it for this long.
EXPIRY_SECONDS = 30.0
READ_TIMEOUT = 60.0
# One batch is fetched while another is evaluated.
CONCURRENT_BATCH_COUNT = 2

_Handler = Callable[[Any], Coroutine[Any, Any, Any]]


def add_operation_handlers(
    context: NodeContext, blobs: BlobClient, block_cache: BlockCache
) -> None:
    files = ImportDirectory(context, blobs)
    audits = AuditTasks(blobs, block_cache, context.thread_count)
    handlers: dict[Any, _Handler] = {
        ListWorkerFiles: files.list_files,
        DescribeWorkerFile: files.describe_file,
        ImportWorkerFile: files.import_file,
        EvaluateVersion: partial(_evaluate_version, blobs, block_cache),
        SumLosses: audits.sum_losses,
        AuditShard: partial(_audit_shard, context.network, audits),
    }
    operations = _PolledOperations()
    for request_type, handler in handlers.items():
        poll_operation = partial(operations.poll_operation, handler)
        context.router.add_handler(request_type, poll_operation, Access.OPERATOR)

    async def poll_share(request: AuditShare) -> ShareResult | None:
        if (result := await operations.poll_operation(audits.audit_share, request)) is None:
            return None
        rows, updates = result
        return ShareResult(
            rows, b"" if request.shard_index is None else updates[request.shard_index]
        )

    context.router.add_handler(AuditShare, poll_share, Access.OPERATOR)


class _PolledOperations:
    def __init__(self) -> None:
        self._tasks: dict[str, asyncio.Task[Any]] = {}
        self._expiry_timers: dict[str, asyncio.TimerHandle] = {}

    async def poll_operation(self, handler: _Handler, request: Any) -> Any:
        """Start the operation unless it is known. Return its result, or None while it runs."""
        operation_id = request.operation_id
        if operation_id in self._tasks:
            self._expiry_timers[operation_id].cancel()
        else:
            self._tasks[operation_id] = start_shared_task(handler(request))
        self._expiry_timers[operation_id] = asyncio.get_running_loop().call_later(
            EXPIRY_SECONDS, self._expire_operation, operation_id
        )
        task = self._tasks[operation_id]
        await asyncio.wait([task], timeout=POLL_SECONDS)
        if not task.done() or self._tasks.get(operation_id) is not task:
            return None
        if has_task_failed(task):
            self._expire_operation(operation_id)  # The client's retry starts it again.
        return task.result()

    def _expire_operation(self, operation_id: str) -> None:
        self._expiry_timers.pop(operation_id).cancel()
        self._tasks.pop(operation_id).cancel()


async def _audit_shard(network: Network, audits: AuditTasks, request: AuditShard) -> ShardAudit:
    async def read_update(worker: NodeStatus, share: AuditShare) -> bytes:
        share = replace(share, shard_index=request.shard_index)
        return (await run_operation(network, [worker], share, RETRY_TIMEOUT)).update

    updates = [partial(read_update, *source) for source in request.shares]
    return await audits.audit_shard(request.shares[0][1].manifest, request.shard_index, updates)


async def _evaluate_version(
    blobs: BlobClient, block_cache: BlockCache, request: EvaluateVersion
) -> BlockMetrics:
    model = await read_model(blobs, request.version)

    async def evaluate_batch(blocks: list[Block]) -> MetricSums:
        locations = [block.reference.location for block in blocks]
        contents = await block_cache.get_ranges(locations, READ_TIMEOUT)
        rows = await run_blocking(decode_batch, blocks, contents, request.class_labels)
        return await run_blocking(compute_metric_sums, model, rows)

    batches = batch_blocks(request.blocks)
    parts = await map_concurrently(evaluate_batch, batches, CONCURRENT_BATCH_COUNT)
    return BlockMetrics(model.metadata, await run_blocking(merge_metric_sums, parts))
