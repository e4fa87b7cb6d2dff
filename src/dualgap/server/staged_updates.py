"""The updates that workers have pushed to one shard in one attempt."""

import asyncio

from dualgap.errors import UnavailableError
from dualgap.runtime.concurrency import run_blocking, start_shared_task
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

Reduction = tuple[ShardSums, ShardTransition]


class StagedUpdates:
    """Updates are summed as they arrive. The sum is exact, so excluded ones can be subtracted."""

    def __init__(self, base: HostedState) -> None:
        self.base = base
        self.reduction: asyncio.Task[Reduction] | None = None
        self._total: UpdateSum | None = None
        self._updates: dict[str, tuple[bytes, AnnouncedSet | None]] = {}
        self._summed_ids: set[str] = set()
        self._unsummed_byte_count = 0
        self._early_sum: asyncio.Task[None] | None = None

    def stage_update(self, task_id: str, payload: bytes, features: AnnouncedSet | None) -> bool:
        """Return False if the attempt is closed. A duplicate has no effect."""
        if self.reduction is not None:
            return False
        self._updates.setdefault(task_id, (payload, features))
        is_large = len(payload) >= LARGE_UPDATE_BYTES
        self._unsummed_byte_count += EARLY_SUM_BYTES if is_large else len(payload)
        if self._unsummed_byte_count >= EARLY_SUM_BYTES and self._early_sum is None:
            self._early_sum = start_shared_task(self._sum_early())
        return True

    async def close_attempt(self, request: SumUpdates) -> ShardSums:
        """Add exactly the included tasks' updates to the sums of base."""
        if self.reduction is None:
            self.reduction = start_shared_task(self._reduce_updates(request))
        return (await asyncio.shield(self.reduction))[0]

    async def _sum_early(self) -> None:
        while self._unsummed_byte_count >= EARLY_SUM_BYTES and self.reduction is None:
            self._unsummed_byte_count = 0
            await run_blocking(self._sum_updates, set(self._updates))
        # After an exception the task stays, so that the partly updated total is never used.
        self._early_sum = None

    async def _reduce_updates(self, request: SumUpdates) -> Reduction:
        if missing := sorted(set(request.task_ids) - self._updates.keys()):
            raise UnavailableError(f"the update of task {missing[0]} is not staged")
        if self._early_sum is not None:
            await self._early_sum

        def compute_reduction() -> Reduction:
            total = self._sum_updates(set(request.task_ids))
            self._updates, self._total = {}, None
            transition = add_updates(self.base.state, total, request.proximal)
            arguments = request.absent_fraction, request.pending, request.frequent_features
            return transition.reduce_updates(*arguments), transition

        return await run_blocking(compute_reduction)

    def _sum_updates(self, task_ids: set[str]) -> UpdateSum:
        self._total = self._total or self.base.state.create_update_sum()
        for task_id in sorted(task_ids ^ self._summed_ids):
            sign = 1 if task_id in task_ids else -1
            self.base.source.add_update(self._total, *self._updates[task_id], sign)
        self._summed_ids = task_ids
        return self._total
