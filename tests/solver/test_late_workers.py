"""The dense block's metric of a warm start, when a worker is late or has many rows."""

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.simulation import count_rounds, create_job, generate_partitions
from dualgap.model.objective import Objective
from dualgap.solver.dense.block import decode_matrix
from dualgap.solver.local import worker_solver
from dualgap.solver.local.block_scanner import BlockScanner
from dualgap.solver.local.block_table import BlockSelection
from dualgap.solver.parameters import WorkerReport
from dualgap.solver.steps import plan_step
from dualgap.synthetic.generator import GeneratorSettings


def test_very_slow_worker_estimates_its_part_of_the_metric():
    settings = GeneratorSettings(160_000, 2000, partition_count=48, has_counter_column=True)
    partitions, objective = generate_partitions(settings), Objective("logistic", 0.0, 1e-3, True)
    previous = create_job(dict(enumerate(partitions[:-1])), objective, 8)
    count_rounds(previous, 50)
    factors = []
    for slow_workers in [], [0]:
        job = create_job(dict(enumerate(partitions[1:], 1)), objective, 8, previous=previous)
        job.run_round()
        assert job.run_round(slow=slow_workers).parameters.resets_metric
        assert not job.head.state.metric.is_inherited
        factors.append(np.linalg.norm(decode_matrix(job.head.state.dense.factor), axis=0))
        assert count_rounds(job, 20) < 20
    assert not np.array_equal(*factors)
    np.testing.assert_allclose(*factors, rtol=0.2)


@pytest.mark.parametrize("has_large_values", [False, True])
def test_worker_with_many_rows_estimates_the_metric_unless_values_are_large(
    monkeypatch, has_large_values
):
    options = {"has_counter_column": True} if has_large_values else {"schema": "criteo"}
    partitions = generate_partitions(GeneratorSettings(160_000, 2000, 48, **options))
    objective = Objective("logistic", 0.0, 1e-4, True)
    previous = create_job(dict(enumerate(partitions[:-1])), objective, 2)
    count_rounds(previous, 50)
    monkeypatch.setattr(worker_solver, "_METRIC_BLOCK_COUNT", 8)
    monkeypatch.setattr(worker_solver, "_MIN_WORKER_METRIC_BLOCK_COUNT", 1)
    factors, round_counts = [], []
    for row_count in 160_000, 32_000:
        monkeypatch.setattr(worker_solver, "_METRIC_ROW_COUNT", row_count)
        job = create_job(dict(enumerate(partitions[1:], 1)), objective, 2, previous=previous)
        job.run_round()
        assert job.run_round().parameters.resets_metric
        factors.append(np.linalg.norm(decode_matrix(job.head.state.dense.factor), axis=0))
        round_counts.append(count_rounds(job, 20))
    assert np.allclose(*factors, rtol=1e-9) == has_large_values
    np.testing.assert_allclose(*factors, rtol=0.2)
    assert round_counts[1] <= round_counts[0] < 20


def test_workers_share_the_sample_of_the_metric(monkeypatch):
    def record_blocks(scanner):
        keys.extend(item.key for item in scanner._selection)
        return compute_gram_factor(scanner)

    partitions = generate_partitions(GeneratorSettings(64_000, 2000, 65, schema="criteo"))
    objective = Objective("logistic", 0.0, 1e-3, True)
    previous = create_job(dict(enumerate(partitions[:-1])), objective, 4)
    count_rounds(previous, 50)
    keys, compute_gram_factor = [], BlockScanner.compute_gram_factor
    monkeypatch.setattr(BlockScanner, "compute_gram_factor", record_blocks)
    monkeypatch.setattr(worker_solver, "_METRIC_BLOCK_COUNT", 40)
    monkeypatch.setattr(worker_solver, "_METRIC_ROW_COUNT", 1000)
    job = create_job(dict(enumerate(partitions[1:], 1)), objective, 4, previous=previous)
    job.run_round()
    assert job.run_round().parameters.resets_metric
    assert 40 <= len(keys) <= 44


def test_late_worker_weights_its_sampled_rows_by_their_own_duals():
    def compute_gram_matrix(keys, slope_fraction):
        duals = np.concatenate([job.head.duals[key] for key in keys])
        step = job.create_input(0, parameters)._replace(selection=list(map(BlockSelection, keys)))
        report = WorkerReport(len(duals), len(duals), (), slope_fraction=slope_fraction)
        result = job.solvers[0].add_curvature(step, worker_solver.StepResult(report, 0, duals))
        factor = decode_matrix(result.report.dense_matrix)
        return factor.T @ factor / len(duals)

    partitions = generate_partitions(GeneratorSettings(4000, 2000, 10, has_counter_column=True))
    job = create_job(dict(enumerate(partitions)), Objective("logistic", 0.0, 1e-3, True), 1)
    count_rounds(job, 50)
    parameters = replace(plan_step(job.problem, job.head.state, job.newton), measures_gram=True)
    expected = compute_gram_matrix(range(0, 10, 2), 1.0)
    np.testing.assert_allclose(compute_gram_matrix(range(10), 0.5), expected, rtol=1e-6, atol=1e-9)
