"""Calls the tasks of one attempt until it closes. Other workers race the late ones."""

import asyncio
import logging
import math
import random
from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from dualgap.coordinator.jobs.shard_pool import ShardPool
from dualgap.coordinator.jobs.worker_pool import WorkerPool
from dualgap.coordinator.state.term import Term
from dualgap.errors import CallTimeoutError, DualgapError
from dualgap.membership.heartbeats import GetIdentity
from dualgap.runtime.tasks import TaskSet
from dualgap.scheduling.deadlines import LATE_FACTOR, AttemptTimes, Deadlines
from dualgap.scheduling.timing import count_quorum
from dualgap.training.attempt import NO_WORKER, Attempt, Task
from dualgap.training.job_feedback import JobFeedback
from dualgap.training.messages import (
    CancelTask,
    LoadDuals,
    ReviseAttempt,
    RunAttempt,
    RunTask,
    TransferFailure,
    WorkerResult,
)
from dualgap.transport.calls import Request

logger = logging.getLogger(__name__)
# A shorter time limit is announced once it is below this fraction of the last one.
REVISION_FRACTION = 0.9
# Each of the last reports is examined at once, and earlier ones at the next tick.
MAX_NOTIFYING_COUNT = 16
# Once this many backup tasks have started, further ones wait for the next tick.
MAX_STARTED_COUNT = 32


