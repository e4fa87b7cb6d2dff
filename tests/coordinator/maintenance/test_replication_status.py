"""When the status reports 0 under-replicated blobs, the next server may be replaced."""

import asyncio

import pytest

from dualgap.coordinator.maintenance.garbage_collector import GRACE_SECONDS
from dualgap.protocol import api
from dualgap.schema.specification import FeatureSpecification
from dualgap.storage.blob_client import BlobClient
from tests.coordinator.support import (
    count_under_replicated,
    create_idle_simulation,
    erase_server,
    kill_server,
    wait_for_repair,
)
from tests.simulation.datasets import encode_partition
from tests.simulation.metadata import METADATA_ADDRESS
from tests.simulation.network import LOST


def cut_power(machine):
    machine.begin_outage(loses_power=True)


@pytest.mark.parametrize("stop_server", [kill_server, cut_power, erase_server])
def test_count_is_never_zero_after_a_server_has_stopped(stop_server):
    simulation, servers = create_idle_simulation()

    async def poll_status():
        await wait_for_repair(simulation)
        stop_server(servers[0])
        while (count := await count_under_replicated(simulation)) is None:
            continue
        assert count > 0
        servers[0].end_outage()

    simulation.run_scenario(poll_status)


def test_zero_count_implies_that_a_lost_witness_was_replaced():
    simulation, servers = create_idle_simulation(server_count=10)

    async def destroy_servers():
        await asyncio.sleep(3.0)
        await wait_for_repair(simulation)
        witnesses = [server for server in servers if "mark-0" in server.disks[1].files]
        assert len(witnesses) == 5
        for witness in witnesses:
            erase_server(witness)
            await wait_for_repair(simulation)
        await simulation.client.send_change(api.DeleteDataset("window"))

    simulation.run_scenario(destroy_servers)


def test_deposed_leader_does_not_confirm_its_last_scan():
    """It does not know of a drain that the next leader has committed."""
    simulation, _ = create_idle_simulation()
    cluster, client = simulation.cluster, simulation.client

    async def drain_through_next_leader():
        await wait_for_repair(simulation)
        (leader,) = cluster.list_leaders()
        link = leader.address, METADATA_ADDRESS
        cluster.bus.rules.append(lambda *message: LOST if message[:2] == link else 0.0)
        client.addresses.remove(leader.address)
        await client.send_change(api.DrainNode("server-0"))
        status = await client.call_coordinator(api.GetStatus(), leader.address)
        assert (status.leader, status.under_replicated_blob_count) == (leader.node_id, None)
        cluster.bus.rules.clear()
        await client.send_change(api.DrainNode("server-0", is_draining=False))

    simulation.run_scenario(drain_through_next_leader)


def test_open_import_survives_the_replacement_of_every_server():
    simulation, servers = create_idle_simulation()
    client, encoded = simulation.client, encode_partition("p2")

    async def replace_servers_during_import():
        lease, blobs = await client.send_request(api.OpenImport("slow")), BlobClient(client.network)
        blobs.server_set = lease.server_set
        await encoded.write_blobs(blobs, lease.write_sequence, 1.0)
        for server in servers:
            erase_server(server)
            server.end_outage()
            await asyncio.sleep(1.0)
            await wait_for_repair(simulation)
        # The GC watermark advances to the import's write sequence.
        await asyncio.sleep(2 * GRACE_SECONDS)
        partitions = (encoded.partition,)
        request = api.AddPartitions(
            "slow", FeatureSpecification(), partitions, lease.write_sequence
        )
        assert await client.send_change(request) is None

    simulation.run_scenario(replace_servers_during_import)
