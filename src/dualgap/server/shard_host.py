"""One shard of a job on a server. Any server can take over a shard by reading its parts."""

import asyncio

from msgspec.structs import replace

from dualgap.checkpoints.committed_state import read_shard, read_shard_weights
from dualgap.errors import UnavailableError
from dualgap.membership.heartbeats import AttemptId
from dualgap.node.context import NodeContext
from dualgap.runtime.concurrency import Notifier, gather_results, run_blocking, start_shared_task
from dualgap.runtime.tasks import TaskCache
from dualgap.server.staged_updates import StagedUpdates
from dualgap.solver.parameters import ShardSums
from dualgap.solver.shard.state import (
    COLUMNS_PART,
    LIMITS_PART,
    PARTS,
    ShardState,
    continue_shard_state,
    create_shard_state,
)
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.digests import Buffer, Digest, compute_digest
from dualgap.training.manifest import Plan, ShardParts
from dualgap.training.messages import (
    ApplyStep,
    PullModel,
    PullParts,
    PushUpdate,
    ShardReference,
    StoredShard,
    SumUpdates,
)

# A state, and the digests of its parts.
StoredState = tuple[ShardParts, ShardState]


class ShardHost:
    """A warm start continues last_state without reading it.

    It is the newest attempt's result, or else its base: an evaluation sends the shards no request.
    """

    def __init__(
        self,
        context: NodeContext,
        blobs: BlobClient,
        plan: Plan,
        shard_index: int,
        last_state: StoredState | None,
    ) -> None:
        self.last_state = last_state
        self.last_request_id: AttemptId = (0, 0)
        self._context = context
        self._blobs = blobs
        self._plan = plan
        self._shard_index = shard_index
        # The base of the attempt, and its result.
        self._states = TaskCache[ShardReference, ShardState](2)
        self._attempt_id: AttemptId = (0, 0)
        self._staged: StagedUpdates | None = None
        self._stored: asyncio.Task[StoredShard] | None = None
        # The reply to PullModel, once the attempt has its step.
        self._next_parts: list[memoryview] | None = None
        self._changes = Notifier()

    async def pull_parts(self, request: PullParts) -> list[memoryview]:
        if request.attempt_id < self._attempt_id:
            raise UnavailableError(f"attempt {request.attempt_id} was superseded")
        state = await self._get_state(request.shard)
        return [memoryview(state.parts[part]) for part in request.parts]

    async def pull_model(self, request: PullModel) -> list[memoryview]:
        if request.attempt_id == self._attempt_id and self._next_parts is None:
            await self._changes.wait_for_notification(request.timeout)
        return (self._next_parts or []) if request.attempt_id == self._attempt_id else []

    async def push_update(self, request: PushUpdate) -> bool:
        staged = await self._open_attempt(request.attempt_id, request.shard)
        return staged is not None and staged.stage_update(request.task_id, request.payload)

    async def sum_updates(self, request: SumUpdates) -> ShardSums:
        await self._open_attempt(request.attempt_id, request.shard)
        return await self._get_staged(request.attempt_id).close_attempt(request)

    async def apply_step(self, request: ApplyStep) -> StoredShard:
        if self._stored is None or request.attempt_id != self._attempt_id:
            staged = self._get_staged(request.attempt_id)
            self._stored = start_shared_task(self._store_next_state(request, staged))
        return await asyncio.shield(self._stored)

    async def _open_attempt(
        self, attempt_id: AttemptId, shard: ShardReference
    ) -> StagedUpdates | None:
        """Return None if a newer attempt has begun."""
        if attempt_id > self._attempt_id:
            base = await self._get_state(shard)
            if attempt_id > self._attempt_id:
                self._attempt_id, self._stored, self._staged = attempt_id, None, StagedUpdates(base)
                self._states = TaskCache(2)  # Releases the previous base.
                self._states.put_result(shard, base)
                self._publish_parts(None)
        return self._staged if attempt_id == self._attempt_id else None

    def _publish_parts(self, parts: list[memoryview] | None) -> None:
        self._next_parts = parts
        self._changes.notify_waiters()

    def _get_staged(self, attempt_id: AttemptId) -> StagedUpdates:
        if self._staged is None or attempt_id != self._attempt_id:
            raise UnavailableError(f"shard {self._shard_index} has no updates of {attempt_id=}")
        return self._staged

    async def _store_next_state(self, request: ApplyStep, staged: StagedUpdates) -> StoredShard:
        if staged.reduction is None:
            raise UnavailableError(f"shard {self._shard_index} restarted during the attempt")
        _, sums, proximal = await staged.reduction
        state = await run_blocking(
            staged.base.apply_step, sums, proximal, request.step, request.frequent_features
        )
        is_statistics = staged.base.summary is None
        if staged is self._staged:
            new_parts = [] if state.summary is None else state.parts[: 1 + is_statistics]
            self._publish_parts([memoryview(part) for part in new_parts])

        def encode_part(part: int) -> tuple[Digest, Buffer]:
            if part in (COLUMNS_PART, LIMITS_PART) and not is_statistics:
                return request.shard.parts[part], b""
            return compute_digest(content := state.encode_part(part)), content

        contents = await run_blocking(lambda: list(map(encode_part, PARTS)))
        parts = tuple(digest for digest, _ in contents)
        start_time = self._context.get_monotonic_time()
        await gather_results(
            self._blobs.put_blob(content, request.write_sequence, request.timeout)
            for digest, content in contents
            if digest not in request.shard.parts
        )
        write_seconds = self._context.get_monotonic_time() - start_time
        self._states.put_result(replace(request.shard, parts=parts, is_initial=False), state)
        if staged is self._staged:
            self.last_state = parts, state
        sent_byte_count = self._context.network.sent_byte_count
        return StoredShard(parts, state.summary, write_seconds, sent_byte_count, state.slope_terms)

    async def _get_state(self, reference: ShardReference) -> ShardState:
        state = await self._states.get_result(reference, lambda: self._read_state(reference))
        self.last_state = reference.parts, state
        return state

    async def _read_state(self, reference: ShardReference) -> ShardState:
        problem, index, blobs = self._plan.problem, self._shard_index, self._blobs
        if not reference.is_initial:
            return await read_shard(blobs, problem, index, reference.parts)
        if reference.parts:
            if self.last_state is not None and self.last_state[0] == reference.parts:
                return continue_shard_state(problem, self.last_state[1])
            return continue_shard_state(
                problem, await read_shard(blobs, problem, index, reference.parts)
            )
        pairs = await read_shard_weights(blobs, problem, index, self._plan.starting_weights)
        return await run_blocking(create_shard_state, problem, index, *pairs)
