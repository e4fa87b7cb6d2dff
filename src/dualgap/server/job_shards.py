"""A server's shards of all jobs. Each job has its own hosts, so none fences another."""

import asyncio
from dataclasses import dataclass, field
from functools import partial

from dualgap.checkpoints.committed_state import RECORD_TIMEOUT
from dualgap.checkpoints.stored_models import ModelCache
from dualgap.errors import MemoryFullError, UnavailableError
from dualgap.membership.heartbeats import AttemptId
from dualgap.node.context import NodeContext
from dualgap.node.leader_link import IDLE_SECONDS, LeaderLink
from dualgap.runtime.concurrency import get_loop_time
from dualgap.runtime.tasks import TaskCache, TaskSet
from dualgap.server.model_service import ModelService
from dualgap.server.shard_host import ShardHost, StoredState
from dualgap.storage.digests import Digest
from dualgap.training.manifest import ShardParts
from dualgap.training.memory import (
    compute_set_capacity,
    estimate_shard_bytes,
    require_memory,
    select_evicted_jobs,
)
from dualgap.training.messages import OpenShards, ShardName, ShardPlan, ShardReference


@dataclass(eq=False)
class _Job:
    """last_states are those of released hosts, which a warm start may continue.

    continued_parts are those of the states that a warm start has taken, and that need no retention.
    awaits_downloads is set while those occupy the memory of a further host.
    """

    model: str | None = None
    last_request_id: AttemptId = (0, 0)
    use_time: float = 0.0
    shard_bytes: float = 0.0
    awaits_downloads: bool = False
    plans: TaskCache[Digest, ShardPlan] = field(default_factory=lambda: TaskCache(1))
    hosts: dict[int, ShardHost] = field(default_factory=dict)
    last_states: dict[int, StoredState] = field(default_factory=dict)
    continued_parts: set[ShardParts] = field(default_factory=set)

    def estimate_bytes(self) -> float:
        return self.shard_bytes * (len(self.hosts) + len(self.last_states) + self.awaits_downloads)

    def release_hosts(self) -> None:
        for index, host in self.hosts.items():
            if host.last_state and host.last_state[0] not in self.continued_parts:
                self.last_states[index] = host.last_state
        self.hosts, self.plans, self.awaits_downloads = {}, TaskCache(1), False


