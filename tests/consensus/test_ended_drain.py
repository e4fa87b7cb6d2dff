"""Without replicas, a server whose drain has ended stays a witness."""

import asyncio

import pytest

from dualgap.coordinator.leader import MAINTENANCE_SECONDS
from dualgap.protocol import api
from tests.consensus.cluster_operator import Operator

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


@pytest.mark.parametrize("phase", range(10))
def test_maintenance_that_overlaps_the_commit_does_not_release_the_server(phase):
    operator = Operator(1, 2)

    def delay_witness_calls(source, target, name):
        return 0.1 * MAINTENANCE_SECONDS if "Witness" in name else 0.0

    async def end_drain():
        await operator.start_machines(operator.machines)
        await operator.send_request(api.DrainNode("server-1"))
        await asyncio.sleep(60.0 + phase / 10 * MAINTENANCE_SECONDS)
        assert operator.list_witness_ids() == ["server-0"]
        operator.cluster.bus.rules.append(delay_witness_calls)
        await operator.send_request(api.DrainNode("server-1", False))
        for _ in range(300):
            assert operator.list_witness_ids() == ["server-0", "server-1"]
            await asyncio.sleep(0.01)

    operator.run_steps(end_drain)
