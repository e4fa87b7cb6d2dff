"""Decides which workers take part in a job, and their shares. It alone evicts a worker."""

import logging
import math
from collections import Counter
from collections.abc import Callable, Collection, Sequence

from dualgap.coordinator.jobs.block_loader import BlockLoader
from dualgap.coordinator.jobs.job_admission import FAILOVER_SECONDS
from dualgap.coordinator.state.node_registry import RESTART_SECONDS
from dualgap.coordinator.state.term import Term
from dualgap.errors import (
    CallTimeoutError,
    DiskFullError,
    DualgapError,
    MemoryFullError,
    MissingBlobError,
    NotCertifiedError,
)
from dualgap.membership.heartbeats import NodeIdentity
from dualgap.membership.liveness import Member
from dualgap.runtime.concurrency import Notifier, yield_to_requests
from dualgap.runtime.tasks import TaskSet
from dualgap.scheduling.assignment import BALANCE_TOLERANCE, ROW_COST, BlockAssignment
from dualgap.scheduling.deadlines import AttemptTimes
from dualgap.scheduling.history import find_block_ids
from dualgap.scheduling.job_slots import JobSlot
from dualgap.scheduling.progress import split_stages
from dualgap.scheduling.throughput import LONG_PASS_SECONDS, MIN_SHARE, SLOW_SHARE, AttemptTime
from dualgap.scheduling.timing import (
    RELOAD_FRACTION,
    ROUNDS_PER_DEADLINE,
    SECONDS_PER_COST,
    Timing,
    count_quorum,
)
from dualgap.training.attempt import Attempt
from dualgap.training.block_table import BlockTable
from dualgap.training.manifest import DualGroup, GroupIndex, Manifest, Plan
from dualgap.training.memory import MAX_MEMORY_FRACTION, compute_row_capacity
from dualgap.training.messages import LoadBlocks, MoveBlocks

logger = logging.getLogger(__name__)
# Heartbeats continue during a pass, so a node is absent after this time, however long a round is.
MAX_ABSENCE_SECONDS = 4.0
MAX_CONSECUTIVE_ERRORS = 2
MAX_PERMANENT_ERRORS = 5
# The delay that is assumed for a worker that sends heartbeats, but misses an attempt.
MISSED_ROUNDS = 2
# The first pass over added rows takes about twice as long, so a share grows in steps.
MAX_SHARE_INCREASE = 0.45
WORKERS_PER_SLICE = 32


