"""Scenarios of benchmarks/warm_bound.py whose starting weights are far from the solution."""

import pytest

from benchmarks.warm_bound import (
    MAX_ROUND_COUNT,
    compute_round_bound,
    count_scenario_rounds,
    draw_scenario,
)

pytestmark = pytest.mark.slow


@pytest.mark.parametrize(
    "scenario",
    list(map(draw_scenario, [9, 25, 46, 48, 115, 148])),
    ids=lambda scenario: f"{scenario.objective}, {scenario.event}, {scenario.seed}",
)
def test_refresh_takes_hardly_more_rounds_than_the_cold_job(scenario):
    cold_count, warm_count = count_scenario_rounds(scenario)
    assert cold_count < MAX_ROUND_COUNT
    assert warm_count <= compute_round_bound(cold_count)
