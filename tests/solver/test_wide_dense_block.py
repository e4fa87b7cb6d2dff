"""The work and the memory of a round with hundreds of dense columns."""

import time
import timeit
import tracemalloc
from unittest import mock

import numpy as np
import pytest
import xxhash

from benchmarks.simulation import create_job
from dualgap.model.objective import Objective
from dualgap.rows.matrices import create_rows
from dualgap.solver.dense import algebra
from dualgap.solver.dense.block import DenseBlock, decode_matrix
from dualgap.solver.local.batches import BATCH_SIZE, transform_dense
from dualgap.solver.parameters import StepKind, WorkerReport


def test_factor_has_the_bits_of_the_second_release():
    matrix = (np.arange(2 * 37 * 37).reshape(2, 37, 37) ** 2 % 101 - 50) / 7
    factor = algebra.compute_factor(*np.triu(matrix), np.eye(37))
    assert xxhash.xxh64_hexdigest(factor.tobytes()) == "e5a1853730808db3"


def test_transform_skips_the_zeros_of_short_rows():
    generator = np.random.default_rng(0)
    transposed, result = generator.normal(size=(512, 512)), np.empty((BATCH_SIZE, 512))

    def measure_cpu_seconds(density):
        dense = generator.normal(size=result.T.shape) * (generator.random(result.T.shape) < density)
        timer = timeit.Timer(
            lambda: transform_dense(transposed, dense, BATCH_SIZE, result), timer=time.thread_time
        )
        seconds = min(timer.repeat(5, 20))
        assert result == pytest.approx(dense.T @ transposed, abs=1e-9)
        return seconds

    assert measure_cpu_seconds(0.01) < measure_cpu_seconds(1) / 2


def test_active_set_does_not_factorize_all_rows_in_each_iteration():
    generator = np.random.default_rng(0)
    factor = algebra.compute_factor(generator.normal(1, 1, (600, 500)))
    gradient, center = generator.normal(0, [[20], [0.1]], (2, 500))
    with mock.patch.object(algebra, "add_factor_rows", wraps=algebra.add_factor_rows) as spy:
        algebra.solve_proximal_problem(factor, gradient, center, np.full(500, 20.0))
    row_counts = [call.args[2] for call in spy.call_args_list]
    assert len(row_counts) > 20 and np.mean(row_counts) < 100


def test_leader_does_not_copy_the_factors_of_all_workers_at_once():
    rows = create_rows(1e6 * np.eye(200), np.arange(200) % 2)
    job = create_job([rows], Objective("squared", 0.0, 1.0, False), 1)
    block = DenseBlock(job.problem, job.head.state.dense, job.head.state.proximal)
    factor = algebra.compute_factor(np.random.default_rng(0).normal(size=(300, 200)))
    reports = [WorkerReport(1, 1, (), dense_matrix=factor.tobytes())] * 400
    tracemalloc.start()
    try:
        merged = decode_matrix(block.add_reports(reports, StepKind.STATISTICS).factor)
        _, peak_byte_count = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_byte_count < 100 * factor.nbytes
    assert merged.T @ merged == pytest.approx(400 * factor.T @ factor, abs=1e-6)
