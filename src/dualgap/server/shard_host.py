"""One shard of a job on a server. Any server can take over a shard by reading its parts."""

import asyncio

from msgspec.structs import replace

from dualgap.checkpoints.committed_state import read_shard, read_shard_weights
from dualgap.errors import InternalError, UnavailableError
from dualgap.membership.heartbeats import AttemptId
from dualgap.node.context import NodeContext
from dualgap.runtime.concurrency import Notifier, gather_results, run_blocking, start_shared_task
from dualgap.runtime.tasks import TaskCache
from dualgap.server.model_service import ModelService
from dualgap.server.part_writer import PartWriter
from dualgap.server.staged_updates import StagedUpdates
from dualgap.solver.exchange.model_source import HostedState, ModelSource, host_state
from dualgap.solver.exchange.selections import ModelSelection
from dualgap.solver.parameters import ShardSums
from dualgap.solver.shard.state import (
    continue_shard_state,
    create_shard_state,
)
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.digests import compute_digest
from dualgap.training.manifest import ShardParts
from dualgap.training.messages import (
    ApplyStep,
    PullBase,
    PullModel,
    PushUpdate,
    ShardPlan,
    ShardReference,
    StoredShard,
    SumUpdates,
)

# A state, and the digests of its parts.
StoredState = tuple[ShardParts, HostedState]


