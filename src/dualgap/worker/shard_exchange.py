"""A worker's transfers with the shards: pulling the model and pushing updates."""

from collections.abc import Callable, Sequence
from functools import partial
from typing import TypeVar

from dualgap.concurrency import gather_results
from dualgap.errors import UnavailableError
from dualgap.node.context import NodeContext
from dualgap.protocol.messages import (
    FeatureListReference,
    PullModel,
    PushUpdate,
    RunAttempt,
    ShardReference,
)
from dualgap.solver.local_problem import LocalProblem
from dualgap.storage.digests import compute_digest
from dualgap.transport.calls import Request
from dualgap.worker.attempt_control import AttemptControl

Reply = TypeVar("Reply")


class ShardExchange:
    """Valid for one assignment of blocks, which fixes the worker's feature lists."""

    def __init__(self, context: NodeContext, local_problem: LocalProblem) -> None:
        self._context = context
        self._local_problem = local_problem
        self._feature_digests = [compute_digest(content) for content in local_problem.feature_lists]
        self._feature_list_holders: dict[int, str] = {}
        self._applied_shards: dict[int, ShardReference] = {}

    async def pull_model(self, control: AttemptControl) -> dict[int, bytes]:
        """Return the payload of each shard. An evaluation skips those that are already applied.

        A pass overwrites the payload's drifts, so a repeated attempt needs every payload again.
        """
        request = control.request

        async def pull_shard(shard: ShardReference) -> tuple[int, bytes]:
            previous = self._applied_shards.get(shard.shard_index)
            reply = await control.call_shard(
                shard.shard_index,
                lambda address: self._call_server(
                    request,
                    shard.shard_index,
                    address,
                    lambda features: PullModel(features, request.attempt_id, shard, previous),
                ),
            )
            return shard.shard_index, reply.payload

        pulls = (
            pull_shard(shard)
            for _, shard in request.shards
            if request.parameters.reads_model
            and not (request.is_evaluation and self._applied_shards.get(shard.shard_index) == shard)
        )
        return dict(await gather_results(pulls))

    def apply_model(self, request: RunAttempt, payloads: dict[int, bytes]) -> None:
        while payloads:
            shard_index, payload = payloads.popitem()
            self._applied_shards.pop(shard_index, None)
            self._local_problem.apply_model(shard_index, payload)
            self._applied_shards[shard_index] = request.shards[shard_index][1]

    async def push_updates(self, control: AttemptControl, updates: Sequence[bytes]) -> None:
        async def push_update(index: int) -> bool:
            push = partial(self.push_update, control.request, updates, index)
            return await control.call_shard(index, push)

        if not all(await gather_results(map(push_update, range(len(updates))))):
            raise UnavailableError(f"attempt {control.request.attempt_id} is closed")

    async def push_update(
        self, request: RunAttempt, updates: Sequence[bytes], index: int, address: str
    ) -> bool:
        shard, payload = request.shards[index][1], updates[index]
        return await self._call_server(
            request,
            index,
            address,
            lambda features: PushUpdate(
                features, request.attempt_id, shard, request.parameters, payload
            ),
        )

    async def _call_server(
        self,
        request: RunAttempt,
        shard_index: int,
        address: str,
        create_call: Callable[[FeatureListReference], Request[Reply | None]],
    ) -> Reply:
        """Call the shard's server, with the feature list unless the server already has it."""
        context, reply = self._context, None
        while reply is None:
            has_list = self._feature_list_holders.pop(shard_index, None) == address
            content = None if has_list else self._local_problem.feature_lists[shard_index]
            digest = self._feature_digests[shard_index]
            call = create_call(FeatureListReference(context.node_id, digest, content))
            reply = await context.network.call(address, call, request.timeout)
        self._feature_list_holders[shard_index] = address
        return reply
