"""A pass reads its clock often enough to end near its time limit."""

import itertools

import numpy as np
from scipy import sparse

from benchmarks.simulation import create_job
from dualgap.model.objective import Objective
from dualgap.rows.matrices import create_rows


def test_pass_over_few_long_rows_ends_at_its_time_limit():
    row_count, row_length, generator = 6000, 1000, np.random.default_rng(0)
    features = 50 * np.arange(row_length) + generator.integers(50, size=(row_count, row_length))
    offsets = row_length * np.arange(row_count + 1)
    matrix = sparse.csr_array((np.ones(features.size), features.ravel(), offsets))
    rows = create_rows(matrix, generator.integers(2, size=row_count).astype(float))
    job = create_job([rows], Objective("logistic", 0.0, 1e-3, True), 1)
    job.run_round()
    clock = itertools.chain([0.0], itertools.repeat(1.0)).__next__
    (report,) = job.run_round(clocks={0: clock}).reports
    assert 0 < report.processed_row_count < row_count / 2