class WorkerPool:
    """manifest must be kept at the job's last commit, because loads read its duals.

    The worker of each of cached_groups probably has the group's blocks. changes is notified when
    a wait may be over. has_backup_pass means that backup tasks run the blocks of a lost owner.
    """

    def __init__(
        self,
        term: Term,
        slot: JobSlot,
        plan: Plan,
        manifest: Manifest,
        table: BlockTable,
        cached_groups: Sequence[DualGroup],
        timing: Timing,
        model: str,
    ) -> None:
        self.manifest = manifest
        self.group_index = GroupIndex(manifest.groups)
        self.table = table
        self.workers: dict[str, NodeIdentity] = {}
        self.shares: dict[str, float] = {}
        self.changes = Notifier()
        self.last_error: str | None = None
        self.is_reloading = False  # Blocks have lacked an owner since the last commit.
        self.slot, self._preferred_ids = slot, slot.get_reservation().worker_ids
        slot.worker_ids = self.workers.keys()
        self._recorded_blocks = term.worker_history.find_blocks(table, self._preferred_ids)
        last_owners = [(group.worker_id, group.block_ids) for group in cached_groups]
        recorded = ((worker.node_id, ids) for worker, ids in self._recorded_blocks.items())
        self.scheduler = BlockAssignment(table, [*last_owners, *recorded])
        self._term, self._plan, self._timing, self._model = term, plan, timing, model
        self._loader = BlockLoader(
            term, table, self.scheduler, timing, self._create_load, self._record_batch
        )
        self._cost = float(table.nonzero_counts.sum() + ROW_COST * table.row_counts.sum())
        self._byte_count = int(table.byte_counts.sum())
        self._throughput = term.worker_history.throughput
        self._previous_owners = {group.worker_id for group in cached_groups}
        self._previous_owners.intersection_update(self._preferred_ids or self._previous_owners)
        self._tasks = TaskSet()
        self._needs_plan, self._has_unowned_blocks = True, True
        # The time until which attempts wait for the blocks of each worker whose share has fallen.
        self._handover_times: dict[str, float] = {}
        # The time until which each absent worker keeps its blocks.
        self._silence_end_times: dict[str, float] = {}
        self._attempt_time, self._attempt_fractions = 0.0, dict[str, float]()
        # The start time of the first attempt that each worker has missed since its last report.
        self._missed_times: dict[str, float] = {}
        # The time of the heartbeat after which each silent worker was last probed.
        self._probed_times: dict[str, float] = {}
        self._closed_id, self._closed_time = (0, 0), 0.0
        # The workers that have reported in this attempt, and the time that the last quorum took.
        self._reported_ids: set[str] = set()
        self._quorum_seconds = 0.0
        # Loads would fetch the same rows as those tasks, and duals that they are about to replace.
        self.has_backup_pass, self._deferral_end_time = False, 0.0
        self._consecutive_errors = Counter[str]()
        self._last_errors: dict[str, str] = {}
        self._evicted_ids: set[str] = set()
        self._joining_ids: set[str] = set()  # Idle workers that are loading their shares.
        # Errors since the last commit that no retry clears, by node. Another worker may avoid those
        # of _worker_errors. A worker with too many gets no blocks until the next commit.
        self._job_errors, self._worker_errors = Counter[str](), Counter[str]()
        self._failed_workers: dict[NodeIdentity, str] = {}
        # Whether a full server has refused a write since start_round, and the time of that call,
        # advanced by each wait for owners.
        self.has_refused_write, self._round_start_time = False, 0.0
        self._admit_workers(WORKERS_PER_SLICE)

    async def admit_other_workers(self) -> None:
        """Follows the constructor. Finding the blocks of hundreds of workers takes 0.1 s."""
        while self._admit_workers(WORKERS_PER_SLICE):
            await yield_to_requests()

    def close(self) -> None:
        """No suspension outlasts a job, so every live worker takes part in the next one."""
        membership, history = self._term.membership, self._term.worker_history
        self._tasks.cancel_tasks()
        for worker_id in self.workers:
            self._loader.remove_worker(worker_id)
        owned = {key: list(ids) for key, ids in self.scheduler.owned_blocks.items()}
        for worker_id in sorted(self._joining_ids):  # Later jobs may be as short as this one.
            owned[worker_id] = self.scheduler.list_target_blocks(worker_id).tolist()
        if self._throughput.adopt_recent_speeds() and owned:
            owned = self._plan_moves(owned)
        history.record_placement(self.table, {self.workers[key]: owned[key] for key in owned})
        spare_ids = self.scheduler.plan_spare_copies(self.workers, self._term.create_id()[1])
        history.queue_spare_copies(self.table, spare_ids)
        self._term.job_slots.set_absence_seconds(self.slot, 0.0)
        members = membership.list_members("worker")
        membership.end_suspensions(
            item for item in members if item.identity.node_id in self._evicted_ids
        )

    def record_commit(self, manifest: Manifest) -> None:
        self.manifest, self.last_error, self.is_reloading = manifest, None, False
        self.group_index = GroupIndex(manifest.groups)
        self._job_errors.clear()
        self._worker_errors.clear()
        self._failed_workers.clear()
        self._loader.full_workers.clear()

    def needs_worker(self, worker_id: str) -> bool:
        """Tell whether a stopping worker has yet to hand over its blocks, and can do so."""
        return worker_id in self.workers and any(self.shares.values())

    def lacks_memory(self) -> bool:
        """Tell whether some blocks have no owner, and no worker has the memory for them."""
        are_all_full = self.workers and self._loader.full_workers.keys() >= self.workers.keys()
        return bool(are_all_full) and self.scheduler.count_unowned_blocks() > 0

    def start_round(self) -> None:
        self.has_refused_write, self._round_start_time = False, self._term.membership.time

    def get_active_seconds(self) -> float:
        """Return the time since start_round, without that in wait_for_owners."""
        return self._term.membership.time - self._round_start_time

    def record_success(self, worker_id: str) -> None:
        del self._consecutive_errors[worker_id]
        self._missed_times.pop(worker_id, None)
        if not self._has_quorum():
            self._reported_ids.add(worker_id)
            if self._has_quorum():
                self._quorum_seconds = self._term.membership.time - self._attempt_time

    def record_error(self, node_id: str, error: DualgapError, is_own_fault: bool = True) -> None:
        """Note a failed call. update_workers evicts the worker, or fails the job."""
        self.last_error = f"{node_id}: {error}"
        self.slot.record_error(self._term.membership.time)
        self._consecutive_errors[node_id] += is_own_fault
        self._last_errors[node_id] = str(error)
        self.has_refused_write |= isinstance(error, DiskFullError)
        if node_id in self.workers and not isinstance(error, CallTimeoutError):
            self._tasks.start_background_task(self._probe_worker(node_id))
        if self._term.is_error_transient(error):
            return
        if node_id == self._term.context.node_id or isinstance(error, MissingBlobError):
            self._job_errors[node_id] += 1
            return
        self._worker_errors[node_id] += 1
        if self._worker_errors[node_id] >= MAX_PERMANENT_ERRORS and node_id in self.workers:
            self._failed_workers[self.workers[node_id]] = self.last_error

    def release_owner(self, worker_id: str) -> None:
        """Its blocks no longer fit its memory. New loads find out how many do."""
        if worker_id in self.workers:
            self._evict_worker(worker_id, "its blocks exceed its memory")

    async def wait_for_owners(self, needs_all_blocks: bool) -> None:
        """Precedes each attempt. Rows that two passes in a row omit cost more than their load."""
        scheduler, membership = self.scheduler, self._term.membership
        count_unowned, start_time = scheduler.count_unowned_blocks, membership.time

        def has_handover() -> bool:
            times = self._handover_times
            return any(
                times.get(key, 0.0) > membership.time for key in scheduler.list_handover_owners()
            )

        await self._wait_until(lambda: not count_unowned(), self._timing.get_deadline_seconds())
        await self._wait_until(lambda: not has_handover(), math.inf)
        max_count = 0 if needs_all_blocks else self.table.current_count // 3
        await self._wait_until(
            lambda: count_unowned() <= max_count and not self.lacks_memory(), math.inf
        )
        # Until now, the previous attempt could need such a worker to resend its update.
        for worker_id in [key for key, share in self.shares.items() if not share]:
            if worker_id not in scheduler.owned_blocks:
                self._evict_worker(worker_id, "it is stopping")
        self._attempt_time, self._attempt_fractions = membership.time, scheduler.get_fractions()
        self._reported_ids.clear()
        self._round_start_time += membership.time - start_time

    def finish_attempt(self, attempt: Attempt, attempt_times: AttemptTimes) -> None:
        """Update the shares from a closed attempt. Blocks may start to move."""
        self._closed_id = attempt.request.attempt_id
        # The membership's time can lag by a tick.
        self._closed_time = self._term.membership.time + self._term.get_tick_seconds()
        self.has_backup_pass, self._deferral_end_time = False, 0.0
        members, quorum = self._term.membership.members, max(1, count_quorum(len(attempt.groups)))
        deadline_seconds = self._timing.get_deadline_seconds()
        share_sum, times = sum(self.shares.values()), dict[str, AttemptTime]()
        stages = attempt_times.estimate_unreported_stages()
        for key, report in attempt.reports.items():
            # The phase "load" reads the duals of moved blocks, which must not cause more moves.
            item, load_seconds = split_stages(report), report.phase_seconds["load"]
            stages[key] = item._replace(preparation=item.preparation - load_seconds)
        for key, item in stages.items():
            self._missed_times.pop(key, None)
            share = max(1e-6, share_sum * self._attempt_fractions.get(key, 1.0))
            selected_ids, groups = attempt.selected_ids.get(key), attempt.groups[key]
            if not selected_ids or len(selected_ids) == sum(len(part.block_ids) for part in groups):
                rows = attempt_times.remove_contention(key, item).rows
                times[key] = AttemptTime(item.preparation + item.sending, rows / share)
        # The times of a few blocks give no speed, but backup tasks show which owner was late.
        has_speeds, missed_ids = len(times) >= quorum, attempt.groups.keys() - stages
        if not has_speeds:
            # A long pass gives a better measurement soon, and a move before it would delay it.
            is_short = self._timing.pass_seconds < LONG_PASS_SECONDS
            is_statistics = is_short and attempt.request.phase == "statistics"
            missed_ids = attempt.groups.keys() & attempt.divided_ids if is_statistics else set()
        # The time of a worker with more other work than the rest says nothing about its speed.
        can_measure = self._term.job_slots.can_measure_speeds(self.slot)
        shared_ids = attempt_times.job_counts if can_measure else attempt.groups
        times = {key: time for key, time in times.items() if key not in shared_ids}
        if len(times) >= quorum:
            self._throughput.record_attempt(times, deadline_seconds, self._timing.pass_seconds)
        missed_delay = MISSED_ROUNDS * self._timing.get_round_seconds() / deadline_seconds
        for key in filter(self.shares.get, sorted(missed_ids)):
            if key in members and members[key].last_answered_time > self._attempt_time:
                if key not in shared_ids:
                    self._throughput.record_missed_attempt(key, missed_delay)
                if has_speeds:
                    self._missed_times.setdefault(key, self._attempt_time)
        self._needs_plan = True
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
        self._admit_workers()
        thread_count = sum(worker.thread_count for worker in self.workers.values())
        timing.pass_seconds = SECONDS_PER_COST * self._cost / (thread_count or math.inf)
        deadline_seconds = timing.get_deadline_seconds()
        absence_seconds = min(MAX_ABSENCE_SECONDS, deadline_seconds / 2)
        self._term.job_slots.set_absence_seconds(self.slot, absence_seconds)
        self._needs_plan |= self._loader.abandon_late_loads(len(self.workers))
        for worker_id in list(self.workers):
            self._check_worker(worker_id, deadline_seconds)
        self._admit_workers()
        is_deferred = self.has_backup_pass and membership.time < self._deferral_end_time
        if self._needs_plan and not is_deferred and self.workers and self._is_membership_settled():
            self._needs_plan = False
            self._update_shares()
            self._update_targets()
            self._loader.start_loads(self.workers)

    async def _wait_until(self, condition: Callable[[], bool], timeout: float) -> None:
        end_time = self._term.membership.time + timeout
        self.update_workers()
        while not condition() and self._term.membership.time < end_time:
            await self.changes.wait_for_notification(self._term.get_tick_seconds())
            self.update_workers()

    async def _probe_worker(self, worker_id: str) -> None:
        """The kernel of a stalled worker acknowledges the probe. That of a cut-off one does not,
        so its connection fails after a few seconds, for which the timeout must suffice."""
        member = self._term.membership.members.get(worker_id)
        if member and await self._term.probe_exit(member, self._timing.get_deadline_seconds()):
            self.changes.notify_waiters()

    def _has_quorum(self) -> bool:
        return len(self._reported_ids) >= count_quorum(len(self._attempt_fractions))

    def _is_cut_off(self, worker_id: str) -> bool:
        """Congestion stalls a link for seconds, and the first deadline of a job is an estimate."""
        membership = self._term.membership
        return worker_id in membership.cut_off_seconds and membership.is_cut_off(
            worker_id, max(self._timing.get_cut_off_seconds(), self._quorum_seconds)
        )

    def _is_live(self, member: Member) -> bool:
        """Beside a job with longer rounds, the membership allows a longer silence than this job."""
        membership = self._term.membership
        seconds = max(self.slot.absence_seconds or math.inf, membership.min_absence_seconds)
        return (
            membership.is_live(member) and member.last_heartbeat_time >= membership.time - seconds
        )

    def _admit_workers(self, max_count: int | None = None) -> bool:
        """Return whether max_count has left some out."""
        membership = self._term.membership
        if self._preferred_ids and not self._count_missing_workers(self._preferred_ids):
            return False
        candidates = {
            worker_id: identity
            for worker_id, identity in sorted(membership.list_available_nodes("worker").items())
            if worker_id not in self.workers
            and identity not in self._failed_workers
            and not self._is_cut_off(worker_id)
            and self._is_live(member := membership.members[worker_id])
            and (worker_id not in self._evicted_ids or _receives_replies(member))
            and (member.has_sent_keys or membership.time > FAILOVER_SECONDS)
        }
        worker_ids = self._select_workers(candidates)
        for worker_id in worker_ids[:max_count]:
            identity = candidates[worker_id]
            self.workers[worker_id], self._needs_plan = identity, True
            keys = membership.members[worker_id].block_keys
            self.scheduler.add_copies(worker_id, find_block_ids(self.table, keys))
            if identity in self._recorded_blocks:  # Its last heartbeat may precede their load.
                self.scheduler.add_copies(worker_id, self._recorded_blocks.pop(identity))
        return max_count is not None and len(worker_ids) > max_count

    def _count_missing_workers(self, preferred_ids: Collection[str]) -> int:
        """A job on few workers replaces each that is lost, silent, stopping or full."""
        members = self._term.membership.members
        excluded_ids = self._silence_end_times.keys() | self._loader.full_workers
        usable_ids = (self.workers.keys() & members.keys()) - excluded_ids
        count = sum(not members[key].load.is_stopping for key in usable_ids)
        return max(0, len(preferred_ids) - count)

    def _select_workers(self, worker_ids: Collection[str]) -> list[str]:
        if (preferred_ids := self._preferred_ids) is None:
            return list(worker_ids)
        if self._term.membership.time < FAILOVER_SECONDS:
            worker_ids = [key for key in worker_ids if key in preferred_ids]
        job_counts = self._term.job_slots.count_worker_jobs()

        def get_rank(key: str) -> tuple[bool, bool, bool, int]:
            is_slow = self._throughput.get_speed(key) < SLOW_SHARE
            return key in self._evicted_ids, key not in preferred_ids, is_slow, job_counts[key]

        return sorted(
            sorted(worker_ids, key=get_rank)[: self._count_missing_workers(preferred_ids)]
        )

    def _check_worker(self, worker_id: str, deadline_seconds: float) -> None:
        """Evict a worker at once if it has exited or failed, and if late only after a deadline."""
        membership, identity = self._term.membership, self.workers[worker_id]
        member = membership.members.get(worker_id)
        if member is None or member.identity is not identity or member.has_exited:
            self._evict_worker(worker_id, "it has exited, or its connection has failed")
            if self.has_backup_pass and not self._deferral_end_time:
                self._deferral_end_time = membership.time + deadline_seconds
        elif worker_id in membership.drained_nodes or self._is_cut_off(worker_id):
            self._evict_worker(worker_id, "it is drained or cut off")
        elif (
            self._consecutive_errors[worker_id] >= MAX_CONSECUTIVE_ERRORS
            or identity in self._failed_workers
        ):
            reason = f"repeated errors; last: {self._last_errors[worker_id]}"
            self._evict_worker(worker_id, reason, True)
        else:
            self._check_delay(member, deadline_seconds)

    def _check_delay(self, member: Member, deadline_seconds: float) -> None:
        membership, worker_id = self._term.membership, member.identity.node_id
        for item in member.load.progress:
            if item.attempt_id > self._closed_id and (item.fraction or item.follows_computation):
                self._missed_times.pop(worker_id, None)  # It is only slow.
        if membership.time > member.last_heartbeat_time + membership.min_absence_seconds:
            self._missed_times.pop(worker_id, None)  # A pause counts from the last heartbeat.
            # Between two attempts no call fails, and its blocks could load during the commit.
            if self._probed_times.get(worker_id) != member.last_heartbeat_time:
                self._probed_times[worker_id] = member.last_heartbeat_time
                self._tasks.start_background_task(self._probe_worker(worker_id))
        missed_time = self._missed_times.get(worker_id, math.inf)
        # A deadline that ends between two attempts leaves it a round of the next one to report.
        report_time = self._attempt_time + self._timing.get_round_seconds()
        is_round_missed = missed_time < self._attempt_time and membership.time > report_time
        # Until two thirds have reported, all workers may be waiting for the servers.
        is_round_missed = is_round_missed and self._has_quorum()
        silence_end_time = membership.time if is_round_missed else self._closed_time
        report_seconds = max(deadline_seconds, ROUNDS_PER_DEADLINE * self._quorum_seconds)
        if silence_end_time > missed_time + report_seconds:
            return self._evict_worker(worker_id, "it has sent no report for a deadline", True)
        is_stalled = membership.time < member.last_heartbeat_time + self._timing.pass_seconds
        if is_stalled or self._is_live(member):
            if _receives_replies(member):
                self._needs_plan |= self._silence_end_times.pop(worker_id, None) is not None
            self._needs_plan |= member.load.is_stopping and bool(self.shares.get(worker_id))
        elif worker_id not in self._silence_end_times:
            end_time = member.last_answered_time + self._timing.get_silence_seconds()
            self._silence_end_times[worker_id] = end_time
            self.scheduler.cancel_loads(worker_id)
            self._needs_plan = True
        if membership.time > self._silence_end_times.get(worker_id, math.inf):
            self._evict_worker(worker_id, "it has sent no heartbeat for a round")

    def _evict_worker(self, worker_id: str, reason: str, has_failed: bool = False) -> None:
        """A second eviction suspends the worker. has_failed does too, and minimizes its share."""
        logger.warning("worker_evicted worker=%s reason=%r", worker_id, reason)
        membership = self._term.membership
        if (has_failed or worker_id in self._evicted_ids) and worker_id in membership.members:
            membership.suspend_node(worker_id, self._timing.get_deadline_seconds())
        # An internal error may be that of this job alone.
        is_slow = has_failed and not self._worker_errors[worker_id]
        if is_slow and self._term.job_slots.can_measure_speeds(self.slot):
            self._throughput.set_speed(worker_id, MIN_SHARE)
        self._evicted_ids.add(worker_id)
        self._joining_ids.discard(worker_id)
        self._attempt_fractions.pop(worker_id, None)
        self.scheduler.remove_worker(worker_id)
        self._loader.remove_worker(worker_id)
        del self.workers[worker_id], self._consecutive_errors[worker_id]
        for values in self.shares, self._silence_end_times, self._missed_times:
            values.pop(worker_id, None)
        self._needs_plan = True

    def _check_errors(self) -> None:
        """Fail the job if no eviction can clear an error, or if the workers are full or failed."""
        if max(self._job_errors.values(), default=0) >= MAX_PERMANENT_ERRORS:
            raise NotCertifiedError(f"repeated error on {self.last_error}")
        membership = self._term.membership
        if self.lacks_memory():
            timeout = self._term.registry.get_memory_timeout("worker", len(self.workers))
            times = self._loader.full_workers.values()
            if membership.time > max(min(times) + timeout, max(times) + RESTART_SECONDS):
                raise NotCertifiedError(f"all workers lack memory; last: {self.last_error}")
        if not self._failed_workers:
            return
        members = membership.list_recent_members("worker", RESTART_SECONDS)
        errors = [self._failed_workers.get(member.identity) for member in members]
        if 2 * errors.count(None) < len(errors):
            raise NotCertifiedError(f"repeated error on {next(filter(None, errors))}")

    def _is_membership_settled(self) -> bool:
        """Delay an assignment while workers may return, so that a few do not load all rows."""
        membership = self._term.membership
        seconds = max(FAILOVER_SECONDS, self._timing.pass_seconds)
        if membership.time < seconds and not self._previous_owners <= self.workers.keys():
            return False
        recent = membership.list_recent_members("worker", 3 * self._timing.get_deadline_seconds())
        return 2 * sum(map(membership.is_live, recent)) >= len(recent)

    def _plan_moves(self, owned: dict[str, list[int]]) -> dict[str, list[int]]:
        """Return the next job's placement. Workers establish it while the cluster is idle."""
        if (
            self.scheduler.count_unowned_blocks()
            or self.workers.keys() - self._term.membership.members.keys()
        ):
            return owned
        self._update_shares()
        self._update_targets()
        targets = {key: self.scheduler.list_target_blocks(key).tolist() for key in self.workers}
        self._term.worker_history.moves = moves = {}
        for key, block_ids in targets.items():
            if block_ids != owned.get(key, []):
                added = sorted(set(block_ids).difference(owned.get(key, ())))
                blocks, groups = (
                    self.table.get_encoded_blocks(added),
                    self.group_index.select_groups(added),
                )
                moves[key] = MoveBlocks(self.manifest.plan, blocks, groups, tuple(block_ids))
        logger.info("moves_planned workers=%d", len(moves))
        return targets

    def _update_shares(self) -> None:
        """A worker's rows must fit its memory, however fast it is. A stopping one gets none."""
        membership, problem = self._term.membership, self._plan.problem
        shares, previous = self._throughput.compute_shares(self.workers), self.shares
        share_sum = sum(shares.values())
        min_share, self.shares = self.scheduler.compute_min_share(len(shares)), {}
        load_seconds = self._throughput.estimate_load_seconds(self._byte_count / len(shares))
        end_time = membership.time + load_seconds + self._timing.get_round_seconds() / 2
        for worker_id, identity in self.workers.items():
            capacity = compute_row_capacity(identity, problem.row_count, self._byte_count)
            max_share = MAX_MEMORY_FRACTION * capacity * share_sum
            if last_share := self._attempt_fractions.get(worker_id, 0.0) * share_sum:
                max_share = min(max_share, last_share + MAX_SHARE_INCREASE)
            share = min(max(min_share, shares[worker_id]), max_share)
            self.shares[worker_id] = share * (not membership.members[worker_id].load.is_stopping)
            if self.shares[worker_id] < (1 - BALANCE_TOLERANCE) * previous.get(worker_id, 0.0):
                self._handover_times[worker_id] = end_time

    def _update_targets(self) -> None:
        loader = self._loader
        excluded_ids = self._silence_end_times.keys() | loader.full_workers
        shares = {key: share for key, share in self.shares.items() if key not in excluded_ids}
        self._has_unowned_blocks = self.scheduler.count_unowned_blocks() > 0
        self.is_reloading |= self._has_unowned_blocks
        if self._has_unowned_blocks:
            delayed_ids = loader.late_ids | self._joining_ids
            shares = _prefer_workers(shares, lambda key: key not in delayed_ids)
            # No attempt exposes an idle worker that is cut off, so blocks could wait for several.
            if len(self.workers) > len(self.table):
                busy_ids = self.scheduler.owned_blocks.keys() | loader.tasks
                shares = _prefer_workers(shares, busy_ids.__contains__)
        if any(shares.values()):
            self.scheduler.update_targets(shares, loader.has_idle_quorum)

    def _create_load(self, worker_id: str, block_ids: list[int]) -> LoadBlocks:
        """An owner's next commit replaces its duals, so only those of unowned blocks are read."""
        unowned_ids = self.scheduler.list_unowned_blocks(block_ids)
        if not ((owned_ids := self.scheduler.list_owned_blocks(worker_id)) or unowned_ids):
            self._joining_ids.add(worker_id)
        return LoadBlocks(
            self._term.create_id(),
            self.manifest.plan,
            self._plan.problem,
            self.table.get_encoded_blocks(block_ids),
            self.group_index.select_groups(unowned_ids),
            owned_ids,
            self._term.list_running_jobs().plans,
            prepares_pass=worker_id in self._joining_ids,
            model=self._model,
            deleted_models=tuple(self._term.deleted_models),
        )

    def _record_batch(self, worker_id: str, error: DualgapError | None) -> None:
        self._joining_ids.discard(worker_id)
        if self._preferred_ids and error:
            self._admit_workers()  # So lacks_memory holds only if all workers are full.
        if error is None:
            del self._consecutive_errors[worker_id]
        else:
            self.record_error(worker_id, error, not isinstance(error, MemoryFullError))
        self._needs_plan |= self._has_unowned_blocks
        # A check visits every worker and block, so it cannot follow each batch.
        if not (self.scheduler.count_unowned_blocks() or error):
            if self._has_unowned_blocks:
                logger.info("blocks_loaded workers=%d", len(self.workers))
            if self._has_unowned_blocks or not self.scheduler.list_handover_owners():
                self.changes.notify_waiters()


def _receives_replies(member: Member) -> bool:
    """A worker that receives nothing repeats its heartbeat once, and then appears to be live."""
    return member.last_answered_time == member.last_heartbeat_time


def _prefer_workers(
    shares: dict[str, float], is_preferred: Callable[[str], bool]
) -> dict[str, float]:
    preferred = {key: share for key, share in shares.items() if is_preferred(key)}
    return preferred if any(preferred.values()) else shares
