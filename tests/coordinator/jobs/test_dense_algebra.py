"""A factorization on the leader's event loop could outlast its lease."""

import asyncio

import pytest

from dualgap.coordinator.jobs import job_runner
from tests.simulation.runner import Simulation
from tests.simulation.scenario import Scenario


@pytest.mark.parametrize("function_name", ["plan_step", "decide_step"])
def test_leader_factorizes_a_large_dense_block_in_a_thread(monkeypatch, function_name):
    original, thread_flags = getattr(job_runner, function_name), set()

    def record_thread(*arguments):
        thread_flags.add(asyncio.get_running_loop()._is_in_thread)
        return original(*arguments)

    monkeypatch.setattr(job_runner, function_name, record_thread)
    monkeypatch.setattr(job_runner, "MAX_INLINE_DENSE_COUNT", 0)  # The rows have only 9 features.
    simulation = Simulation(Scenario(0, target_gap=0.01))
    simulation.run_scenario()
    assert simulation.count_events()["jobs_certified"] == 1
    assert thread_flags == {True}
