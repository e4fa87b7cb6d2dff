"""Columns of any unit certify in few rounds, with bounds that hold against independent optima."""

import numpy as np
import pytest
from scipy.optimize import linprog, minimize
from scipy.special import expit

from benchmarks.matrices import convert_to_csr
from dualgap.data.matrices import create_rows
from dualgap.data.objective import Objective
from dualgap.data.rows import slice_rows
from dualgap.data.summary import MAX_LARGE_COLUMN_COUNT, merge_summaries, summarize_rows
from tests.solver.problems import (
    compute_objective,
    create_simulation,
    generate_rows,
    train_and_check_bounds,
)


def solve_standardized(matrix, rows, objective) -> tuple[np.ndarray, float]:
    """Solve L1-only hinge loss or a smooth loss, in the positive and negative parts of weights."""
    means = matrix.mean(axis=0) * objective.fit_intercept
    scales = np.tile(matrix.std(axis=0), 2)
    design = np.c_[np.c_[matrix - means, means - matrix] / scales, np.ones(len(matrix))]
    l1, l2 = np.r_[objective.l1 / scales, 0], np.r_[objective.l2 / scales**2, 0]
    bounds = [(0, None)] * len(scales) + [(None, None) if objective.fit_intercept else (0, 0)]
    signs, shares = 2 * rows.labels - 1, rows.weights / rows.weights.sum()

    def evaluate_objective(point):
        margins = design @ point
        losses, slopes = (margins - rows.labels) ** 2 / 2, margins - rows.labels
        if objective.loss == "logistic":
            losses, slopes = np.logaddexp(0, -signs * margins), -signs * expit(-signs * margins)
        value = shares @ losses + (l1 + l2 * point / 2) @ point
        return value, (shares * slopes) @ design + l1 + l2 * point

    if objective.loss == "hinge":
        constraints = -np.c_[signs[:, None] * design, np.eye(len(matrix))]
        bounds += [(0, None)] * len(matrix)
        point = linprog(np.r_[l1, shares], constraints, -np.ones(len(matrix)), bounds=bounds).x
    else:
        point, options = np.zeros(len(l1)), {"ftol": 0, "gtol": 1e-10}
        for _ in range(3):
            parts = point[:-1].reshape(2, -1)
            parts -= parts.min(axis=0)
            point = minimize(evaluate_objective, point, jac=True, bounds=bounds, options=options).x
    weights = np.subtract(*np.split(point[: len(scales)] / scales, 2))
    return weights, point[len(scales)] - means @ weights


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
def test_gap_is_true_in_every_round(loss, l1, l2, scale, fit_intercept):
    original = generate_rows(loss, row_count=200, feature_count=12)
    matrix = convert_to_csr(original, 12).toarray()
    matrix[:, -4:] *= scale
    matrix[:, -1] += 1000 * scale * fit_intercept
    matrix[::9, -2] = 1
    rows = create_rows(matrix, original.labels, original.weights)
    objective = Objective(loss, l1, l2, fit_intercept)
    optimum = compute_objective(rows, objective, *solve_standardized(matrix, rows, objective))
    simulation = create_simulation(rows, objective, target_gap=1e-6)
    columns = simulation.problem.large_columns
    assert [column.feature for column in columns if column.factor < 1] == [8, 9, 10, 11]
    assert len(columns) == (12 if loss == "hinge" else 4)
    record = train_and_check_bounds(simulation, rows, optimum, 3000 if loss == "hinge" else 200)
    assert record.gap <= 1e-6
    assert optimum <= record.bounds.primal + 1e-9, "the reference solver did not converge"
    result = simulation.audit_state()
    assert result.mismatches == []
    assert result.bounds.dual == pytest.approx(simulation.run_round().bounds.dual, rel=1e-10)


def test_microsecond_timestamps_certify_without_an_intercept():
    original = generate_rows("squared", row_count=2000, feature_count=12)
    matrix = np.c_[convert_to_csr(original, 12).toarray(), 1.7e15 + 4e8 * np.arange(2000)]
    rows = create_rows(matrix, original.labels + np.linspace(0, 5, 2000))
    objective, scales = Objective("squared", 0.0, 1e-3, False), abs(matrix).max(axis=0)
    design = np.r_[matrix, np.sqrt(2000 * objective.l2) * np.eye(13)] / scales
    weights = np.linalg.lstsq(design, np.r_[rows.labels, np.zeros(13)])[0] / scales
    optimum = compute_objective(rows, objective, weights, 0.0)
    simulation = create_simulation(rows, objective)
    assert train_and_check_bounds(simulation, rows, optimum, 200).gap <= 1e-4


def test_duplicate_large_columns_have_a_true_gap():
    original = generate_rows("logistic", row_count=200, feature_count=12)
    matrix = convert_to_csr(original, 12).toarray()
    matrix[:, -2:] = 1e5 * matrix[:, -1:]
    rows, objective = create_rows(matrix, original.labels), Objective("logistic", 0.0, 0.01, True)
    optimum = compute_objective(rows, objective, *solve_standardized(matrix, rows, objective))
    simulation = create_simulation(rows, objective)
    assert train_and_check_bounds(simulation, rows, optimum, 500).gap <= 1e-4


def test_summary_lists_the_largest_columns_and_bounds_the_others():
    maxima = 1e4 * np.arange(1, MAX_LARGE_COLUMN_COUNT + 4)
    rows = create_rows(-np.diag(maxima), np.zeros(len(maxima)))
    parts = [summarize_rows(slice_rows(rows, *limits)) for limits in [(0, 5), (5, 999)]]
    for summary in (summarize_rows(rows), merge_summaries(parts)):
        assert summary.large_columns == tuple(enumerate(maxima))[3:]
        assert summary.max_unlisted_value == maxima[2]
