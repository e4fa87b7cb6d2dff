"""What happens to a worker that is slow in a job's first round, in the simulator."""

import pytest

from dualgap.protocol import api
from tests.simulation.runner import Simulation, wait_until
from tests.simulation.scenario import Scenario

WORKER_COUNT = 40


@pytest.mark.parametrize(
    ("slow_counts", "expected_sweeper_counts", "expected_worker_count"),
    [
        ([1, 0], [39, 1], 40),
        ([1], [39, 1], 39),
        ([3, 1, 0], [37, 2, 1], 40),
        ([3, 1], [37, 2, 1], 39),
    ],
)
def test_slow_worker_loses_its_blocks_only_if_it_stays_slow(
    slow_counts, expected_sweeper_counts, expected_worker_count
):
    check_sweeps(slow_counts, expected_sweeper_counts, expected_worker_count)


def check_sweeps(slow_counts, expected_sweeper_counts, expected_worker_count):
    """slow_counts has the number of slow workers in each round. Its last element repeats."""
    scenario = Scenario(
        0,
        worker_count=WORKER_COUNT,
        initial_partitions=("large",),
        target_gap=1e-12,
        blocking_seconds=0.004,
        read_seconds=50.0,
        constants={"solver.local_problem._NONZEROS_PER_POLL": 4},
    )
    simulation = Simulation(scenario)
    cluster, states = simulation.cluster, simulation.history.states

    def change_speeds(source, target, name):
        if name == "RunAttempt":
            slow_count = slow_counts[min(states[-1].jobs[0].round_count, len(slow_counts) - 1)]
            is_slow = int(target.removeprefix("worker-")) < slow_count
            cluster.machines[target].loop.slowdown_factor = 25 if is_slow else 1

    async def check_rounds():
        sweep_count = len(expected_sweeper_counts)
        await wait_until(lambda: any(job.round_count > sweep_count for job in states[-1].jobs))
        (job,) = states[-1].jobs
        rounds = job.recent_rounds[: sweep_count + 1]
        counts = [record.included_workers for record in rounds]
        assert counts == [*expected_sweeper_counts, expected_worker_count]
        assert sum(record.version is not None for record in rounds) == 2
        await simulation.client.send_change(api.CancelJob(job.options.job_id))

    cluster.bus.send_observers.append(change_speeds)
    simulation.run_scenario(check_rounds)


def test_dispensable_slow_worker_gets_no_second_sweep(monkeypatch):
    share = 1 / WORKER_COUNT
    monkeypatch.setattr("dualgap.coordinator.attempt_runner.DISPENSABLE_WORKER_SHARE", share)
    check_sweeps([1, 0], [39, 1], 39)
