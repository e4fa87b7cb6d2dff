"""One shard of a job on a server. Any server can take over a shard by reading its parts."""

import asyncio

from msgspec.structs import replace

from dualgap.concurrency import gather_results, run_blocking, run_computation, start_shared_task
from dualgap.errors import UnavailableError
from dualgap.node.committed_state import read_shard
from dualgap.node.context import NodeContext
from dualgap.protocol.heartbeats import AttemptId
from dualgap.protocol.manifest import Plan
from dualgap.protocol.messages import (
    ApplyStep,
    FeatureListReference,
    ModelSlice,
    PullModel,
    PushUpdate,
    ShardReference,
    StoredShard,
    SumUpdates,
)
from dualgap.server.staged_updates import StagedUpdates
from dualgap.solver.feature_lists import FeatureList, decode_feature_list
from dualgap.solver.parameters import ShardReduction
from dualgap.solver.shard import ShardState, create_shard_state
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.digests import Digest, compute_digest
from dualgap.tasks import TaskCache

# The state that workers have applied, the base of the attempt, and the result of an aborted one.
CACHED_STATE_COUNT = 3


class ShardHost:
    def __init__(
        self, context: NodeContext, blobs: BlobClient, plan: Plan, shard_index: int
    ) -> None:
        self._context = context
        self._blobs = blobs
        self._plan = plan
        self._shard_index = shard_index
        self._feature_count = plan.problem.feature_count // plan.problem.shard_count
        self._states = TaskCache[ShardReference, ShardState](CACHED_STATE_COUNT)
        self._feature_lists: dict[str, tuple[Digest, FeatureList]] = {}
        self._attempt_id: AttemptId = (0, 0)
        self._staged: StagedUpdates | None = None
        self._stored: asyncio.Task[StoredShard] | None = None

    async def pull_model(self, request: PullModel) -> ModelSlice | None:
        features = await self._get_features(request.features)
        if features is None:
            return None
        previous = self._states.find_result(request.previous) if request.previous else None
        state = await self._get_state(request.shard)
        return ModelSlice(
            await run_computation(
                self._feature_count, lambda: state.encode_model(features, previous)
            )
        )

    async def push_update(self, request: PushUpdate) -> bool | None:
        features = await self._get_features(request.features)
        if features is None:
            return None
        if request.attempt_id < self._attempt_id:
            return False
        if self._staged is None or request.attempt_id > self._attempt_id:
            self._attempt_id, self._stored = request.attempt_id, None
            self._staged = StagedUpdates(self._plan.problem, self._shard_index, request.parameters)
        return self._staged.stage_update(request.features.worker_id, features, request.payload)

    async def sum_updates(self, request: SumUpdates) -> ShardReduction:
        base = await self._get_state(request.shard)
        staged = self._get_staged(request.attempt_id)
        return await staged.close_attempt(base, request.included_workers)

    async def apply_step(self, request: ApplyStep) -> StoredShard:
        staged = self._get_staged(request.attempt_id)
        if self._stored is None:
            self._stored = start_shared_task(self._store_next_state(request, staged))
        return await asyncio.shield(self._stored)

    def _get_staged(self, attempt_id: AttemptId) -> StagedUpdates:
        if self._staged is None or attempt_id != self._attempt_id:
            raise UnavailableError(f"shard {self._shard_index} has no updates of {attempt_id=}")
        return self._staged

    async def _store_next_state(self, request: ApplyStep, staged: StagedUpdates) -> StoredShard:
        if staged.reduction is None:
            raise UnavailableError(f"shard {self._shard_index} restarted during the attempt")
        await staged.reduction
        base = await self._get_state(request.shard)

        def compute_state() -> tuple[ShardState, list[bytes], tuple[Digest, ...]]:
            state = base.apply_step(staged.total, request.step)
            contents = state.encode_parts()
            return state, contents, tuple(map(compute_digest, contents))

        state, contents, parts = await run_blocking(compute_state)
        start_time = self._context.get_monotonic_time()
        await gather_results(
            self._blobs.put_blob(content, request.stamp, request.timeout)
            for content, part in zip(contents, parts, strict=True)
            if part not in request.shard.parts
        )
        write_seconds = self._context.get_monotonic_time() - start_time
        self._states.put_result(replace(request.shard, parts=parts, is_initial=False), state)
        sent_byte_count = self._context.network.sent_byte_count
        return StoredShard(parts, state.summary, write_seconds, sent_byte_count)

    async def _get_features(self, reference: FeatureListReference) -> FeatureList | None:
        if (content := reference.content) is not None:
            features = await run_computation(
                self._feature_count,
                lambda: decode_feature_list(self._plan.problem, self._shard_index, content),
            )
            self._feature_lists[reference.worker_id] = (reference.digest, features)
        digest, cached = self._feature_lists.get(reference.worker_id, (None, None))
        return cached if digest == reference.digest else None

    async def _get_state(self, reference: ShardReference) -> ShardState:
        return await self._states.get_result(reference, lambda: self._read_state(reference))

    async def _read_state(self, reference: ShardReference) -> ShardState:
        plan, index = self._plan, self._shard_index
        if not reference.is_initial:
            return await read_shard(self._blobs, plan.problem, index, reference.parts)
        previous = None
        if plan.previous_problem is not None:
            previous = await read_shard(self._blobs, plan.previous_problem, index, reference.parts)
        return await run_blocking(create_shard_state, plan.problem, index, previous)
