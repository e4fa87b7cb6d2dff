"""A job certifies although some workers that send heartbeats cannot take part in an attempt."""

import asyncio

import pytest

from dualgap.errors import UnavailableError
from dualgap.scheduling import throughput
from tests.coordinator.jobs.support import create_simulation, run_job
from tests.simulation.network import MemoryNetwork
from tests.simulation.runner import wait_until

JOB_TIMEOUT = 80.0


def test_worker_whose_connections_to_the_servers_are_rejected_is_evicted(monkeypatch):
    """Loads are too slow for its blocks to be lent, so repeated attempts call only that worker."""
    simulation, call, isolated_ids = create_simulation(), MemoryNetwork.call, set()

    async def call_or_reject(network, address, request, timeout):
        if (address, type(request).__name__) == ("worker-1", "RunAttempt"):
            isolated_ids.add(address)
        if network.address in isolated_ids and address.startswith("server"):
            raise UnavailableError(f"{address} refused the connection")
        return await call(network, address, request, timeout)

    async def run_job_with_isolated_worker():
        await asyncio.wait_for(run_job(simulation, "job", gap=0.01), JOB_TIMEOUT)
        monkeypatch.undo()

    monkeypatch.setattr(MemoryNetwork, "call", call_or_reject)
    monkeypatch.setattr(throughput.Throughput, "estimate_load_seconds", lambda *_: 2.0)
    simulation.run_scenario(run_job_with_isolated_worker)
    assert isolated_ids


@pytest.mark.parametrize("isolated_count", [2, 3])
def test_workers_that_receive_no_calls_are_evicted_without_a_quorum(isolated_count):
    simulation = create_simulation()
    states, rules = simulation.history.states, simulation.cluster.bus.rules
    isolated_ids = [f"worker-{index}" for index in range(isolated_count)]

    def delay_calls(source, target, name):
        """A lost message could reset its call, whereas a delayed one only times out."""
        return 10 * JOB_TIMEOUT * (target in isolated_ids and not name.endswith("Reply"))

    async def isolate_during_job():
        job = asyncio.create_task(run_job(simulation, "job", gap=1e-5))
        await wait_until(lambda: states[-1].jobs and states[-1].jobs[-1].round_count > 1)
        rules.append(delay_calls)
        await asyncio.wait_for(job, JOB_TIMEOUT)
        rules.clear()

    simulation.run_scenario(isolate_during_job)
