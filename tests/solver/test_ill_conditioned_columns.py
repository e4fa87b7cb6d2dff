"""Large, nearly equal and sentinel columns certify, with true bounds in every round.

The inputs and the limits on the rounds are those that release 0.1.0 met.
"""

from argparse import Namespace

import numpy as np
import pytest

from benchmarks.hard_inputs import (
    create_objective,
    draw_labels,
    draw_small_columns,
    generate_amounts,
    generate_event_pairs,
    generate_events,
    generate_partial_sentinels,
    generate_price_labels,
    generate_sentinels,
    generate_table,
    transform_rows,
)
from benchmarks.matrices import convert_to_csr
from benchmarks.sentinel_tables import count_table_rounds
from benchmarks.simulation import create_job
from dualgap.errors import NotCertifiedError
from dualgap.model.objective import Objective
from dualgap.rows.matrices import create_rows
from tests.solver.precise_solvers import solve_precisely, solve_standardized
from tests.solver.problems import compute_objective, generate_rows

pytestmark = pytest.mark.slow

SENTINEL = 999999999.0
INPUTS = {
    "microseconds": lambda: generate_events(1, 1e6, False, 200),
    "duration": lambda: generate_events(1, 1e3, True, 200),
    "same rows": lambda: generate_sentinels(1, SENTINEL, "same rows", 200),
    "one class": lambda: generate_sentinels(1, SENTINEL, "one class", 200),
    "amounts": lambda: generate_amounts(1, 30, 200),
}
xfail_with_rounded_dependence = pytest.mark.xfail(
    strict=True,
    raises=NotCertifiedError,
    reason="no repair resolves columns that are dependent up to their float64 rounding errors",
)


def generate_patterns(patterns: dict[str, int], row_count: int = 400):
    """A pattern such as "1101+" names the columns with a sentinel, and the class of its rows."""
    generator = np.random.default_rng(0)
    matrix = draw_small_columns(generator, row_count)
    labels = draw_labels(generator, matrix)
    names = np.repeat([*patterns], [*patterns.values()])
    for row, name in zip(generator.permutation(row_count), names, strict=False):
        matrix[row, [index for index in range(4) if name[index] == "1"]] = SENTINEL
        labels[row] = name[-1] == "+"
    return create_rows(matrix, labels)


def compute_optimum(rows, objective):
    return compute_objective(rows, objective, *solve_precisely(rows, objective))


def train_and_check_bounds(
    rows, objective, optimum, max_round_count, max_error=1e-9, worker_count=3, **options
):
    """Check every round against optimum >= P*, and return the job and its last round.

    Only a false bound raises AssertionError, so an expected failure to certify cannot hide one.
    """
    job = create_job([rows], objective, worker_count, shard_count=2, **options)
    for record in job.run_rounds(max_round_count):
        if record.bounds is not None:
            primal = compute_objective(rows, objective, *job.get_model(record.base))
            assert primal <= record.bounds.primal <= primal * (1 + 1e-6) + max_error
            assert record.bounds.dual <= min(optimum, primal)
            assert primal - optimum <= record.gap
    if record.gap > job.problem.target_gap:
        raise NotCertifiedError(f"gap={record.gap} after {max_round_count} rounds")
    return job, record


@pytest.mark.parametrize("fit_intercept", [False, True])
def test_weights_stay_in_the_range_of_a_fine_grid(fit_intercept):
    generator = np.random.default_rng(0)
    timestamps = generator.uniform(1.7e9, 1.73e9, (500, 2)).round()
    timestamps[::30, 0] = 0
    matrix = np.c_[generator.random((500, 5)) < 0.2, timestamps]
    rows = create_rows(matrix, 100 + matrix[:, 0] + generator.normal(size=500))
    objective = create_objective(rows, "squared", "l1", fit_intercept)
    job = create_job([rows], objective, 3, target_gap=1e-14, feature_count=2**20)
    *_, record = job.run_rounds(300)
    primal = compute_objective(rows, objective, *job.get_model(record.base))
    assert job.best_dual <= primal <= record.bounds.primal <= job.best_dual + 1e-5


