"""The updates that workers have pushed to one shard in one attempt."""

import asyncio
from collections.abc import Sequence

from dualgap.concurrency import run_blocking, start_shared_task
from dualgap.errors import UnavailableError
from dualgap.solver.feature_lists import FeatureList
from dualgap.solver.parameters import ShardReduction, StepParameters
from dualgap.solver.problem import Problem
from dualgap.solver.shard import ShardState
from dualgap.solver.updates import UpdateSum

# Small updates are summed in batches of this size, to save thread switches.
EARLY_SUM_BYTES = 2**18
# An update of this size takes longer to sum than a thread switch, so it does not wait for a batch.
LARGE_UPDATE_BYTES = 2**13


class StagedUpdates:
    """Updates are summed as they arrive. The sum is exact, so excluded ones can be subtracted."""

    def __init__(self, problem: Problem, shard_index: int, parameters: StepParameters) -> None:
        self.total = UpdateSum(problem, shard_index, parameters)
        self.reduction: asyncio.Task[ShardReduction] | None = None
        self._parameters = parameters
        self._updates: dict[str, tuple[FeatureList, bytes]] = {}
        self._summed_workers: set[str] = set()
        self._unsummed_byte_count = 0
        self._early_sum: asyncio.Task[None] | None = None

    def stage_update(self, worker_id: str, features: FeatureList, payload: bytes) -> bool:
        """Return False if the attempt is closed. A duplicate has no effect."""
        if self.reduction is not None:
            return False
        self._updates.setdefault(worker_id, (features, payload))
        is_large = len(payload) >= LARGE_UPDATE_BYTES
        self._unsummed_byte_count += EARLY_SUM_BYTES if is_large else len(payload)
        if self._unsummed_byte_count >= EARLY_SUM_BYTES and self._early_sum is None:
            self._early_sum = start_shared_task(self._sum_early())
        return True

    async def close_attempt(self, base: ShardState, included: Sequence[str]) -> ShardReduction:
        """Make total the sum of exactly the included workers' updates."""
        if self.reduction is None:
            self.reduction = start_shared_task(self._reduce_updates(base, included))
        return await asyncio.shield(self.reduction)

    async def _sum_early(self) -> None:
        while self._unsummed_byte_count >= EARLY_SUM_BYTES and self.reduction is None:
            self._unsummed_byte_count = 0
            await run_blocking(self._sum_updates, set(self._updates))
        # After an exception the task stays, so that the partly updated total is never used.
        self._early_sum = None

    async def _reduce_updates(self, base: ShardState, included: Sequence[str]) -> ShardReduction:
        if missing := sorted(set(included) - self._updates.keys()):
            raise UnavailableError(f"the update of worker {missing[0]} is not staged")
        if self._early_sum is not None:
            await self._early_sum

        def compute_reduction() -> ShardReduction:
            self._sum_updates(set(included))
            self._updates.clear()
            return base.reduce_updates(self._parameters, self.total)

        return await run_blocking(compute_reduction)

    def _sum_updates(self, worker_ids: set[str]) -> None:
        for worker_id in sorted(worker_ids ^ self._summed_workers):
            self.total.add_update(*self._updates[worker_id], 1 if worker_id in worker_ids else -1)
        self._summed_workers = worker_ids
