"""A worker's jobs. Each has its own solver, duals and fencing, over the shared rows."""

import asyncio
from dataclasses import dataclass
from operator import attrgetter

from dualgap.errors import UnavailableError
from dualgap.membership.heartbeats import AttemptId, RunningJobs
from dualgap.node.context import NodeContext
from dualgap.node.leader_link import IDLE_SECONDS, LeaderLink
from dualgap.runtime.concurrency import get_loop_time
from dualgap.storage.digests import Digest
from dualgap.training.messages import LoadBlocks
from dualgap.worker.job import WorkerJob
from dualgap.worker.row_store import RowStore
from dualgap.worker.shard_exchange import ShardExchange
from dualgap.worker.shared_rows import SharedRows
from dualgap.worker.tasks import WorkerTasks


@dataclass(eq=False)
class JobState:
    """A later job on mostly the same rows takes over store and exchange."""

    model: str
    store: RowStore
    exchange: ShardExchange
    job: WorkerJob
    tasks: WorkerTasks
    last_load_id: AttemptId
    use_time: float
    opened: asyncio.Event


class JobTable:
    """The state of a stopped job stays until SharedRows evicts it, or until it expires.

    It also ends with its model's next job or deletion, as no later job starts from its duals.
    """

    def __init__(self, context: NodeContext, link: LeaderLink, shared: SharedRows) -> None:
        self.states: dict[Digest, JobState] = {}
        self._context, self._link, self._shared = context, link, shared
        self._closed_id: AttemptId = (0, 0)  # The newest attempt of any removed state.
        self._load_count = 0
        self._deleted_models: tuple[str, ...] = ()

    async def open_job(self, request: LoadBlocks) -> WorkerJob:
        self._load_count += 1
        self._deleted_models = request.deleted_models
        self._link.record_running_jobs(RunningJobs(request.attempt_id, request.running_plans))
        if self._link.running_jobs.has_stopped(request.plan, request.attempt_id):
            raise UnavailableError(f"load {request.attempt_id} belongs to a job that has stopped")
        if (state := self.states.get(request.plan)) is None:
            # A job's first load lists all its blocks that are in memory, so the others can go.
            keys = {block.key for block in request.blocks}
            state = self._create_state(request, keys)
            try:
                await state.store.release_blocks(lambda key: key not in keys)
            finally:
                state.opened.set()
        state.last_load_id = max(state.last_load_id, request.attempt_id)
        state.use_time = get_loop_time()
        await state.opened.wait()
        return state.job

    def find_tasks(self, attempt_id: AttemptId) -> WorkerTasks:
        """Without a job at that attempt, return an instance that has no tasks."""
        tasks = (state.tasks for state in self.states.values())
        matches = (item for item in tasks if item.has_attempt(attempt_id))
        return next(matches, None) or WorkerTasks(self._context)

    def release_stopped_jobs(self, retention_seconds: float) -> None:
        """Release their updates, and everything if obsolete or unused for retention_seconds."""
        newest = {
            state.model: state
            for state in sorted(self.states.values(), key=attrgetter("last_load_id"))
        }
        for state in [state for state in self.states.values() if state.store.has_stopped()]:
            if (seconds := get_loop_time() - state.use_time) > IDLE_SECONDS:
                state.tasks.cancel_tasks()
                state.job.release_results()
                is_superseded = state is not newest[state.model]
                is_deleted = state.model in self._deleted_models
                if seconds >= retention_seconds or is_superseded or is_deleted:
                    state.store.close()

    async def use_idle_time(self) -> None:
        """If no job has run for IDLE_SECONDS, prepare the solvers for the next, until one loads."""

        def is_awaited() -> bool:
            return self._load_count != load_count

        states, load_count = list(self.states.values()), self._load_count
        idle_time = get_loop_time() - IDLE_SECONDS
        if all(state.store.has_stopped() and state.use_time < idle_time for state in states):
            for state in states:
                if not is_awaited():
                    await state.store.use_idle_time(is_awaited)

    def _create_state(self, request: LoadBlocks, keys: set[int]) -> JobState:
        context, link, plan = self._context, self._link, request.plan
        if previous := self._find_predecessor(keys, request.model):
            self._remove_state(previous.job.plan)
            store, exchange = previous.store, previous.exchange
            self._shared.stores.remove(store)
            self._shared.stores.append(store)
        else:
            store, exchange = RowStore(context, link.blobs, self._shared), ShardExchange(context)
        job = WorkerJob(context, link.blobs, store, exchange, plan, request.problem)
        tasks = WorkerTasks(context, self._closed_id)
        load_id, opened = request.attempt_id, asyncio.Event()
        state = JobState(
            request.model, store, exchange, job, tasks, load_id, get_loop_time(), opened
        )
        self.states[plan] = state
        store.has_stopped = lambda: link.running_jobs.has_stopped(plan, self._get_last_id(plan))
        store.on_close = lambda: self._remove_state(plan)
        return state

    def _get_last_id(self, plan: Digest) -> AttemptId:
        state = self.states.get(plan)
        return state.last_load_id if state else (0, 0)

    def _find_predecessor(self, keys: set[int], model: str) -> JobState | None:
        """Return the stopped job with the most of keys, if those are half of its blocks.

        A job of model comes first, because the other models still need their states.
        """
        best, best_rank = None, (False, 1)
        for state in self.states.values():
            blocks = state.store.blocks
            if state.store.has_stopped() and len(blocks) <= 2 * len(keys):
                count = len(blocks.keys() & keys)
                rank = state.model == model, count
                if count and rank >= best_rank and 2 * count >= len(blocks):
                    best, best_rank = state, rank
        return best

    def _remove_state(self, plan: Digest) -> None:
        state = self.states.pop(plan)
        state.tasks.cancel_tasks()
        state.job.release_results()
        self._closed_id = max(self._closed_id, state.tasks.attempt_id)
