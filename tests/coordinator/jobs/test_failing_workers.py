"""One failing or late worker does not fail a job, in the simulator."""

import asyncio

from dualgap.coordinator.state.term import Term
from dualgap.errors import InternalError, UnavailableError
from dualgap.protocol import api
from dualgap.worker.job import WorkerJob
from tests.coordinator.jobs.support import create_simulation, run_job
from tests.simulation.runner import wait_until


def test_worker_whose_loads_fail_is_evicted(monkeypatch):
    simulation, load_blocks = create_simulation(), WorkerJob.load_blocks

    async def load_or_fail(job, request):
        if asyncio.get_running_loop().name == "worker-0":
            raise InternalError("can't start new thread")
        await asyncio.sleep(1.0)
        return await load_blocks(job, request)

    monkeypatch.setattr(WorkerJob, "load_blocks", load_or_fail)
    monkeypatch.setattr(Term, "get_tick_seconds", lambda _: 0.33)  # As with 500 nodes.
    simulation.run_scenario(lambda: run_job(simulation, "cold", gap=0.01))


def test_load_of_retired_blocks_fails_after_the_statistics(monkeypatch):
    simulation, load_blocks, late_requests = create_simulation(), WorkerJob.load_blocks, []
    states = simulation.history.states

    async def load_or_fail(job, request):
        if not late_requests and any(block.is_retired for block in request.blocks):
            late_requests.append(request)
            await wait_until(lambda: states[-1].find_job("warm").round_count)
            raise UnavailableError("the connection was closed")
        return await load_blocks(job, request)

    async def run_jobs():
        await run_job(simulation, "cold", gap=0.01)
        await simulation.client.send_change(api.DeleteDataset("window", ("p2",)))
        await run_job(simulation, "warm", gap=1e-7, warm_start=True)

    monkeypatch.setattr(WorkerJob, "load_blocks", load_or_fail)
    simulation.run_scenario(run_jobs)
    assert late_requests
