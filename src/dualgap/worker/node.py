"""The worker: caches blocks, and runs the newest attempt of each job on them."""

import asyncio
import contextlib
import gc
import math
from collections import ChainMap
from collections.abc import Sequence
from functools import partial

import numpy as np
from msgspec.structs import replace

from dualgap.errors import UnavailableError
from dualgap.membership.heartbeats import NodeLoad
from dualgap.node.context import NodeContext
from dualgap.node.leader_link import IDLE_SECONDS, LeaderLink
from dualgap.runtime.concurrency import (
    gather_results,
    get_loop_time,
)
from dualgap.runtime.retries import retry_unavailable
from dualgap.runtime.tasks import TaskSet
from dualgap.storage.blob_messages import AreBlobsReachable
from dualgap.storage.block_cache import BlockCache
from dualgap.storage.cache_files import MappingDisk
from dualgap.storage.digests import Digest
from dualgap.training.memory import ROW_RETENTION_SECONDS
from dualgap.training.messages import (
    CacheBlocks,
    CancelTask,
    LoadBlocks,
    LoadDuals,
    LoadReport,
    MoveBlocks,
    PreloadBlocks,
    ResendUpdate,
    ReviseAttempt,
    RunAttempt,
    RunTask,
    TransferFailure,
    WorkerResult,
)
from dualgap.worker.free_memory import trim_heap
from dualgap.worker.job_table import JobTable
from dualgap.worker.open_blocks import READ_TIMEOUT
from dualgap.worker.operations import add_operation_handlers
from dualgap.worker.shared_rows import SharedRows

# A preempted instance or a Kubernetes pod has at least 30 s after SIGTERM.
HANDOVER_TIMEOUT = 20


