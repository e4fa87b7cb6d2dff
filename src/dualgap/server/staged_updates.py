"""The updates that workers have pushed to one shard in one attempt."""

import asyncio
import threading
from collections.abc import Iterable

from dualgap.errors import UnavailableError
from dualgap.runtime.concurrency import has_task_failed, run_blocking, start_shared_task
from dualgap.solver.exchange.model_source import HostedState
from dualgap.solver.exchange.set_cache import AnnouncedSet
from dualgap.solver.parameters import ShardSums
from dualgap.solver.shard.transition import ShardTransition, add_updates
from dualgap.solver.shard.updates import UpdateSum
from dualgap.training.messages import SumUpdates

# Small updates are summed in batches of this size, to save thread switches.
EARLY_SUM_BYTES = 2**18
# An update of this size takes longer to sum than a thread switch, so it does not wait for a batch.
LARGE_UPDATE_BYTES = 2**13
# A thread then takes other work, such as the pull of a late worker.
MAX_BATCH_BYTES = 2**22


class StagedUpdates:
    """Updates are summed as they arrive, on up to thread_count threads.

    The sum is exact, so their order has no effect, and excluded ones can be subtracted.
    transition exists from the end of reduction until take_transition.
    """

    def __init__(self, base: HostedState, thread_count: int) -> None:
        self.base, self._thread_count = base, thread_count
        self.reduction: asyncio.Task[ShardSums] | None = None
        self.transition: ShardTransition | None = None
        self._total: UpdateSum | None = None
        self._total_lock = threading.Lock()
        self._updates: dict[str, tuple[bytes, AnnouncedSet | None]] = {}
        # The sizes of the updates that no thread has taken, with each large one as a whole batch.
        self._queued_sizes: dict[str, int] = {}
        self._queued_byte_count = 0
        self._summed_ids: set[str] = set()
        self._early_sums: list[asyncio.Task[None]] = []

    def stage_update(self, task_id: str, payload: bytes, features: AnnouncedSet | None) -> bool:
        """Return False if the attempt is closed. A duplicate has no effect."""
        if self.reduction is not None:
            return False
        if task_id not in self._updates:
            self._updates[task_id] = payload, features
            size = EARLY_SUM_BYTES if len(payload) >= LARGE_UPDATE_BYTES else len(payload)
            self._queued_sizes[task_id] = size
            self._queued_byte_count += size
        # A task that has failed stays, so that the partly updated total is never used.
        tasks = [task for task in self._early_sums if not task.done() or has_task_failed(task)]
        if self._queued_byte_count >= EARLY_SUM_BYTES and len(tasks) < self._thread_count:
            self._early_sums = [*tasks, start_shared_task(self._sum_early())]
        return True

    async def close_attempt(self, request: SumUpdates) -> ShardSums:
        """Add exactly the included tasks' updates to the sums of base."""
        if self.reduction is None:
            self.reduction = start_shared_task(self._reduce_updates(request))
        return await asyncio.shield(self.reduction)

    def take_transition(self) -> ShardTransition:
        """Its arrays are then freed after the step, instead of in the next attempt."""
        transition, self.transition = self.transition, None
        assert transition is not None
        return transition

    async def _sum_early(self) -> None:
        while self._queued_byte_count >= EARLY_SUM_BYTES:
            task_ids, byte_count = [], 0
            while self._queued_sizes and byte_count < MAX_BATCH_BYTES:
                task_id, size = self._queued_sizes.popitem()
                task_ids.append(task_id)
                byte_count += len(self._updates[task_id][0])
                self._queued_byte_count -= size
            self._summed_ids.update(task_ids)
            await run_blocking(self._add_updates, task_ids, 1)

    async def _reduce_updates(self, request: SumUpdates) -> ShardSums:
        included_ids = set(request.task_ids)
        if missing := sorted(included_ids - self._updates.keys()):
            raise UnavailableError(f"the update of task {missing[0]} is not staged")
        for task_id in self._queued_sizes.keys() - included_ids:
            self._queued_byte_count -= self._queued_sizes.pop(task_id)
        for task in self._early_sums:
            await task

        def compute_reduction() -> ShardSums:
            self._add_updates(self._summed_ids - included_ids, -1)
            total = self._add_updates(included_ids - self._summed_ids, 1)
            self._updates, self._total = {}, None
            self.transition = add_updates(self.base.state, total, request.proximal)
            arguments = request.absent_fraction, request.pending, request.frequent_features
            return self.transition.reduce_updates(*arguments)

        return await run_blocking(compute_reduction)

    def _add_updates(self, task_ids: Iterable[str], sign: int) -> UpdateSum:
        with self._total_lock:
            self._total = total = self._total or self.base.state.create_update_sum()
        for task_id in sorted(task_ids):
            self.base.source.add_update(total, *self._updates[task_id], sign)
        return total
