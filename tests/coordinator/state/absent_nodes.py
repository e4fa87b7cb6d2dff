"""A simulated cluster whose registrations expire soon."""

import functools

import pytest

from dualgap.node.context import NodeContext
from dualgap.protocol import api
from tests.simulation import cluster as simulated_cluster
from tests.simulation.runner import Simulation
from tests.simulation.scenario import Scenario

SHORT_EXPIRY = {
    "coordinator.state.node_registry.DRAINED_EXPIRY_SECONDS": 10.0,
    "coordinator.state.node_registry.ABSENT_EXPIRY_SECONDS": 40.0,
}


@pytest.fixture
def simulation(monkeypatch, tmp_path):
    create_context = functools.partial(NodeContext, import_directory=str(tmp_path))
    monkeypatch.setattr(simulated_cluster, "NodeContext", create_context)
    return Simulation(
        Scenario(0, server_count=4, activities=(), read_seconds=50.0, constants=SHORT_EXPIRY)
    )


async def list_absent_nodes(simulation):
    status = await simulation.client.send_request(api.GetStatus())
    return [node.node_id for node in status.nodes if not node.is_live]


def restart_leader(cluster):
    (leader,) = cluster.list_leaders()
    leader.begin_outage(loses_power=False)
    leader.end_outage()
