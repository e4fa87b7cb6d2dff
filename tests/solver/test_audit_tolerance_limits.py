"""The audit accepts exactly those tolerances that the factor of all rows proves."""

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.simulation import create_job
from dualgap.model.objective import Objective
from dualgap.rows.matrices import create_rows
from dualgap.solver.dense.block import decode_matrix, decode_vector
from dualgap.solver.dense.tolerances import _SAFETY_FACTOR, compute_tolerances
from tests.solver.dense_tolerances import TOLERANCE_MISMATCH, audit_tolerances, generate_table

ROW_COUNT = 100_000


@pytest.mark.parametrize("max_duration", [10, 1000, 10_000, 50_000, 100_000, 10_000_000])
def test_limit_for_start_and_end_timestamps_is_within_the_safety_factor(max_duration):
    generator = np.random.default_rng(0)
    starts = 1.7e12 + generator.integers(0, 86_400_000, ROW_COUNT)
    ends = starts + generator.integers(0, max_duration, ROW_COUNT)
    rows = create_rows(np.c_[starts, ends], generator.normal(size=ROW_COUNT))
    job = create_job([rows], Objective("squared", 0.0, 1e-6, True), 2)
    base, dense = job.run_round().base, job.head.state.dense
    assert not audit_tolerances(job, base, decode_vector(dense.tolerances))
    exact = _SAFETY_FACTOR * compute_tolerances(job.problem, decode_matrix(dense.factor), 0)
    assert audit_tolerances(job, base, 1.01 * exact) == [TOLERANCE_MISMATCH]


@pytest.mark.parametrize("is_warm", [False, True])
def test_job_with_statistics_of_some_rows_gets_the_tolerances_of_all_rows(is_warm):
    table, objective = generate_table(0, 240), Objective("squared", 0.0, 0.1, True)
    partitions = [create_rows(*(array[index::2] for array in table)) for index in range(2)]
    cold_job, previous = create_job(partitions, objective, 2), None
    cold_job.run_round()
    if is_warm:
        previous = create_job(partitions[:1], replace(objective, l2=1.0), 2)
        assert list(previous.run_rounds(200))[-1].is_certified
    job = create_job(partitions, objective, 2, previous=previous)
    job.run_round(absent=[1])
    assert not job.head.state.dense.tolerances
    assert list(job.run_rounds(200))[-1].is_certified
    actual, expected = (decode_vector(item.head.state.dense.tolerances) for item in (job, cold_job))
    assert expected.any()
    np.testing.assert_allclose(actual, expected, rtol=1e-6)
