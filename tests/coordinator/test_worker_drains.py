"""Drains of workers that have just joined or stopped, in the simulator."""

import asyncio

import pytest

from dualgap.errors import NotFoundError
from dualgap.protocol import api
from dualgap.runtime.concurrency import get_loop_time
from dualgap.scheduling.timing import Timing
from tests.consensus.cluster_operator import Operator
from tests.coordinator.jobs.joining_workers import create_simulation, run_job
from tests.simulation.runner import wait_until

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
DEADLINE_SECONDS = 10.0


def test_job_does_not_wait_for_a_drained_and_stopped_majority(monkeypatch):
    simulation, node_ids = create_simulation(3), ("worker-0", "worker-1")

    def count_rounds():
        return simulation.history.states[-1].find_job("job").round_count

    async def remove_workers():
        await asyncio.sleep(5.0)
        await run_job(simulation, "job", lambda job: job.round_count, loss="hinge", gap=1e-12)
        for node_id in node_ids:
            await simulation.client.send_change(api.DrainNode(node_id))
            simulation.cluster.machines[node_id].begin_outage(loses_power=False)
        machine = simulation.cluster.machines["worker-2"]
        machine.begin_outage(loses_power=False)
        await asyncio.sleep(5.0)
        machine.end_outage()
        start_time, round_count = get_loop_time(), count_rounds()
        await wait_until(lambda: count_rounds() > round_count)
        assert get_loop_time() - start_time < DEADLINE_SECONDS
        await simulation.client.send_change(api.CancelJob("job"))

    monkeypatch.setattr(Timing, "get_deadline_seconds", lambda _: DEADLINE_SECONDS)
    simulation.run_scenario(remove_workers)


def test_new_leader_drains_a_worker_that_has_not_reached_it_yet():
    operator = Operator(1, 1)
    operator.cluster.bus.rules.append(lambda source, *_: 0.5 * (source == "worker-0"))

    async def drain_worker():
        for machine in operator.machines:
            machine.end_outage()
        await operator.commit_drains(True)
        assert await operator.is_worker_drained()
        with pytest.raises(NotFoundError):
            await operator.send_request(api.DrainNode("unknown"))

    operator.run_steps(drain_worker)
