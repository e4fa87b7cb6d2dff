"""Keeps a job's blocks loaded on the available workers. It alone evicts a worker."""

import asyncio
import logging
import math
from collections import Counter
from collections.abc import Callable, Iterable, Mapping, Sequence

from dualgap.coordinator.state.node_registry import RESTART_SECONDS
from dualgap.coordinator.state.term import TICK_SECONDS, Term
from dualgap.errors import DualgapError, MemoryFullError, MissingBlobError, NotCertifiedError
from dualgap.membership.heartbeats import NodeIdentity
from dualgap.membership.liveness import IDLE_ABSENCE_SECONDS
from dualgap.runtime.concurrency import Notifier, start_shared_task
from dualgap.scheduling.assignment import MAX_BATCH_BYTES, BlockAssignment
from dualgap.scheduling.throughput import SLOW_SHARE
from dualgap.scheduling.timing import RELOAD_FRACTION, Timing, count_quorum
from dualgap.training.block_table import BlockTable
from dualgap.training.manifest import DualGroup, GroupIndex, Manifest, Plan
from dualgap.training.memory import MAX_MEMORY_FRACTION, estimate_row_bytes
from dualgap.training.messages import LoadBlocks

logger = logging.getLogger(__name__)
# Workers find a new leader within this time.
FAILOVER_SECONDS = 1.5
# Heartbeats continue during a pass, so long rounds do not need a longer timeout than this.
MAX_ABSENCE_SECONDS = 4.0
MAX_CONSECUTIVE_ERRORS = 2
MAX_PERMANENT_ERRORS = 5
# Balancing starts once imbalance has cost as many rounds as it will, counting JOB_ROUNDS to come.
# It costs most if the receivers must read duals, which are stored in chunks of many blocks.
MOVE_ROUNDS, DUAL_MOVE_ROUNDS, JOB_ROUNDS = 2, 10, 5
# These end a load that no quorum of faster loads exposes as late.
LOAD_TIMEOUT_DEADLINES, MIN_LOAD_BYTES_PER_SECOND = 8, 1e6


