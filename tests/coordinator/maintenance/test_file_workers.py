"""The workers that an import must ask for files stay listed while absent, in the simulator."""

import asyncio

from msgspec.structs import replace

from dualgap.node.leader_link import get_registration_key
from dualgap.protocol import api
from dualgap.protocol.records import FilePath
from tests.coordinator.state.absent_nodes import list_absent_nodes, restart_leader
from tests.coordinator.state.absent_nodes import simulation as simulation
from tests.simulation.runner import wait_until


def test_worker_stays_listed_without_its_registration(simulation):
    cluster = simulation.cluster

    async def lose_registration():
        await asyncio.sleep(5.0)
        cluster.machines["worker-1"].begin_outage(loses_power=False)
        cluster.metadata.put_value(get_registration_key("worker", "worker-1"), None)
        restart_leader(cluster)
        await asyncio.sleep(10.0)
        assert await list_absent_nodes(simulation) == ["worker-1"]

    simulation.run_scenario(lose_registration)


def test_worker_with_imported_rows_expires_only_if_drained(simulation):
    client = simulation.client

    async def stop_workers():
        await wait_until(lambda: simulation.history.states[-1].datasets)
        name, dataset = next(iter((await client.send_request(api.ListDatasets())).items()))
        partition = replace(dataset.partitions[0], paths=(FilePath("log", (), ("worker-1",)),))
        lease = await client.send_request(api.OpenImport("lease"))
        await client.send_change(
            api.AddPartitions(name, dataset.specification, (partition,), lease.write_sequence)
        )
        for node_id in ("worker-1", "worker-2"):
            simulation.cluster.machines[node_id].begin_outage(loses_power=False)
        await asyncio.sleep(60.0)
        assert await list_absent_nodes(simulation) == ["worker-1"]
        await client.send_change(api.DrainNode("worker-1"))
        await asyncio.sleep(5.0)
        assert await list_absent_nodes(simulation) == []

    simulation.run_scenario(stop_workers)


def test_worker_with_the_id_of_an_expired_one_is_not_drained(simulation):
    client, machine = simulation.client, simulation.cluster.machines["worker-1"]

    async def replace_worker():
        await wait_until(lambda: simulation.history.states[-1].datasets)
        await client.send_change(api.DrainNode("worker-1"))
        for outage_seconds, expected in ((3.0, ["worker-1"]), (30.0, [])):
            machine.begin_outage(loses_power=False)
            await asyncio.sleep(outage_seconds)
            machine.end_outage()
            await asyncio.sleep(3.0)
            nodes = (await client.send_request(api.GetStatus())).nodes
            assert "worker-1" in [node.node_id for node in nodes if node.is_live]
            assert [node.node_id for node in nodes if node.is_draining] == expected

    simulation.run_scenario(replace_worker)
