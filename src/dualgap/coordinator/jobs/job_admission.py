"""Admits, suspends and evicts the active jobs, so that those that run fit the cluster together."""

import logging
import math
from collections.abc import Callable, Collection

from dualgap.coordinator.state.term import Term
from dualgap.errors import UnavailableError
from dualgap.membership.heartbeats import NodeIdentity
from dualgap.protocol import transitions
from dualgap.protocol.records import Job
from dualgap.runtime.concurrency import Notifier
from dualgap.scheduling.admission import (
    ClusterCapacity,
    JobDemand,
    Reservation,
    count_useful_workers,
)
from dualgap.scheduling.job_slots import JobSlot
from dualgap.scheduling.throughput import SLOW_SHARE
from dualgap.training.block_table import BlockTable
from dualgap.training.manifest import Manifest, Plan
from dualgap.training.memory import (
    ROW_RETENTION_SECONDS,
    estimate_column_bytes,
    estimate_shard_bytes,
)

logger = logging.getLogger(__name__)
# Workers find a new leader within this time.
FAILOVER_SECONDS = 1.5
# A job that commits nothing loses its memory this long after one with a higher priority needs it.
EVICTION_TIMEOUT = 30.0
# At most this many jobs wait for their own reasons. The others wait behind them.
MAX_EXAMINED_COUNT = 32
# Beside one with this multiple of its rows, a job is small. It leaves room for that one's state.
LARGE_ROW_RATIO = 4


def estimate_demand(plan: Plan, manifest: Manifest, table: BlockTable) -> JobDemand:
    problem = plan.problem
    return JobDemand(
        max(1, int(table.row_counts.sum())),
        int(table.nonzero_counts.sum()),
        int(table.resident_byte_counts.sum()),
        problem.column_count,
        problem.shard_count * estimate_shard_bytes(problem),
        frozenset(group.worker_id for group in manifest.groups),
        estimate_column_bytes(problem),
    )