class WorkerPool:
    """manifest must be kept at the job's last commit, because loads read its duals.

    The worker of each of cached_groups probably has the group's blocks. changes is notified when
    a wait may be over.
    """

    def __init__(
        self,
        term: Term,
        plan: Plan,
        manifest: Manifest,
        table: BlockTable,
        cached_groups: Sequence[DualGroup],
        timing: Timing,
    ) -> None:
        self.manifest = manifest
        self.group_index = GroupIndex(manifest.groups)
        self.table = table
        self.workers = term.membership.list_available_nodes("worker")
        self.shares: dict[str, float] = {}
        self.changes = Notifier()
        self.last_error: str | None = None
        cached_blocks = [(group.worker_id, group.block_ids) for group in cached_groups]
        recorded_blocks = term.worker_history.take_blocks(table, self.workers)
        self.scheduler = BlockAssignment(table, [*cached_blocks, *recorded_blocks])
        self._term, self._plan, self._timing = term, plan, timing
        self._byte_count = int(table.byte_counts.sum())
        self._throughput = term.worker_history.throughput
        self._previous_owners = {group.worker_id for group in cached_groups}
        self._loaders: dict[str, asyncio.Task[None]] = {}
        # The start time and the stored size of each worker's current batch.
        self._batches: dict[str, tuple[float, int]] = {}
        self._load_lock = asyncio.Lock()
        # The last time at which fewer than a quorum of the workers had finished loading.
        self._loading_time = 0.0
        self._move_end_time = 0.0
        self._late_loaders: set[str] = set()
        # The workers that have refused a load since the last commit, and the time of the refusal.
        self._full_workers: dict[str, float] = {}
        self._lent_blocks: dict[str, Sequence[int]] = {}
        self._needs_plan, self._imbalance = True, 0.0
        self._consecutive_errors = Counter[str]()
        # Errors since the last commit that no retry clears, by node. Another worker may avoid those
        # of _worker_errors. A worker with too many gets no blocks until the next commit.
        self._job_errors, self._worker_errors = Counter[str](), Counter[str]()
        self._failed_workers: dict[NodeIdentity, str] = {}

    def close(self) -> None:
        for task in self._loaders.values():
            task.cancel()
        for worker_id, block_ids in self.scheduler.owned_blocks.items():
            keys = self.table.keys[list(block_ids)]
            self._term.worker_history.record_blocks(self.workers[worker_id], keys)
        self._term.membership.absence_seconds = IDLE_ABSENCE_SECONDS

    def record_commit(self, manifest: Manifest) -> None:
        self.manifest, self.last_error = manifest, None
        self.group_index = GroupIndex(manifest.groups)
        self._job_errors.clear()
        self._worker_errors.clear()
        self._failed_workers.clear()
        self._full_workers.clear()

    def lacks_memory(self) -> bool:
        """Tell whether some blocks have no owner, and no worker has the memory for them."""
        are_all_full = bool(self.workers) and self._full_workers.keys() >= self.workers.keys()
        return are_all_full and self.scheduler.count_unowned_blocks() > 0

    def record_success(self, worker_id: str) -> None:
        del self._consecutive_errors[worker_id]

    def record_error(self, node_id: str, error: DualgapError, is_own_fault: bool = True) -> None:
        """Note a failed call. update_workers evicts the worker, or fails the job."""
        self.last_error = f"{node_id}: {error}"
        self._consecutive_errors[node_id] += is_own_fault
        if self._term.is_error_transient(error):
            return
        if node_id == self._term.context.node_id or isinstance(error, MissingBlobError):
            self._job_errors[node_id] += 1
            return
        self._worker_errors[node_id] += 1
        if self._worker_errors[node_id] >= MAX_PERMANENT_ERRORS and node_id in self.workers:
            self._failed_workers[self.workers[node_id]] = self.last_error

    def rebalance_blocks(self) -> None:
        """Apply the estimates after an attempt. Blocks may start to move."""
        self._term.worker_history.lost_rounds += self._imbalance
        self._needs_plan = True
        self.update_workers()

    def lend_blocks(self, block_ids: Mapping[str, Iterable[int]], max_seconds: float) -> None:
        """Have others load these blocks of each worker, if that takes at most max_seconds."""
        others = (
            key for key in self.shares if key not in block_ids and key not in self._full_workers
        )
        shares = {key: self.shares[key] for key in others if self.shares[key] >= SLOW_SHARE}
        owned = self.scheduler.owned_blocks
        lent = {key: set(part).intersection(owned.get(key, ())) for key, part in block_ids.items()}
        if not (shares and (ids := [block_id for part in lent.values() for block_id in part])):
            return
        byte_count = self.table.byte_counts[ids].sum() / len(shares)
        if (seconds := self._throughput.estimate_load_seconds(byte_count)) <= max_seconds:
            for key, part in lent.items():
                self._lent_blocks[key] = sorted(part.union(self._lent_blocks.get(key, ())))
            self.scheduler.spread_blocks(ids, self._prefer_busy_workers(shares))
            self._extend_move_time(seconds)
            self._start_loaders()

    async def wait_for_moves(self) -> None:
        """A load would delay the attempt. A block stays with its owner if its receiver is late."""
        timeout = self._move_end_time - self._term.membership.time
        await self.wait_until(lambda: not self.scheduler.list_loaders(), timeout)

    def return_blocks(self) -> None:
        """Give the lent blocks back, except to workers without a share."""
        while self._lent_blocks:
            # A block that was lent twice ends at its first owner.
            worker_id, block_ids = self._lent_blocks.popitem()
            if self.shares.get(worker_id):
                self.scheduler.return_blocks(worker_id, block_ids)

    async def wait_until(self, condition: Callable[[], bool], timeout: float) -> None:
        """Keep the pool up to date until condition holds, or for timeout seconds."""
        end_time = self._term.membership.time + timeout
        self.update_workers()
        while not condition() and self._term.membership.time < end_time:
            await self.changes.wait_for_notification(self._term.get_tick_seconds())
            self.update_workers()

    def update_workers(self) -> None:
        """Evict and admit workers, and start the loads that this requires."""
        self._check_errors()
        if self.lacks_memory():
            self._failed_workers.clear()  # No commit is possible without them.
        membership, timing = self._term.membership, self._timing
        reload_bytes = RELOAD_FRACTION * self._byte_count / max(1, len(self.workers))
        timing.reload_seconds = self._throughput.estimate_load_seconds(reload_bytes)
        timing.absence_seconds = membership.min_absence_seconds
        membership.absence_seconds = min(MAX_ABSENCE_SECONDS, timing.get_deadline_seconds() / 2)
        for task in self._loaders.values():
            if task.done():
                task.result()
        self._check_loads()
        available = membership.list_available_nodes("worker")
        for worker_id, identity in available.items():
            if worker_id not in self.workers and identity not in self._failed_workers:
                self.workers[worker_id], self._needs_plan = identity, True
        for worker_id, identity in list(self.workers.items()):
            if available.get(worker_id) is not identity:
                self._evict_worker(worker_id, "absent, restarted or drained")
            elif (
                self._consecutive_errors[worker_id] >= MAX_CONSECUTIVE_ERRORS
                or identity in self._failed_workers
            ):
                self._evict_worker(worker_id, f"repeated errors; last: {self.last_error}")
        if self._needs_plan and self.workers and self._is_membership_settled():
            self._needs_plan, self.shares = False, self._compute_shares()
            self._update_targets()
            self._start_loaders()

    def _check_errors(self) -> None:
        """Fail the job if no eviction can clear an error, or if the workers are full or failed."""
        if max(self._job_errors.values(), default=0) >= MAX_PERMANENT_ERRORS:
            raise NotCertifiedError(f"repeated error on {self.last_error}")
        membership = self._term.membership
        if self.lacks_memory():
            timeout = self._term.registry.get_memory_timeout("worker", len(self.workers))
            times = self._full_workers.values()
            if membership.time > max(min(times) + timeout, max(times) + RESTART_SECONDS):
                raise NotCertifiedError(f"all workers lack memory; last: {self.last_error}")
        if not self._failed_workers:
            return
        errors = [
            self._failed_workers.get(member.identity)
            for member in membership.list_members("worker")
            if member.last_heartbeat_time > membership.time - RESTART_SECONDS
            and member.identity.node_id not in membership.drained_nodes
        ]
        if 2 * errors.count(None) < len(errors):
            raise NotCertifiedError(f"repeated error on {next(filter(None, errors))}")

    def _update_targets(self) -> None:
        """Balance once that repays its cost, or if an idle worker can load within a round."""
        scheduler, history, shares = self.scheduler, self._term.worker_history, self.shares
        if scheduler.count_unowned_blocks():
            shares = {key: share for key, share in shares.items() if key not in self._full_workers}
            timely = {key: share for key, share in shares.items() if key not in self._late_loaders}
            for candidates in (timely, shares, dict.fromkeys(shares, 1.0)):
                if any(candidates.values()):
                    return scheduler.update_targets(self._prefer_busy_workers(candidates))
            return None
        slow_ids = [key for key in scheduler.owned_blocks if not shares[key]]
        self.lend_blocks({key: scheduler.owned_blocks[key] for key in slow_ids}, math.inf)
        self._imbalance = 0.0 if self._lent_blocks else scheduler.compute_imbalance(shares)
        has_idle_worker = any(shares[key] for key in shares.keys() - scheduler.owned_blocks)
        cost = DUAL_MOVE_ROUNDS if any(item.chain for item in self.manifest.groups) else MOVE_ROUNDS
        seconds = self._throughput.estimate_load_seconds(self._byte_count / len(shares))
        if JOB_ROUNDS * self._imbalance > max(0.0, cost - history.lost_rounds):
            history.lost_rounds = 0.0
            self._extend_move_time(seconds)
            scheduler.update_targets(shares)
        elif self._imbalance and has_idle_worker and seconds < self._timing.get_round_seconds():
            scheduler.update_targets(shares)

    def _prefer_busy_workers(self, shares: dict[str, float]) -> dict[str, float]:
        """With more workers than blocks, omit the idle ones from the receivers of an urgent load.

        No attempt exposes an idle worker that is cut off, so blocks could wait for several in turn.
        """
        if len(self.workers) <= len(self.table.keys):
            return shares
        busy_ids = self.scheduler.owned_blocks.keys() | self._loaders
        busy = {key: share for key, share in shares.items() if key in busy_ids}
        return busy if any(busy.values()) else shares

    def _extend_move_time(self, load_seconds: float) -> None:
        seconds = 2 * load_seconds + self._timing.get_round_seconds() / 2
        self._move_end_time = max(self._move_end_time, self._term.membership.time + seconds)

    def _compute_shares(self) -> dict[str, float]:
        """A worker's rows must fit its memory, however fast it is."""
        shares, problem = self._throughput.compute_shares(self.workers), self._plan.problem
        counts = problem.row_count, problem.nonzero_count, len(problem.dense_features)
        share_per_byte = MAX_MEMORY_FRACTION * sum(shares.values()) / estimate_row_bytes(*counts)
        return {
            key: min(share, share_per_byte * (self.workers[key].memory_byte_count or math.inf))
            for key, share in shares.items()
        }

    def _evict_worker(self, worker_id: str, reason: str) -> None:
        logger.warning("worker_evicted worker=%s reason=%r", worker_id, reason)
        self._term.membership.suspend_node(worker_id, self._timing.get_deadline_seconds())
        self._throughput.reset_speed(worker_id, 1.0)
        self.scheduler.remove_worker(worker_id)
        del self.workers[worker_id], self._consecutive_errors[worker_id]
        self.shares.pop(worker_id, None)
        self._batches.pop(worker_id, None)
        self._lent_blocks.pop(worker_id, None)
        self._late_loaders.discard(worker_id)
        self._full_workers.pop(worker_id, None)
        if task := self._loaders.pop(worker_id, None):
            task.cancel()
        self._needs_plan = True

    def _check_loads(self) -> None:
        """Give others the unowned blocks of a load that goes on long after a quorum is idle."""
        time = self._term.membership.time
        if len(self.workers) - len(self._loaders) < count_quorum(len(self.workers)):
            self._loading_time = time
        elif self._loaders:
            seconds_per_byte, timing = self._throughput.estimate_load_seconds(1), self._timing
            min_seconds = max(timing.get_stall_seconds(), timing.get_round_seconds() / 4)
            for worker_id in self.scheduler.list_loaders(of_unowned_blocks=True):
                start_time, byte_count = self._batches.get(worker_id, (time, 0))
                # A larger batch consists of blocks that the worker has cached.
                seconds = min_seconds + 2 * seconds_per_byte * min(byte_count, MAX_BATCH_BYTES)
                end_time = max(self._loading_time, start_time) + seconds
                if time > end_time and worker_id not in self._late_loaders:
                    self._late_loaders.add(worker_id)
                    self.scheduler.abandon_load(worker_id)
                    self._needs_plan = True

    def _is_membership_settled(self) -> bool:
        """Delay an assignment while workers may return, so that a few do not load all rows."""
        membership = self._term.membership
        if membership.time < FAILOVER_SECONDS and not self._previous_owners <= self.workers.keys():
            return False
        start_time = membership.time - 3 * self._timing.get_deadline_seconds()
        recent = [
            member
            for member in membership.list_members("worker")
            if member.last_heartbeat_time > start_time
            and member.identity.node_id not in membership.drained_nodes
        ]
        return 2 * sum(map(membership.is_live, recent)) >= len(recent)

    def _start_loaders(self) -> None:
        for worker_id in self.scheduler.list_loaders():
            if worker_id not in self._loaders:
                self._loaders[worker_id] = start_shared_task(self._run_loader(worker_id))

    async def _run_loader(self, worker_id: str) -> None:
        max_count = None
        while True:
            async with self._load_lock:
                await asyncio.sleep(0)  # Lets heartbeats pass between many workers' requests.
            if not (block_ids := self.scheduler.start_load(worker_id, max_count)):
                break
            try:
                await self._load_batch(self.workers[worker_id], block_ids)
            except DualgapError as error:
                del self._batches[worker_id]
                if is_full := isinstance(error, MemoryFullError):
                    max_count = len(block_ids) // 2
                self.record_error(worker_id, error, is_own_fault=not is_full)
                if max_count == 0:
                    self._full_workers[worker_id] = self._term.membership.time
                    self.scheduler.cancel_loads(worker_id)
                    self._needs_plan |= self.scheduler.count_unowned_blocks() > 0
                    break
                await asyncio.sleep(TICK_SECONDS)
                # The blocks may have other targets by now, or have left the job.
                self.scheduler.abandon_load(worker_id)
                continue
            was_waiting = self.scheduler.count_unowned_blocks() > 0
            self.scheduler.confirm_load(worker_id, block_ids)
            self._needs_plan |= was_waiting
            if was_waiting and not self.scheduler.count_unowned_blocks():
                logger.info("blocks_loaded workers=%d", len(self.workers))
                self.changes.notify_waiters()
        del self._loaders[worker_id]
        if not self._loaders:
            self.changes.notify_waiters()

    async def _load_batch(self, worker: NodeIdentity, block_ids: list[int]) -> None:
        request = LoadBlocks(
            self._term.create_id(),
            self.manifest.plan,
            self._plan.problem,
            self.table.get_encoded_blocks(block_ids),
            self.group_index.select_groups(block_ids),
            self.scheduler.list_owned_blocks(worker.node_id),
            tuple(feedback.plan for feedback in self._term.job_feedback.values()),
        )
        byte_count = int(self.table.byte_counts[block_ids].sum())
        timeout = LOAD_TIMEOUT_DEADLINES * self._timing.get_deadline_seconds()
        timeout += byte_count / MIN_LOAD_BYTES_PER_SECOND
        self._batches[worker.node_id] = self._term.membership.time, byte_count
        report = await self._term.context.network.call(worker.address, request, timeout)
        del self._batches[worker.node_id]
        self._late_loaders.discard(worker.node_id)
        self.record_success(worker.node_id)
        self._throughput.record_load(worker.node_id, report.byte_count, report.seconds)