class Worker:
    """Without caches_blocks, it holds no rows on disk, and none in memory while it is idle."""

    def __init__(
        self, context: NodeContext, cache_disk: MappingDisk, caches_blocks: bool = True
    ) -> None:
        self._context = context
        self._disk = cache_disk
        self._link = LeaderLink(context, "worker", self._get_load, None, self._get_block_keys)
        self._is_stopping, self._block_keys = False, b""
        self._key_sources: Sequence[object] = ()
        self.blobs = self._link.blobs
        self._block_cache = BlockCache(cache_disk, self.blobs, caches_blocks)
        capacity = self._block_cache.get_capacity()
        self._link.identity = replace(self._link.identity, disk_byte_count=capacity)
        self._rows = SharedRows(self._block_cache, context.thread_count, context.memory_byte_count)
        self._jobs = JobTable(context, self._link, self._rows)
        self._tasks = TaskSet()
        self._retention_seconds = ROW_RETENTION_SECONDS if caches_blocks else 0.0
        self._use_time = 0.0
        self._preload_count = 0
        context.router.add_handler(LoadBlocks, self._load_blocks)
        context.router.add_handler(LoadDuals, self._load_duals)
        context.router.add_handler(MoveBlocks, self._move_blocks)
        context.router.add_handler(PreloadBlocks, self._preload_blocks)
        context.router.add_handler(CacheBlocks, self._cache_blocks)
        context.router.add_handler(RunAttempt, self._run_attempt)
        context.router.add_handler(RunTask, self._run_task)
        context.router.add_handler(CancelTask, self._cancel_task)
        context.router.add_handler(ReviseAttempt, self._revise_attempt)
        context.router.add_handler(ResendUpdate, self._resend_update)
        self._operations = add_operation_handlers(context, self._link, self._rows)

    async def run(self) -> None:
        are_blobs_reachable = partial(self._link.call_coordinator, AreBlobsReachable())
        expiry = self._block_cache.run_expiry(self._release_segments, are_blobs_reachable)
        with self._tasks:
            await gather_results(
                [self._link.run(), self._release_idle_rows(), self._register_files(), expiry]
            )

    async def hand_over_blocks(self) -> None:
        """Keep working until other workers have the running jobs' blocks. run must continue."""
        self._is_stopping = True
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(HANDOVER_TIMEOUT):
                await self._link.wait_until_unneeded()

    def get_reserved_bytes(self) -> int:
        return self._rows.operations.byte_count

    def _release_segments(self, segments: set[Digest]) -> None:
        blocks = ChainMap(
            self._rows.open_blocks.blocks, *(item.blocks for item in self._rows.stores)
        )
        if keys := {
            key for key, block in blocks.items() if block.reference.location.blob in segments
        }:
            self._tasks.start_background_task(self._discard_rows(keys))

    async def _discard_rows(self, keys: set[int]) -> None:
        for store in [item for item in self._rows.stores if not keys.isdisjoint(item.blocks)]:
            await store.release_blocks(keys.__contains__)
        self._rows.open_blocks.close_blocks(keys)
        gc.collect()  # A reference cycle would keep a deleted file mapped, and so on the disk.
        trim_heap()

    async def _register_files(self) -> None:
        """Make every leader list this worker while it is absent, so that no import omits it."""
        if self._context.import_directory is not None:
            await retry_unavailable(self._link.register_node, math.inf)

    async def _release_idle_rows(self) -> None:
        while True:
            await asyncio.sleep(IDLE_SECONDS)
            rows, byte_count = self._rows, self._rows.open_blocks.byte_count
            self._jobs.release_stopped_jobs(self._retention_seconds)
            if get_loop_time() - self._use_time >= max(IDLE_SECONDS, self._retention_seconds):
                rows.close_unused_blocks(rows.open_blocks.blocks)
            if rows.open_blocks.byte_count < byte_count:
                await self._discard_rows(set())
            if not self._has_operation():
                await self._jobs.use_idle_time()

    def _has_operation(self) -> bool:
        return self._preload_count > 0 or self._operations.is_running()

    def _get_load(self) -> NodeLoad:
        free_byte_count = 0
        with contextlib.suppress(OSError):  # The disk holds only a cache.
            free_byte_count = self._disk.get_free_byte_count()
        has_operation = self._has_operation()
        progress = filter(None, (item.tasks.get_progress() for item in self._jobs.states.values()))
        return NodeLoad(free_byte_count, True, self._is_stopping, has_operation, tuple(progress))

    def _get_block_keys(self) -> bytes:
        """Each source is only ever replaced, so the result holds until then."""
        sources = [self._block_cache.list_keys(), *(store.blocks for store in self._rows.stores)]
        if list(map(id, sources)) != list(map(id, self._key_sources)):
            keys, self._key_sources = set[int]().union(*sources), sources
            self._block_keys = np.sort(np.fromiter(keys, np.uint64, len(keys))).tobytes()
        return self._block_keys

    async def _start_load(self) -> float:
        # The request can overtake the reply to this process's first heartbeat.
        await self._link.received_servers.wait()
        self._use_time = get_loop_time()
        return self._use_time

    async def _load_blocks(self, request: LoadBlocks) -> LoadReport:
        start_time = await self._start_load()
        job = await self._jobs.open_job(request)
        byte_count = await self._link.run_with_current_servers(lambda: job.load_blocks(request))
        return LoadReport(byte_count, get_loop_time() - start_time)

    async def _load_duals(self, request: LoadDuals) -> None:
        if state := self._jobs.states.get(request.plan):
            await self._link.run_with_current_servers(partial(state.job.load_duals, request.groups))

    async def _move_blocks(self, request: MoveBlocks) -> None:
        def is_idle() -> bool:
            return request.plan in self._jobs.states and state.store.has_stopped()

        if request.plan in self._jobs.states:
            state = self._jobs.states[request.plan]
            move_blocks = partial(state.job.move_blocks, request, is_idle)
            await self._link.run_with_current_servers(move_blocks)

    async def _preload_blocks(self, request: PreloadBlocks) -> LoadReport:
        start_time = await self._start_load()
        self._preload_count += 1
        try:
            byte_count = await self._rows.preload_rows(request.blocks)
        finally:
            self._preload_count -= 1
        return LoadReport(byte_count, get_loop_time() - start_time)

    async def _cache_blocks(self, request: CacheBlocks) -> None:
        await self._link.received_servers.wait()
        ranges = {block.cache_key: block.reference.location for block in request.blocks}
        store_ranges = partial(self._block_cache.store_ranges, ranges, READ_TIMEOUT)
        await self._link.run_with_current_servers(store_ranges)

    async def _run_attempt(self, request: RunAttempt) -> WorkerResult | TransferFailure:
        return await self._run_task(RunTask(request, ()))

    async def _run_task(self, request: RunTask) -> WorkerResult | TransferFailure:
        attempt, run = request.attempt, self._link.run_with_current_servers
        state = self._jobs.states.get(attempt.plan)
        if attempt.incarnation != self._context.incarnation or state is None:
            raise UnavailableError(f"worker {self._context.node_id} has not loaded this job")
        job, state.use_time = state.job, get_loop_time()
        return await state.tasks.run_task(
            attempt, lambda control: run(partial(job.run_task, request, control))
        )

    async def _cancel_task(self, request: CancelTask) -> None:
        await self._jobs.find_tasks(request.attempt_id).cancel_task(request)

    async def _revise_attempt(self, request: ReviseAttempt) -> None:
        await self._jobs.find_tasks(request.attempt_id).revise_attempt(request)

    async def _resend_update(self, request: ResendUpdate) -> None:
        await self._jobs.find_tasks(request.attempt_id).resend_update(request)