class JobAdmission:
    """stop_runner(job_id) must cancel the job's task, and call release_slot once that has ended."""

    def __init__(self, term: Term, stop_runner: Callable[[str], None]) -> None:
        self._term, self._slots, self._stop_runner = term, term.job_slots, stop_runner
        self._changes = Notifier()
        self._eviction_times: dict[JobSlot, float] = {}
        # The jobs that have run out of memory, with the nodes and the active jobs of that time.
        self._deferrals: dict[JobSlot, tuple[set[NodeIdentity], set[str]]] = {}
        # The largest finished job, whose state the nodes keep for its next warm start.
        self._retained: Reservation | None = None
        self._retained_end_time, self._retained_datasets = 0.0, frozenset[str]()

    async def admit_job(self, slot: JobSlot, demand: JobDemand) -> None:
        """Return once slot has a reservation."""
        slot.demand, slot.is_starting = demand, False
        self.update_slots()
        await self._wait_in_queue(slot, lambda: slot.reservation is None)

    async def wait_for_turn(self, slot: JobSlot) -> None:
        """Precedes each round. A suspended job keeps its state, unless another needs the memory."""

        def is_suspended() -> bool:
            other = self._slots.find_preempting_job(slot.priority)
            if other is not None:
                slot.wait_reason = f"higher priority: job {other.job_id} is running"
            return other is not None or slot in self._eviction_times

        if not is_suspended():
            return
        self._slots.divide_sent_bytes()
        slot.is_suspended = True
        try:
            self.update_slots()
            await self._wait_in_queue(slot, is_suspended)
        finally:
            self._slots.divide_sent_bytes()
            slot.is_suspended = False

    def release_slot(self, slot: JobSlot, has_ended: bool) -> None:
        """Let the nodes evict the job's state."""
        self._slots.divide_sent_bytes()
        if has_ended and slot.reservation:
            row_count = retained.demand.row_count if (retained := self._find_retained()) else 0
            job = transitions.find_job(self._term.writer.root, slot.job_id)
            if job and slot.reservation.demand.row_count > row_count:
                self._retained, self._retained_datasets = (
                    slot.reservation,
                    frozenset(job.options.datasets),
                )
                self._retained_end_time = self._term.membership.time + ROW_RETENTION_SECONDS
        slot.demand, slot.reservation, slot.plan = None, None, None
        slot.worker_ids, slot.server_bytes = (), {}
        self._eviction_times.pop(slot, None)
        if has_ended:
            self._deferrals.pop(slot, None)
            del self._slots.slots[slot.job_id]

    def update_slots(self, full_ids: Collection[str] = ()) -> None:
        """full_ids are the running jobs for which the nodes lack the memory."""
        ranked = sorted(self._slots.slots.values(), key=lambda slot: -slot.priority)
        for slot in ranked:
            has_shortage = slot.shortage_time < math.inf
            if has_shortage and slot.demand and self._get_capacity().can_hold(slot.demand):
                slot.shortage_time = math.inf
        if len(ranked) > 1 and full_ids:
            self._resolve_shortage(ranked, self._slots.slots[min(full_ids)])
        if any(slot.demand and not slot.reservation for slot in ranked):
            self._admit_jobs(ranked)
        for slot, time in list(self._eviction_times.items()):
            if slot.is_suspended or self._term.membership.time > time:
                self._stop_runner(slot.job_id)
        self._changes.notify_waiters()

    def find_lasting_shortage(self, slot: JobSlot) -> str | None:
        """Return why a deferred job must fail. The runner of any other enforces that limit."""
        if slot.shortage_time == math.inf or not self._is_deferred(slot):
            return None
        (workers, servers), get_timeout = self._list_nodes(), self._term.registry.get_memory_timeout
        timeout = max(get_timeout("worker", len(workers)), get_timeout("server", len(servers)))
        if self._term.membership.time <= slot.shortage_time + timeout:
            return None
        counts = f"{len(workers)} workers and {len(servers)} servers"
        return f"the present nodes ({counts}) have lacked the memory for it for {timeout:g} s"

    async def _wait_in_queue(self, slot: JobSlot, must_wait: Callable[[], bool]) -> None:
        """Keep the job's committed wait_reason current."""
        writer = self._term.writer
        while job := transitions.find_job(writer.root, slot.job_id):
            if not (is_waiting := must_wait()):
                slot.wait_reason = None
            reason = slot.wait_reason or (job.wait_reason if is_waiting else None)
            if (
                job.is_active
                and job.wait_reason != reason
                and await self._commit_reason(job, reason)
            ):
                continue
            if not is_waiting:
                return
            await self._changes.wait_for_notification(None)

    async def _commit_reason(self, job: Job, reason: str | None) -> bool:
        """Return whether that has succeeded. It only informs users, so the job can do without."""
        job_id, seconds = job.options.job_id, self._term.get_elapsed_seconds(job)
        logger.info("job_wait_changed job=%s reason=%r", job_id, reason)
        try:
            await self._term.writer.commit_change(
                lambda root: transitions.set_wait_reason(root, job_id, reason, seconds),
                is_batchable=True,
            )
        except UnavailableError as error:
            logger.warning("job_state_delayed job=%s error=%r", job_id, str(error))
            return False
        return True

    def _find_retained(self) -> Reservation | None:
        """The workers free that state after their retention time, and with its rows."""
        is_deleted = self._retained_datasets.isdisjoint(self._term.writer.root.datasets)
        if is_deleted or self._term.membership.time > self._retained_end_time:
            self._retained = None
        return self._retained

    def _list_nodes(self) -> tuple[list[NodeIdentity], list[NodeIdentity]]:
        """Return the workers and the servers."""
        membership = self._term.membership
        workers = list(membership.list_available_nodes("worker").values())
        if membership.time < FAILOVER_SECONDS:
            workers = self._term.registry.list_expected_nodes("worker")
        return workers, list(membership.list_live_nodes("server").values())

    def _get_capacity(self) -> ClusterCapacity:
        workers, servers = self._list_nodes()
        shares = self._term.worker_history.throughput.compute_shares([n.node_id for n in workers])
        slow_ids = {key for key, share in shares.items() if share < SLOW_SHARE}
        return ClusterCapacity(workers, servers, slow_ids)

    def _is_deferred(self, slot: JobSlot) -> bool:
        """A deferral ends when a node joins or a job ends."""
        if slot in self._deferrals:
            nodes, job_ids = self._deferrals[slot]
            has_same_nodes = all(map(nodes.issuperset, self._list_nodes()))
            if not (has_same_nodes and job_ids <= self._slots.slots.keys()):
                del self._deferrals[slot]
        return slot in self._deferrals

    def _resolve_shortage(self, ranked: list[JobSlot], slot: JobSlot) -> None:
        """Defer the last running job, or slot if the nodes cannot hold it even alone."""
        if slot.demand is None or self._eviction_times:
            return
        if self._get_capacity().can_hold(slot.demand):
            others = [item for item in ranked if item.reservation]
            deferred, reason = others[-1], "memory: the nodes could not hold it beside other jobs"
        else:
            others, deferred = [item for item in ranked if not self._is_deferred(item)], slot
            reason = "memory: the present nodes could not hold it"
            slot.shortage_time = min(slot.shortage_time, self._term.membership.time)
        if len(others) > 1:
            workers, servers = self._list_nodes()
            self._deferrals[deferred] = {*workers, *servers}, set(self._slots.slots)
            deferred.wait_reason = reason
            # A new runner asks the workers again that have refused blocks.
            self._eviction_times = dict.fromkeys((slot, deferred), -math.inf)

    def _admit_jobs(self, ranked: list[JobSlot]) -> None:
        """A job passes a waiting one only if that still fits once the jobs ahead of it end."""
        capacity, waiting = self._get_capacity(), list[JobSlot]()
        is_new_term = self._term.membership.time < FAILOVER_SECONDS
        for slot in ranked:
            if slot.is_starting and is_new_term:
                return  # Jobs that were running get their memory again before any other.
            if slot.reservation or slot.demand is None or self._is_deferred(slot):
                continue
            if len(waiting) >= MAX_EXAMINED_COUNT:
                slot.wait_reason = f"earlier job: over {MAX_EXAMINED_COUNT} others wait"
            elif reason := self._admit_job(capacity, ranked, slot, waiting):
                slot.wait_reason = reason
                waiting.append(slot)

    def _admit_job(
        self,
        capacity: ClusterCapacity,
        ranked: list[JobSlot],
        slot: JobSlot,
        passed: list[JobSlot],
    ) -> str | None:
        """Return why the job must wait. It starts to evict jobs of a lower priority."""
        demand = slot.demand
        assert demand is not None
        peers = [item for item in ranked if item.priority >= slot.priority and item.demand]
        running = [item.get_reservation() for item in peers if item.reservation]
        row_count = sum(item.demand.row_count for item in peers if item.demand)
        count = capacity.count_workers(demand, row_count)
        max_row_count = max(item.demand.row_count for item in ranked if item.demand)
        if max_row_count >= LARGE_ROW_RATIO * demand.row_count:
            count = min(count, count_useful_workers(demand))
        retained = self._find_retained()
        if retained and retained.demand.row_count < LARGE_ROW_RATIO * demand.row_count:
            retained = None
        lists = [running, [*running, retained] if retained and running else []]
        if isinstance(result := capacity.place_job(demand, count, *lists), str):
            return result
        for other in passed:
            assert other.demand is not None
            later = [item for item in ranked[ranked.index(other) :] if item.reservation]
            lists.append([Reservation(other.demand), *(item.get_reservation() for item in later)])
            # One placement beside all of them suffices, and each costs a step per list and worker.
            checked = lists if other is passed[-1] else [*lists[:2], lists[-1]]
            if isinstance(result := capacity.place_job(demand, count, *checked), str):
                passed.sort(key=lambda item: item is not other)  # It probably blocks the next too.
                return f"earlier job: job {other.job_id} waits for the same nodes"
        lower = [item for item in ranked if item.priority < slot.priority and item.reservation]
        for kept_count in reversed(range(1, len(lower) + 1)):
            kept = running + [item.get_reservation() for item in lower[:kept_count]]
            if not isinstance(beside := capacity.place_job(demand, count, *lists, kept), str):
                result, lower = beside, lower[kept_count:]
                break
        for other in lower:
            self._eviction_times.setdefault(other, self._term.membership.time + EVICTION_TIMEOUT)
            other.wait_reason = f"higher priority: job {slot.job_id} needs its memory"
        if lower:
            return f"memory: job {lower[0].job_id} releases it after its round"
        self._slots.divide_sent_bytes()
        slot.reservation, self._retained = result, retained
        return None
