"""A worker's transfers with the shards: pulling the model and pushing updates."""

import asyncio
from collections.abc import Hashable, Sequence
from contextlib import suppress
from functools import partial

from dualgap.errors import DualgapError, UnavailableError
from dualgap.node.context import NodeContext
from dualgap.runtime.concurrency import gather_results
from dualgap.runtime.tasks import TaskSet
from dualgap.solver.kernels.arrays import Buffer
from dualgap.solver.local.model import ModelPayloads
from dualgap.solver.shard.state import COLUMNS_PART, MODEL_PART
from dualgap.storage.digests import compute_digest
from dualgap.training.messages import (
    PullModel,
    PullParts,
    PushUpdate,
    RunAttempt,
    ShardReference,
)
from dualgap.transport.calls import Network
from dualgap.worker.attempt_control import AttemptControl


class ShardExchange:
    """It keeps the last payloads, with which a warm start begins.

    Payloads are cached under their digests, so an uncommitted one is never mistaken for another.
    """

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._payloads: dict[Hashable, Buffer] = {}
        self._tasks = TaskSet()
        # By the plan and the round that they are for, and by server address and shard index.
        self._prefetches: dict[Hashable, asyncio.Task[list[memoryview]]] = {}
        self._byte_count = 0

    def copy_cache(self) -> "ShardExchange":
        """Return an exchange with the same payloads, whose pulls cancel no prefetch of this one."""
        exchange = ShardExchange(self._context)
        exchange._payloads = dict(self._payloads)
        return exchange

    async def pull_model(self, control: AttemptControl) -> tuple[list[ModelPayloads], int]:
        """Return the payloads of each shard, and the bytes that arrived since the last call."""
        request, cached = control.request, self._payloads
        all_keys = [_list_keys(shard) for _, shard in request.shards]

        async def pull_shard(index: int, address: str) -> None:
            keys = all_keys[index]
            prefetch = self._prefetches.get((request.plan, request.round, address, index))
            if prefetch is not None and keys[MODEL_PART] not in cached:
                await asyncio.wait([prefetch])
            if parts := tuple(part for part, key in enumerate(keys) if key not in cached):
                call = PullParts(request.attempt_id, request.shards[index][1], parts)
                reply = await self._context.network.call(address, call, request.timeout)
                cached.update(zip(map(keys.__getitem__, parts), reply, strict=True))
                self._byte_count += sum(map(len, reply))

        await gather_results(
            control.call_shard(index, partial(pull_shard, index))
            for index, keys in enumerate(all_keys)
            if not cached.keys() >= set(keys)
        )
        self._tasks.cancel_tasks()
        self._payloads = {key: cached[key] for keys in all_keys for key in keys}
        byte_count, self._byte_count, self._prefetches = self._byte_count, 0, {}
        return [ModelPayloads(*map(cached.__getitem__, keys)) for keys in all_keys], byte_count

    async def prefetch_model(
        self, request: RunAttempt, base: Sequence[ModelPayloads]
    ) -> list[ModelPayloads] | None:
        """Pull the model that follows from a finished attempt, while the leader commits it."""

        async def pull_shard(address: str, shard: ShardReference) -> list[memoryview]:
            with suppress(DualgapError):
                call = PullModel(request.attempt_id, shard, request.timeout)
                reply = await self._context.network.call(address, call, request.timeout)
                self._payloads.update((compute_digest(payload), payload) for payload in reply)
                self._byte_count += sum(map(len, reply))
                return reply
            return []

        self._tasks.cancel_tasks()
        tasks = [self._tasks.start_task(pull_shard(*location)) for location in request.shards]
        self._prefetches = {
            (request.plan, request.round + 1, address, shard.shard_index): task
            for (address, shard), task in zip(request.shards, tasks, strict=True)
        }
        await asyncio.wait(tasks)
        if not all(replies := [task.result() for task in tasks]):
            return None
        return [
            ModelPayloads(*reply) if len(reply) > 1 else base[index]._replace(model=reply[0])
            for index, reply in enumerate(replies)
        ]

    async def push_updates(self, control: AttemptControl, updates: Sequence[bytes]) -> None:
        async def push_slice(index: int) -> bool:
            push = partial(push_update, self._context.network, control.request, updates, index)
            return await control.call_shard(index, push)

        if not all(await gather_results(map(push_slice, range(len(updates))))):
            raise UnavailableError(f"attempt {control.request.attempt_id} is closed")
        control.updates = updates


async def push_update(
    network: Network, request: RunAttempt, updates: Sequence[bytes], index: int, address: str
) -> bool:
    call = PushUpdate(request.task_id, request.attempt_id, request.shards[index][1], updates[index])
    return await network.call(address, call, request.timeout)


def _list_keys(shard: ShardReference) -> list[Hashable]:
    """The state with which a job begins may not be stored."""
    parts = MODEL_PART, COLUMNS_PART
    return [shard.parts[part] if shard.parts else (shard, part) for part in parts]
