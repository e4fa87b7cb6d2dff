"""The Newton step on the frequent features: its Hessian, its solver, its audit and its rounds."""

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.matrices import convert_to_csr
from benchmarks.round_table import CASES, create_case_job, create_settings
from benchmarks.simulation import count_rounds, create_job, generate_partitions
from dualgap.model.objective import LOSSES, Objective
from dualgap.rows.matrices import create_rows
from dualgap.rows.sparse_rows import concatenate_rows
from dualgap.solver.method import frequent_columns
from dualgap.solver.newton import hessian, lasso
from dualgap.solver.newton.shift import NewtonSolver
from dualgap.solver.problem import Problem
from tests.solver.random_jobs import Job, create_data

LASSO = next(case for case in CASES if case.name.startswith("lasso"))


def estimate_first_hessian(job, rows):
    """Return the estimate from the samples of the first pass, and the exact matrix."""
    job.run_round()
    reports, problem = job.run_round().reports, job.problem
    features = frequent_columns.decode_features(job.head.state.frequent_features)
    matrix = convert_to_csr(rows, problem.feature_count)
    sparse, dense = (matrix[:, list(item)].toarray() for item in (features, problem.dense_features))
    columns = np.c_[sparse, np.ones(rows.row_count), dense]
    weights = np.ones(rows.row_count) if rows.weights is None else rows.weights
    expected = columns.T @ (weights[:, None] * columns)
    scales = np.array([expected.diagonal(), np.ones(len(expected))], np.float32)
    samples = [report.row_sample for report in reports]
    return hessian.estimate_hessian(problem, samples, scales), expected


def test_hessian_of_a_small_job_is_exact(monkeypatch):
    monkeypatch.setattr(frequent_columns, "FREQUENT_COUNT", 20)
    generator = np.random.default_rng(0)
    matrix = (generator.random((3000, 60)) < np.linspace(0.01, 0.08, 60)) * 1.0
    matrix[:, ::3] *= generator.normal(size=(3000, 20))
    matrix[:, 7] = generator.normal(100, 10, 3000)
    rows = create_rows(matrix, generator.normal(size=3000), generator.uniform(0.1, 10, 3000))
    job = create_job([rows], Objective("squared", 1e-4, 0.0, True), 3, shard_count=3)
    estimate, expected = estimate_first_hessian(job, rows)
    assert 7 in job.problem.dense_features and len(expected) == 20 + job.problem.dense_count
    scales = np.sqrt(np.outer(expected.diagonal(), expected.diagonal()))
    assert (abs(estimate.matrix - expected) / scales).max() < 1e-5
    assert (estimate.errors < 1e-6 * expected.diagonal()).all()


def test_sampled_hessian_with_its_errors_underestimates_no_direction_by_half(monkeypatch):
    monkeypatch.setattr(frequent_columns, "FREQUENT_COUNT", 200)
    monkeypatch.setattr(hessian, "_MAX_ROW_COUNT", 4000)
    partitions = generate_partitions(create_settings(LASSO, 40_000, partition_count=10, seed=1))
    job = create_case_job(LASSO, dict(enumerate(partitions)), 4)
    estimate, expected = estimate_first_hessian(job, concatenate_rows(partitions))
    bound = estimate.matrix + np.diag(estimate.errors)
    assert 1 < np.linalg.eigvals(np.linalg.solve(bound, expected)).real.max() < 2


def test_sample_with_fewer_rows_than_columns_does_not_overshoot(monkeypatch):
    monkeypatch.setattr(hessian, "_MAX_ROW_COUNT", 100)
    generator = np.random.default_rng(0)
    matrix = generator.normal(size=(200, 1)) + generator.normal(size=(200, 500))
    rows = create_rows(matrix, np.arange(200) % 2.0)
    job = create_job([rows], Objective("squared", 0.0, 1e-6, True), 1)
    records = list(job.run_rounds(60))[1:]
    assert records[-1].is_certified
    assert max(record.bounds.primal for record in records) < 2 * job.problem.constant_loss


