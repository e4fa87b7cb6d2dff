import asyncio

import pytest

from dualgap.consensus.lease import LeaderLease
from dualgap.errors import CallTimeoutError, UnavailableError
from tests.known_issues import KnownIssueError, mark_known_issue
from tests.storage.fakes import MemoryStore, measure_duration, use_virtual_time


async def create_leases():
    store = MemoryStore(3)
    leader, follower = LeaderLease(store, "a"), LeaderLease(store, "b")
    assert await measure_duration(leader.acquire_lease()) < 0.1
    return store, leader, follower


@use_virtual_time
async def test_restarted_owner_acquires_at_once():
    store, _, _ = await create_leases()
    assert await measure_duration(LeaderLease(store, "a").acquire_lease()) < 0.1


@use_virtual_time
async def test_paused_leader_is_replaced_and_observes_its_successor():
    _, leader, follower = await create_leases()
    assert 1.0 < await measure_duration(follower.acquire_lease()) < 2.0
    assert await measure_duration(leader.hold_lease()) < 0.5
    await leader.release_lease()
    assert leader.leader_address == "b"


@use_virtual_time
async def test_slow_or_briefly_unavailable_store_causes_no_failover():
    store, leader, follower = await create_leases()
    tasks = [asyncio.create_task(call) for call in (leader.hold_lease(), follower.acquire_lease())]
    store.latency = 0.9
    await asyncio.sleep(30)
    store.latency = 0.001
    await asyncio.sleep(3)
    store.is_available = False
    await asyncio.sleep(3)
    store.is_available = True
    await asyncio.sleep(10)
    assert not any(task.done() for task in tasks)
    assert follower.leader_address == "a"


@use_virtual_time
async def test_leader_without_a_store_loses_the_lease():
    store, leader, _ = await create_leases()
    store.is_available = False
    assert await measure_duration(leader.hold_lease()) < 8
    assert leader.leader_address is None


@use_virtual_time
async def test_released_lease_passes_to_another_coordinator():
    _, leader, follower = await create_leases()
    acquisition = asyncio.create_task(follower.acquire_lease())
    await asyncio.sleep(0.01)
    await leader.release_lease()
    reacquisition = asyncio.create_task(leader.acquire_lease())
    assert await measure_duration(acquisition) < 0.3
    await asyncio.sleep(1)
    assert not reacquisition.done()


@use_virtual_time
async def test_leaders_that_stall_after_each_election_stop_replacing_each_other():
    store, terms = MemoryStore(3), []

    async def run_coordinator(address):
        lease = LeaderLease(store, address)
        while True:
            await lease.acquire_lease()
            terms.append(address)
            await asyncio.sleep(3)
            await lease.hold_lease()

    tasks = [asyncio.create_task(run_coordinator(address)) for address in "abc"]
    await asyncio.sleep(60)
    term_count = len(terms)
    await asyncio.sleep(60)
    assert 1 < term_count == len(terms)
    assert not any(task.done() for task in tasks)


async def measure_repeated_failovers(**options):
    """Two leaders stop renewing in turn. By default, each stall counts as overload."""
    store, durations = MemoryStore(3), []
    leader, follower = LeaderLease(store, "a", **options), LeaderLease(store, "b", **options)
    await leader.acquire_lease()
    for _ in range(14):
        durations.append(await measure_duration(follower.acquire_lease()))
        await leader.hold_lease()
        leader, follower = follower, leader
    return durations


async def refuse_probe(address, timeout):
    raise UnavailableError(f"cannot connect to {address}")


async def answer_probe(address, timeout):
    await asyncio.sleep(0.001)


async def expire_probe(address, timeout):
    await asyncio.sleep(timeout)
    raise CallTimeoutError(f"{address} did not answer")


@pytest.mark.parametrize(
    "options",
    [
        {"probe_address": expire_probe, "get_runnable_time": lambda: 0.0},
        {"probe_address": refuse_probe},
        {"probe_address": answer_probe},
    ],
    ids=["paused", "killed after overload", "cut off from the store after overload"],
)
@use_virtual_time
async def test_leader_is_replaced_within_two_seconds_after_short_terms(options):
    assert max(await measure_repeated_failovers(**options)) < 2


@use_virtual_time
async def test_killed_leader_is_replaced_before_its_lease_expires():
    assert max(await measure_repeated_failovers(probe_address=refuse_probe)) < 0.7


@use_virtual_time
async def test_follower_whose_calls_are_rejected_deposes_no_leader():
    store, leader, _ = await create_leases()
    store.latency, follower = 0.1, LeaderLease(store, "b", refuse_probe)
    tasks = [asyncio.create_task(call) for call in (leader.hold_lease(), follower.acquire_lease())]
    await asyncio.sleep(60)
    assert not any(task.done() for task in tasks)


@use_virtual_time
async def test_lease_passes_to_the_named_successor():
    store, leader, follower = await create_leases()
    await leader.release_lease("c")
    acquisition = asyncio.create_task(follower.acquire_lease())
    await asyncio.sleep(0.5)
    assert await measure_duration(LeaderLease(store, "c").acquire_lease()) < 0.1
    assert not acquisition.done()


@mark_known_issue("slow-failover-after-short-terms")
@use_virtual_time
async def test_frozen_leader_is_replaced_within_two_seconds_after_overloaded_terms():
    durations = await measure_repeated_failovers(probe_address=expire_probe)
    assert max(durations[:4]) < 2 and max(durations) < 27
    if max(durations) > 2:
        raise KnownIssueError(f"failovers took {durations} s")
