"""Concurrent pulls from many shards leave the event loop and the thread pool available."""

import asyncio
from types import SimpleNamespace

import numpy as np

from dualgap.solver.exchange.feature_sets import create_feature_set
from dualgap.solver.exchange.selections import ModelSelection
from dualgap.solver.parameters import ProximalParameters
from dualgap.worker import shard_exchange
from dualgap.worker.shard_exchange import MAX_INLINE_SHARD_COUNT, ShardExchange

SHARD_COUNT, THREAD_COUNT = MAX_INLINE_SHARD_COUNT + 1, 2


def test_tasks_share_a_bounded_number_of_decoding_threads(monkeypatch):
    submitted, replies = [], []

    async def run_blocking(function):
        submitted.append(function)
        await asyncio.Event().wait()

    async def call_server(address, call, timeout):
        replies.append(ModelSelection(("model", "columns"), ProximalParameters(), None))
        return replies[-1]

    async def pull_and_cancel():
        parent = ShardExchange(context)
        exchanges = parent, ShardExchange(context, parent), ShardExchange(context, parent)
        pulls = asyncio.gather(
            *(
                item.pull_models(control, [features] * SHARD_COUNT, False, None)
                for item in exchanges
            )
        )
        while len(replies) < len(exchanges) * SHARD_COUNT and not pulls.done():
            await asyncio.sleep(0)
        pulls.cancel()
        await asyncio.gather(pulls, return_exceptions=True)

    monkeypatch.setattr(shard_exchange, "run_blocking", run_blocking)
    features = create_feature_set(np.arange(3, dtype=np.uint32), np.zeros(0, np.uint32))
    network = SimpleNamespace(call=call_server)
    context = SimpleNamespace(thread_count=THREAD_COUNT, network=network, get_monotonic_time=float)
    request = SimpleNamespace(
        attempt_id=(1, 1),
        name_shard=str,
        timeout=1.0,
        phase="pass",
        model_digest=None,
        shards=SimpleNamespace(shard_count=SHARD_COUNT),
        parameters=SimpleNamespace(change_scale=1.0),
    )
    control = SimpleNamespace(request=request, call_shard=lambda _, call: call("server"))
    asyncio.run(pull_and_cancel())
    assert len(replies) == 3 * SHARD_COUNT
    assert len(submitted) == THREAD_COUNT + 1