def test_sampled_rows_of_a_few_blocks_have_their_own_duals(monkeypatch):
    """Each block is one tile, whose row weights identify it."""
    monkeypatch.setattr(hessian, "_MAX_ROW_COUNT", 160)
    generator = np.random.default_rng(0)
    parts = [
        create_rows(generator.normal(size=(32, 3)), np.arange(32) % 2.0, np.full(32, index + 1.0))
        for index in range(20)
    ]
    job = create_job(parts, Objective("logistic", 1e-3, 0.0, True), 1)
    *_, record = job.run_rounds(1)
    rows = hessian._decode_rows([record.reports[0].row_sample])
    keys = np.rint(rows.weights[::32] / 4).astype(int) - 1
    assert np.diff(keys).tolist() == [4] * 4
    unit = job.problem.scales.dual_unit
    duals = abs(np.concatenate([job.head.duals[key] * unit / (key + 1) for key in keys]))
    assert np.allclose(rows.slacks, duals * (1 - duals), atol=1e-6)


@pytest.mark.parametrize("seed", range(5))
def test_path_ends_at_the_minimum_over_the_weights_that_remain(seed):
    generator = np.random.default_rng(seed)
    factor, (start, slopes) = generator.normal(size=(20, 40)), generator.normal(size=(2, 40))
    matrix, has_kink = factor.T @ factor + 0.01 * np.eye(40), np.arange(40) >= 3
    weights = lasso.minimize_in_orthant(matrix, slopes, start, has_kink)
    change, is_zero = weights - start, weights == 0
    assert is_zero.sum() > 5 and not is_zero[~has_kink].any()
    assert (weights * start >= 0)[has_kink].all()
    assert abs(matrix @ change - slopes)[~is_zero].max() < 1e-8
    assert change @ (matrix @ change / 2 - slopes) < 0


@pytest.mark.parametrize("loss", LOSSES)
def test_audit_replays_a_step_only_with_its_shift(loss):
    data = create_data(loss, ["weights"], row_count=3000, column_count=300)
    job = Job(data, loss, 0.5, 0.1, gap=1e-12, worker_count=4)
    list(job.run_rounds(2))
    base = job.run_round(absent=[2]).base
    assert job.audit_head(base)[0] == []
    job.head = job.head._replace(step=replace(job.head.step, shift=None))
    assert len(job.audit_head(base)[0]) == job.problem.shard_count + 1


def test_only_a_leader_without_a_hessian_requests_rows():
    job, has_samples = Job(create_data("squared"), "squared", 0.5, 0.0, gap=1e-12), []
    for index in range(6):
        if index == 4:
            job.newton = NewtonSolver(job.problem)
        has_samples.append(any(report.row_sample for report in job.run_round().reports))
    assert has_samples == [False, True, False, False, True, False]


@pytest.mark.parametrize(("is_large", "expected_pass"), [(False, 5), (True, 2)])
def test_logistic_l2_job_delays_its_sample(monkeypatch, is_large, expected_pass):
    monkeypatch.setattr(Problem, "is_large", is_large)
    job = Job(create_data("logistic"), "logistic", gap=1e-12)
    fractions = [record.parameters.sample_fraction for record in job.run_rounds(6)]
    assert np.flatnonzero(fractions).tolist() == [expected_pass]


@pytest.mark.slow
def test_lasso_needs_the_newton_step_for_its_rounds(monkeypatch):
    settings = create_settings(LASSO, 100_000, partition_key="region", seed=11)
    partitions = dict(enumerate(generate_partitions(settings)))
    assert count_rounds(create_case_job(LASSO, partitions, 20, shard_count=3), 35) <= 35
    monkeypatch.setattr(NewtonSolver, "is_active", lambda *_: False)
    assert count_rounds(create_case_job(LASSO, partitions, 20, shard_count=3), 45) > 45


@pytest.mark.parametrize("is_large", [False, True])
def test_warm_start_has_no_peak_of_the_hessian_fraction(monkeypatch, is_large):
    data = create_data("logistic")
    previous = Job(data, "logistic", l2=0.001)
    list(previous.run_rounds(2))
    monkeypatch.setattr(Problem, "is_large", is_large)
    job = Job(data, "logistic", l2=0.001, previous=previous)
    _, first, *later = (item.parameters.proximal.hessian_fraction for item in job.run_rounds(8))
    assert max(later) <= first
