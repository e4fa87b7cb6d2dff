"""How workers find a leader, and which of them a new leader uses, in the simulator."""

import asyncio
from collections import Counter

import pytest

from dualgap.protocol import api
from tests.simulation.network import LOST
from tests.simulation.runner import Simulation, wait_until
from tests.simulation.scenario import Scenario

WORKER_COUNT = 10


def run_during_job(run_experiment, seed=0):
    """Call run_experiment(simulation) during a job that does not end by itself."""
    scenario = Scenario(
        seed,
        worker_count=WORKER_COUNT,
        initial_partitions=("large",),
        loss="hinge",
        target_gap=1e-12,
        latency_seconds=0.01,
        read_seconds=50.0,
        constants={"runtime.concurrency.SLICE_WORK": 1},
    )
    simulation = Simulation(scenario)

    async def run_phases():
        await wait_until(lambda: simulation.history.rounds.models)
        await run_experiment(simulation)
        await simulation.client.send_change(api.CancelJob(get_job(simulation).options.job_id))

    simulation.run_scenario(run_phases)


def get_job(simulation):
    return simulation.history.states[-1].jobs[0]


async def count_included_workers(simulation, round_count):
    """Return the number of workers in each of the next round_count rounds."""
    first = get_job(simulation).round_count
    await wait_until(lambda: get_job(simulation).round_count >= first + round_count)
    rounds = simulation.history.states[-1].list_rounds(get_job(simulation))
    return [record.included_workers for record in rounds[first : first + round_count]]


def restart_machines(machines):
    for machine in machines:
        machine.begin_outage(loses_power=False)
    for machine in machines:
        machine.end_outage()


def pause_machine(machine, seconds):
    machine.loop.pause_count += 1
    asyncio.get_running_loop().call_later(seconds, machine.loop.resume_process)


def count_worker_messages(cluster):
    """Return a counter of the requests that workers send from now on, by the target's role."""
    counts = Counter()

    def count_message(source, target, name):
        counts[target.partition("-")[0]] += source.startswith("worker") and not name.endswith(
            "Reply"
        )

    cluster.bus.send_observers.append(count_message)
    return counts


def test_workers_that_find_a_new_leader_late_receive_blocks_at_once():
    async def delay_two_workers(simulation):
        cluster = simulation.cluster
        restart_machines(cluster.list_machines("coordinator"))
        for machine in cluster.list_machines("worker")[:2]:
            pause_machine(machine, 4.0)
        await asyncio.sleep(4.0)
        counts = await count_included_workers(simulation, 6)
        assert (counts[0], counts[-1]) == (WORKER_COUNT - 2, WORKER_COUNT)

    run_during_job(delay_two_workers)


@pytest.mark.parametrize("seed", [0, 5, 12, 16])
def test_new_leader_does_not_mistake_other_workers_for_the_previous_owners(seed):
    async def delay_three_owners(simulation):
        cluster = simulation.cluster
        workers = cluster.list_machines("worker")
        for machine in workers[:3]:
            machine.begin_outage(loses_power=False)
        assert (await count_included_workers(simulation, 8))[-1] == WORKER_COUNT - 3
        restart_machines(cluster.list_machines("coordinator"))
        for stopped_machine, owner in zip(workers[:3], workers[3:6], strict=True):
            stopped_machine.end_outage()
            pause_machine(owner, 1.0)
        await wait_until(cluster.list_leaders)
        counts = await count_included_workers(simulation, 2)
        assert counts == [WORKER_COUNT - 3, WORKER_COUNT]

    run_during_job(delay_three_owners, seed)


@pytest.mark.parametrize("seed", [0, 5])
def test_workers_neither_poll_nor_read_the_store_during_an_election(seed):
    async def kill_leader(simulation):
        cluster = simulation.cluster
        restart_machines(cluster.list_machines("worker"))  # They now know every coordinator.
        await asyncio.sleep(4.0)
        await wait_until(
            lambda: get_job(simulation).recent_rounds[-1].included_workers == WORKER_COUNT
        )
        (leader,), counts = cluster.list_leaders(), count_worker_messages(cluster)
        leader.begin_outage(loses_power=False)
        await asyncio.sleep(1.2)
        assert counts["coordinator"] <= 8.5 * WORKER_COUNT
        assert await count_included_workers(simulation, 1) == [WORKER_COUNT]
        assert counts["metadata"] == 0
        leader.end_outage()

    run_during_job(kill_leader, seed)


@pytest.mark.parametrize("failure", ["timeout", "refusal"])
def test_workers_that_start_without_the_store_back_off_and_then_join(failure, monkeypatch):
    simulation = Simulation(Scenario(0, worker_count=WORKER_COUNT, activities=(), read_seconds=50))
    cluster = simulation.cluster

    def drop_message(source, target, name):
        return LOST if source.startswith("worker") and target == "metadata" else 0.0

    async def start_workers():
        cluster.bus.rules.append(drop_message)
        if failure == "refusal":
            monkeypatch.setattr("tests.simulation.metadata.OPERATION_TIMEOUT", 0.02)
        restart_machines(cluster.list_machines("worker"))
        await asyncio.sleep(30.0)
        counts = count_worker_messages(cluster)
        await asyncio.sleep(30.0)
        assert 0 < counts["metadata"] <= 7 * WORKER_COUNT
        cluster.bus.rules.clear()
        await asyncio.sleep(11.0)
        status = await simulation.client.send_request(api.GetStatus())
        assert all(node.is_live for node in status.nodes)

    simulation.run_scenario(start_workers)