@pytest.mark.parametrize("fit_intercept", [True, False])
@pytest.mark.parametrize(
    ("sentinel", "fractions", "overlap", "loss", "penalty"),
    [
        (SENTINEL, (0.9, 0.02), 0.99, "logistic", "l1"),
        (SENTINEL, (0.3, 0.0), 0.9, "hinge", "both"),
        (SENTINEL, (0.3, 0.0), 0.5, "logistic", "l2"),
        (-9999, (0.9, 0.0), 0.9, "logistic", "l1"),
        (SENTINEL, (0.3, 0.0), 1.0, "squared", "l2"),
    ],
)
def test_overlapping_sentinels_certify(sentinel, fractions, overlap, loss, penalty, fit_intercept):
    rows = generate_partial_sentinels(1, sentinel, fractions, overlap, 400)
    objective = create_objective(rows, loss, penalty, fit_intercept)
    train_and_check_bounds(rows, objective, compute_optimum(rows, objective), 600, np.inf)


def test_hinge_loss_certifies_with_one_sentinel_in_each_class():
    """The two rows' losses have a constant sum, and both duals are at their limits."""
    rows = generate_patterns({"1000+": 1, "1000-": 1, "0110+": 1, "0110-": 1})
    objective = create_objective(rows, "hinge", "l2")
    train_and_check_bounds(rows, objective, compute_optimum(rows, objective), 600, np.inf)


def test_rare_sentinels_of_one_class_certify():
    rows = generate_patterns({"1000-": 5, "0100+": 5, "0010-": 5})
    objective = create_objective(rows, "logistic", "l2")
    train_and_check_bounds(rows, objective, compute_optimum(rows, objective), 300, np.inf)


def test_wide_table_with_a_small_shared_sentinel_certifies():
    generator = np.random.default_rng(0)
    matrix = generator.normal(size=(1000, 40))
    labels = draw_labels(generator, matrix)
    matrix[:, ::2] += 40
    matrix[:100, :30] = -999
    rows = create_rows(matrix, labels)
    train_and_check_bounds(rows, create_objective(rows, "logistic", "l2"), np.inf, 150)


def test_random_table_with_sentinels_certifies():
    arguments = Namespace(rows=[300, 1000, 4000], columns=[3, 6, 10, 20], max_rounds=3000)
    assert count_table_rounds(arguments, 10786)[1] <= 3000


@pytest.mark.parametrize("sentinel", [-9.2e18, 1e29])
def test_shared_sentinel_beyond_float64_fails_with_its_features(sentinel):
    rows = generate_partial_sentinels(1, sentinel, (0.3, 0.1), 1.0, 100)
    job = create_job([rows], create_objective(rows, "logistic", "l2"), 1)
    with pytest.raises(NotCertifiedError, match=r"features \[0, 1, 2, 3\].*sentinel"):
        list(job.run_rounds(4000))


@pytest.mark.parametrize("fit_intercept", [True, False])
@pytest.mark.parametrize("scale", [1e4, 1e9])
@pytest.mark.parametrize(
    ("loss", "l1", "l2"),
    [
        ("logistic", 0.0, 0.01),
        ("logistic", 0.01, 0.0),
        ("squared", 0.01, 0.003),
        ("squared", 0.01, 0.0),
        ("hinge", 0.01, 0.0),
        # These penalties also matter for the columns of scale 1e4.
        ("logistic", 30.0, 1e6),
        ("squared", 0.0, 1e7),
        ("hinge", 30.0, 0.0),
    ],
)
def test_columns_of_any_unit_certify_a_small_gap(loss, l1, l2, scale, fit_intercept):
    original = generate_rows(loss, row_count=200, feature_count=12)
    matrix = convert_to_csr(original, 12).toarray()
    matrix[:, -4:] *= scale
    matrix[:, -1] += 1000 * scale * fit_intercept
    matrix[::9, -2] = 1
    rows = create_rows(matrix, original.labels, original.weights)
    objective = Objective(loss, l1, l2, fit_intercept)
    optimum = compute_objective(rows, objective, *solve_standardized(matrix, rows, objective))
    max_round_count = 3000 if loss == "hinge" else 200
    _, record = train_and_check_bounds(rows, objective, optimum, max_round_count, target_gap=1e-6)
    assert optimum <= record.bounds.primal + 1e-9, "the reference solver did not converge"


