"""Servers that are started with a new, empty replicated store, in the simulator."""

import asyncio

import pytest

from dualgap.errors import UnavailableError
from dualgap.node.cluster_binding import CLUSTER_FILE
from dualgap.node.retries import retry_unavailable
from dualgap.protocol import api
from tests.simulation.identity_faults import copy_machine
from tests.simulation.metadata import MetadataServer
from tests.simulation.network import MemoryNetwork
from tests.simulation.runner import Simulation, wait_until
from tests.simulation.scenario import Scenario


def copy_to_empty_store(cluster):
    """Return stopped copies of a coordinator and of the servers."""
    metadata = MetadataServer("empty")
    machines = cluster.list_machines("coordinator")[:1] + cluster.list_machines("server")
    return [copy_machine(cluster, machine, "new-", metadata) for machine in machines]


async def call_new_coordinator(cluster, request):
    network = MemoryNetwork(cluster.bus, cluster.scheduler.control_loop, "new-client")
    return await retry_unavailable(lambda: network.call("new-coordinator-0", request, 5.0), 10.0)


def test_holder_does_not_fork_its_cluster_into_an_empty_store():
    """Empty servers with its peers' ids would catch up from it. On its return, it would impose
    the mark of that fork on its own cluster.
    """
    simulation = Simulation(Scenario(0, activities=()))
    cluster = simulation.cluster
    holder = cluster.machines["server-0"]

    async def visit_empty_store():
        await wait_until(lambda: simulation.history.states[-1].datasets)
        coordinator, _, *servers = copy_to_empty_store(cluster)
        holder.restart_with_store(coordinator.metadata)
        for machine in coordinator, *servers:
            for disk in machine.disks:
                disk.restore_snapshot({})
            machine.end_outage()
        with pytest.raises(UnavailableError):
            for request in [api.DeleteDataset("window")] + [api.DrainNode("server-0", False)] * 9:
                await call_new_coordinator(cluster, request)
        holder.restart_with_store(cluster.metadata)
        await asyncio.sleep(5.0)
        await simulation.client.send_change(api.DrainNode("server-0", False))
        assert "window" in await simulation.client.send_request(api.ListDatasets())

    simulation.run_scenario(visit_empty_store)


def test_servers_without_their_cluster_file_restore_an_empty_store():
    simulation = Simulation(Scenario(0, activities=()))
    cluster = simulation.cluster

    async def move_cluster():
        await wait_until(lambda: simulation.history.states[-1].datasets)
        await asyncio.sleep(1.0)
        for machine in copy_to_empty_store(cluster):
            for disk in machine.disks:
                disk.delete_file(CLUSTER_FILE)
            machine.end_outage()
        assert "window" in await call_new_coordinator(cluster, api.ListDatasets())

    simulation.run_scenario(move_cluster)
