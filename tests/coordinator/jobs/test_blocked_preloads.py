"""A preload whose rows cannot be read does not delay a job on other rows."""

import asyncio

from dualgap.runtime.concurrency import get_loop_time, start_shared_task
from dualgap.training.messages import PreloadBlocks
from tests.coordinator.jobs.support import run_job
from tests.simulation.runner import Simulation, wait_until
from tests.simulation.scenario import Scenario
from tests.worker.support import list_blocks


def test_job_does_not_wait_for_a_preload_from_a_paused_server():
    simulation = Simulation(Scenario(0, worker_count=1, activities=(), read_seconds=50.0))

    async def run_test():
        await wait_until(lambda: simulation.history.states[-1].datasets)
        server_loop = simulation.cluster.machines["server-0"].loop
        server_loop.pause_count += 1
        # No running server has this partition, so its read waits for the paused one.
        request = PreloadBlocks(list_blocks("p2"))
        preload = start_shared_task(simulation.client.network.call("worker-0", request, 100))
        await asyncio.sleep(3)
        assert not preload.done()
        start_time = get_loop_time()
        await run_job(simulation, "job", gap=0.01)
        assert get_loop_time() - start_time < 10
        await simulation.injector.restart_machines([simulation.cluster.machines["server-0"]], 0.1)

    simulation.run_scenario(run_test)
