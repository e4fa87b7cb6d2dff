"""A worker's tasks in the newest attempt of one job."""

import asyncio
import math
from collections.abc import Callable, Coroutine
from typing import NamedTuple

from msgspec.structs import replace

from dualgap.errors import UnavailableError
from dualgap.membership.heartbeats import AttemptId, TaskProgress
from dualgap.node.context import NodeContext
from dualgap.runtime.concurrency import start_shared_task
from dualgap.training.messages import (
    CancelTask,
    ResendUpdate,
    ReviseAttempt,
    RunAttempt,
    TransferFailure,
    WorkerResult,
)
from dualgap.worker.attempt_control import AttemptControl
from dualgap.worker.shard_exchange import push_update

Reply = WorkerResult | TransferFailure


class _RunningTask(NamedTuple):
    control: AttemptControl
    reply: asyncio.Task[Reply]


class WorkerTasks:
    """Runs each task at most once, so that all its staged slices belong to one update.

    It refuses the attempts up to closed_id, which an evicted state of the job may have run.
    """

    def __init__(self, context: NodeContext, closed_id: AttemptId = (0, 0)) -> None:
        self.attempt_id = closed_id
        self._context, self._closed_id = context, closed_id
        self._tasks: dict[str, _RunningTask] = {}
        self._cancelled_ids: set[str] = set()
        self._was_computing = False  # When the last task on its own blocks was discarded.

    async def run_task(
        self,
        request: RunAttempt,
        compute_reply: Callable[[AttemptControl], Coroutine[None, None, Reply]],
    ) -> Reply:
        if request.attempt_id > self.attempt_id:
            self.cancel_tasks()
            self.attempt_id, self._cancelled_ids = request.attempt_id, set()
        if self.has_attempt(request.attempt_id) and request.task_id not in self._cancelled_ids:
            if request.task_id not in self._tasks:
                control = AttemptControl(request, self._context.get_monotonic_time)
                reply = start_shared_task(compute_reply(control))
                self._tasks[request.task_id] = _RunningTask(control, reply)
            await asyncio.wait([reply := self._tasks[request.task_id].reply])
            if not reply.cancelled():
                return reply.result()
        raise UnavailableError(f"attempt {request.attempt_id} was cancelled or superseded")

    def has_attempt(self, attempt_id: AttemptId) -> bool:
        return self._closed_id < attempt_id == self.attempt_id

    def cancel_tasks(self) -> None:
        """Also release their updates. Their ids remain in use until the next attempt."""
        for task_id in list(self._tasks):
            self._discard_task(task_id)

    async def cancel_task(self, request: CancelTask) -> None:
        if request.attempt_id == self.attempt_id:
            if task := self._tasks.get(request.task_id):
                task.control.is_replaced = True
            self._discard_task(request.task_id)

    def get_progress(self) -> TaskProgress | None:
        task = self._tasks.get(self._context.node_id)
        if task is None or task.reply.done():
            return None
        return replace(task.control.get_progress(), follows_computation=self._was_computing)

    async def revise_attempt(self, request: ReviseAttempt) -> None:
        unlimited = replace(request, time_limit_seconds=math.inf)
        for task_id, task in self._tasks.items():
            task.control.revise_attempt(request if task_id == self._context.node_id else unlimited)

    async def resend_update(self, request: ResendUpdate) -> None:
        task = self._tasks.get(request.task_id) if request.attempt_id == self.attempt_id else None
        if task is None or (updates := task.control.updates) is None:
            raise UnavailableError(f"the update of attempt {request.attempt_id} was discarded")
        index, network = request.shard_index, self._context.network
        await push_update(network, task.control.request, updates, index, request.address)

    def _discard_task(self, task_id: str) -> None:
        """Keep only its id: the traceback of a cancelled task references its mapped rows."""
        self._cancelled_ids.add(task_id)
        if task := self._tasks.pop(task_id, None):
            if task_id == self._context.node_id:
                self._was_computing = not task.reply.done() and task.control.is_computing()
            task.reply.cancel()
            task.control.is_cancelled = True
