"""Probe sums equal the row sums of an evaluation whose repair is that probe."""

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.in_process import InProcessJob
from dualgap.model.objective import LOSSES, Objective
from dualgap.rows.summary import summarize_rows
from dualgap.solver.certificate.row_sums import DUAL_MAGNITUDE, DUAL_SUM
from dualgap.solver.local.block_scanner import never_expire
from dualgap.solver.parameters import DualRepair
from dualgap.solver.problem import create_problem
from dualgap.solver.steps import plan_step
from tests.solver.problems import generate_rows

ROW_COUNT = 10_000
PROBES = DualRepair(), DualRepair(0.99, 1e-5, 0.0), DualRepair(0.99, 0.0, 1e-5)


@pytest.fixture(params=LOSSES)
def job(request):
    rows = generate_rows(request.param, row_count=ROW_COUNT)
    objective = Objective(request.param, 0.0, 1e-3, True)
    problem = create_problem(objective, "anchored", 1e-9, summarize_rows(rows), 30, 1)
    job = InProcessJob(problem, {0: rows}, [[0]], worker_thread_count=2)
    job.run_round()
    return job


def create_step(job, **pass_fields):
    parameters = plan_step(job.problem, job.head.state)
    passes = replace(parameters.passes, **pass_fields)
    step = job.create_input(0, replace(parameters, passes=passes, probes=PROBES))
    return job.add_models(0, step)


def evaluate_probes(job, step, duals):
    """Return a row for each probe."""
    steps = (
        step._replace(parameters=replace(step.parameters, repair=probe), duals=duals)
        for probe in PROBES
    )
    reports = [job.solvers[0].evaluate_blocks(item, never_expire).report for item in steps]
    return np.array([report.row_sums for report in reports])[:, [DUAL_SUM, DUAL_MAGNITUDE]]


def run_pass(job, step, clock):
    job.solvers[0].prepare_step(step, None)
    result = job.solvers[0].solve_step(step, None, 1, clock)
    return result, np.reshape(result.report.probe_sums, (-1, 2))


def test_evaluation_sums_the_duals_of_the_base(job):
    step = create_step(job)
    sums = job.solvers[0].evaluate_blocks(step, never_expire).report.probe_sums
    assert sums == pytest.approx(evaluate_probes(job, step, step.duals).ravel(), rel=1e-12)


def test_single_pass_sums_the_new_duals(job):
    step = create_step(job, pass_count=1, revisit_fraction=0.0)
    result, sums = run_pass(job, step, never_expire)
    assert sums == pytest.approx(evaluate_probes(job, step, result.duals), rel=1e-12)


def test_repeated_visits_sum_the_final_duals(job):
    step = create_step(job, pass_count=2, revisit_fraction=3.0)
    result, sums = run_pass(job, step, never_expire)
    expected = evaluate_probes(job, step, result.duals)
    assert sums[:, 0] == pytest.approx(expected[:, 0], rel=1e-10)
    assert (sums[:, 1] > expected[:, 1]).all()


def test_interrupted_pass_sums_the_change(job):
    step = create_step(job)
    result, sums = run_pass(job, step, lambda: 1.0)
    assert 0 < result.report.processed_row_count < ROW_COUNT
    old, new = (evaluate_probes(job, step, duals) for duals in (step.duals, result.duals))
    assert sums[:, 0] == pytest.approx(new[:, 0] - old[:, 0], rel=1e-8)
    assert (sums[:, 1] >= abs(sums[:, 0])).all()
