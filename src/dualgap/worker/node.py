"""The worker: caches blocks, and runs the leader's newest attempt on them."""

import asyncio
import contextlib
import gc
import math
import operator
from collections.abc import Callable
from functools import partial

import numpy as np
from msgspec.structs import replace

from dualgap.errors import UnavailableError
from dualgap.membership.heartbeats import AttemptId, NodeLoad
from dualgap.node.context import NodeContext
from dualgap.node.leader_link import LeaderLink
from dualgap.runtime.concurrency import (
    await_with_check,
    gather_results,
    get_loop_time,
)
from dualgap.runtime.retries import retry_unavailable
from dualgap.runtime.tasks import TaskSet
from dualgap.storage.block_cache import BlockCache
from dualgap.storage.cache_files import MappingDisk
from dualgap.storage.digests import Digest
from dualgap.training.messages import (
    CacheBlocks,
    CancelTask,
    LoadBlocks,
    LoadReport,
    PreloadBlocks,
    ResendUpdate,
    ReviseAttempt,
    RunAttempt,
    RunTask,
    TransferFailure,
    WorkerResult,
)
from dualgap.worker.free_memory import trim_heap
from dualgap.worker.job import RecentResults, WorkerJob
from dualgap.worker.open_blocks import READ_TIMEOUT
from dualgap.worker.operations import add_operation_handlers
from dualgap.worker.row_store import RowStore
from dualgap.worker.shard_exchange import ShardExchange
from dualgap.worker.tasks import WorkerTasks

