"""Every coordinator tells readers when their downloads no longer delay the workers' pull."""

import asyncio

from dualgap.protocol.version_polls import PollVersion
from tests.coordinator.jobs.experiments import Experiment

DELAY_SECONDS = 1.0


def test_polls_report_a_complete_pull_only_while_the_workers_have_their_model(monkeypatch):
    experiment, polls = Experiment(monkeypatch), {"PullModel": [], "PushUpdate": []}

    def delay_request(source, target, name):
        return DELAY_SECONDS * (name in polls)

    def start_polls(source, target, name):
        if source == "worker-0" and name in polls:
            for machine in experiment.cluster.list_machines("coordinator"):
                poll = poll_later(machine.node, polls[name])
                machine.loop.call_soon(machine.loop.start_task, poll)

    async def poll_later(coordinator, results):
        await asyncio.sleep(0.9 * DELAY_SECONDS)
        poll = await coordinator.poll_version(PollVersion("first", "latest"))
        results.append(poll.is_pull_complete)

    async def run_jobs():
        await experiment.run_job("first")
        experiment.cluster.bus.rules.append(delay_request)
        experiment.cluster.bus.send_observers.append(start_polls)
        await experiment.run_job("second")

    experiment.simulation.run_scenario(run_jobs)
    assert {name: set(results) for name, results in polls.items()} == {
        "PullModel": {False},
        "PushUpdate": {True},
    }