def test_one_microsecond_timestamp_certifies_without_an_intercept():
    original = generate_rows("squared", row_count=2000, feature_count=12)
    matrix = np.c_[convert_to_csr(original, 12).toarray(), 1.7e15 + 4e8 * np.arange(2000)]
    rows = create_rows(matrix, original.labels + np.linspace(0, 5, 2000))
    objective, scales = Objective("squared", 0.0, 1e-3, False), abs(matrix).max(axis=0)
    design = np.r_[matrix, np.sqrt(2000 * objective.l2) * np.eye(13)] / scales
    weights = np.linalg.lstsq(design, np.r_[rows.labels, np.zeros(13)])[0] / scales
    train_and_check_bounds(rows, objective, compute_objective(rows, objective, weights, 0.0), 200)


def test_duplicate_large_columns_have_a_true_gap():
    original = generate_rows("logistic", row_count=200, feature_count=12)
    matrix = convert_to_csr(original, 12).toarray()
    matrix[:, -2:] = 1e5 * matrix[:, -1:]
    rows, objective = create_rows(matrix, original.labels), Objective("logistic", 0.0, 0.01, True)
    optimum = compute_objective(rows, objective, *solve_standardized(matrix, rows, objective))
    train_and_check_bounds(rows, objective, optimum, 500)


@pytest.mark.parametrize(
    ("name", "loss", "penalty", "fit_intercept"),
    [
        ("microseconds", "logistic", "l1", False),
        ("microseconds", "hinge", "l2", True),
        ("duration", "squared", "l1", True),
        ("duration", "logistic", "l2", False),
        ("same rows", "squared", "both", False),
        ("same rows", "hinge", "l1", True),
        ("one class", "logistic", "l1", True),
        ("one class", "hinge", "both", False),
        ("amounts", "logistic", "l2", True),
    ],
)
def test_nearly_collinear_columns_certify(name, loss, penalty, fit_intercept):
    rows = INPUTS[name]()
    objective = create_objective(rows, loss, penalty, fit_intercept)
    optimum = compute_optimum(rows, objective)
    _, record = train_and_check_bounds(rows, objective, optimum, 1000, 1e-6, worker_count=2)
    assert optimum <= record.bounds.primal + 1e-8, "the reference solver did not converge"


@pytest.mark.parametrize("fit_intercept", [True, False])
def test_constant_timestamp_certifies(fit_intercept):
    rows = transform_rows(0, lambda matrix: np.c_[matrix, np.full(len(matrix), 1.7e12)])
    objective = create_objective(rows, "logistic", "l1", fit_intercept)
    train_and_check_bounds(rows, objective, compute_optimum(rows, objective), 200, 1e-5)


@pytest.mark.parametrize(
    ("generate_input", "count"), [(generate_event_pairs, 20), (generate_amounts, 200)]
)
def test_many_pairs_of_timestamps_and_large_columns_certify(generate_input, count):
    rows = generate_input(1, count)
    objective = create_objective(rows, "squared", "l2")
    train_and_check_bounds(rows, objective, np.inf, 150, np.inf, worker_count=1)


def test_lasso_on_prices_without_an_intercept_certifies():
    rows = generate_price_labels(2)
    objective = create_objective(rows, "squared", "l1", fit_intercept=False)
    optimum = compute_optimum(rows, objective)
    train_and_check_bounds(rows, objective, optimum, 300, np.inf, 1, target_gap=1e-3 * optimum)


