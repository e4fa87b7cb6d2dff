"""Jobs certify although their dense columns are linearly dependent, or have very large values."""

import numpy as np
import pytest
from scipy import sparse

from benchmarks.hard_inputs import count_verified_rounds, create_objective, generate_events
from benchmarks.simulation import create_job
from dualgap.model.objective import Objective
from dualgap.rows.matrices import create_rows
from dualgap.solver.dense.lattice import find_integer_combination
from tests.known_issues import KnownIssueError, mark_known_issue

pytestmark = pytest.mark.slow

WIDE_ROWS = [
    {1: 1.04, 2: 0.02, 3: 0.67, 6: -0.14, 9: -0.76, 12: -0.12, 18: -1.33},
    {4: 0.57, 5: 0.14, 8: -0.35, 11: 0.6, 13: -0.67, 17: -1.2, 20: 1.22},
    {7: 0.33, 10: -0.42, 15: 1.04, 16: 1.45, 19: 2.35, 21: -0.06},
    {0: 0.25, 14: 0.89},
]


def generate_rows_with_large_column(kind, scale, row_count=50_000):
    generator = np.random.default_rng(0)
    features = generator.integers(0, 100, (row_count, 5)) + 100 * np.arange(5)
    offsets = np.arange(0, features.size + 1, 5)
    binary = sparse.csr_array((np.ones(features.size), features.ravel(), offsets))
    factors = generator.random(row_count)
    margins = binary @ generator.normal(0, 0.4, 500) + factors + generator.normal(size=row_count)
    column = {
        "sizes": np.round(scale * factors),
        "times": np.round(scale * (1.7 + 0.0026 * factors)) * (generator.random(row_count) > 0.05),
        "dates": np.round(19_700 + 300 * factors) * 86_400 * (scale / 1e9),
    }[kind]
    matrix = sparse.hstack([sparse.csr_array(column[:, None]), binary], format="csr")
    return create_rows(matrix, (margins > 0) * 1.0)


def count_job_rounds(rows, loss, penalty="l2", fit_intercept=True, worker_count=3):
    job = create_job([rows], create_objective(rows, loss, penalty, fit_intercept), worker_count)
    return count_verified_rounds(job, rows, False, 60)


@pytest.mark.parametrize("order", [[0, 1, 2, 3], [1, 0, 3, 2], [3, 2, 1, 0]])
def test_lasso_with_more_dense_columns_than_rows_certifies(order):
    matrix = np.array([[row.get(index, 0.0) for index in range(22)] for row in WIDE_ROWS])
    labels, weights = np.array([0.0, 0, 1, 1]), np.array([1.0, 1, 2, 3])
    rows = create_rows(matrix[order], labels[order], weights[order])
    job = create_job([rows], Objective("squared", 0.033, 0.0, True), 1)
    assert count_verified_rounds(job, rows, False, 60) <= 60


@pytest.mark.parametrize(("penalty", "fit_intercept"), [("l2", True), ("l1", True), ("l2", False)])
@pytest.mark.parametrize("kind", ["sizes", "times", "dates"])
@pytest.mark.parametrize(
    ("loss", "scale"), [("squared", 1e12), ("squared", 1e15), ("logistic", 1e18)]
)
def test_column_with_a_large_spread_certifies(loss, scale, kind, penalty, fit_intercept):
    rows = generate_rows_with_large_column(kind, scale)
    assert count_job_rounds(rows, loss, penalty, fit_intercept) <= 60


@pytest.mark.parametrize(("penalty", "fit_intercept"), [("l2", True), ("l1", True), ("l2", False)])
@pytest.mark.parametrize("row_count", [50_000, 400_000])
def test_squared_loss_certifies_with_many_timestamps_in_nanoseconds(
    row_count, penalty, fit_intercept
):
    rows = generate_rows_with_large_column("times", 1e18, row_count)
    assert count_job_rounds(rows, "squared", penalty, fit_intercept) <= 60


@pytest.mark.parametrize(
    "sparse_count",
    [0, pytest.param(500, marks=mark_known_issue("dual-grid-too-coarse"))],
)
def test_lasso_certifies_with_100_columns_of_very_large_values(sparse_count):
    generator = np.random.default_rng(0)
    factors = generator.random((4000, 100))
    labels = factors @ generator.normal(0, 0.3, 100) + generator.normal(size=4000)
    matrix = np.c_[(1e12 * factors).round(), generator.random((4000, sparse_count)) < 0.01]
    if count_job_rounds(create_rows(matrix, labels), "squared", "l1") > 60:
        raise KnownIssueError("the job did not certify within 60 rounds")


@pytest.mark.parametrize("worker_count", [1, 16])
@pytest.mark.parametrize("loss", ["logistic", "squared"])
def test_two_timestamps_in_nanoseconds_certify(loss, worker_count):
    rows = generate_events(0, 1e9, has_duration=False)
    assert count_job_rounds(rows, loss, worker_count=worker_count) <= 60


@pytest.mark.parametrize("column_count", [1, 3, 12])
def test_integer_combination_is_small_and_close_to_its_target(column_count):
    generator = np.random.default_rng(0)
    vectors = generator.random((4 * column_count + 16, column_count))
    target = generator.normal(0, 100, column_count)
    coefficients = find_integer_combination(vectors, target)
    assert (coefficients == coefficients.round()).all()
    assert abs(coefficients).max() < 2**13
    assert abs(coefficients @ vectors - target).max() < 2.0**-27
