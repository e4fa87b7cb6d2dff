"""Hedged calls of overloaded etcd members, in virtual time."""

import asyncio
import contextlib
import itertools
from collections import Counter

import pytest

from dualgap.consensus.etcd_store import MIN_HEDGE_DELAY, EtcdStore
from dualgap.errors import UnavailableError
from dualgap.runtime.concurrency import gather_results, get_loop_time
from tests.storage.fakes import measure_duration, use_virtual_time

ENDPOINTS = ("https://a", "https://b", "https://c")
FIVE_ENDPOINTS = (*ENDPOINTS, "https://d", "https://e")
REQUEST_SECONDS, HANDSHAKE_SECONDS = 0.002, 0.02


class SharedCore:
    """Does the work of all members in order, also that of callers who have left."""

    def __init__(self):
        self.idle_time, self.paused_endpoints = 0.0, set()

    async def run_work(self, seconds):
        self.idle_time = max(self.idle_time, get_loop_time()) + seconds
        await asyncio.sleep(self.idle_time - get_loop_time())


class Gateway:
    """As with HTTP/1.1, a request that ends without a reply closes its connection."""

    def __init__(self, core):
        self._core, self._idle_counts = core, Counter()

    async def call_member(self, endpoint, method, body, timeout):
        is_new = not self._idle_counts[endpoint]
        self._idle_counts[endpoint] -= not is_new
        try:
            async with asyncio.timeout(timeout):
                await asyncio.sleep(1000 * (endpoint in self._core.paused_endpoints))
                await self._core.run_work(REQUEST_SECONDS + is_new * HANDSHAKE_SECONDS)
        except TimeoutError as error:
            raise UnavailableError(f"{endpoint} does not answer") from error
        self._idle_counts[endpoint] += 1
        return {}

    async def describe_outage(self, endpoints):
        return ""


def create_store(core, endpoints=ENDPOINTS):
    store = EtcdStore(endpoints, None)
    store._gateway = Gateway(core)
    return store


async def create_store_after_outage(core, endpoints, timeout_count):
    store, core.paused_endpoints = create_store(core, endpoints), set(endpoints)
    for _ in range(timeout_count):
        with pytest.raises(UnavailableError):
            await store.put_value("key", b"value")
    return store


@pytest.mark.parametrize("endpoints", [ENDPOINTS, FIVE_ENDPOINTS])
@use_virtual_time
async def test_members_recover_from_a_stall(endpoints):
    async def write_values(store):
        while get_loop_time() < end_time:
            with contextlib.suppress(UnavailableError):
                await store.put_value("key", b"value")
                success_times.append(get_loop_time())
            await asyncio.sleep(0.1)

    async def stall_members():
        await asyncio.sleep(5.0)
        await core.run_work(3.0)

    core, success_times, end_time = SharedCore(), [], get_loop_time() + 30.0
    stores = [create_store(core, endpoints) for _ in range(12)]
    await gather_results([stall_members(), *map(write_values, stores)])
    assert sum(time > end_time - 5.0 for time in success_times) > 12 * 40


@use_virtual_time
async def test_hedge_delay_is_short_again_after_an_outage():
    store = create_store(core := SharedCore())
    core.paused_endpoints = set(ENDPOINTS)
    for _ in range(20):
        with contextlib.suppress(UnavailableError):
            await store.put_value("key", b"value")
    core.paused_endpoints = {ENDPOINTS[0]}
    for _ in range(15):
        await store.put_value("key", b"value")
    core.paused_endpoints = {ENDPOINTS[1]}
    assert await measure_duration(store.put_value("key", b"value")) < 1.5 * MIN_HEDGE_DELAY


@pytest.mark.parametrize("endpoints", [ENDPOINTS, FIVE_ENDPOINTS])
@use_virtual_time
async def test_first_call_after_an_outage_succeeds_with_any_silent_minority(endpoints):
    for silent_endpoints in itertools.combinations(endpoints, len(endpoints) // 2):
        store = await create_store_after_outage(core := SharedCore(), endpoints, 10)
        core.paused_endpoints = set(silent_endpoints)
        await store.put_value("key", b"value")


@pytest.mark.parametrize("caller_count", [1, 5])
@pytest.mark.parametrize("endpoints", [ENDPOINTS, FIVE_ENDPOINTS])
@use_virtual_time
async def test_second_call_after_an_outage_finds_the_only_reachable_member(endpoints, caller_count):
    async def write_twice(store):
        with contextlib.suppress(UnavailableError):
            await store.put_value("key", b"value")
        await store.put_value("key", b"value")

    for endpoint in endpoints:
        store = await create_store_after_outage(core := SharedCore(), endpoints, 10)
        core.paused_endpoints.remove(endpoint)
        await gather_results(write_twice(store) for _ in range(caller_count))
