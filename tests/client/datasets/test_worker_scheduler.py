"""Slow and failed workers delay the parts of shared files only briefly."""

import asyncio
from collections import Counter
from types import SimpleNamespace

import pytest

from dualgap.client.datasets.worker_scheduler import WorkerScheduler
from dualgap.errors import InvalidInputError, UnavailableError
from dualgap.runtime.concurrency import gather_results, get_loop_time
from tests.storage.fakes import use_virtual_time

CORE_COUNT = 8


async def import_parts(part_count, seconds_by_worker, errors=None):
    """Return the duration, and the number of requests that each worker received."""
    workers = [SimpleNamespace(node_id=name, address=name) for name in seconds_by_worker]
    cores, counts = {name: asyncio.Semaphore(CORE_COUNT) for name in seconds_by_worker}, Counter()

    async def call(address, request, timeout):
        counts[address] += 1
        if error := (errors or {}).get(address):
            raise error
        async with cores[address]:
            await asyncio.sleep(seconds_by_worker[address])
        return request

    connection = SimpleNamespace(network=SimpleNamespace(call=call), retry_timeout=5.0)
    scheduler, start_time = WorkerScheduler(connection), get_loop_time()
    results = await gather_results(
        scheduler.run_on_any_worker("part", [(workers, lambda index=index: index)])
        for index in range(part_count)
    )
    assert results == list(range(part_count))
    return get_loop_time() - start_time, counts


@use_virtual_time
async def test_equal_workers_get_equal_shares_and_no_copies():
    seconds, counts = await import_parts(24, dict.fromkeys("abcdefgh", 1.0))
    assert seconds == pytest.approx(1) and counts == dict.fromkeys("abcdefgh", 3)


@use_virtual_time
async def test_idle_workers_repeat_the_parts_of_a_slow_one():
    seconds, counts = await import_parts(24, dict.fromkeys("abcdefg", 1.0) | {"h": 5.0})
    assert seconds < 2.7 and counts.total() == 27


@use_virtual_time
async def test_slow_worker_gets_a_smaller_share_of_many_parts():
    seconds, counts = await import_parts(2000, dict.fromkeys("abcdefg", 1.0) | {"h": 5.0})
    assert seconds < 1.25 * 2000 / (7.2 * CORE_COUNT) and counts["h"] < counts["a"] / 3


@use_virtual_time
async def test_unavailable_worker_is_replaced_but_invalid_rows_are_reported():
    speeds = dict.fromkeys("abc", 1.0)
    seconds, _ = await import_parts(6, speeds, {"a": UnavailableError("refused")})
    assert seconds == pytest.approx(1)
    with pytest.raises(InvalidInputError, match="row 7"):
        await import_parts(6, speeds, {"a": InvalidInputError("row 7")})
