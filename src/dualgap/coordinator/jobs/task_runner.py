"""Calls the tasks of one attempt until it closes. In a scan, others finish late workers' blocks."""

import asyncio
import logging
import math
import random
from collections.abc import Iterable, Mapping, Sequence

from msgspec.structs import replace

from dualgap.coordinator.jobs.shard_pool import ShardPool
from dualgap.coordinator.jobs.worker_pool import WorkerPool
from dualgap.coordinator.state.term import Term
from dualgap.errors import CallTimeoutError, DualgapError
from dualgap.membership.heartbeats import GetIdentity
from dualgap.runtime.tasks import TaskSet
from dualgap.scheduling.deadlines import AttemptTimes, Deadlines
from dualgap.scheduling.timing import count_quorum
from dualgap.training.attempt import NO_WORKER, Attempt, Task
from dualgap.training.messages import (
    CancelTask,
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


class TaskRunner:
    """notifications keeps the calls that need no reply, which may outlive the attempt."""

    def __init__(
        self,
        term: Term,
        pool: WorkerPool,
        shards: ShardPool,
        attempt: Attempt,
        owner_ids: Iterable[str],
        times: AttemptTimes,
        notifications: TaskSet,
    ) -> None:
        self._term, self._pool, self._shards = term, pool, shards
        self._attempt, self._times, self._notifications = attempt, times, notifications
        self._workers = {key: pool.workers[key] for key in owner_ids}
        self._calls = TaskSet()
        self._call_tasks: dict[str, asyncio.Task[None]] = {}
        # The workers that get no further task, and those of them whose calls have failed.
        self._late_ids, self._failed_ids = {NO_WORKER}, {NO_WORKER}
        self._repeated_ids: set[str] = set()
        # The last time at which every missing block had a worker that was not late.
        self._progress_seconds = 0.0
        # The tasks of a scan that may have missing blocks, and no backup tasks yet.
        self._open_ids = dict.fromkeys(attempt.tasks)
        request = attempt.request
        self._revision = ReviseAttempt(request.attempt_id, 0, math.inf, request.shards)
        self._start_times = term.context.get_monotonic_time(), term.membership.time

    async def run_tasks(self, requests: Mapping[str, RunAttempt], slow_ids: Iterable[str]) -> float:
        """Return the last finite time at which an owner would have been late, or 0.

        In a scan, the workers of slow_ids are late from the start.
        """
        self._late_ids.update(slow_ids)
        attempt, pool, late_seconds = self._attempt, self._pool, 0.0
        limit = max((item.time_limit_seconds for item in requests.values()), default=math.inf)
        self._revision = replace(self._revision, time_limit_seconds=limit)
        with self._calls:
            # On shared cores the first workers finish first, which must not look like throughput.
            order = random.Random(attempt.request.attempt_id[1]).sample(
                list(requests), len(requests)
            )
            for worker_id in order:
                self._start_call(worker_id, requests[worker_id])
                await asyncio.sleep(0)
            while True:
                self._check_workers()
                deadlines = self._times.compute_deadlines()
                if deadlines.late_seconds < math.inf:
                    late_seconds = deadlines.late_seconds
                if attempt.request.phase == "pass":
                    is_closed = self._is_pass_closed(deadlines)
                else:
                    is_closed = not self._update_scan(deadlines)
                if is_closed:
                    break
                self._revise_attempt(deadlines.limit_seconds)
                timeout = self._term.get_tick_seconds()
                remaining = deadlines.late_seconds - self._get_elapsed_seconds()
                await pool.changes.wait_for_notification(
                    remaining + 0.001 if 0 < remaining < timeout else timeout
                )
        attempt.pending_tasks.clear()
        return late_seconds

    def _get_elapsed_seconds(self) -> float:
        """The membership's clock is coarse, but stops while the leader is paused."""
        start_time, membership_time = self._start_times
        seconds = self._term.membership.time - membership_time + self._term.get_tick_seconds()
        return min(seconds, self._term.context.get_monotonic_time() - start_time)

    def _is_silent(self, worker_id: str) -> bool:
        membership = self._term.membership
        seconds = membership.time - membership.members[worker_id].last_heartbeat_time
        return seconds > membership.min_absence_seconds

    def _check_workers(self) -> None:
        self._pool.update_workers()
        if self._times.record_neighbors(self._term.job_slots.find_neighbors(self._pool.slot)):
            self._lift_time_limit()
        for task_id, task in list(self._attempt.pending_tasks.items()):
            if self._pool.workers.get(task.worker_id) is not self._workers[task.worker_id]:
                self._exclude_failed_task(task_id)
        if self._shards.has_silent_server():
            self._times.record_obstruction(self._get_elapsed_seconds())

    def _exclude_failed_task(self, task_id: str) -> None:
        self._attempt.exclude_task(task_id)
        self._late_ids.add(worker_id := self._attempt.tasks[task_id].worker_id)
        self._failed_ids.add(worker_id)

    def _is_pass_closed(self, deadlines: Deadlines) -> bool:
        pending_ids = self._attempt.pending_tasks
        if deadlines.late_seconds == math.inf:
            return not pending_ids
        is_late = self._get_elapsed_seconds() >= deadlines.late_seconds
        return is_late or all(map(self._is_silent, pending_ids))

    def _update_scan(self, deadlines: Deadlines) -> bool:
        """Divide the tasks of late workers, and return whether the scan continues."""
        attempt, seconds = self._attempt, self._get_elapsed_seconds()
        late_tasks = set(self._times.list_late_backups(seconds))
        if seconds > deadlines.late_seconds:
            late_tasks.update(attempt.groups)
        for task_id, task in list(attempt.pending_tasks.items()):
            is_duplicated = task_id in attempt.divided_ids or task_id not in attempt.groups
            if is_duplicated and not attempt.list_missing_blocks(task_id):
                self._cancel_task(task_id)
            elif task_id in late_tasks or self._is_silent(task.worker_id):
                self._late_ids.add(task.worker_id)
        is_blocked = False
        for task_id in list(self._open_ids):
            is_late = attempt.tasks[task_id].worker_id in self._late_ids
            if is_late or task_id not in attempt.pending_tasks:
                if self._divide_task(task_id):
                    del self._open_ids[task_id]
                else:
                    is_blocked = True
        if not is_blocked:
            self._progress_seconds = seconds
        has_failure = len(self._failed_ids) > 1
        is_expired = has_failure and seconds > self._progress_seconds + attempt.request.timeout
        return bool(attempt.pending_tasks) and not is_expired

    def _divide_task(self, task_id: str) -> bool:
        """Start backup tasks for its missing blocks. Return False if no worker can run them."""
        attempt, pool = self._attempt, self._pool
        if not (block_ids := attempt.list_missing_blocks(task_id)):
            return True
        owner_id = attempt.tasks[task_id].owner_id
        worker_ids = [
            key
            for key, worker in self._workers.items()
            if key not in self._late_ids
            and pool.workers.get(key) is worker
            and not self._is_silent(key)
        ]
        if worker_ids:
            for worker_id, ids in pool.scheduler.divide_blocks(block_ids, worker_ids).items():
                task = Task(worker_id, owner_id, pool.group_index.select_groups(ids))
                self._start_backup(task, ids)
        elif owner_id in attempt.reports and owner_id not in self._repeated_ids:
            self._repeated_ids.add(owner_id)
            task = attempt.tasks[owner_id]
            if task_id == owner_id:  # Otherwise it must contain the results of its backup tasks.
                task = task._replace(selected_ids=tuple(block_ids))
            self._start_backup(task, ())
        else:
            return False
        logger.info("backup_tasks_started task=%s blocks=%d", task_id, len(block_ids))
        attempt.divided_ids.add(task_id)
        return True

    def _start_backup(self, task: Task, loaded_ids: Sequence[int]) -> None:
        task_id = self._attempt.add_task(task)
        request = replace(
            self._attempt.request,
            task_id=task_id,
            incarnation=self._workers[task.worker_id].incarnation,
            shards=self._shards.get_servers(),
            groups=task.groups,
            selected_block_ids=task.selected_ids,
        )
        self._open_ids[task_id] = None
        self._times.record_start(task_id, self._get_elapsed_seconds())
        self._start_call(task_id, RunTask(request, self._pool.table.get_encoded_blocks(loaded_ids)))

    def _start_call(self, task_id: str, request: RunAttempt | RunTask) -> None:
        self._call_tasks[task_id] = self._calls.start_task(self._call_worker(task_id, request))

    def _cancel_task(self, task_id: str) -> None:
        self._attempt.exclude_task(task_id)
        self._call_tasks[task_id].cancel()
        request = CancelTask(self._attempt.request.attempt_id, task_id)
        self._send_notification(self._attempt.tasks[task_id].worker_id, request)

    def _send_notification(self, worker_id: str, request: Request[None]) -> None:
        address, timeout = self._workers[worker_id].address, self._attempt.request.timeout
        self._notifications.start_task(self._term.context.network.call(address, request, timeout))

    def _revise_attempt(self, limit_seconds: float) -> None:
        self._shards.replace_lost_servers()
        sent, servers = self._revision, self._shards.get_servers()
        if servers != sent.shards:
            self._times.record_obstruction(self._get_elapsed_seconds())
        elif not limit_seconds < REVISION_FRACTION * sent.time_limit_seconds:
            return
        self._send_revision(
            time_limit_seconds=min(limit_seconds, sent.time_limit_seconds), shards=servers
        )

    def _lift_time_limit(self) -> None:
        """It did not allow for the other work that some workers now have."""
        if self._revision.time_limit_seconds < math.inf:
            self._send_revision(time_limit_seconds=math.inf)

    def _send_revision(self, **changes: object) -> None:
        self._revision = replace(self._revision, revision=self._revision.revision + 1, **changes)
        tasks = self._attempt.pending_tasks.values()
        for worker_id in dict.fromkeys(task.worker_id for task in tasks):
            self._send_notification(worker_id, self._revision)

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
            self._times.record_report(task_id, self._get_elapsed_seconds())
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
