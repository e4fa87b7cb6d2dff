"""Weights count as lost only if every server of the cluster lacks them, in the simulator."""

import asyncio
from contextlib import ExitStack

import pytest
from msgspec.structs import replace

from dualgap.errors import LostRecordError, UnavailableError
from dualgap.protocol import api
from dualgap.storage.blob_messages import VerifyBlob
from tests.coordinator.support import (
    create_simulation,
    inject_read_errors,
    remove_blob,
    run_steps,
    train_model,
)

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


@pytest.mark.parametrize("replica_state", ["responsive", "silent", "unknown"])
def test_weights_with_one_copy_are_not_lost(replica_state):
    simulation, client, servers = create_simulation(coordinator_count=1)

    def delay_query(source, target, name):
        return 60.0 * ((replica_state, target, name) == ("silent", "server-0", "FindBlobs"))

    async def list_versions():
        version = (await train_model(simulation)).models["model"].versions[-1]
        await asyncio.sleep(5.0)  # The third replica is written after the commit.
        reader = simulation.cluster.machines["coordinator-0"].node.reader
        blobs = reader._blobs
        if replica_state == "unknown":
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


@pytest.mark.parametrize(("grace_seconds", "restarts"), [(120, False), (0, False), (120, True)])
def test_weights_with_read_errors_are_not_lost(monkeypatch, grace_seconds, restarts):
    monkeypatch.setattr("dualgap.storage.pack_store.TRANSIENT_ERROR_SECONDS", grace_seconds)
    simulation, client, servers = create_simulation(coordinator_count=1)

    def send_request(request):
        return client.network.call("coordinator-0", request, 30.0)

    async def promote_version():
        version = (await train_model(simulation)).models["model"].versions[-1]
        await asyncio.sleep(30.0)  # Compaction would move the blob away from the failing offset.
        promotion = api.PromoteVersion("served", "model", "certified")
        with ExitStack() as stack:
            for server in servers:
                store = stack.enter_context(inject_read_errors(server, version.weights, restarts))
                await client.network.call(server.address, VerifyBlob(version.weights), 5.0)
                assert version.weights not in store.entries
            assert version in await send_request(api.ListVersions("model", version.version))
            with pytest.raises(UnavailableError, match="read error"):
                await send_request(promotion)
        await asyncio.sleep(31.0 * restarts)
        await client.send_change(promotion)
        assert "served" in simulation.history.states[-1].root.models

    run_steps(simulation, promote_version)