# An idle worker keeps its rows in memory for this long, which covers retraining every few hours.
ROW_RETENTION_SECONDS = 12 * 3600.0
# Loads run one at a time. A preload is cancelled once the load of a job has taken this long.
MAX_PRELOAD_WAIT_SECONDS = 1.0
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
        self._key_sources: tuple[object, object] = None, None
        self.blobs = self._link.blobs
        self._block_cache = BlockCache(cache_disk, self.blobs, caches_blocks)
        capacity = self._block_cache.get_capacity()
        self._link.identity = replace(self._link.identity, disk_byte_count=capacity)
        self._store = RowStore(context, self.blobs, self._block_cache)
        self._exchange = ShardExchange(context)
        self._job: WorkerJob | None = None
        self._job_lock = asyncio.Lock()
        # By the plans of the running and of the suspended jobs.
        self._results: dict[Digest, RecentResults] = {}
        self._tasks = TaskSet()
        self._retention_seconds = ROW_RETENTION_SECONDS if caches_blocks else 0.0
        self._use_time = 0.0
        self._load_start_times: list[float] = []
        self._load_id: AttemptId = (0, 0)
        self._attempt = WorkerTasks(context)
        context.router.add_handler(LoadBlocks, self._load_blocks)
        context.router.add_handler(PreloadBlocks, self._preload_blocks)
        context.router.add_handler(CacheBlocks, self._cache_blocks)
        context.router.add_handler(RunAttempt, self._run_attempt)
        context.router.add_handler(RunTask, self._run_task)
        context.router.add_handler(CancelTask, self._attempt.cancel_task)
        context.router.add_handler(ReviseAttempt, self._attempt.revise_attempt)
        context.router.add_handler(ResendUpdate, self._attempt.resend_update)
        add_operation_handlers(context, self._link, self._block_cache, self._store)

    async def run(self) -> None:
        expiry = self._block_cache.run_expiry(self._release_segments)
        with self._tasks:
            await gather_results(
                [self._link.run(), self._release_idle_rows(), self._register_files(), expiry]
            )

    async def hand_over_blocks(self) -> None:
        """Keep working until other workers have the running job's blocks. run must continue."""
        self._is_stopping = True
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(HANDOVER_TIMEOUT):
                await self._link.wait_until_unneeded()

    def _release_segments(self, segments: set[Digest]) -> None:
        blocks = self._store.open_blocks.blocks
        if keys := {
            key for key, block in blocks.items() if block.reference.location.blob in segments
        }:
            self._tasks.start_task(self._discard_rows(keys.__contains__))

    async def _discard_rows(self, is_released: Callable[[int], bool]) -> None:
        await self._store.release_blocks(is_released)
        gc.collect()  # A reference cycle would keep a deleted file mapped, and so on the disk.
        trim_heap()

    async def _register_files(self) -> None:
        """Make every leader list this worker while it is absent, so that no import omits it."""
        if self._context.import_directory is not None:
            await retry_unavailable(self._link.register_node, math.inf)

    async def _release_idle_rows(self) -> None:
        while True:
            await self._link.wait_until_idle()
            self._job, self._results = None, {}
            self._attempt.cancel_tasks()
            is_expired = get_loop_time() - self._use_time >= self._retention_seconds
            if is_expired and self._store.open_blocks.blocks:
                self._exchange = ShardExchange(self._context)
                await self._discard_rows(lambda _: True)

    def _get_load(self) -> NodeLoad:
        free_byte_count = 0
        with contextlib.suppress(OSError):  # The disk holds only a cache.
            free_byte_count = self._disk.get_free_byte_count()
        return NodeLoad(free_byte_count, is_stopping=self._is_stopping)

    def _get_block_keys(self) -> bytes:
        """Both sources are only ever replaced, so the result holds until then."""
        sources = self._block_cache.list_keys(), self._store.blocks
        if not all(map(operator.is_, sources, self._key_sources)):
            keys, self._key_sources = set[int]().union(*sources), sources
            self._block_keys = np.sort(np.fromiter(keys, np.uint64, len(keys))).tobytes()
        return self._block_keys

    async def _start_load(self) -> float:
        # The request can overtake the reply to this process's first heartbeat.
        await self._link.received_servers.wait()
        self._link.record_work()
        self._use_time = get_loop_time()
        return self._use_time

    async def _load_blocks(self, request: LoadBlocks) -> LoadReport:
        start_time = await self._start_load()
        self._load_start_times.append(start_time)
        try:
            job = await self._open_job(request)
            byte_count = await self._link.run_with_current_servers(lambda: job.load_blocks(request))
            return LoadReport(byte_count, get_loop_time() - start_time)
        finally:
            self._load_start_times.remove(start_time)

    async def _open_job(self, request: LoadBlocks) -> WorkerJob:
        """A job's first load lists all its blocks that are in memory, so it releases the others."""
        async with self._job_lock:
            if self._job is None or self._job.plan != request.plan:
                if request.attempt_id < self._load_id:
                    raise UnavailableError(f"load {request.attempt_id} belongs to an earlier job")
                self._job, keys = None, {block.key for block in request.blocks}
                self._attempt.cancel_tasks()
                await self._store.release_blocks(lambda key: key not in keys)
                plans = request.plan, *request.active_plans
                self._results = {plan: self._results.get(plan, {}) for plan in plans}
                self._job = WorkerJob(
                    self._context,
                    self.blobs,
                    self._store,
                    self._exchange,
                    request.plan,
                    request.problem,
                    self._results[request.plan],
                )
            self._load_id = max(self._load_id, request.attempt_id)
            return self._job

    async def _preload_blocks(self, request: PreloadBlocks) -> LoadReport:
        def require_no_waiting_job() -> None:
            start_time = min(self._load_start_times, default=math.inf)
            if get_loop_time() - start_time > MAX_PRELOAD_WAIT_SECONDS:
                raise UnavailableError("the preload was cancelled for the load of a job")

        start_time = await self._start_load()
        byte_count = await await_with_check(
            self._store.preload_rows(request.blocks),
            require_no_waiting_job,
            MAX_PRELOAD_WAIT_SECONDS / 4,
        )
        return LoadReport(byte_count, get_loop_time() - start_time)

    async def _cache_blocks(self, request: CacheBlocks) -> None:
        await self._link.received_servers.wait()
        ranges = {block.key: block.reference.location for block in request.blocks}
        store_ranges = partial(self._block_cache.store_ranges, ranges, READ_TIMEOUT)
        await self._link.run_with_current_servers(store_ranges)

    async def _run_attempt(self, request: RunAttempt) -> WorkerResult | TransferFailure:
        return await self._run_task(RunTask(request, ()))

    async def _run_task(self, request: RunTask) -> WorkerResult | TransferFailure:
        self._link.record_work()
        job, attempt, self._use_time = self._job, request.attempt, get_loop_time()
        if attempt.incarnation != self._context.incarnation or not job or job.plan != attempt.plan:
            raise UnavailableError(f"worker {self._context.node_id} has not loaded this job")
        run = self._link.run_with_current_servers
        return await self._attempt.run_task(
            attempt, lambda control: run(partial(job.run_task, request, control))
        )
