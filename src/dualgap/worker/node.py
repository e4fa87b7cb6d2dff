"""The worker: holds one job's blocks and runs the leader's newest attempt on them."""

import asyncio
import math

from dualgap.concurrency import gather_results, get_loop_time, start_shared_task
from dualgap.errors import UnavailableError
from dualgap.node.context import NodeContext
from dualgap.node.leader_link import LeaderLink
from dualgap.node.retries import retry_unavailable
from dualgap.protocol.heartbeats import AttemptId, NodeLoad
from dualgap.protocol.messages import (
    LoadBlocks,
    LoadReport,
    PreloadBlocks,
    Ready,
    ResendUpdate,
    ReviseAttempt,
    RunAttempt,
    TransferFailure,
)
from dualgap.storage.block_cache import BlockCache
from dualgap.storage.digests import Digest
from dualgap.storage.disk import Disk
from dualgap.worker.attempt_control import AttemptControl
from dualgap.worker.block_set import READ_TIMEOUT, BlockSet, RetainedMatrix
from dualgap.worker.job import WorkerJob
from dualgap.worker.operations import add_operation_handlers

# An idle worker keeps its rows in memory for this long, which covers retraining every few hours.
MATRIX_RETENTION_SECONDS = 12 * 3600.0


class Worker:
    """Without caches_blocks, it holds no rows on disk, and none in memory while it is idle."""

    def __init__(self, context: NodeContext, cache_disk: Disk, caches_blocks: bool = True) -> None:
        self._context = context
        self._disk = cache_disk
        self._link = LeaderLink(context, "worker", self._get_load)
        self.blobs = self._link.blobs
        self._block_cache = BlockCache(cache_disk, self.blobs, caches_blocks)
        self._job: WorkerJob | None = None
        self._retained: RetainedMatrix | None = None
        self._retention_seconds = MATRIX_RETENTION_SECONDS if caches_blocks else 0.0
        self._release_time = 0.0
        self._load_id: AttemptId = (0, 0)
        self._attempt_id: AttemptId = (0, 0)
        self._attempt: asyncio.Task[Ready | TransferFailure] | None = None
        self._control: AttemptControl | None = None
        context.router.add_handler(LoadBlocks, self._load_blocks)
        context.router.add_handler(PreloadBlocks, self._preload_blocks)
        context.router.add_handler(RunAttempt, self._run_attempt)
        context.router.add_handler(ReviseAttempt, self._revise_attempt)
        context.router.add_handler(ResendUpdate, self._resend_update)
        add_operation_handlers(context, self.blobs, self._block_cache)

    async def run(self) -> None:
        expiry = self._block_cache.run_expiry(self._release_segments)
        await gather_results(
            [self._link.run(), self._release_idle_jobs(), self._register_files(), expiry]
        )

    def _release_segments(self, deleted_segments: set[Digest]) -> None:
        if self._retained and deleted_segments & self._retained.segments:
            self._retained = None

    async def _register_files(self) -> None:
        """Make every leader list this worker while it is absent, so that no import omits it."""
        if self._context.import_directory is not None:
            await retry_unavailable(self._link.register_node, math.inf)

    async def _release_idle_jobs(self) -> None:
        while True:
            await self._link.wait_until_idle()
            self._release_job()
            if get_loop_time() - self._release_time >= self._retention_seconds:
                self._retained = None

    def _release_job(self) -> None:
        """Retain the job's matrix, unless an attempt may still use it."""
        job, self._job = self._job, None
        if job is not None and not self._is_attempt_running():
            self._retained, self._release_time = job.blocks.release_matrix(), get_loop_time()

    def _is_attempt_running(self) -> bool:
        """The newest attempt of a job ends last, because it waits for the job's lock."""
        return self._attempt is not None and not self._attempt.done()

    def _get_load(self) -> NodeLoad:
        return NodeLoad(self._disk.get_free_byte_count())

    async def _load_blocks(self, request: LoadBlocks) -> LoadReport:
        # The request can overtake the reply to this process's first heartbeat.
        await self._link.received_servers.wait()
        self._link.record_work()
        if self._job is None or self._job.plan != request.plan:
            if request.attempt_id < self._load_id:
                raise UnavailableError(f"load {request.attempt_id} belongs to an earlier job")
            self._release_job()
            blocks = BlockSet(request.problem, self.blobs, self._block_cache, self._retained)
            self._retained = None
            self._job = WorkerJob(self._context, self.blobs, request.plan, blocks)
        self._load_id = max(self._load_id, request.attempt_id)
        return await self._job.blocks.load_blocks(request)

    async def _preload_blocks(self, request: PreloadBlocks) -> LoadReport:
        """Only the disk cache can hold rows without a problem, so this measures no load."""
        await self._link.received_servers.wait()
        locations = [block.reference.location for block in request.blocks]
        await self._block_cache.get_ranges(locations, READ_TIMEOUT)
        return LoadReport(0, 0.0)

    async def _revise_attempt(self, request: ReviseAttempt) -> None:
        if self._control is not None:
            self._control.revise_attempt(request)

    async def _resend_update(self, request: ResendUpdate) -> None:
        if self._job is None:
            raise UnavailableError(f"worker {self._context.node_id} has not loaded this job")
        await self._job.resend_update(request)

    async def _run_attempt(self, request: RunAttempt) -> Ready | TransferFailure:
        """Run each attempt at most once, so that all its staged slices belong to one update."""
        self._link.record_work()
        job = self._job
        if request.incarnation != self._context.incarnation or not job or job.plan != request.plan:
            raise UnavailableError(f"worker {self._context.node_id} has not loaded this job")
        if request.attempt_id > self._attempt_id:
            if self._attempt is not None and self._control is not None:
                self._attempt.cancel()
                self._control.is_superseded = True
            self._attempt_id = request.attempt_id
            self._control = AttemptControl(request, self._context.get_monotonic_time)
            self._attempt = start_shared_task(job.run_attempt(self._control))
        if request.attempt_id == self._attempt_id and (attempt := self._attempt) is not None:
            await asyncio.wait([attempt])
            if not attempt.cancelled():
                return attempt.result()
        raise UnavailableError(f"attempt {request.attempt_id} was superseded by {self._attempt_id}")
