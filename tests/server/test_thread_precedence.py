"""A shard's sum and step use the same threads as the workers' pulls."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from unittest import mock

import numpy as np

from dualgap.runtime.concurrency import run_blocking
from dualgap.server import model_service
from dualgap.solver.exchange.feature_sets import MAX_INLINE_FEATURE_COUNT, create_feature_set

WORKER_COUNT = 40


def test_sum_does_not_wait_for_the_feature_sets_of_all_workers(monkeypatch):
    monkeypatch.setattr(model_service, "AnnouncedSet", mock.Mock(wraps=model_service.AnnouncedSet))
    positions = np.arange(MAX_INLINE_FEATURE_COUNT + 1, dtype=np.uint32)
    sets = [create_feature_set(positions + item, positions[:0]) for item in range(WORKER_COUNT)]

    async def count_earlier_sets():
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(1))
        context = SimpleNamespace(memory_byte_count=2**30, thread_count=1)
        service = model_service.ModelService(context, None)
        decodes = asyncio.gather(*(service.get_set(item.announce_positions()) for item in sets))
        await asyncio.sleep(0)
        count = await run_blocking(lambda: model_service.AnnouncedSet.call_count)
        assert [item.feature_count for item in await decodes] == [len(positions)] * WORKER_COUNT
        return count

    assert asyncio.run(count_earlier_sets()) <= 2
