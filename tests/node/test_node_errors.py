"""Errors that no retry clears, and replies from the wrong node, in the simulator."""

import asyncio
from functools import partialmethod

import pytest

from dualgap.server.shard_host import ShardHost
from dualgap.transport import messages
from dualgap.transport.calls import Router
from dualgap.worker.row_store import RowStore
from tests.simulation import loop
from tests.simulation.history import History
from tests.simulation.network import MemoryNetwork
from tests.simulation.runner import Simulation, wait_until
from tests.simulation.scenario import Scenario

HANDLERS = [
    (RowStore, ["load_rows"]),
    (RowStore, ["get_duals"]),
    (ShardHost, ["pull_model", "pull_base"]),
    (ShardHost, ["push_update"]),
    (ShardHost, ["apply_step"]),
]


def run_job_with_failing_handler(monkeypatch, owner, names, node_prefixes):
    async def raise_memory_error(self, original, *arguments):
        if asyncio.get_running_loop().name.startswith(node_prefixes):
            raise MemoryError
        return await original(self, *arguments)

    for name in names:
        monkeypatch.setattr(owner, name, partialmethod(raise_memory_error, getattr(owner, name)))
    # The simulator would report the injected exception and the failed job as violations.
    monkeypatch.setattr(messages.logger, "disabled", True)
    monkeypatch.setattr(loop, "EXPECTED_ERRORS", (*loop.EXPECTED_ERRORS, MemoryError))
    monkeypatch.setattr(History, "_check_job_result", lambda *arguments: None)
    constants = {"training.planning.MIN_SHARD_FEATURES": 3}
    simulation = Simulation(Scenario(0, target_gap=0.01, read_seconds=50.0, constants=constants))
    simulation.run_scenario()
    return simulation.history.states[-1].jobs[0]


@pytest.mark.parametrize(("owner", "names"), HANDLERS)
def test_exception_on_every_node_fails_the_job(monkeypatch, owner, names):
    job = run_job_with_failing_handler(monkeypatch, owner, names, ("worker", "server"))
    assert job.state == "failed"
    assert "MemoryError" in job.reason


@pytest.mark.parametrize(("owner", "names"), HANDLERS)
def test_exception_on_one_node_does_not_fail_the_job(monkeypatch, owner, names):
    job = run_job_with_failing_handler(monkeypatch, owner, names, ("worker-0", "server-0"))
    assert job.state == "certified"


@pytest.mark.parametrize("address", ["coordinator-0", "server-3"])
def test_nodes_survive_the_reuse_of_a_registered_address_by_another_role(address):
    simulation = Simulation(Scenario(0, server_count=4, target_gap=0.01))
    cluster, history = simulation.cluster, simulation.history
    simulation.client.addresses.remove("coordinator-0")

    async def reuse_address():
        await wait_until(lambda: history.rounds.models)
        (leader,) = cluster.list_leaders()
        cluster.machines[address].begin_outage(loses_power=False)
        MemoryNetwork(cluster.bus, cluster.scheduler.control_loop, address, Router())
        if leader.address != address:
            leader.begin_outage(loses_power=False)
            leader.end_outage()

    simulation.run_scenario(reuse_address)
    assert history.states[-1].jobs[0].state == "certified"
