"""The interval between scans of the servers' blobs, in the simulator."""

import asyncio

from dualgap.protocol import api
from dualgap.runtime.concurrency import get_loop_time
from tests.simulation.runner import Simulation, wait_until
from tests.simulation.scenario import Scenario


def test_scan_that_timed_out_is_repeated_soon():
    simulation = Simulation(Scenario(0, activities=(), read_seconds=50.0))
    rules = simulation.cluster.bus.rules

    async def is_replicated():
        status = await simulation.client.send_request(api.GetStatus())
        return status.under_replicated_blob_count == 0

    async def delay_listings():
        await wait_until(lambda: simulation.history.states[-1].datasets)
        await asyncio.sleep(5)
        rules.append(lambda _, target, name: 1000 * ((target, name) == ("server-0", "ListBlobs")))
        await asyncio.sleep(10)
        assert not await is_replicated()
        rules.clear()
        end_time = get_loop_time() + 11
        while not await is_replicated():
            assert get_loop_time() < end_time
            await asyncio.sleep(0.5)

    simulation.run_scenario(delay_listings)
