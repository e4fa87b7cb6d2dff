"""Evictions in a simulated job whose rounds take much longer than its passes. Times are virtual."""

import asyncio

import pytest

from dualgap.coordinator.jobs.worker_pool import WorkerPool
from dualgap.errors import UnavailableError
from dualgap.protocol import api
from dualgap.protocol.records import JobOptions
from dualgap.scheduling.timing import SECONDS_PER_COST
from dualgap.transport.tcp import _OutgoingConnection
from tests.coordinator.jobs.support import ENDLESS
from tests.simulation.network import MemoryNetwork
from tests.simulation.runner import Simulation, wait_until
from tests.simulation.scenario import Scenario

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
WORKER_COUNT, PASS_SECONDS, ROUND_SECONDS = 20, 4.0, 20.0
TCP_TIMEOUT = _OutgoingConnection.acknowledgement_timeout


class LongRounds:
    """Each owner's request takes get_delay(worker_id), as if the worker were pulling the model.

    The calls of a node in cut_off_ids, and those to it, fail after TCP_TIMEOUT.
    """

    def __init__(self, monkeypatch):
        options = {"activities": (), "initial_partitions": ("huge",), "read_seconds": 50.0}
        self.simulation = Simulation(Scenario(0, worker_count=WORKER_COUNT, **options))
        self.cluster, self.states = self.simulation.cluster, self.simulation.history.states
        self.evictions, self.cut_off_ids = {}, set()
        self.get_delay = lambda worker_id: ROUND_SECONDS
        initialize, evict_worker = WorkerPool.__init__, WorkerPool._evict_worker
        call = MemoryNetwork.call

        def create_pool(pool, *arguments):
            initialize(pool, *arguments)
            pool._cost = PASS_SECONDS * WORKER_COUNT / SECONDS_PER_COST

        def record_eviction(pool, worker_id, reason, *arguments):
            self.evictions.setdefault(worker_id, (self.cluster.scheduler.time, reason))
            evict_worker(pool, worker_id, reason, *arguments)

        async def call_like_tcp(network, address, request, timeout):
            if timeout > TCP_TIMEOUT and self.cut_off_ids & {network.address, address}:
                await asyncio.sleep(TCP_TIMEOUT)
                raise UnavailableError(f"cannot connect to {address}")
            return await call(network, address, request, timeout)

        def delay_message(source, target, name):
            if self.cut_off_ids & {source, target}:
                return 1000.0
            return self.get_delay(target) if name in ("RunAttempt", "RunTask") else 0.0

        monkeypatch.setattr(WorkerPool, "__init__", create_pool)
        monkeypatch.setattr(WorkerPool, "_evict_worker", record_eviction)
        monkeypatch.setattr(MemoryNetwork, "call", call_like_tcp)
        self.cluster.bus.rules.append(delay_message)

    def get_round_count(self):
        return self.states[-1].jobs[-1].round_count

    async def wait_for_round(self, number):
        await wait_until(lambda: self.get_round_count() >= number)

    def run_during_job(self, run_steps):
        async def run_job():
            await wait_until(lambda: self.states[-1].datasets)
            await asyncio.sleep(5.0)
            options = JobOptions("job", "model", ("window",), **ENDLESS)
            await self.simulation.client.send_change(api.SubmitJob(options))
            await run_steps()
            self.cut_off_ids.clear()
            self.cluster.bus.rules.clear()
            await self.simulation.client.send_change(api.CancelJob("job"))

        self.simulation.run_scenario(run_job)


@pytest.fixture
def job(monkeypatch):
    return LongRounds(monkeypatch)


@pytest.mark.parametrize(("fault", "max_rounds"), [("cut_off", 0.5), ("pause", 1.1)])
def test_silent_workers_lose_their_blocks_within_a_round(job, fault, max_rounds):
    async def inject_fault():
        await job.wait_for_round(2)
        await asyncio.sleep(1.0)
        machines = job.cluster.list_machines("worker")[: round(0.3 * WORKER_COUNT)]
        start_time = job.cluster.scheduler.time
        for machine in machines:
            machine.loop.pause_count += fault == "pause"
            job.cut_off_ids.update([machine.address] * (fault == "cut_off"))
        await wait_until(lambda: len(job.evictions) >= len(machines))
        assert job.evictions.keys() == {machine.address for machine in machines}
        assert job.cluster.scheduler.time - start_time <= max_rounds * ROUND_SECONDS
        for machine in machines * (fault == "pause"):
            machine.loop.resume_process()

    job.run_during_job(inject_fault)


@pytest.mark.parametrize("is_lasting", [False, True])
def test_stalled_link_in_the_first_round_evicts_a_worker_only_if_it_lasts(job, is_lasting):
    def delay_message(source, target, name):
        is_stalled = (source, target) == ("worker-0", "server-0")
        return is_stalled * max(0.0, end_time - job.cluster.scheduler.time)

    async def stall_link():
        nonlocal end_time
        await asyncio.sleep(1.0)
        end_time = job.cluster.scheduler.time + (1000.0 if is_lasting else 7.0)
        await job.wait_for_round(1)
        assert list(job.evictions) == ["worker-0"] * is_lasting

    end_time = 0.0
    job.cluster.bus.rules.append(delay_message)
    job.run_during_job(stall_link)


def test_worker_that_missed_the_statistics_may_take_as_long_as_others_in_the_first_pass(job):
    def get_delay(worker_id):
        if job.get_round_count():
            return 2 * ROUND_SECONDS
        return 1000.0 if worker_id == "worker-0" else ROUND_SECONDS / 4

    async def wait_for_pass():
        await job.wait_for_round(2)
        rounds = job.states[-1].list_rounds(job.states[-1].jobs[-1])
        assert [record.included_workers for record in rounds] == [WORKER_COUNT - 1, WORKER_COUNT]
        assert not job.evictions

    job.get_delay = get_delay
    job.run_during_job(wait_for_pass)


def test_eviction_for_errors_names_the_error_of_that_worker(job, monkeypatch):
    async def fail_attempts(network, address, request, timeout):
        if address in failing_ids and type(request).__name__ == "RunAttempt":
            raise UnavailableError(f"error of {address}")
        return await call(network, address, request, timeout)

    call, failing_ids = MemoryNetwork.call, ["worker-0", "worker-1", "worker-2"]
    monkeypatch.setattr(MemoryNetwork, "call", fail_attempts)
    job.get_delay = lambda worker_id: 0.0
    job.run_during_job(lambda: wait_until(lambda: len(job.evictions) >= len(failing_ids)))
    assert all(job.evictions[key][1].endswith(f"error of {key}") for key in failing_ids)
