"""Keeps a job's blocks loaded on the available workers."""

import asyncio
import contextlib
import logging
import math
import statistics
from collections.abc import Coroutine, Mapping, Sequence
from dataclasses import dataclass, field

from dualgap.concurrency import Notifier, Steps, run_in_slices, start_shared_task
from dualgap.coordinator.term import TICK_SECONDS, Term
from dualgap.errors import DualgapError, NotCertifiedError
from dualgap.protocol.block_table import BlockTable
from dualgap.protocol.heartbeats import AttemptId, NodeIdentity
from dualgap.protocol.manifest import DualGroup, GroupIndex, Manifest, Plan
from dualgap.protocol.membership import Member
from dualgap.protocol.messages import LoadBlocks, ProbeServer
from dualgap.protocol.pacing import Pacing, compute_load_timeout_factor
from dualgap.protocol.scheduler import BlockScheduler, Loads

logger = logging.getLogger(__name__)
# The fixed work of a row's coordinate step, in units of the work for one nonzero.
ROW_COST = 10
# Workers find a new leader within this time.
FAILOVER_SECONDS = 1.5
MAX_ERRORS_PER_WORKER = 5
# If this share of the workers has joined after the assignment, they receive blocks at once.
MAX_NEW_WORKER_SHARE = 0.1
# The share of a deadline that a worker has to answer a probe: about that of a missed heartbeat.
PROBE_DEADLINES = 0.4
# If more loads lag, the servers are probably the limit, and they accelerate as the others end.
MAX_PREDICTED_LOAD_SHARE = 0.15


@dataclass
class CallBatch:
    """Calls that started together. One is late if it takes far longer than most of them.

    With predicts_loads, a load is late as soon as its progress shows that it will be.
    """

    start_time: float
    size: int
    eviction_reason: str
    finished_count: int = 0
    expiry_time: float = math.inf
    predicts_loads: bool = False
    saved_seconds: list[float] = field(default_factory=list)

    def record_reply(self) -> bool:
        """Return whether this reply completes two thirds of the batch."""
        self.finished_count += 1
        return self.finished_count == math.ceil(2 * self.size / 3)

    def set_expiry(self, time: float, min_seconds: float, factor: float = 4) -> None:
        seconds = max(min_seconds, factor * (time - self.start_time))
        self.expiry_time = min(self.expiry_time, self.start_time + seconds)

    def is_late(self, time: float, member: Member) -> bool:
        if self.predicts_loads:
            seconds = (member.last_heartbeat_time - self.start_time) / member.load.load_progress
            time = max(time, self.start_time + seconds)
        return time > self.expiry_time


