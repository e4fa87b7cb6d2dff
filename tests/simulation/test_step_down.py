"""A leader steps down if another coordinator can do better, and only then."""

import asyncio

import msgspec
import pytest
from msgspec.structs import replace

from dualgap.node.leader_link import get_registration_key
from dualgap.protocol import api
from dualgap.protocol.records import JobOptions
from tests.simulation.network import LOST
from tests.simulation.runner import wait_until
from tests.simulation.support import run_with_leader


def block_calls(simulation, is_blocked):
    simulation.cluster.bus.rules.append(
        lambda source, target, name: (
            LOST if is_blocked(source, target) and not name.endswith("Reply") else 0
        )
    )


async def submit_job(simulation):
    await simulation.client.send_change(api.SubmitJob(JobOptions("job", "model", ("window",))))


@pytest.mark.parametrize("role", ["worker", "server"])
def test_leader_steps_down_if_only_its_own_calls_fail(role):
    async def run_test(simulation, leader, follower):
        await submit_job(simulation)
        block_calls(simulation, lambda source, target: source == leader.address and role in target)
        await asyncio.sleep(10)
        assert simulation.cluster.list_leaders() == [follower]
        await wait_until(lambda: simulation.history.states[-1].find_job("job").state == "certified")

    run_with_leader(run_test)


def test_idle_leader_steps_down_if_no_heartbeat_has_ever_reached_it():
    async def run_test(simulation, leader, follower):
        block_calls(simulation, lambda _, target: target == follower.address)
        leader.begin_outage(loses_power=False)
        await wait_until(lambda: follower.node.is_leader)
        leader.end_outage()
        await asyncio.sleep(10)
        assert simulation.cluster.list_leaders() == [leader]

    run_with_leader(run_test)


def test_idle_leader_steps_down_if_it_is_cut_off_from_the_workers():
    """A selection needs workers before its job exists."""

    async def run_test(simulation, leader, follower):
        block_calls(simulation, lambda *link: leader.address in link and "worker" in "".join(link))
        await asyncio.sleep(15)
        assert simulation.cluster.list_leaders() == [follower]

    run_with_leader(run_test)


@pytest.mark.parametrize("stops_follower", [False, True])
def test_idle_leader_remains_if_all_workers_have_stopped(stops_follower):
    async def run_test(simulation, leader, follower):
        states = simulation.history.states
        epoch = states[-1].root.epoch
        for machine in simulation.cluster.list_machines("worker") + [follower] * stops_follower:
            machine.begin_outage(loses_power=False)
        await asyncio.sleep(20)
        assert states[-1].root.epoch == epoch
        if stops_follower:
            follower.end_outage()

    run_with_leader(run_test)


def test_drained_leader_steps_down_only_for_a_running_successor():
    async def run_test(simulation, leader, follower):
        states = simulation.history.states
        epoch = states[-1].root.epoch
        follower.begin_outage(loses_power=True)
        await simulation.client.send_change(api.DrainNode(leader.node_id, True))
        await asyncio.sleep(20)
        assert states[-1].root.epoch == epoch
        follower.end_outage()
        await asyncio.sleep(5)
        assert simulation.cluster.list_leaders() == [follower]

    run_with_leader(run_test)


def test_drained_leader_does_not_pass_the_lease_to_its_own_address():
    """A coordinator that restarts with another --node-id leaves its old registration for a day."""

    async def run_test(simulation, leader, follower):
        previous = replace(leader.node._link.identity, node_id="a-previous-id")
        key = get_registration_key("coordinator", previous.node_id)
        simulation.cluster.metadata.put_value(key, msgspec.msgpack.encode(previous))
        await simulation.client.send_change(api.DrainNode(leader.node_id, True))
        await asyncio.sleep(10)
        assert simulation.cluster.list_leaders() == [follower]

    run_with_leader(run_test)


def test_leader_remains_while_no_coordinator_reaches_a_worker():
    async def run_test(simulation, leader, follower):
        states, workers = simulation.history.states, simulation.cluster.list_machines("worker")
        epoch = states[-1].root.epoch
        for worker in workers:
            worker.begin_outage(loses_power=False)
        await submit_job(simulation)
        await asyncio.sleep(20)
        assert states[-1].root.epoch == epoch

    run_with_leader(run_test)


@pytest.mark.parametrize(("role", "stopped_count"), [("worker", 2), ("server", 1)])
def test_leader_steps_down_if_its_calls_fail_after_other_nodes_stopped(role, stopped_count):
    async def run_test(simulation, leader, follower):
        blocked, *others = simulation.cluster.list_machines(role)
        for machine in others[:stopped_count]:
            machine.begin_outage(loses_power=False)
        await asyncio.sleep(4)
        block_calls(simulation, lambda *link: link == (leader.address, blocked.address))
        if role == "worker":
            await submit_job(simulation)
        await asyncio.sleep(10)
        assert simulation.cluster.list_leaders() == [follower]
        for machine in others[:stopped_count]:
            machine.end_outage()

    run_with_leader(run_test)


@pytest.mark.parametrize("role", ["metadata", "server"])
def test_drained_leader_remains_until_its_successor_can_lead(role):
    async def run_test(simulation, leader, follower):
        states = simulation.history.states
        epoch = states[-1].root.epoch
        block_calls(
            simulation, lambda source, target: source == follower.address and role in target
        )
        await simulation.client.send_change(api.DrainNode(leader.node_id, True))
        await asyncio.sleep(20)
        assert states[-1].root.epoch == epoch
        simulation.cluster.bus.rules.clear()
        await asyncio.sleep(15)
        assert simulation.cluster.list_leaders() == [follower]

    run_with_leader(run_test)
