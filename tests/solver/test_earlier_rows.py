"""Rows that have left a worker or a window do not affect a job's progress."""

import numpy as np
import pytest

from benchmarks.simulation import count_rounds, create_job
from dualgap.model.objective import Objective
from dualgap.rows.matrices import create_rows
from dualgap.solver.dense.block import decode_matrix
from dualgap.solver.local.block_table import BlockSelection, pack_rows
from dualgap.solver.steps import plan_step

ROW_COUNT, WINDOW_SIZE, WORKER_COUNT, MAX_ROUND_COUNT = 3000, 4, 3, 100
UNRELATED_KEY = 10**6


def create_hour(hour, loss, missing_count=0):
    """The columns are a timestamp, a price, a constant, and binary features."""
    generator = np.random.default_rng(1 + hour)
    binary = generator.random((ROW_COUNT, 100)) < 0.1
    fractions, prices = generator.random(ROW_COUNT), generator.lognormal(3, 1, ROW_COUNT)
    labels = binary @ np.linspace(-1, 1, 100) + 0.01 * prices + 0.2 * (hour + fractions)
    labels += generator.logistic(size=ROW_COUNT)
    timestamps = 1.7e9 + 3600 * (hour + fractions)
    timestamps[:missing_count] = 0
    matrix = np.c_[timestamps, prices, np.ones(ROW_COUNT), binary]
    return create_rows(matrix, labels if loss == "squared" else (labels > 1) * 1.0)


@pytest.mark.parametrize(("value", "weight"), [(1.7e9, 1.0), (1.0, 2.0**60)])
def test_released_rows_leave_no_rounding_error_in_the_sums(value, weight):
    objective, partitions = Objective("logistic", 0.0, 1e-3, True), [create_hour(0, "logistic")]
    job, reference = (create_job(partitions, objective, WORKER_COUNT) for _ in range(2))
    rows = create_rows(np.full((500, 20), value), np.zeros(500), np.full(500, weight))
    for item in (job, reference):
        item.run_round()
    for worker, solver in enumerate(job.solvers):
        step = job.create_input(worker, plan_step(job.problem, job.head.state))
        solver.add_blocks({UNRELATED_KEY: pack_rows(rows)})
        step = step._replace(selection=[*step.selection, BlockSelection(UNRELATED_KEY)])
        solver.prepare_step(job.add_models(worker, step), None)
        solver.remove_blocks([UNRELATED_KEY])
    assert count_rounds(job, MAX_ROUND_COUNT) == count_rounds(reference, MAX_ROUND_COUNT) < 30
    assert np.array_equal(job.get_model()[0], reference.get_model()[0])


@pytest.mark.parametrize("fit_intercept", [False, True])
@pytest.mark.parametrize("loss", ["squared", "hinge"])
def test_warm_start_has_the_metric_of_a_cold_start(loss, fit_intercept):
    objective = Objective(loss, 0.0, 1e-3, fit_intercept)
    hours = {hour: create_hour(hour, loss, 0 if hour else 10) for hour in range(WINDOW_SIZE)}
    previous = create_job(hours, objective, WORKER_COUNT)
    assert count_rounds(previous, MAX_ROUND_COUNT) < MAX_ROUND_COUNT
    del hours[0]
    hours[WINDOW_SIZE] = create_hour(WINDOW_SIZE, loss)
    warm = create_job(hours, objective, WORKER_COUNT, previous=previous)
    cold = create_job(hours, objective, WORKER_COUNT)
    assert warm.problem.keeps_sums
    assert all(count_rounds(job, MAX_ROUND_COUNT) < MAX_ROUND_COUNT for job in (warm, cold))
    diagonals = (abs(np.diag(decode_matrix(job.head.state.dense.factor))) for job in (warm, cold))
    np.testing.assert_allclose(*diagonals, rtol=1e-6, atol=1e-6)