@pytest.mark.parametrize("fit_intercept", [True, False])
@pytest.mark.parametrize(
    ("loss", "penalty"), [("squared", "l1"), ("logistic", "both"), ("hinge", "l2")]
)
@xfail_with_rounded_dependence
def test_rounding_errors_of_nanoseconds_are_fitted_like_any_feature(loss, penalty, fit_intercept):
    rows = generate_events(1, 1e9, has_duration=True)
    objective = create_objective(rows, loss, penalty, fit_intercept)
    # Both differences are exact. Unlike the original columns, these have accurate float64 weights.
    matrix = convert_to_csr(rows, 12).toarray()
    matrix[:, 10] = matrix[:, 10] - matrix[:, 9] - matrix[:, 11]
    reduced_rows = create_rows(matrix, rows.labels)
    weights, intercept = solve_precisely(reduced_rows, objective)
    optimum = compute_objective(reduced_rows, objective, weights, intercept)
    optimum += 2 * objective.l1 * abs(weights[10]) + 2 * objective.l2 * weights[10] ** 2
    train_and_check_bounds(rows, objective, optimum, 400, 5e-5)


@xfail_with_rounded_dependence
def test_lasso_on_prices_certifies_with_a_rounded_multiple_of_a_timestamp():
    rows = generate_price_labels(1)
    milliseconds = 1.7e12 + np.random.default_rng(0).integers(3e10, size=rows.row_count)
    matrix = np.c_[convert_to_csr(rows, 10).toarray(), milliseconds, milliseconds / 3]
    rows = create_rows(matrix, rows.labels)
    objective = create_objective(rows, "squared", "l1")
    optimum = compute_optimum(rows, objective)
    train_and_check_bounds(rows, objective, optimum, 400, 1e-3 * optimum, target_gap=1e-3 * optimum)


def test_duplicate_timestamp_adds_no_error_to_the_primal_bound():
    generator = np.random.default_rng(0)
    times = generator.integers(1e6, size=200) * 1.0
    rows = create_rows(1.7e12 + np.c_[times, times], generator.normal(1e-4 * times, 30))
    objective = Objective("squared", 1e-3, 0.0, True)
    train_and_check_bounds(rows, objective, compute_optimum(rows, objective), 300)


@pytest.mark.parametrize(("constant", "label_mean"), [(1e9, 1e4), (2024, 1e6), (1, 1e5)])
def test_constant_column_replaces_the_intercept_for_labels_far_from_zero(constant, label_mean):
    generator = np.random.default_rng(0)
    matrix = np.c_[generator.normal(size=(900, 3)), np.full(900, constant)]
    rows = create_rows(matrix, generator.normal(label_mean + matrix[:, :3] @ [20, -10, 5], 30))
    objective = Objective("squared", 0.0, 1e-6, False)
    train_and_check_bounds(rows, objective, compute_optimum(rows, objective), 200)


def test_regression_on_prices_certifies_a_tight_gap():
    matrix = convert_to_csr(generate_table(1, has_timestamps=True), 11).toarray()
    noise = np.random.default_rng(0).lognormal(0, 0.2, len(matrix))
    rows = create_rows(matrix, (0.8 * matrix[:, 3] + 3e4 * matrix[:, 4]) * noise)
    objective = create_objective(rows, "squared", "l2")
    optimum = compute_optimum(rows, objective)
    train_and_check_bounds(rows, objective, optimum, 300, target_gap=1e-10 * optimum)


def test_l1_penalty_gives_exact_zeros_to_columns_with_sentinels():
    rows, objective = INPUTS["same rows"](), Objective("logistic", 0.1, 0.0, True)
    job, record = train_and_check_bounds(rows, objective, np.inf, 300, np.inf)
    is_zero = abs(solve_precisely(rows, objective)[0]) < 1e-8
    assert is_zero[:4].any()
    assert np.array_equal(job.get_model(record.base)[0] == 0, is_zero)