class WorkerPool:
    """manifest must be kept at the job's last commit, because loads read its duals.

    The worker of each of cached_groups probably has the group's blocks in its cache.
    """

    def __init__(
        self,
        term: Term,
        plan: Plan,
        manifest: Manifest,
        table: BlockTable,
        cached_groups: Sequence[DualGroup],
        pacing: Pacing,
    ) -> None:
        self.manifest = manifest
        self.group_index = GroupIndex(manifest.groups)
        self.workers: dict[str, NodeIdentity] = {}
        self.changes = Notifier()
        self.last_error: str | None = None
        costs = table.nonzero_counts + ROW_COST * table.row_counts
        cached_blocks = ((group.worker_id, group.block_ids) for group in cached_groups)
        self.scheduler = BlockScheduler(costs, cached_blocks, pacing.speeds)
        self._term = term
        self._plan = plan
        self._table = table
        self._pacing = pacing
        self._calls: dict[asyncio.Task[None], tuple[str, CallBatch | None]] = {}
        self._missing_owners = {group.worker_id for group in cached_groups}
        self._expected_worker_count = len(self._missing_owners)
        self._planner: asyncio.Task[None] | None = None
        self._unsent_loads: Loads = {}
        # Workers are still finding a leader that resumes a job.
        self._is_resuming = plan.job_id in term.inherited_job_ids
        self._last_join_time = term.membership.time if self._is_resuming else -math.inf
        self._imbalance: float | None = None  # None until it is computed again.
        self._error_counts: dict[str, int] = {}
        self._admit_workers(term.membership.list_available_nodes("worker"))
        self.scheduler.postpone_uncached_workers()

    def close(self) -> None:
        if self._planner is not None:
            self._planner.cancel()
        for task in self._calls:
            task.cancel()

    def record_commit(self, manifest: Manifest, changed_ids: Sequence[str]) -> None:
        """changed_ids are the workers whose speed changed in the committed round."""
        self.manifest, self.last_error = manifest, None
        self.group_index = GroupIndex(manifest.groups)
        self._error_counts.clear()
        if changed_ids:
            self._imbalance = None
        for worker_id in self._pacing.select_stragglers(changed_ids, len(self.workers)):
            self.evict_worker(worker_id, f"relative speed {self._pacing.speeds[worker_id]:.2f}")
        if self._planner or self.scheduler.count_unowned_blocks() or self.scheduler.has_loads():
            return
        if self._imbalance is None:
            self._imbalance = self.scheduler.compute_imbalance()
        has_grown = self.scheduler.count_new_workers() >= MAX_NEW_WORKER_SHARE * len(self.workers)
        if self._pacing.record_imbalance(self._imbalance) or (self._imbalance and has_grown):
            self._imbalance = 0.0
            self._expected_worker_count = len(self.workers)
            self._start_planner(self.scheduler.plan_rebalance(), is_urgent=False)

    def record_error(self, node_id: str, error: DualgapError) -> None:
        """Note a failed call. Errors that a retry does not clear eventually fail the job."""
        self.last_error = f"{node_id}: {error}"
        if not self._term.is_error_transient(error):
            self._error_counts[node_id] = self._error_counts.get(node_id, 0) + 1

    def evict_worker(self, worker_id: str, reason: str) -> None:
        if worker_id not in self.workers:
            return
        logger.warning("worker_evicted worker=%s reason=%r", worker_id, reason)
        self._term.membership.suspend_node(worker_id, self._pacing.get_deadline_seconds())
        self.scheduler.remove_worker(worker_id)
        del self.workers[worker_id]
        self._unsent_loads.pop(worker_id, None)
        for task, (called_id, _) in list(self._calls.items()):
            if called_id == worker_id:
                task.cancel()
                del self._calls[task]
        self.changes.notify_waiters()

    def update_workers(self) -> None:
        """Apply changes of membership, and start the loads that they require."""
        membership, scheduler = self._term.membership, self.scheduler
        if max(self._error_counts.values(), default=0) >= MAX_ERRORS_PER_WORKER:
            raise NotCertifiedError(f"repeated error on {self.last_error}")
        self._pacing.heartbeat_seconds = membership.get_heartbeat_seconds()
        membership.absence_seconds = self._pacing.get_absence_seconds()
        available = membership.list_available_nodes("worker")
        for worker_id, identity in list(self.workers.items()):
            if available.get(worker_id) is not identity:
                self.evict_worker(worker_id, "absent, restarted or drained")
        for worker_id, batch in list(self._calls.values()):
            if batch is not None and batch.is_late(membership.time, membership.members[worker_id]):
                self.evict_worker(worker_id, batch.eviction_reason)
                available.pop(worker_id, None)
        if len(available) > len(self.workers):
            self._last_join_time = membership.time
            self._admit_workers(available)
        if self._planner is not None and self._planner.done():
            self._planner.result()
        can_plan = self.workers and not self._planner and scheduler.has_unplanned_blocks()
        if can_plan and self._is_membership_settled():
            self._expected_worker_count, self._is_resuming = len(self.workers), False
            self._start_planner(scheduler.plan_unowned_blocks(), is_urgent=True)

    def probe_workers(self, server_address: str, deadline_seconds: float) -> None:
        """Evict, in the background, every worker that cannot reach a server which most can.

        Such a worker would otherwise be found only after it has been given the blocks of another,
        and each of them in turn would delay those blocks by half a deadline.
        """
        batch = CallBatch(self._term.membership.time, len(self.workers), "cannot reach the servers")
        request = ProbeServer(server_address, deadline_seconds)
        for worker_id, worker in self.workers.items():
            self._start_call(worker_id, batch, self._run_probe(worker, request, batch))

    def create_load_request(self, load_id: AttemptId, block_ids: list[int]) -> LoadBlocks:
        blocks = self._table.get_encoded_blocks(block_ids)
        groups = self.group_index.select_groups(block_ids)
        return LoadBlocks(load_id, self.manifest.plan, self._plan.problem, blocks, groups)

    async def wait_for_owners(self, max_wait_seconds: float) -> None:
        """Return when all blocks are loaded, or after max_wait_seconds when most are."""
        end_time = self._term.membership.time + max_wait_seconds
        while True:
            if self._is_resuming:  # The wait is for the loads, which have not started yet.
                end_time = self._term.membership.time + max_wait_seconds
            self.update_workers()
            unowned_count = self.scheduler.count_unowned_blocks()
            has_waited = self._term.membership.time >= end_time
            if unowned_count == 0 or (has_waited and 2 * unowned_count < len(self._table)):
                return
            await self.changes.wait_for_notification(self._term.get_tick_seconds())

    def _admit_workers(self, available: Mapping[str, NodeIdentity]) -> None:
        for worker_id, identity in available.items():
            if worker_id not in self.workers:
                self.workers[worker_id] = identity
                self.scheduler.add_worker(worker_id)
                self._missing_owners.discard(worker_id)
                self._imbalance = None

    def _is_membership_settled(self) -> bool:
        """Delay an assignment while workers are returning, so the first do not get all rows."""
        membership, worker_count = self._term.membership, len(self.workers)
        awaits_owners = self._is_resuming and self._missing_owners
        if worker_count >= self._expected_worker_count > 0 and not awaits_owners:
            return True
        if self._expected_worker_count and membership.time < FAILOVER_SECONDS:
            return False
        if membership.time - self._last_join_time < 2 * self._pacing.heartbeat_seconds:
            return 3 * worker_count >= 2 * self._expected_worker_count > 0 and self._has_owners()
        if 2 * worker_count >= self._expected_worker_count:
            return True
        workers = membership.list_members("worker")
        absence_times = [
            item.last_heartbeat_time for item in workers if not membership.is_live(item)
        ]
        absent_seconds = membership.time - max(absence_times, default=0.0)
        return absent_seconds > 3 * self._pacing.get_deadline_seconds()

    def _has_owners(self) -> bool:
        return self.scheduler.count_unowned_blocks() < len(self._table)

    def _start_planner(self, plan: Steps[Loads], is_urgent: bool) -> None:
        """Compute plan and start its loads in the background. Urgent loads evict slow workers."""

        def start_loads() -> Steps[None]:
            self._unsent_loads = loads = yield from plan
            load_id = self._term.create_id()
            batch = None
            if is_urgent:
                time = self._term.membership.time
                batch = CallBatch(time, len(loads), "loaded its blocks too slowly")
            while loads:
                block_ids = loads.pop(worker_id := next(iter(loads)))
                request = self.create_load_request(load_id, block_ids)
                load = self._run_load(self.workers[worker_id], request, block_ids, batch)
                self._start_call(worker_id, batch, load)
                yield len(block_ids)
            self._planner = None  # After an exception it stays, so that update_workers raises it.

        self._planner = start_shared_task(run_in_slices(start_loads()))

    def _start_call(
        self, worker_id: str, batch: CallBatch | None, call: Coroutine[None, None, None]
    ) -> None:
        task = asyncio.create_task(call)
        self._calls[task] = (worker_id, batch)
        task.add_done_callback(lambda task: self._calls.pop(task, None))

    async def _run_probe(
        self, worker: NodeIdentity, request: ProbeServer, batch: CallBatch
    ) -> None:
        with contextlib.suppress(DualgapError):
            await self._term.context.network.call(worker.address, request, request.timeout)
            if batch.record_reply():
                batch.set_expiry(self._term.membership.time, PROBE_DEADLINES * request.timeout)

    async def _run_load(
        self,
        worker: NodeIdentity,
        request: LoadBlocks,
        block_ids: list[int],
        batch: CallBatch | None,
    ) -> None:
        pacing, worker_id = self._pacing, worker.node_id
        byte_count = int(self._table.byte_counts[block_ids].sum())
        try:
            timeout = pacing.get_load_timeout(byte_count, len(request.blocks))
            saved_seconds = await self._term.context.network.call(worker.address, request, timeout)
        except DualgapError as error:
            self.record_error(worker_id, error)
            await asyncio.sleep(TICK_SECONDS)  # Limits the retry rate if every worker fails.
            self.evict_worker(worker_id, str(error))
            return
        is_first_load = not self.scheduler.owned_blocks[worker_id]
        self.scheduler.confirm_load(worker_id, block_ids)
        if batch is None:
            return
        # Timeouts must allow for a worker that has none of its rows in memory.
        batch.saved_seconds.append(saved_seconds)
        time = self._term.membership.time + statistics.median(batch.saved_seconds)
        seconds, min_seconds = time - batch.start_time, pacing.get_deadline_seconds() / 2
        if batch.record_reply():
            if is_first_load:
                pacing.load_seconds = max(pacing.load_seconds, seconds)
            batch.set_expiry(time, min_seconds)
        elif is_first_load and batch.expiry_time < math.inf:
            pending_share = 1 - batch.finished_count / batch.size
            batch.set_expiry(time, min_seconds, compute_load_timeout_factor(pending_share))
            batch.predicts_loads = pending_share <= MAX_PREDICTED_LOAD_SHARE
        if self.scheduler.count_unowned_blocks() == 0:
            logger.info("blocks_loaded workers=%d seconds=%.2f", len(self.workers), seconds)
            self.changes.notify_waiters()
