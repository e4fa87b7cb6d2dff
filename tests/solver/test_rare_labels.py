"""Jobs on weighted rows with few nonzero labels. Each test also runs without its trigger."""

from functools import partial

import numpy as np
import pytest
from scipy import sparse
from scipy.special import expit

from benchmarks.simulation import count_rounds, create_job
from dualgap.model.objective import resolve_objective
from dualgap.protocol.default_gap import NOMINAL_GAP, compute_default_gap
from dualgap.rows.matrices import create_rows
from dualgap.solver.certificate.bounds import estimate_rounding_error
from tests.known_issues import KnownIssueError, mark_known_issue

pytestmark = pytest.mark.slow

CARDINALITIES = np.array([3, 24, 24, 200, 5000])
TRUE_WEIGHTS = np.random.default_rng(0).normal(0, 0.35, CARDINALITIES.sum())


def generate_fields(generator, row_count):
    ids = ((CARDINALITIES + 1) ** generator.random((row_count, len(CARDINALITIES)))).astype(int) - 1
    indices = (ids + CARDINALITIES.cumsum() - CARDINALITIES).ravel()
    arrays = np.ones(ids.size), indices, len(CARDINALITIES) * np.arange(row_count + 1)
    return sparse.csr_array(arrays, (row_count, CARDINALITIES.sum()))


def generate_clicks(seed, row_count, counter_count, is_weighted=True, is_sale=False):
    """About 0.1% of the rows are clicks. A sale has a new feature, and seven times the odds."""
    generator = np.random.default_rng(seed)
    fields = generate_fields(generator, row_count)
    activity = generator.normal(size=(row_count, 1))
    counters = np.floor(30 * np.exp(activity + generator.normal(size=(row_count, counter_count))))
    counters *= generator.random(counters.shape) < np.resize([1, 0.6, 0.05], counter_count)
    campaign = is_sale * (generator.random((row_count, 1)) < 0.7)
    margins = fields @ TRUE_WEIGHTS + np.log1p(counters / 30) @ np.resize(
        [0.1, -0.1], counter_count
    )
    labels = generator.random(row_count) < expit(margins - 7 + 2 * is_sale)
    matrix = sparse.hstack([fields, sparse.csr_array(np.c_[counters, campaign])], format="csr")
    weights = generator.geometric(0.3, row_count) if is_weighted else None
    return create_rows(matrix, labels, weights)


def create_default_job(partitions, worker_count, loss, l1=None, l2=None, previous=None):
    """The job has the default gap. partitions is a dictionary by index."""
    weight_sum = float(sum(rows.weights.sum() for rows in partitions.values()))
    objective = resolve_objective(loss, l1, l2, True, weight_sum)
    problem = create_job(partitions, objective, 1, target_gap=NOMINAL_GAP).problem
    constant_loss = problem.constant_loss_with_offsets
    gap = compute_default_gap(constant_loss, estimate_rounding_error(problem, constant_loss))
    return create_job(partitions, objective, worker_count, target_gap=gap, previous=previous)


@pytest.mark.parametrize("is_weighted", [False, True])
def test_l1_certifies_on_rare_clicks(is_weighted):
    """Rounding decides which seeds stall, so there are several."""
    for seed in (7, 6, 5, 3):
        rows = generate_clicks(seed, 20_000, 8, is_weighted)
        assert count_rounds(create_default_job({0: rows}, 2, "logistic", "1/n"), 100) <= 100


@pytest.mark.parametrize("penalty", ["l2", "l1"])
def test_refresh_after_a_flash_sale_takes_no_longer_than_a_cold_job(penalty):
    create_hourly_job = partial(create_default_job, worker_count=1, loss="logistic")
    options = {penalty: "3/n"}
    for seed in (1, 2, 0):
        hours = {hour: generate_clicks([seed, hour], 4000, 2) for hour in range(12)}
        previous = create_hourly_job(hours, **options)
        assert count_rounds(previous, 2000) <= 2000
        del hours[0]
        hours[12] = generate_clicks([seed, 12], 16_000, 2, is_sale=True)
        cold_count = count_rounds(create_hourly_job(hours, **options), 2000)
        max_count = int(1.2 * cold_count + 2)
        warm_job = create_hourly_job(hours, previous=previous, **options)
        assert count_rounds(warm_job, max_count) <= max_count, seed


@pytest.mark.parametrize(
    "quiet_hours",
    [12, pytest.param(40, marks=mark_known_issue("squared-loss-with-decayed-labels"))],
)
def test_squared_loss_certifies_if_all_nonzero_labels_are_old(quiet_hours):
    """The weights are those of a half-life of one hour."""
    generator, row_count = np.random.default_rng(0), 5000
    ages = generator.integers(168, size=row_count)
    has_revenue = (generator.random(row_count) < 0.02) & (ages >= quiet_hours)
    labels = has_revenue * generator.lognormal(1, 1, row_count)
    rows = create_rows(generate_fields(generator, row_count), labels, 0.5**ages)
    if count_rounds(create_default_job({0: rows}, 2, "squared"), 40) > 40:
        raise KnownIssueError("the job did not certify within 40 rounds")
