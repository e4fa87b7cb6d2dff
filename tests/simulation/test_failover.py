"""Stops the leader at each step of a round, for longer than its lease."""

import pytest

from tests.simulation.runner import Simulation
from tests.simulation.scenario import EAGER_COLLECTION, ROUND_REQUESTS, Fault, Scenario

STEPS = [name + suffix for name in ROUND_REQUESTS for suffix in ("", "Reply")]


@pytest.mark.parametrize("step", STEPS)
@pytest.mark.parametrize("kind", ["pause", "cluster_power_loss"])
def test_job_is_certified_after_leader_stops(kind, step):
    first_load = Fault("pause", "LoadBlocks", 1, "leader", seconds=0.0)
    fault = Fault(kind, step, 1, "leader", seconds=4.0 if kind == "pause" else 0.5)
    faults = (fault,) if step == "LoadBlocks" else (first_load, fault)
    scenario = Scenario(
        STEPS.index(step), target_gap=0.02, constants=EAGER_COLLECTION, fault_sequences=(faults,)
    )
    simulation = Simulation(scenario)
    simulation.run_scenario()
    counts = simulation.count_events()
    assert counts["leader_changes"] >= 1
    assert counts["jobs_certified"] == 1
