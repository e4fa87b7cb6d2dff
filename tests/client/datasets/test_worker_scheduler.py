"""Slow and failed workers delay the parts of shared files only briefly."""

import asyncio
from collections import Counter, defaultdict
from functools import partial
from types import SimpleNamespace

import pytest

from dualgap.client.datasets import worker_parts
from dualgap.client.datasets.worker_scheduler import WorkerScheduler
from dualgap.errors import InvalidInputError, UnavailableError
from dualgap.ingest.import_planning import PartitionPlan, SourceDescription
from dualgap.runtime.concurrency import gather_results, get_loop_time
from dualgap.storage.placement import ServerSet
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


@use_virtual_time
async def test_worker_that_falls_behind_gets_the_traffic_fraction_of_a_relay(monkeypatch):
    async def call(address, request, timeout):
        fractions[address].append(request.plan.traffic_fraction)
        await asyncio.sleep(2.0 if address == "a" else 1.0)
        return True

    async def write_file(blobs, plan, write_part):
        await gather_results(map(write_part, range(plan.source.part_count)))

    monkeypatch.setattr(worker_parts, "write_file", write_file)
    fractions, network = defaultdict(list), SimpleNamespace(call=call)
    connection = SimpleNamespace(network=network, retry_timeout=5.0)
    parts = worker_parts.WorkerParts(None, WorkerScheduler(connection))
    source = SourceDescription("", "", None, 10**6, 0, part_bounds=tuple(range(161)))
    plan = PartitionPlan(source, "", 1.0, 1, 1)
    await gather_results(
        parts.write_parts([(None, [SimpleNamespace(node_id=name, address=name)])], None, plan)
        for name in "abcd"
    )
    server_set = ServerSet((None,) * 8, 3)
    relays = {name: list(map(server_set.is_relay_faster, fractions[name])) for name in fractions}
    assert not any(relays["b"] + relays["a"][:16]) and all(relays["a"][-80:])


@pytest.mark.parametrize(("size", "expected"), [(1, "b"), (100, "a")])
@use_virtual_time
async def test_late_file_is_repeated_unless_its_size_explains_its_time(size, expected):
    async def call(address, request, timeout):
        await asyncio.sleep(100.0 if address == "a" else 1.0)
        return address

    workers = [SimpleNamespace(node_id=name, address=name) for name in "ab"]
    connection = SimpleNamespace(network=SimpleNamespace(call=call), retry_timeout=5.0)
    run_file = partial(WorkerScheduler(connection).run_on_any_worker, "file", [(workers, object)])
    assert await gather_results([run_file("b", 1), run_file("a", size)]) == ["b", expected]
