"""Jobs with default options certify within 1,500 rounds on inputs that once prevented it."""

import numpy as np
import pytest
from scipy import sparse

from benchmarks import hard_inputs
from benchmarks.hard_inputs import Case, count_verified_rounds, create_objective, generate_amounts
from benchmarks.simulation import count_rounds, create_job
from dualgap.model.objective import Objective
from dualgap.rows.matrices import create_rows
from dualgap.solver.dense.algebra import compute_factor, solve_proximal_problem
from tests.known_issues import KnownIssueError, mark_known_issue

pytestmark = pytest.mark.slow

MAX_ROUND_COUNT = 1500


def generate_short_rows(row_count, column_count, scale, shift=0.0):
    generator, field_size = np.random.default_rng(0), column_count // 4
    features = generator.integers(0, field_size, (row_count, 4)) + field_size * np.arange(4)
    values, offsets = generator.lognormal(0, 0.5, features.size), np.arange(0, features.size + 1, 4)
    matrix = sparse.csr_array((values, features.ravel(), offsets))
    margins = matrix @ generator.normal(0, 0.5, column_count) + generator.logistic(size=row_count)
    matrix.data = (values * scale + shift).round()
    return create_rows(matrix, (margins > 0) * 1.0)


def assert_certified(rows, loss, penalty, max_round_count=MAX_ROUND_COUNT):
    job = create_job([rows], create_objective(rows, loss, penalty), 4)
    assert count_verified_rounds(job, rows, False, max_round_count) <= max_round_count


@pytest.mark.parametrize(
    "case",
    [
        Case("999999999 in one class", "hinge", "l2", False, False, 4, True, 1001),
        Case("-9999 in one class", "hinge", "l2", False, True, 1, True, 1001),
        Case("-9999 in overlapping rows of one class", "hinge", "both", seed=1001),
        Case("999999999 in nearly the same rows", "hinge", "both", seed=1001),
    ],
    ids=lambda case: case.input_name,
)
def test_hinge_loss_certifies_with_sentinels(case):
    assert hard_inputs.count_rounds(case, MAX_ROUND_COUNT) <= MAX_ROUND_COUNT


@pytest.mark.parametrize(("loss", "penalty"), [("logistic", "l2"), ("squared", "l1")])
def test_long_rows_with_300_large_columns_certify(loss, penalty):
    assert_certified(generate_amounts(0, 300, 2000), loss, penalty, 300)


@pytest.mark.parametrize(("loss", "penalty"), [("logistic", "l2"), ("squared", "l1")])
def test_short_rows_with_100_columns_of_timestamps_certify(loss, penalty):
    assert_certified(generate_short_rows(4000, 100, 1e6, 1.7e9), loss, penalty)


@pytest.mark.parametrize(
    ("loss", "penalty", "scale"), [("logistic", "l2", 1e9), ("squared", "l1", 1e6)]
)
def test_large_columns_outside_the_dense_block_certify(loss, penalty, scale):
    assert_certified(generate_short_rows(20_000, 1000, scale), loss, penalty)


@mark_known_issue("hinge-loss-with-sentinels")
def test_hinge_loss_with_only_l1_certifies_with_a_sentinel_in_one_class():
    case = Case("999999999 in one class", "hinge", "l1", False, False, 1, True)
    for seed in range(24, 44):
        if hard_inputs.count_rounds(case._replace(seed=seed), MAX_ROUND_COUNT) > MAX_ROUND_COUNT:
            raise KnownIssueError(f"the job with seed={seed} did not certify")


@mark_known_issue("many-large-columns")
def test_short_rows_with_600_columns_of_timestamps_certify():
    rows = generate_short_rows(4000, 600, 1e9, 1.7e12)
    job = create_job([rows], create_objective(rows, "squared", "l1"), 4)
    if count_verified_rounds(job, rows, False, MAX_ROUND_COUNT) > MAX_ROUND_COUNT:
        raise KnownIssueError("no REPAIR step covers the columns outside the dense block")


def generate_count_rows(seed, index):
    """Each partition weighs 1,024 times as much as the one before, as with a half-life of 0.1."""
    generator = np.random.default_rng([seed, index])
    features = (30 * generator.random((1000, 10)) ** 4).astype(int) + 30 * np.arange(10)
    counts = generator.zipf(2, features.size).clip(max=500) * 1.0
    offsets = np.arange(0, features.size + 1, 10)
    matrix = sparse.csr_array((counts, features.ravel(), offsets), (1000, 300))
    margins = 3 * np.tanh(matrix @ np.random.default_rng(seed).normal(0, 0.3, 300) / 3)
    margins += generator.normal(size=(1000, 2)) @ [0.5, 0.3] + generator.logistic(size=1000)
    return create_rows(matrix, (margins > 1) * 1.0, generator.uniform(0.2, 3, 1000) * 1024.0**index)


@pytest.mark.parametrize("seed", [1, 6])
def test_logistic_l1_certifies_with_counts_and_a_short_half_life(seed):
    job = None
    for start in range(3):
        partitions = {index: generate_count_rows(seed, index) for index in range(start, start + 3)}
        job = create_job(partitions, Objective("logistic", 1e-3, 0.0, True), 4, previous=job)
        assert count_rounds(job, MAX_ROUND_COUNT) <= MAX_ROUND_COUNT


@pytest.mark.parametrize("penalty", [1e-6, 10.0])
def test_proximal_problem_of_a_wide_block_is_solved_exactly(penalty):
    generator = np.random.default_rng(0)
    factor = compute_factor(generator.normal(1, 1, (400, 300)))
    gradient, l1 = generator.normal(0, 20, 300), np.r_[0, np.full(299, penalty)]
    center = generator.normal(0, 0.1, 300) * (generator.random(300) < 0.5)
    weights, subgradient = solve_proximal_problem(factor, gradient, center, l1)
    assert gradient - factor.T @ factor @ (weights - center) == pytest.approx(subgradient, abs=1e-8)