class JobShards:
    """A stopped job's last states stay while they fit, until its model's next job or deletion."""

    def __init__(
        self, context: NodeContext, link: LeaderLink, models: ModelService, downloads: ModelCache
    ) -> None:
        self._context, self._link, self._models, self._downloads = context, link, models, downloads
        self._jobs: dict[Digest, _Job] = {}

    def make_room(self, byte_count: int) -> bool:
        """Return whether downloads may have byte_count beside the running jobs."""
        stopped, available = self._list_stopped_jobs(), self._context.memory_byte_count
        running = (job for plan, job in self._jobs.items() if plan not in stopped)
        required = byte_count + sum(job.estimate_bytes() for job in running)
        if available and required > available:
            return False
        cached = self._models.sets.byte_count + sum(
            job.estimate_bytes() for job in stopped.values()
        )
        if available and required + cached > available:
            self._evict_caches(stopped, required)
        return True

    async def release_idle_hosts(self) -> None:
        while True:
            await asyncio.sleep(IDLE_SECONDS)
            for job in self._list_stopped_jobs().values():
                if get_loop_time() > job.use_time + IDLE_SECONDS:
                    job.release_hosts()

    def add_plan(self, request: OpenShards, digest: Digest) -> None:
        """A model's jobs run in turn, and one that continues no sums supersedes earlier states."""
        job = self._open_job(request.attempt_id, digest)
        job.model = request.model
        job.plans.put_result(digest, request.plan)
        for plan, item in self._list_stopped_jobs().items():
            if item.model in request.deleted_models:
                del self._jobs[plan]
        if not request.plan.problem.keeps_sums:
            for plan, item in list(self._jobs.items()):
                if item.model == job.model and item.last_request_id < job.last_request_id:
                    del self._jobs[plan]

    async def get_host(self, attempt_id: AttemptId, shard: ShardName | ShardReference) -> ShardHost:
        job, blobs = self._open_job(attempt_id, shard.plan), self._link.blobs
        if shard.shard_index not in job.hosts:
            read_plan = partial(blobs.get_record, shard.plan, ShardPlan, RECORD_TIMEOUT)
            with TaskSet() as tasks:
                plan_read = tasks.start_task(job.plans.get_result(shard.plan, read_plan))
                if isinstance(shard, ShardName):
                    shard = await self._models.find_reference(shard)
                plan = await plan_read
            job.shard_bytes = estimate_shard_bytes(plan.problem)
            try:
                job = self._add_host(attempt_id, shard, plan)
            except MemoryFullError:  # The next heartbeat may show that a job has stopped.
                await self._link.wait_for_heartbeat()
                job = self._add_host(attempt_id, shard, plan)
        host = job.hosts[shard.shard_index]
        host.last_request_id = max(host.last_request_id, attempt_id)
        return host

    def _open_job(self, attempt_id: AttemptId, plan: Digest) -> _Job:
        job = self._jobs.get(plan)
        if not (job and job.hosts) and self._link.running_jobs.has_stopped(plan, attempt_id):
            raise UnavailableError(f"attempt {attempt_id} belongs to a job that has stopped")
        job = self._jobs[plan] = job or _Job()
        job.last_request_id, job.use_time = max(job.last_request_id, attempt_id), get_loop_time()
        return job

    def _add_host(self, attempt_id: AttemptId, shard: ShardReference, plan: ShardPlan) -> _Job:
        job, index = self._open_job(attempt_id, shard.plan), shard.shard_index
        if index not in job.hosts:
            last_state = job.last_states.pop(index, None) or self._take_last_state(shard)
            self._reserve_memory(job, attempt_id)
            services = self._context, self._link.blobs, self._models
            job.hosts[index] = ShardHost(*services, plan, index, last_state)
        return job

    def _take_last_state(self, shard: ShardReference) -> StoredState | None:
        """States are immutable, so jobs share them. A running job keeps its host."""
        index, has_stopped = shard.shard_index, self._link.running_jobs.has_stopped
        for plan, job in self._jobs.items() if shard.is_initial and shard.parts else ():
            host = job.hosts.get(index)
            state = host.last_state if host else job.last_states.get(index)
            if state is not None and state[0] == shard.parts:
                job.continued_parts.add(shard.parts)
                if has_stopped(plan, job.last_request_id):
                    job.hosts.pop(index, None)
                    job.last_states.pop(index, None)
                return state
        return None

    def _list_stopped_jobs(self) -> dict[Digest, _Job]:
        has_stopped, jobs = self._link.running_jobs.has_stopped, self._jobs.items()
        return {plan: job for plan, job in jobs if has_stopped(plan, job.last_request_id)}

    def _reserve_memory(self, job: _Job, attempt_id: AttemptId) -> None:
        """Make room for a host of job: evict stopped jobs, then a host that has moved, or raise."""
        available, stopped = self._context.memory_byte_count, self._list_stopped_jobs()
        stopped = {plan: item for plan, item in stopped.items() if item is not job}
        running = [item for plan, item in self._jobs.items() if plan not in stopped]
        job.awaits_downloads = False
        required = job.shard_bytes + sum(item.estimate_bytes() for item in running)
        if job.hosts and available and required > available:
            index = min(job.hosts, key=lambda index: job.hosts[index].last_request_id)
            if job.hosts[index].last_request_id < attempt_id:
                del job.hosts[index]
                required -= job.shard_bytes
        owner = f"server {self._context.node_id} has"
        require_memory(required, available, "the assigned shards", owner, MemoryFullError)
        if available and required + self._downloads.byte_count > available:
            self._downloads.evict_idle_models()
            if required + self._downloads.byte_count > available:
                job.awaits_downloads = True
                raise MemoryFullError(f"downloads of models use the memory that {owner} for shards")
        self._evict_caches(stopped, required + self._downloads.byte_count)

    def _evict_caches(self, stopped: dict[Digest, _Job], required: float) -> None:
        """Leave required bytes beside the stopped jobs and the feature sets."""
        available, sets = self._context.memory_byte_count, self._models.sets
        sets.set_capacity(compute_set_capacity(available, required))
        sizes = {plan: job.estimate_bytes() for plan, job in stopped.items()}
        for plan in select_evicted_jobs(sizes, required + sets.byte_count, available):
            del self._jobs[plan]
