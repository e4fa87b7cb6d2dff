"""Backup tasks on 64 workers with the costs of the target size. All times are virtual."""

import statistics

import pytest

from tests.scheduling.fluid_cluster import (
    PASS,
    SHORT_PASS,
    STATISTICS,
    create_small_worker_costs,
    measure_attempts,
)


@pytest.mark.parametrize("costs", [SHORT_PASS, PASS])
def test_undisturbed_pass_adds_little_work(costs):
    _, work = measure_attempts(costs, 4, slow_count=0)
    assert statistics.mean(work) < 0.1


@pytest.mark.parametrize(("costs", "max_time"), [(SHORT_PASS, 2.2), (PASS, 2.5), (STATISTICS, 4.0)])
def test_attempt_does_not_wait_for_workers_that_are_six_times_slower(costs, max_time):
    times, work = measure_attempts(costs, 10)
    assert max(times) < max_time and max(work) < 0.5


@pytest.mark.parametrize("costs", [SHORT_PASS, PASS])
def test_backup_tasks_that_stall_their_workers_start_no_cascade(costs):
    _, work = measure_attempts(costs, 3, stall=3.0)
    assert max(work) < 0.5


def test_congested_servers_start_no_cascade():
    costs = create_small_worker_costs(128, pull_seconds=12, link_sigma=1.0)
    times, work = measure_attempts(costs, 3, worker_count=128, slow_count=1)
    assert max(times) * sum(costs.owner) < 40 and statistics.mean(work) < 0.25


@pytest.mark.parametrize(("costs", "max_work"), [(SHORT_PASS, 1.25), (PASS, 1.0)])
def test_pass_finishes_the_rows_of_a_killed_quarter_of_the_workers(costs, max_work):
    times, work = measure_attempts(costs, 2, killed_count=16)
    assert max(times) < 5 and max(work) < max_work
