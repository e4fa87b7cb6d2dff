"""A job's elapsed time and timeout count from its submission, across leaders."""

import asyncio

import pytest

from dualgap.node.context import NodeContext
from dualgap.protocol import api
from dualgap.protocol.records import JobOptions
from tests.coordinator.jobs.support import ENDLESS
from tests.simulation.runner import Simulation, wait_until
from tests.simulation.scenario import Scenario

DOWNTIME_SECONDS = 20.0


class SynchronizedCluster:
    """The wall clock of every node is the scheduler's time plus clock_offset."""

    def __init__(self, monkeypatch):
        def create_context(**fields):
            return NodeContext(**fields | {"get_wall_time": self.get_wall_time})

        monkeypatch.setattr("tests.simulation.cluster.NodeContext", create_context)
        self.clock_offset = 0.0
        self.simulation = Simulation(
            Scenario(0, activities=(), read_seconds=50.0, latency_seconds=0.02, max_clock_rate=1.0)
        )
        self.client = self.simulation.client

    def get_wall_time(self):
        return self.simulation.cluster.scheduler.time + self.clock_offset

    def get_job(self):
        return self.simulation.history.states[-1].jobs[-1]

    async def submit_job(self, **options):
        await wait_until(lambda: self.simulation.history.states[-1].datasets)
        options = JobOptions("job", "model", ("window",), **ENDLESS | options)
        await self.client.send_change(api.SubmitJob(options))

    async def restart_coordinators(self):
        coordinators = self.simulation.cluster.list_machines("coordinator")
        for machine in coordinators:
            machine.begin_outage(loses_power=False)
        await asyncio.sleep(DOWNTIME_SECONDS)
        for machine in coordinators:
            machine.end_outage()

    async def wait_for_rounds(self):
        round_count = self.get_job().round_count + 3
        await wait_until(lambda: self.get_job().round_count >= round_count)


@pytest.fixture
def cluster(monkeypatch):
    return SynchronizedCluster(monkeypatch)


def test_timeout_of_a_job_without_rounds_continues_with_the_next_leader(cluster):
    timeout = 2 * DOWNTIME_SECONDS

    async def change_leader():
        workers = cluster.simulation.cluster.list_machines("worker")
        for machine in workers:
            machine.begin_outage(loses_power=False)
        await cluster.submit_job(timeout=timeout)
        await asyncio.sleep(5)
        await cluster.restart_coordinators()
        await wait_until(lambda: not cluster.get_job().is_active)
        job = cluster.get_job()
        assert job.reason == f"reached timeout={timeout:g} s"
        assert cluster.get_wall_time() - job.submitted_at == pytest.approx(timeout, abs=3)
        for machine in workers:
            machine.end_outage()

    cluster.simulation.run_scenario(change_leader)


@pytest.mark.parametrize(("clock_offset", "min_increase"), [(0, DOWNTIME_SECONDS), (-3600, 0)])
def test_elapsed_time_includes_downtime_and_never_decreases(cluster, clock_offset, min_increase):
    async def change_leader():
        await cluster.submit_job()
        await cluster.wait_for_rounds()
        seconds, cluster.clock_offset = cluster.get_job().elapsed_seconds, clock_offset
        await cluster.restart_coordinators()
        await cluster.wait_for_rounds()
        assert cluster.get_job().elapsed_seconds > seconds + min_increase
        await cluster.client.send_change(api.CancelJob("job"))

    cluster.simulation.run_scenario(change_leader)
