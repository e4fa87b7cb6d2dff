"""Which absent nodes a leader knows, in the simulator."""

import asyncio

import pytest
from msgspec.structs import replace

from dualgap.protocol import api
from tests.coordinator.state.absent_nodes import list_absent_nodes, restart_leader
from tests.coordinator.state.absent_nodes import simulation as simulation
from tests.coordinator.support import erase_server, run_steps
from tests.simulation.runner import Simulation, wait_until
from tests.simulation.scenario import Scenario


def test_new_leader_lists_every_worker_that_may_hold_files(simulation):
    """An import on workers would otherwise omit their files without an error."""
    cluster = simulation.cluster

    async def stop_worker_and_leader():
        await asyncio.sleep(2.0)
        cluster.machines["worker-1"].begin_outage(loses_power=False)
        restart_leader(cluster)
        status = await simulation.client.send_request(api.GetStatus())
        assert sum(node.role == "worker" for node in status.nodes) == 3
        await asyncio.sleep(5.0)
        assert await list_absent_nodes(simulation) == ["worker-1"]

    simulation.run_scenario(stop_worker_and_leader)


@pytest.mark.parametrize("changes_leader", [False, True])
def test_absent_nodes_expire_and_can_return(simulation, changes_leader):
    cluster, node_ids = simulation.cluster, ["server-3", "worker-1", "worker-2"]

    def count_registrations():
        return len(cluster.metadata.list_values("nodes/"))

    async def stop_nodes():
        await wait_until(lambda: simulation.history.states[-1].datasets)
        for node_id in node_ids[:2]:
            await simulation.client.send_change(api.DrainNode(node_id))
        for node_id in node_ids:
            cluster.machines[node_id].begin_outage(loses_power=False)
        if changes_leader:
            restart_leader(cluster)
        for seconds, expected_ids in ((7.0, node_ids), (18.0, ["worker-2"]), (30.0, [])):
            await asyncio.sleep(seconds)
            assert await list_absent_nodes(simulation) == expected_ids
        assert count_registrations() == len(cluster.machines) - len(node_ids)
        for node_id in node_ids:
            cluster.machines[node_id].end_outage()
        await asyncio.sleep(2.0)
        status = await simulation.client.send_request(api.GetStatus())
        assert sum(node.is_live for node in status.nodes) == len(cluster.machines)
        assert count_registrations() == len(cluster.machines)

    simulation.run_scenario(stop_nodes)


def test_new_leader_lists_an_absent_worker_without_files():
    simulation = Simulation(Scenario(0, activities=()))

    async def stop_worker_and_leader():
        await asyncio.sleep(3.0)
        simulation.cluster.machines["worker-1"].begin_outage(loses_power=False)
        restart_leader(simulation.cluster)
        await asyncio.sleep(5.0)
        assert await list_absent_nodes(simulation) == ["worker-1"]

    simulation.run_scenario(stop_worker_and_leader)


@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
@pytest.mark.parametrize("node_id", ["worker-2", "server-3", "coordinator-1"])
def test_drain_ends_when_its_node_expires(simulation, node_id):
    machine = simulation.cluster.machines[node_id]

    async def replace_node():
        await simulation.client.send_change(api.DrainNode(node_id))
        await asyncio.sleep(5)
        erase_server(machine)
        await asyncio.sleep(30)
        assert not await list_absent_nodes(simulation)
        (leader,) = simulation.cluster.list_leaders()
        assert node_id not in {item[0] for item in leader.node._leader._term.writer.root.servers}
        machine.end_outage()
        await asyncio.sleep(5)
        status = await simulation.client.send_request(api.GetStatus())
        (node,) = (node for node in status.nodes if node.node_id == node_id and node.is_live)
        assert not node.is_draining

    run_steps(simulation, replace_node)


@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
def test_drain_of_a_node_that_an_earlier_leader_removed_expires(simulation):
    async def inherit_drain():
        (leader,) = simulation.cluster.list_leaders()
        writer = leader.node._leader._term.writer
        commit = writer.commit_change(lambda root: replace(root, drained_nodes=("server-9",)))
        simulation.cluster.scheduler.schedule_event(
            leader.loop, 0.0, lambda: leader.loop.create_task(commit)
        )
        await asyncio.sleep(2)
        assert writer.root.drained_nodes == ("server-9",)
        await asyncio.sleep(15)
        assert not writer.root.drained_nodes

    run_steps(simulation, inherit_drain)
