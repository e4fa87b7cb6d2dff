"""Cold jobs whose rows contradict an assumption of the controller's first settings."""

import dataclasses

import numpy as np
import pytest

from benchmarks.simulation import count_rounds, create_job
from dualgap.model.objective import Objective
from dualgap.solver.problem import Problem
from tests.known_issues import KnownIssueError, mark_known_issue
from tests.solver.hourly_logs import generate_hour

pytestmark = pytest.mark.slow


def create_log_job(hours, worker_count, loss="logistic", l1=0.0, l2=0.0, **options):
    """The penalties are relative to the mean row weight."""
    row_count = sum(rows.row_count for rows in hours)
    objective = Objective(loss, l1 / row_count, l2 / row_count, True)
    return create_job(hours, objective, worker_count, **options)


def test_large_elastic_net_has_an_early_dual_bound(monkeypatch):
    monkeypatch.setattr(Problem, "is_large", True)
    job = create_log_job([generate_hour(hour, 40_000) for hour in range(24)], 8, l1=1, l2=1)
    records = list(job.run_rounds(7))
    assert records[4].gap < 0.1 * records[4].bounds.primal
    assert records[-1].is_certified


def test_negligible_l2_does_not_slow_a_large_l1_job(monkeypatch):
    monkeypatch.setattr(Problem, "is_large", True)
    hours = [generate_hour(hour, 20_000) for hour in range(24)]
    l1_count, net_count = (
        count_rounds(create_log_job(hours, 3, l1=10, l2=l2), 40) for l2 in (0, 1e-6)
    )
    assert net_count <= l1_count + 2 <= 40


def test_cycle_ends_if_each_worker_has_one_hour():
    hours = [generate_hour(hour, 1000) for hour in range(168)]
    job = create_log_job(hours, len(hours), l2=10, block_row_count=1000)
    records = list(job.run_rounds(50))
    constant_objective, *objectives = (record.bounds.primal for record in records[1:])
    assert records[-1].is_certified
    assert max(objectives) < constant_objective


@pytest.mark.parametrize("loss", ["logistic", "squared"])
def test_unit_of_the_row_weights_does_not_steer_rho(loss):
    changes = []
    for weight in 2.0**-8, 2.0**8:
        rows = dataclasses.replace(generate_hour(0, 50_000), weights=np.full(50_000, weight))
        job = create_log_job([rows], 4, loss, l2=1, target_gap=1e-9)
        scales = [job.head.state.proximal.rho_scale for _ in job.run_rounds(8)]
        changes.append(scales[-1] / scales[0])
    assert changes[0] == pytest.approx(changes[1], rel=0.2)


def test_lasso_on_revenue_stays_stable_at_a_small_rho():
    """A purchase is many times l1, so its row gives weights to features of no other purchase."""
    rows = generate_hour(0, 50_000)
    revenues = rows.labels * np.random.default_rng(0).lognormal(3, 1, rows.row_count)
    rows = dataclasses.replace(rows, labels=revenues)
    job = create_log_job([rows], 4, "squared", l1=20, target_gap=1e-3)
    assert count_rounds(job, 130) <= 130


@mark_known_issue("lasso-lags-on-heavy-tailed-labels")
def test_lasso_on_heavy_tailed_revenue_certifies():
    rows = generate_hour(0, 50_000)
    revenues = rows.labels * np.random.default_rng(0).lognormal(3, 2, rows.row_count)
    rows = dataclasses.replace(rows, labels=revenues)
    if count_rounds(create_log_job([rows], 4, "squared", l1=10, target_gap=0.03), 100) > 100:
        raise KnownIssueError("the job did not certify within 100 rounds")
