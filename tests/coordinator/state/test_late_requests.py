"""Copies of a request that arrive after the root has forgotten its response, in the simulator."""

import asyncio

import pytest

from dualgap.errors import InvalidInputError
from dualgap.protocol import api
from dualgap.protocol.records import JobOptions
from tests.simulation.runner import Simulation, wait_until
from tests.simulation.scenario import Scenario


async def send_recorded_change(simulation, request):
    """Return request as the client has sent it."""
    sent_requests = []
    simulation.cluster.bus.reply_observers.append(lambda _, sent, __: sent_requests.append(sent))
    await simulation.client.send_change(request)
    return next(sent for sent in sent_requests if type(sent) is type(request))


def test_copy_of_a_forgotten_request_is_refused():
    constants = {"protocol.transitions.RETAINED_RESPONSE_BYTES": 50}
    simulation = Simulation(Scenario(0, activities=(), constants=constants))
    client = simulation.client

    async def repeat_request():
        request = await send_recorded_change(simulation, api.DrainNode("server-0"))
        for _ in range(10):
            await client.send_change(api.DrainNode("server-0", is_draining=False))
        with pytest.raises(InvalidInputError, match="may have been applied"):
            await client.network.call(client.addresses[0], request, 5.0)
        assert simulation.history.states[-1].root.drained_nodes == ()

    simulation.run_scenario(repeat_request)


def test_delayed_request_is_applied_after_many_changes_of_other_names():
    constants = {"protocol.transitions.RETAINED_RESPONSE_BYTES": 50}
    simulation = Simulation(Scenario(0, activities=(), constants=constants))
    client = simulation.client

    async def delay_request():
        await wait_until(lambda: simulation.history.states[-1].datasets)
        request = client.open_request(api.DrainNode("server-0"))
        for _ in range(10):
            await client.send_change(api.DeleteDataset("absent"))
        assert await client.send_request(request) is None
        assert simulation.history.states[-1].root.drained_nodes == ("server-0",)
        await client.send_change(api.DrainNode("server-0", is_draining=False))

    simulation.run_scenario(delay_request)


def test_abandoned_request_is_refused_after_its_name_is_forgotten():
    constants = {"protocol.transitions.RETAINED_NAME_COUNT": 2}
    simulation = Simulation(Scenario(0, activities=(), constants=constants))
    client = simulation.client

    async def delay_request():
        await wait_until(lambda: simulation.history.states[-1].datasets)
        request = client.open_request(api.DrainNode("server-0"))
        await client.send_change(api.DrainNode("server-0", is_draining=False))
        for index in range(4):
            await client.send_change(api.DeleteDataset(f"absent-{index}"))
        assert isinstance(await client.send_request(request), InvalidInputError)
        root = simulation.history.states[-1].root
        assert (root.drained_nodes, len(root.name_response_counts)) == ((), 2)

    simulation.run_scenario(delay_request)


def test_copy_of_a_submission_does_not_repeat_a_job_that_left_the_archive():
    constants = {"coordinator.operations.MAX_ARCHIVED_JOBS": 1}
    simulation = Simulation(Scenario(0, activities=(), constants=constants))
    client, history = simulation.client, simulation.history
    history._check_jobs = lambda previous, state: None  # It would report the job as lost.

    async def repeat_request():
        await wait_until(lambda: history.states[-1].datasets)
        first, second = (JobOptions(name, name, ("window",), max_rounds=1) for name in "ab")
        request = await send_recorded_change(simulation, api.SubmitJob(first))
        await client.send_change(api.SubmitJob(second))
        await wait_until(lambda: history.states[-1].find_job("a") is None)
        await asyncio.sleep(1.0)
        with pytest.raises(InvalidInputError, match="does not exist"):
            await client.network.call(client.addresses[0], request, 5.0)

    simulation.run_scenario(repeat_request)
