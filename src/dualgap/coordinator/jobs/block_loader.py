"""Sends each worker the blocks of which it is the target, in batches, also during an attempt."""

import asyncio
from collections.abc import Callable

from dualgap.coordinator.state.term import TICK_SECONDS, Term
from dualgap.errors import DualgapError, MemoryFullError
from dualgap.membership.heartbeats import NodeIdentity
from dualgap.runtime.concurrency import start_shared_task, yield_to_requests
from dualgap.scheduling.assignment import MAX_BATCH_BYTES, BlockAssignment
from dualgap.scheduling.timing import Timing, count_quorum
from dualgap.training.block_table import BlockTable
from dualgap.training.messages import LoadBlocks

# These end a load that no quorum of faster loads exposes as late.
LOAD_TIMEOUT_DEADLINES, MIN_LOAD_BYTES_PER_SECOND = 8, 1e6
# A batch that is overdue gets at most this long after a quorum has become idle.
MAX_IDLE_SECONDS = 2.0


class BlockLoader:
    """on_batch receives the worker id and the error, if any, once the scheduler has the result.

    full_workers has the time at which each worker refused even one block. late_ids are the workers
    whose unowned blocks others may take. has_idle_quorum means that few workers are still loading.
    """

    def __init__(
        self,
        term: Term,
        table: BlockTable,
        scheduler: BlockAssignment,
        timing: Timing,
        create_request: Callable[[str, list[int]], LoadBlocks],
        on_batch: Callable[[str, DualgapError | None], None],
    ) -> None:
        self.tasks: dict[str, asyncio.Task[None]] = {}
        self.full_workers: dict[str, float] = {}
        self.late_ids: set[str] = set()
        self.has_idle_quorum = False
        self._term, self._table, self._scheduler, self._timing = term, table, scheduler, timing
        self._create_request, self._on_batch = create_request, on_batch
        self._throughput = term.worker_history.throughput
        # The start time and the stored size of each worker's current batch.
        self._batches: dict[str, tuple[float, int]] = {}
        self._lock = asyncio.Lock()
        # The last time at which fewer than a quorum of the workers had finished loading.
        self._loading_time = 0.0

    def start_loads(self, workers: dict[str, NodeIdentity]) -> None:
        for worker_id in self._scheduler.list_loaders():
            if worker_id not in self.tasks:
                self.tasks[worker_id] = start_shared_task(self._run_loads(workers[worker_id]))

    def remove_worker(self, worker_id: str) -> None:
        self._batches.pop(worker_id, None)
        self.late_ids.discard(worker_id)
        self.full_workers.pop(worker_id, None)
        if task := self.tasks.pop(worker_id, None):
            task.cancel()

    def abandon_late_loads(self, worker_count: int) -> bool:
        """Tell whether a load of unowned blocks has gone on long after a quorum became idle."""
        for task in self.tasks.values():
            if task.done():
                task.result()
        time, late_count = self._term.membership.time, len(self.late_ids)
        self.has_idle_quorum = worker_count - len(self.tasks) >= count_quorum(worker_count)
        if not self.has_idle_quorum:
            self._loading_time = time
        elif self.tasks:
            seconds_per_byte, timing = self._throughput.estimate_load_seconds(1), self._timing
            min_seconds = max(timing.get_stall_seconds(), timing.get_round_seconds() / 4)
            idle_time = self._loading_time + min(min_seconds, MAX_IDLE_SECONDS)
            for worker_id in self._scheduler.list_loaders(of_unowned_blocks=True):
                start_time, byte_count = self._batches.get(worker_id, (time, 0))
                # A larger batch consists of blocks that the worker has retained.
                seconds = min_seconds + 2 * seconds_per_byte * min(byte_count, MAX_BATCH_BYTES)
                if time > max(idle_time, start_time + seconds):
                    self.late_ids.add(worker_id)
                    self._scheduler.abandon_load(worker_id)
        return len(self.late_ids) > late_count

    async def _run_loads(self, worker: NodeIdentity) -> None:
        scheduler, worker_id, max_count = self._scheduler, worker.node_id, None
        while max_count != 0:
            async with self._lock:
                await yield_to_requests()  # Reads and heartbeats pass between the workers.
            if not (block_ids := scheduler.start_load(worker_id, max_count)):
                break
            try:
                await self._load_batch(worker, block_ids)
            except DualgapError as error:
                del self._batches[worker_id]
                if isinstance(error, MemoryFullError):
                    max_count = len(block_ids) // 2
                if max_count == 0:
                    self.full_workers[worker_id] = self._term.membership.time
                    scheduler.cancel_loads(worker_id)
                self._on_batch(worker_id, error)
                await asyncio.sleep(TICK_SECONDS)
                # The blocks may have other targets by now, or have left the job.
                scheduler.abandon_load(worker_id)
            else:
                scheduler.confirm_load(worker_id, block_ids)
                self._on_batch(worker_id, None)
        del self.tasks[worker_id]

    async def _load_batch(self, worker: NodeIdentity, block_ids: list[int]) -> None:
        request = self._create_request(worker.node_id, block_ids)
        byte_count = int(self._table.byte_counts[block_ids].sum())
        timeout = LOAD_TIMEOUT_DEADLINES * self._timing.get_deadline_seconds()
        timeout += byte_count / MIN_LOAD_BYTES_PER_SECOND
        self._batches[worker.node_id] = self._term.membership.time, byte_count
        report = await self._term.context.network.call(worker.address, request, timeout)
        del self._batches[worker.node_id]
        self.late_ids.discard(worker.node_id)
        self._throughput.record_load(worker.node_id, report.byte_count, report.seconds)
