"""The lease of a leader whose event loop stalls."""

import asyncio
import time

import pytest

from dualgap.consensus import renewal_thread
from dualgap.consensus.lease import LEASE_KEY, LeaderLease
from dualgap.consensus.sqlite_database import SqliteDatabase
from dualgap.consensus.sqlite_store import SqliteStore
from tests.helpers import wait_until

OBSERVED_SECONDS = 4 * renewal_thread.MIN_STALL_SECONDS


@pytest.fixture
def run_with_leader(tmp_path):
    """run_steps blocks the leader's event loop. It receives a function that reads the lease."""

    def run_with_leader(run_steps, get_runnable_time=time.monotonic):
        async def run_test():
            store = SqliteStore(path)
            lease = LeaderLease(store, "a")
            await lease.acquire_lease()
            task = asyncio.create_task(lease.hold_lease())
            await asyncio.sleep(0)
            with renewal_thread.run_renewal_thread(
                lease, lambda: SqliteStore(path), get_runnable_time
            ):
                run_steps(lambda: database.read_value(LEASE_KEY))
            while not (lease.term_renewal_count or task.done()):
                await asyncio.sleep(0.01)
            assert not task.done() and lease.leader_address == "a"
            task.cancel()
            await store.close()

        database = SqliteDatabase(str(path := tmp_path / "store"))
        asyncio.run(run_test())
        database.close()

    return run_with_leader


def require_no_renewal(read_lease):
    value = read_lease()
    time.sleep(OBSERVED_SECONDS)
    assert read_lease() == value


def test_busy_leader_keeps_renewing(run_with_leader):
    values = set()
    run_with_leader(lambda read: wait_until(lambda: values.add(read()) or len(values) > 3))


def test_leader_that_is_blocked_without_using_a_core_does_not_renew(run_with_leader):
    run_with_leader(require_no_renewal, lambda: 0.0)


def test_leader_that_is_busy_beyond_the_limit_does_not_renew(run_with_leader, monkeypatch):
    monkeypatch.setattr(renewal_thread, "MAX_STALL_SECONDS", renewal_thread.MIN_STALL_SECONDS)
    run_with_leader(require_no_renewal)


def test_thread_does_not_renew_a_lease_that_was_passed_on(tmp_path):
    async def run_test():
        store = SqliteStore(tmp_path / "store")
        lease = LeaderLease(store, "a")
        for successor_address in None, "b":
            await lease.acquire_lease()
            await lease.release_lease(successor_address)
            value = await store.read_value(LEASE_KEY)
            await lease.extend_lease(store)
            assert await store.read_value(LEASE_KEY) == value
        await store.close()

    asyncio.run(run_test())
