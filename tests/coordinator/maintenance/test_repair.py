"""Replica repair after a loss of data, in the simulator."""

import asyncio

import pytest

from dualgap.errors import LostRecordError
from dualgap.protocol import api
from tests.coordinator.support import ScenarioFinished
from tests.simulation.datasets import encode_partition
from tests.simulation.replicas import get_index_entries
from tests.simulation.runner import Simulation, wait_until
from tests.simulation.scenario import Scenario


def test_lost_record_does_not_stop_the_repair_of_other_blobs():
    simulation = Simulation(Scenario(0, activities=(), read_seconds=50.0))
    simulation.history.replicas.check_durability = lambda references: None
    servers = simulation.cluster.list_machines("server")
    lost, intact = map(encode_partition, ("p0", "p1"))
    orphaned_segment, segment = (item.block_list.blocks[0].location.blob for item in (lost, intact))

    async def lose_blobs():
        await asyncio.sleep(2.0)
        for server in servers:
            server.node._blob_service._store.remove_blob(lost.partition.block_list)
        servers[0].node._blob_service._store.remove_blob(segment)
        (leader,) = simulation.cluster.list_leaders()
        leader.begin_outage(loses_power=False)
        leader.end_outage()
        await wait_until(lambda: segment in get_index_entries(servers[0]))
        await asyncio.sleep(30.0)
        assert (await simulation.client.send_request(api.GetStatus())).missing_blob_count == 1
        assert all(orphaned_segment in get_index_entries(server) for server in servers)
        raise ScenarioFinished

    with pytest.raises(ScenarioFinished):
        simulation.run_scenario(lose_blobs)


def test_missing_weights_of_a_retained_version_are_not_reported_as_collected():
    simulation = Simulation(Scenario(0, target_gap=0.1, read_seconds=1000.0))
    history, client = simulation.history, simulation.client
    history.replicas.check_durability = lambda references: None

    async def lose_weights():
        await wait_until(lambda: history.states[-1].find_version("staging", "certified"))
        version = history.states[-1].find_version("staging", "certified")
        for server in simulation.cluster.list_machines("server"):
            server.node._blob_service._store.remove_blob(version.weights)
        await client.download_version("server-0", version)

    with pytest.raises(LostRecordError, match="are lost"):
        simulation.run_scenario(lose_weights)