class TaskRunner:
    """notifications keeps the calls that need no reply, which may outlive the attempt."""

    def __init__(
        self,
        term: Term,
        pool: WorkerPool,
        shards: ShardPool,
        feedback: JobFeedback,
        attempt: Attempt,
        owner_ids: Iterable[str],
        times: AttemptTimes,
        notifications: TaskSet,
    ) -> None:
        self._term, self._pool, self._shards, self._feedback = term, pool, shards, feedback
        self._attempt, self._times, self._notifications = attempt, times, notifications
        self._workers = {key: pool.workers[key] for key in owner_ids}
        self._calls = TaskSet()
        self._call_tasks: dict[str, asyncio.Task[None]] = {}
        # The workers that get no further task, and those of them whose calls have failed.
        self._late_ids, self._failed_ids = {NO_WORKER}, {NO_WORKER}
        self._failure_seconds = math.inf  # The time of the first failure.
        self._early_race_count = 0  # Those that a forecast has started.
        # The owners for whose blocks a report has arrived since the last update.
        self._reported_owner_ids: set[str] = set()
        # The last time at which every missing block had a worker that was not late.
        self._progress_seconds, self._check_time = 0.0, -math.inf
        # The tasks that may have missing blocks, and no backup tasks yet.
        self._open_ids = dict.fromkeys(attempt.tasks)
        request = attempt.request
        self._revision = ReviseAttempt(request.attempt_id, 0, math.inf, request.shards)
        self._time_limits: dict[str, float] = {}  # Those of single owners.
        self._start_times = term.context.get_monotonic_time(), term.membership.time

    async def run_tasks(self, late_ids: Iterable[str]) -> float:
        """Return the last finite time at which an owner would have been late, or 0.

        The workers of late_ids are late from the start.
        """
        self._late_ids.update(late_ids)
        attempt, late_seconds = self._attempt, 0.0
        with self._calls:
            # On shared cores the first workers finish first, which must not look like throughput.
            generator = random.Random(attempt.request.attempt_id[1])
            for worker_id in generator.sample(list(attempt.groups), len(attempt.groups)):
                self._start_call(worker_id, self._create_request(worker_id))
                await asyncio.sleep(0)
            while True:
                self._check_workers()
                deadlines = self._times.compute_deadlines()
                if deadlines.late_seconds < math.inf:
                    late_seconds = deadlines.late_seconds
                forecast = self._times.forecast_owners(self._get_elapsed_seconds())
                self._update_tasks(deadlines, forecast)
                if self._is_closed(deadlines):
                    break
                self._revise_attempt(deadlines, self._times.compute_time_limits(forecast))
                timeout = self._term.get_tick_seconds()
                seconds = self._get_elapsed_seconds()
                remaining = (time - seconds + 0.001 for time in deadlines if time > seconds)
                await self._pool.changes.wait_for_notification(min([timeout, *remaining]))
        for task_id in list(attempt.pending_tasks):
            self._cancel_task(task_id)
        attempt.close()
        for owner_id, results in attempt.list_replacements().items():
            groups = tuple(filter(None, (result.staged_group for result in results)))
            if groups and owner_id not in self._failed_ids:
                self._send_notification(owner_id, LoadDuals(attempt.request.plan, groups))
        return late_seconds

    def _get_elapsed_seconds(self) -> float:
        """The membership's clock is coarse, but stops while the leader is paused."""
        start_time, membership_time = self._start_times
        seconds = self._term.membership.time - membership_time + self._term.get_tick_seconds()
        return min(seconds, self._term.context.get_monotonic_time() - start_time)

    def _is_silent(self, worker_id: str, min_seconds: float = 0.0) -> bool:
        membership = self._term.membership
        seconds = membership.time - membership.members[worker_id].last_heartbeat_time
        return seconds > max(min_seconds, membership.min_absence_seconds)

    def _check_workers(self) -> None:
        time = self._term.membership.time  # It advances once per tick.
        if time > self._check_time or len(self._failed_ids) > 1:
            self._check_time = time
            self._pool.update_workers()
        self._times.record_neighbors(self._term.job_slots.find_neighbors(self._pool.slot))
        attempt, seconds = self._attempt, self._get_elapsed_seconds()
        for task_id, task in list(attempt.pending_tasks.items()):
            if self._pool.workers.get(task.worker_id) is not self._workers[task.worker_id]:
                self._exclude_failed_task(task_id)
            elif task_id in attempt.groups:
                for progress in self._term.membership.members[task_id].load.progress:
                    if progress.attempt_id == attempt.request.attempt_id:
                        self._times.record_progress(task_id, progress, seconds)
        if self._shards.has_silent_server():
            self._times.record_obstruction(self._get_elapsed_seconds())

    def _exclude_failed_task(self, task_id: str) -> None:
        self._attempt.exclude_task(task_id)
        self._late_ids.add(worker_id := self._attempt.tasks[task_id].worker_id)
        self._failed_ids.add(worker_id)
        self._failure_seconds = min(self._failure_seconds, self._get_elapsed_seconds())
        self._times.record_missing_owners(len(self._failed_ids - {NO_WORKER}))
        self._pool.has_backup_pass &= self._times.allows_backups

    def _is_closed(self, deadlines: Deadlines) -> bool:
        attempt, seconds = self._attempt, self._get_elapsed_seconds()
        if not attempt.pending_tasks:
            return True
        if attempt.request.phase != "pass":
            has_failure = len(self._failed_ids) > 1
            return has_failure and seconds > self._progress_seconds + attempt.request.timeout
        silence_seconds = self._times.compute_silence_seconds(seconds)
        tasks = attempt.pending_tasks.values()
        return deadlines.close_seconds < math.inf and (
            seconds >= deadlines.close_seconds
            or all(self._is_silent(task.worker_id, silence_seconds) for task in tasks)
        )

    def _update_tasks(self, deadlines: Deadlines, forecast: Mapping[str, float]) -> None:
        """Cancel the tasks that others have finished, and divide those that are late."""
        attempt, seconds = self._attempt, self._get_elapsed_seconds()
        silence_seconds = self._times.compute_silence_seconds(seconds)
        race_count = self._times.count_allowed_races()
        late_backups = set(self._times.list_late_backups(seconds))
        late_tasks: set[str] = set()
        is_blocked = False
        if seconds > deadlines.late_seconds:
            missing_ids = attempt.groups.keys() & (attempt.pending_tasks.keys() | self._failed_ids)
            self._times.record_missing_owners(len(missing_ids))
            # An owner that is about to report would win a race anyway.
            is_trusted = (
                self._times.allows_backups and seconds < LATE_FACTOR * deadlines.late_seconds
            )
            late_tasks.update(attempt.groups.keys() - (forecast if is_trusted else ()))
        for task_id, task in list(attempt.pending_tasks.items()):
            is_duplicated = task_id in attempt.divided_ids or task_id not in attempt.groups
            is_changed = is_duplicated and task.owner_id in self._reported_owner_ids
            if is_changed and not attempt.list_missing_blocks(task_id):
                self._cancel_task(task_id)
            elif task_id in late_tasks or self._is_silent(task.worker_id, silence_seconds):
                if task_id in attempt.groups and task_id not in self._late_ids:
                    race_count -= 1
                    if race_count < 0 and self._times.allows_backups:
                        continue
                self._late_ids.add(task.worker_id)
        self._reported_owner_ids.clear()
        task_count, has_owners = len(attempt.tasks), attempt.groups.keys() & attempt.pending_tasks
        is_waiting = (
            has_owners and seconds < self._failure_seconds + self._times.get_failure_wait_seconds()
        )
        for task_id in list(self._open_ids):
            is_late = attempt.tasks[task_id].worker_id in self._late_ids
            if is_waiting and task_id in self._failed_ids:
                continue
            if is_late or task_id not in attempt.pending_tasks:
                is_blocked |= not self._divide_task(task_id, forecast)
            elif task_id in late_backups:
                is_blocked |= not self._divide_task(task_id, forecast, math.inf, True)
            if len(attempt.tasks) - task_count >= MAX_STARTED_COUNT:
                break  # Many may fail at once, and heartbeats must not wait.
        for owner_id in sorted(forecast, key=forecast.__getitem__, reverse=True):
            if owner_id in self._open_ids and owner_id not in self._late_ids:
                is_allowed = self._times.allows_early_race(self._early_race_count)
                if not (is_allowed and self._divide_task(owner_id, forecast, forecast[owner_id])):
                    break
                self._late_ids.add(owner_id)
                self._early_race_count += 1
        if not is_blocked:
            self._progress_seconds = seconds

    def _divide_task(
        self,
        task_id: str,
        forecast: Mapping[str, float],
        end_time: float = math.inf,
        needs_idle_workers: bool = False,
    ) -> bool:
        """Start backup tasks for its missing blocks. Return False if no workers can run them, or
        finish them well before end_time.

        Repeating a backup task on a busy worker would make the tasks of that one late too.
        """
        attempt, pool, times = self._attempt, self._pool, self._times
        task, seconds = attempt.tasks[task_id], self._get_elapsed_seconds()
        if block_ids := attempt.list_missing_blocks(task_id):
            busy_tasks = attempt.pending_tasks.values() if needs_idle_workers else [task]
            excluded_ids = {item.worker_id for item in busy_tasks}
            worker_ids = [
                key
                for key, worker in self._workers.items()
                if key not in excluded_ids
                and key not in self._late_ids
                and pool.workers.get(key) is worker
                and not self._is_silent(key)
            ]
            if not (worker_ids and times.allows_backups):
                return False
            owned_ids = attempt.tasks.get(task.owner_id, task).list_blocks()
            owned_count = sum(1 for _ in owned_ids)
            block_work = times.get_work(task.owner_id) / owned_count
            free_times = times.compute_free_times(worker_ids, forecast, seconds)
            failed_count = len(self._failed_ids) - 1 if task_id in self._failed_ids else 1
            plan = times.plan_backups(
                block_work * len(block_ids), len(block_ids) / owned_count, free_times, failed_count
            )
            if end_time <= plan.end_time or (end_time < math.inf and seconds < plan.start_time):
                return False
            parts = pool.scheduler.divide_blocks(block_ids, plan.worker_ids, plan.task_count)
            for worker_id, ids in parts.items():
                backup = Task(worker_id, task.owner_id, pool.group_index.select_groups(ids))
                self._open_ids[backup_id := attempt.add_task(backup)] = None
                times.record_start(backup_id, seconds, block_work * len(ids))
                blocks = pool.table.get_encoded_blocks(ids)
                self._start_call(backup_id, RunTask(self._create_request(backup_id), blocks))
            logger.info(
                "backup_tasks_started task=%s blocks=%d seconds=%.2f expected_seconds=%.2f",
                *(task_id, len(block_ids), seconds, end_time),
            )
            attempt.divided_ids.add(task_id)
        del self._open_ids[task_id]
        return True

    def _create_request(self, task_id: str) -> RunAttempt:
        request, task = self._attempt.request, self._attempt.tasks[task_id]
        parameters = request.parameters
        if request.phase == "pass":
            parameters = self._feedback.create_parameters(task.owner_id, task_id != task.owner_id)
        return replace(
            request,
            task_id=task_id,
            incarnation=self._workers[task.worker_id].incarnation,
            parameters=parameters,
            shards=self._shards.get_servers(),
            groups=task.groups,
            selected_block_ids=task.selected_ids,
        )

    def _start_call(self, task_id: str, request: RunAttempt | RunTask) -> None:
        self._call_tasks[task_id] = self._calls.start_background_task(
            self._call_worker(task_id, request)
        )

    def _cancel_task(self, task_id: str) -> None:
        self._attempt.exclude_task(task_id)
        self._call_tasks[task_id].cancel()
        request = CancelTask(self._attempt.request.attempt_id, task_id)
        self._send_notification(self._attempt.tasks[task_id].worker_id, request)

    def _send_notification(self, worker_id: str, request: Request[None]) -> None:
        address, timeout = self._workers[worker_id].address, self._attempt.request.timeout
        self._notifications.start_background_task(
            self._term.context.network.call(address, request, timeout)
        )

    def _revise_attempt(self, deadlines: Deadlines, limits: Mapping[str, float]) -> None:
        """A pass takes the partial work of the late owners if no others can finish their blocks."""
        self._shards.replace_lost_servers()
        sent, servers = self._revision, self._shards.get_servers()
        limit, seconds = sent.time_limit_seconds, self._get_elapsed_seconds()
        if self._attempt.request.phase == "pass":
            late_ids = self._late_ids & self._attempt.pending_tasks.keys()
            is_blocked = not (self._times.allows_backups and late_ids.isdisjoint(self._open_ids))
            if is_blocked and deadlines.late_seconds < REVISION_FRACTION * limit:
                limit = deadlines.late_seconds
        if servers != sent.shards:
            self._times.record_obstruction(seconds)
        elif limit == sent.time_limit_seconds and limits.keys() <= self._time_limits.keys():
            return
        self._time_limits = {**limits, **self._time_limits}
        self._revision = ReviseAttempt(sent.attempt_id, sent.revision + 1, limit, servers)
        tasks = self._attempt.pending_tasks.values()
        for worker_id in dict.fromkeys(task.worker_id for task in tasks):
            own_limit = min(limit, self._time_limits.get(worker_id, math.inf))
            revision = replace(self._revision, time_limit_seconds=own_limit)
            self._send_notification(worker_id, revision)

    async def _call_worker(self, task_id: str, request: RunAttempt | RunTask) -> None:
        attempt, pool, network = self._attempt, self._pool, self._term.context.network
        worker_id, is_owner = attempt.tasks[task_id].worker_id, task_id in attempt.groups
        address, timeout = self._workers[worker_id].address, attempt.request.timeout
        reply: WorkerResult | TransferFailure | None = None
        try:
            while reply is None:
                try:
                    reply = await network.call(address, request, timeout)
                except CallTimeoutError:
                    # Without a quorum there is no deadline. A worker that is only slow answers.
                    await network.call(address, GetIdentity(), timeout)
        except DualgapError as error:
            pool.record_error(worker_id, error, is_owner)
        if isinstance(reply, WorkerResult) and attempt.accept_report(task_id, reply):
            self._times.record_report(task_id, seconds := self._get_elapsed_seconds())
            self._reported_owner_ids.add(attempt.tasks[task_id].owner_id)
            if not is_owner:
                if worker_id in pool.workers:  # The blocks stay on its disk.
                    pool.scheduler.add_copies(worker_id, reply.evaluated_block_ids)
                phases = " ".join(f"{key}={item:.2f}" for key, item in reply.phase_seconds.items())
                logger.debug("backup_task_ended task=%s seconds=%.2f %s", task_id, seconds, phases)
            self._term.membership.record_sent_bytes(worker_id, reply.sent_byte_count)
            pool.record_success(worker_id)
            if reply.completed_fraction < 1:
                self._late_ids.add(worker_id)
        else:
            self._exclude_failed_task(task_id)
            if isinstance(reply, TransferFailure) and is_owner:
                attempt.failures[worker_id] = reply
            elif isinstance(reply, TransferFailure):
                pool.record_error(worker_id, reply.create_error(), is_own_fault=False)
        pending_count, count = len(attempt.pending_tasks), len(attempt.groups)
        if pending_count <= MAX_NOTIFYING_COUNT or count - pending_count == count_quorum(count):
            pool.changes.notify_waiters()
