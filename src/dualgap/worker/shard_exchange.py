"""A worker's transfers with the shards: pulling the model and pushing updates."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from functools import partial
from typing import TypeVar

from dualgap.errors import DualgapError, InternalError, UnavailableError, UnknownFeatureSetError
from dualgap.membership.heartbeats import AttemptId
from dualgap.node.context import NodeContext
from dualgap.runtime.concurrency import Notifier, gather_results, has_task_failed, run_blocking
from dualgap.runtime.tasks import TaskSet
from dualgap.scheduling.slow_servers import PullReplies
from dualgap.solver.exchange.feature_sets import MAX_INLINE_FEATURE_COUNT, Announcement, FeatureSet
from dualgap.solver.exchange.selections import (
    ChecksumError,
    ModelPull,
    ModelQuery,
    ModelSelection,
    SelectedModel,
    compute_model_digest,
)
from dualgap.solver.exchange.updates import ShardUpdate
from dualgap.training.messages import PullBase, PullModel, PushUpdate, RunAttempt
from dualgap.transport.calls import Network
from dualgap.worker.attempt_control import AttemptControl

logger = logging.getLogger(__name__)
# While models arrive, the records are set for at least this many features at a time.
MIN_BATCH_FEATURE_COUNT = 2**22
# Decoding releases the GIL many times per shard, and the event loop would wait for it each time.
MAX_INLINE_SHARD_COUNT = 32
Result = TypeVar("Result")
Models = Sequence[SelectedModel | None]
ApplyModels = Callable[[Models], Awaitable[None]]
SendQuery = Callable[[ModelQuery], Awaitable[ModelSelection | None]]


class ShardExchange:
    """It keeps the last model of one feature space, from job to job, so that pulls bring changes.

    An attempt uses only models with the digest of its base, and so never an uncommitted one.
    One with a parent is temporary: it serves one backup task, whose sets the servers keep only
    until its push.
    """

    def __init__(self, context: NodeContext, parent: "ShardExchange | None" = None) -> None:
        self._context, self.is_temporary = context, parent is not None
        self._thread_slots: asyncio.Semaphore = (
            parent._thread_slots if parent else asyncio.Semaphore(context.thread_count + 1)
        )
        self._models: list[SelectedModel | None] = []
        self._tasks = TaskSet()
        # The attempt whose step gives the prefetched models, and each shard's address and pull.
        self._prefetch_id: AttemptId | None = None
        self._prefetches: list[tuple[str, asyncio.Task[SelectedModel | None]]] = []
        self._prefetch_replies = PullReplies()
        self._slow_servers: set[str] = set()
        self._traffic = {"model_bytes": 0, "feature_set_bytes": 0}

    def pop_traffic(self) -> dict[str, int]:
        """Return the bytes of the pulls since the last call."""
        traffic, self._traffic = self._traffic, dict.fromkeys(self._traffic, 0)
        return traffic

    def pop_slow_servers(self) -> tuple[str, ...]:
        """Return the addresses of those that have delayed a pull since the last call."""
        addresses, self._slow_servers = self._slow_servers, set()
        return tuple(sorted(addresses))

    def is_prefetching(self, request: RunAttempt) -> bool:
        """Tell whether the last prefetch was for the base of request."""
        return self._prefetch_id == request.parent_id

    async def get_cached_models(self, control: AttemptControl) -> Sequence[SelectedModel]:
        """Return the base of the attempt, for any feature sets, or nothing if it is incomplete."""

        async def wait_for_prefetch(index: int, address: str) -> None:
            if prefetches[index][0] == address:
                await asyncio.wait([prefetches[index][1]])

        if self.is_prefetching(control.request):
            prefetches, replies = self._prefetches, self._prefetch_replies
            wait_time = self._context.get_monotonic_time()
            await gather_results(
                control.call_shard(index, partial(wait_for_prefetch, index))
                for index, (_, task) in enumerate(prefetches)
                if not task.done()
            )
            step_seconds = control.request.parent_seconds
            self._slow_servers.update(replies.list_slow_servers(wait_time, step_seconds))
        return self._find_base(control.request)

    async def pull_models(
        self,
        control: AttemptControl,
        sets: Sequence[FeatureSet],
        is_temporary: bool,
        apply_models: ApplyModels | None,
    ) -> Sequence[SelectedModel]:
        """Return the base of the attempt for sets. Temporary ones replace no cached model.

        apply_models may get some of the models while the others arrive.
        """

        async def pull_shard(index: int, address: str) -> SelectedModel:
            async def send_query(query: ModelQuery) -> ModelSelection:
                call = PullBase(request.attempt_id, request.name_shard(index), query)
                reply = await self._context.network.call(address, call, request.timeout)
                self._record_reply(replies, address, reply)
                return reply

            model = await self._pull_model(
                send_query,
                sets[index],
                known[index],
                is_temporary,
                not request.parameters.change_scale,
            )
            assert model is not None
            return model

        async def get_model(index: int) -> SelectedModel:
            if base and base[index].features.digest == sets[index].digest:
                return base[index]
            model = await control.call_shard(index, partial(pull_shard, index))
            known[index] = model
            return model

        request, base = control.request, self._find_base(control.request)
        is_temporary |= self.is_temporary and request.phase != "pass"
        known: list[SelectedModel | None] = [None] * len(sets) if is_temporary else self._models
        replies, wait_time = PullReplies(), self._context.get_monotonic_time()
        with TaskSet() as tasks:
            pulls = [tasks.start_task(get_model(index)) for index in range(len(sets))]
            if apply_models and is_large(sets):
                tasks.start_task(_apply_arrivals(pulls, sets, apply_models))
            models = await gather_results(pulls)
        self._slow_servers.update(replies.list_slow_servers(wait_time))
        if request.model_digest not in (None, compute_model_digest(item.key for item in models)):
            raise InternalError(f"the shards do not have the model of manifest {request.base}")
        return models

    async def prefetch_models(
        self,
        control: AttemptControl,
        sets: Sequence[FeatureSet],
        apply_models: ApplyModels,
        needs_plain_drifts: bool,
    ) -> None:
        """Pull and apply the model that follows from an attempt, while the leader commits it.

        The pulls outlive a cancellation.
        """

        async def pull_shard(index: int, known: SelectedModel | None) -> SelectedModel | None:
            async def send_query(query: ModelQuery) -> ModelSelection | None:
                call = PullModel(request.attempt_id, request.name_shard(index), query, timeout)
                if reply := await self._context.network.call(addresses[index], call, timeout):
                    self._record_reply(replies, addresses[index], reply)
                return reply

            with suppress(DualgapError):
                return await self._pull_model(
                    send_query, sets[index], known, False, needs_plain_drifts
                )
            return None

        request, addresses, timeout = control.request, control.addresses, control.request.timeout
        self._find_base(request)
        self._tasks.cancel_tasks()
        self._prefetch_replies = replies = PullReplies()
        pulls = [self._tasks.start_task(pull_shard(*item)) for item in enumerate(self._models)]
        self._prefetch_id = request.attempt_id
        self._prefetches = list(zip(addresses, pulls, strict=True))
        await _apply_arrivals(pulls, sets, apply_models)

    async def push_updates(self, control: AttemptControl, updates: Sequence[ShardUpdate]) -> None:
        async def push_slice(index: int) -> bool:
            arguments = self._context.network, control.request, updates, index
            push = partial(push_update, *arguments, is_temporary=self.is_temporary)
            return await control.call_shard(index, push)

        if not all(await gather_results(map(push_slice, range(len(updates))))):
            raise UnavailableError(f"attempt {control.request.attempt_id} is closed")
        control.updates = updates

    def _record_reply(self, replies: PullReplies, address: str, reply: ModelSelection) -> None:
        byte_count = reply.count_bytes()
        replies.record_reply(address, self._context.get_monotonic_time(), byte_count)
        self._traffic["model_bytes"] += byte_count

    def _find_base(self, request: RunAttempt) -> Sequence[SelectedModel]:
        """Unless the models are the base of request, the prefetched ones replace them."""

        def list_base() -> list[SelectedModel]:
            models = list(filter(None, self._models))
            is_base = compute_model_digest(item.key for item in models) == request.model_digest
            return models if is_base else []

        if base := list_base():
            return base
        models = list(self._models)
        for index, (_, task) in enumerate(self._prefetches):
            if task.done() and not has_task_failed(task):
                models[index] = task.result() or models[index]
        self._tasks.cancel_tasks()
        count = request.shards.shard_count
        self._models = models if len(models) == count else [None] * count
        self._prefetch_id, self._prefetches = None, []
        return list_base()

    async def _pull_model(
        self,
        send_query: SendQuery,
        features: FeatureSet,
        known: SelectedModel | None,
        is_temporary: bool,
        needs_plain_drifts: bool,
    ) -> SelectedModel | None:
        async def send_pull() -> ModelSelection | None:
            self._traffic["feature_set_bytes"] += pull.query.features.count_bytes()
            return await send_query(pull.query)

        is_long = features.feature_count > MAX_INLINE_FEATURE_COUNT
        is_long |= len(self._models) > MAX_INLINE_SHARD_COUNT
        is_changed = known is not None and known.features.digest != features.digest
        create_pull = partial(ModelPull, features, known, is_temporary, False, needs_plain_drifts)
        pull = await self._run_codec(is_long and is_changed, create_pull)
        try:
            reply = await send_pull()
        except UnknownFeatureSetError:
            pull = ModelPull(features, known, is_temporary, True, needs_plain_drifts)
            reply = await send_pull()
        if reply is None:
            return None
        try:
            return await self._run_codec(
                is_long and not is_temporary, partial(pull.decode_reply, reply)
            )
        except ChecksumError:
            logger.exception("model_changes_discarded")
            return await self._pull_model(
                send_query, features, None, is_temporary, needs_plain_drifts
            )

    async def _run_codec(self, is_long: bool, function: Callable[[], Result]) -> Result:
        """Queue long calls on the event loop, where a cancellation removes them at once.

        When the loop falls behind, the threads become idle and stop competing for the GIL.
        """
        if not is_long:
            return function()
        async with self._thread_slots:
            return await run_blocking(function)


def is_large(sets: Sequence[FeatureSet]) -> bool:
    return sum(features.feature_count for features in sets) > MIN_BATCH_FEATURE_COUNT


async def _apply_arrivals(
    pulls: Sequence[asyncio.Task[SelectedModel | None]],
    sets: Sequence[FeatureSet],
    apply_models: ApplyModels,
) -> None:
    """Call apply_models with the results so far, until all pulls have ended."""
    models: list[SelectedModel | None] = [None] * len(pulls)
    pending_count, feature_count, arrivals = len(pulls), 0, Notifier()

    def record_arrival(index: int, pull: asyncio.Task[SelectedModel | None]) -> None:
        nonlocal pending_count, feature_count
        models[index] = None if has_task_failed(pull) else pull.result()
        pending_count -= 1
        feature_count += sets[index].feature_count
        if not pending_count or feature_count >= MIN_BATCH_FEATURE_COUNT:
            arrivals.notify_waiters()

    for index, pull in enumerate(pulls):
        pull.add_done_callback(partial(record_arrival, index))
    is_complete = False
    while not is_complete:
        if pending_count and feature_count < MIN_BATCH_FEATURE_COUNT:
            await arrivals.wait_for_notification(None)
        feature_count, is_complete = 0, not pending_count
        if any(models):
            await apply_models(list(models))


async def push_update(
    network: Network,
    request: RunAttempt,
    updates: Sequence[ShardUpdate],
    index: int,
    address: str,
    is_temporary: bool = False,
) -> bool:
    async def send_update(announcement: Announcement | None) -> bool:
        shard = request.name_shard(index)
        call = PushUpdate(request.task_id, request.attempt_id, shard, payload, announcement)
        return await network.call(address, call, request.timeout)

    payload, features = updates[index]
    if features is None:
        return await send_update(None)
    try:
        return await send_update(Announcement(features.digest, is_temporary=is_temporary))
    except UnknownFeatureSetError:
        return await send_update(features.announce_positions(is_temporary))
