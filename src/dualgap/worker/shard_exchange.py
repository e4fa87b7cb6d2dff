"""A worker's transfers with the shards: pulling the model and pushing updates."""

from collections.abc import Hashable, Sequence
from functools import partial

from dualgap.concurrency import gather_results
from dualgap.errors import UnavailableError
from dualgap.node.context import NodeContext
from dualgap.protocol.messages import PullParts, PushUpdate, RunAttempt
from dualgap.solver.kernels.arrays import Buffer
from dualgap.solver.local.model import ModelPayloads
from dualgap.solver.shard.state import COLUMNS_PART, MODEL_PART
from dualgap.worker.attempt_control import AttemptControl


class ShardExchange:
    """It keeps the last payloads, with which a warm start begins."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._payloads: dict[Hashable, Buffer] = {}

    async def pull_model(self, control: AttemptControl) -> tuple[list[ModelPayloads], int]:
        """Return the payloads of each shard, and the number of bytes that were transferred."""
        request, network, cached = control.request, self._context.network, self._payloads
        payloads: dict[Hashable, Buffer] = {}

        async def pull_shard(index: int) -> ModelPayloads:
            shard = request.shards[index][1]
            keys = {
                part: shard.parts[part] if shard.parts else (shard, part)
                for part in (MODEL_PART, COLUMNS_PART)
            }
            payloads.update((key, cached[key]) for key in keys.values() if key in cached)
            if parts := tuple(part for part, key in keys.items() if key not in cached):
                call = PullParts(request.attempt_id, shard, parts)
                reply = await control.call_shard(
                    index, lambda address: network.call(address, call, request.timeout)
                )
                payloads.update(zip(map(keys.__getitem__, parts), reply, strict=True))
            return ModelPayloads(*map(payloads.__getitem__, keys.values()))

        result = await gather_results(map(pull_shard, range(len(request.shards))))
        self._payloads = payloads
        return result, sum(len(payload) for key, payload in payloads.items() if key not in cached)

    async def push_updates(self, control: AttemptControl, updates: Sequence[bytes]) -> None:
        async def push_update(index: int) -> bool:
            push = partial(self.push_update, control.request, updates, index)
            return await control.call_shard(index, push)

        if not all(await gather_results(map(push_update, range(len(updates))))):
            raise UnavailableError(f"attempt {control.request.attempt_id} is closed")

    async def push_update(
        self, request: RunAttempt, updates: Sequence[bytes], index: int, address: str
    ) -> bool:
        call = PushUpdate(
            self._context.node_id, request.attempt_id, request.shards[index][1], updates[index]
        )
        return await self._context.network.call(address, call, request.timeout)
