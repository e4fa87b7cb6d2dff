"""Weights count as lost only if every server of the cluster lacks them, in the simulator."""

import asyncio

import pytest
from msgspec.structs import replace

from dualgap.errors import LostRecordError
from dualgap.protocol import api
from tests.node.test_commit_durability import create_simulation, run_steps
from tests.node.test_loss_remedies import remove_blob, train_model

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


@pytest.mark.parametrize("holder_state", ["responsive", "silent", "unknown"])
def test_weights_with_one_copy_are_not_lost(holder_state):
    simulation, client, servers = create_simulation(coordinator_count=1)

    def delay_query(source, target, name):
        return 60.0 * ((holder_state, target, name) == ("silent", "server-0", "FindBlobs"))

    async def list_versions():
        version = (await train_model(simulation)).models["model"].versions[-1]
        await asyncio.sleep(5.0)  # The third replica is written after the commit.
        reader = simulation.cluster.machines["coordinator-0"].node.reader
        blobs = reader._blobs
        if holder_state == "unknown":
            reader._blobs = type(blobs)(blobs.network)
            server_set = blobs.server_set
            reader._blobs.server_set = replace(server_set, servers=server_set.servers[1:])
        remove_blob(servers[1:], version.weights)
        simulation.cluster.bus.rules.append(delay_query)
        request = api.ListVersions("model", unreadable_version=version.version)
        assert version in await client.network.call("coordinator-0", request, 30.0)
        simulation.cluster.bus.rules.clear()
        reader._blobs = blobs
        remove_blob(servers, version.weights)  # A repair may have added copies.
        with pytest.raises(LostRecordError):
            await client.network.call("coordinator-0", request, 30.0)

    run_steps(simulation, list_versions)
