"""Runs scenarios, and drops their messages."""

import asyncio

from dualgap.protocol import api
from dualgap.protocol.records import JobOptions
from tests.simulation.network import LOST
from tests.simulation.runner import Simulation, wait_until
from tests.simulation.scenario import EXTENSIONS, Scenario, generate_scenario

EXTENSION_SEEDS = range(40)


def run_extension(extension, seed):
    Simulation(EXTENSIONS[extension](generate_scenario(seed))).run_scenario()


def run_with_leader(run_test):
    """Call run_test with an idle cluster, its leader and its other coordinator."""
    simulation = Simulation(Scenario(0, coordinator_count=2, activities=(), read_seconds=50.0))

    async def run_faults():
        await wait_until(lambda: simulation.history.states[-1].root.datasets)
        await asyncio.sleep(6)
        (leader,) = simulation.cluster.list_leaders()
        (follower,) = set(simulation.cluster.list_machines("coordinator")) - {leader}
        await run_test(simulation, leader, follower)
        simulation.cluster.bus.rules.clear()

    simulation.run_scenario(run_faults)


def drop_incoming_messages(cluster, machine):
    cluster.bus.rules.append(lambda source, target, _: LOST if target == machine.address else 0)


def drop_messages_to_servers(cluster, machine):
    cluster.bus.rules.append(
        lambda source, target, _: LOST if source == machine.address and "server" in target else 0
    )


async def restart_leader(simulation):
    (machine,) = simulation.cluster.list_leaders()
    machine.begin_outage(loses_power=False)
    machine.end_outage()


async def suspend_job(simulation):
    options = JobOptions("urgent", "other", ("window",), gap=0.1, priority=1)
    await simulation.client.send_change(api.SubmitJob(options))