class ShardHost:
    """A warm start continues last_state without reading it.

    It is the newest attempt's result, or else its base: an evaluation sends the shards no request.
    """

    def __init__(
        self,
        context: NodeContext,
        blobs: BlobClient,
        models: ModelService,
        plan: ShardPlan,
        shard_index: int,
        last_state: StoredState | None,
    ) -> None:
        self.last_state = last_state
        self.last_request_id: AttemptId = (0, 0)
        self._context = context
        self._blobs = blobs
        self._models = models
        self._plan = plan
        self._shard_index = shard_index
        # The base of the attempt, and its result.
        self._states = TaskCache[ShardReference, HostedState](2)
        self._attempt_id: AttemptId = (0, 0)
        self._base_reference: ShardReference | None = None
        self._staged: StagedUpdates | None = None
        self._writer = PartWriter(blobs)
        self._stored: asyncio.Task[StoredShard] | None = None
        # The attempt's model, once it has its step.
        self._next_source: ModelSource | None = None
        self._has_step = False
        self._changes = Notifier()

    async def open_state(self, attempt_id: AttemptId, reference: ShardReference) -> None:
        if attempt_id > self._attempt_id:
            await self._get_state(reference)

    async def pull_base(self, request: PullBase) -> ModelSelection:
        features = await self._models.get_set(request.query.features)
        if request.attempt_id < self._attempt_id:
            raise UnavailableError(f"attempt {request.attempt_id} was superseded")
        base = await self._get_state(await self._models.find_reference(request.shard))
        return await self._models.select_model(base.source, request.query, features)

    async def pull_model(self, request: PullModel) -> ModelSelection | None:
        """The next attempt may begin while the set is decoded, so the model is taken first."""
        source = self._next_source if request.attempt_id == self._attempt_id else None
        features = await self._models.get_set(request.query.features)
        if request.attempt_id == self._attempt_id and not self._has_step:
            await self._changes.wait_for_notification(request.timeout)
        source = self._next_source if request.attempt_id == self._attempt_id else source
        return await self._models.select_model(source, request.query, features) if source else None

    async def push_update(self, request: PushUpdate) -> bool:
        if request.attempt_id < self._attempt_id:
            return False
        features = await self._models.get_set(request.features) if request.features else None
        reference = await self._models.find_reference(request.shard)
        staged = await self._open_attempt(request.attempt_id, reference)
        return bool(staged and staged.stage_update(request.task_id, request.payload, features))

    async def sum_updates(self, request: SumUpdates) -> ShardSums:
        await self._open_attempt(request.attempt_id, request.shard)
        staged, writer = self._get_staged(request.attempt_id), self._writer
        staged.base.source.release_tables()  # Only a late worker still pulls the base.
        sums = await staged.close_attempt(request)
        if staged.transition and staged.base.state.summary is None:
            writer.start_columns(staged.transition, request)
        return sums

    async def apply_step(self, request: ApplyStep) -> StoredShard:
        if self._stored is None or request.attempt_id != self._attempt_id:
            staged = self._get_staged(request.attempt_id)
            self._stored = start_shared_task(self._store_next_state(request, staged, self._writer))
        return await asyncio.shield(self._stored)

    async def _open_attempt(
        self, attempt_id: AttemptId, shard: ShardReference
    ) -> StagedUpdates | None:
        """Return None if a newer attempt has begun."""
        if attempt_id > self._attempt_id:
            base = await self._get_state(shard)
            if attempt_id > self._attempt_id:
                self._attempt_id, self._stored = attempt_id, None
                self._staged = StagedUpdates(base, self._context.thread_count)
                self._writer = PartWriter(self._blobs)
                self._states = TaskCache(2)  # Releases the previous base.
                self._states.put_result(shard, base)
                self._base_reference = shard
                self._publish_model(None, has_step=False)
        if attempt_id != self._attempt_id:
            return None
        if shard != self._base_reference:
            raise InternalError(f"attempt {attempt_id} has two bases of shard {self._shard_index}")
        return self._staged

    def _publish_model(self, source: ModelSource | None, has_step: bool) -> None:
        self._next_source, self._has_step = source, has_step
        self._changes.notify_waiters()

    def _get_staged(self, attempt_id: AttemptId) -> StagedUpdates:
        if self._staged is None or attempt_id != self._attempt_id:
            raise UnavailableError(f"shard {self._shard_index} has no updates of {attempt_id=}")
        return self._staged

    async def _store_next_state(
        self, request: ApplyStep, staged: StagedUpdates, writer: PartWriter
    ) -> StoredShard:
        if staged.reduction is None:
            raise UnavailableError(f"shard {self._shard_index} restarted during the attempt")
        await staged.reduction

        def compute_state() -> tuple[ShardParts, HostedState]:
            state = staged.take_transition().apply_step(request.step, request.frequent_features)
            return tuple(map(compute_digest, state.parts)), host_state(state, staged.base)

        await writer.wait_for_encoding()
        parts, hosted = await run_blocking(compute_state)
        state = hosted.state
        if staged is self._staged:
            self._publish_model(hosted.source, has_step=True)
        start_time = self._context.get_monotonic_time()
        await gather_results(
            writer.write_part(digest, content, request)
            for digest, content in zip(parts, state.parts, strict=True)
        )
        write_seconds = self._context.get_monotonic_time() - start_time
        reference = replace(request.shard, parts=parts, is_initial=False)
        self._states.put_result(reference, hosted)
        self._models.add_reference(request.attempt_id, reference)
        if staged is self._staged:
            self.last_state = parts, hosted
        sent_byte_count = self._context.network.sent_byte_count
        return StoredShard(parts, state.summary, write_seconds, sent_byte_count, state.slope_terms)

    async def _get_state(self, reference: ShardReference) -> HostedState:
        hosted = await self._states.get_result(reference, lambda: self._read_state(reference))
        if reference != self._base_reference or self._stored is None:
            self.last_state = reference.parts, hosted
        return hosted

    async def _read_state(self, reference: ShardReference) -> HostedState:
        problem, index, blobs = self._plan.problem, self._shard_index, self._blobs
        if not reference.parts:
            pairs = await read_shard_weights(blobs, problem, index, self._plan.starting_weights)
            return await run_blocking(
                lambda: host_state(create_shard_state(problem, index, *pairs))
            )
        if reference.is_initial and self.last_state and self.last_state[0] == reference.parts:
            hosted = self.last_state[1]
        else:
            state = await read_shard(blobs, problem, index, reference.parts)
            hosted = await run_blocking(host_state, state)
        if reference.is_initial:
            return hosted._replace(state=continue_shard_state(problem, hosted.state))
        return hosted
