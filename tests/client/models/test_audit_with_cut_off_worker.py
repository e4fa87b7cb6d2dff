"""An audit with a worker that cannot reach other nodes, in the simulator."""

import asyncio
from types import SimpleNamespace

import pytest

from dualgap.client.models.audit_runners import WorkerRunner
from dualgap.protocol import api
from dualgap.training.manifest import Manifest
from tests.coordinator.jobs.support import create_simulation, run_job
from tests.coordinator.support import run_steps
from tests.simulation.support import drop_messages_to_servers

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


@pytest.mark.parametrize("fault", ["kill", "cut_off", "cut_off_from_workers"])
def test_audit_continues_without_one_of_four_workers(fault):
    simulation = create_simulation()
    client, worker = simulation.client, simulation.cluster.machines["worker-0"]

    async def list_workers():
        status = await client.send_request(api.GetStatus())
        return [node for node in status.nodes if node.role == "worker" and node.is_live]

    connection = SimpleNamespace(
        network=client.network,
        blobs=SimpleNamespace(
            network=client.network, await_with_servers=lambda operation: operation
        ),
        list_workers=list_workers,
        retry_timeout=5.0,
    )

    def delay_peer_messages(source, target, name):
        peers = {source, target} - {worker.address}
        return 1000 * (source != target and len(peers) == 1 and "worker" in peers.pop())

    async def run_audit():
        await run_job(simulation, "job", gap=0.01)
        digest = (await client.send_request(api.GetVersion("model", "certified"))).manifest
        manifest = simulation.history.replicas.get_record(digest, Manifest)
        connection.blobs.server_set = (await client.send_request(api.GetStatus())).server_set
        if fault == "kill":
            worker.begin_outage(loses_power=False)
        elif fault == "cut_off_from_workers":
            simulation.cluster.bus.rules.append(delay_peer_messages)
        else:
            drop_messages_to_servers(simulation.cluster, worker)
        await asyncio.sleep(5)
        async with asyncio.timeout(60):
            _, shards = await WorkerRunner(connection).audit_manifest(digest, manifest, False)
        assert len(shards) == len(manifest.shards)

    run_steps(simulation, run_audit)
