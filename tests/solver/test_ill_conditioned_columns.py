"""Nearly equal columns and sentinel values certify, against an optimum in extended precision."""

import numpy as np
import pytest
from scipy.special import expit

from benchmarks.hard_inputs import (
    create_objective,
    generate_amounts,
    generate_event_pairs,
    generate_events,
    generate_price_labels,
    generate_sentinels,
    generate_table,
    transform_rows,
)
from benchmarks.matrices import convert_to_csr
from benchmarks.simulation import Simulation
from dualgap.data.column_profile import decode_profile
from dualgap.data.matrices import create_rows
from dualgap.data.objective import Objective
from dualgap.data.rows import Rows, slice_rows
from dualgap.data.summary import merge_summaries, summarize_rows
from dualgap.errors import NotCertifiedError
from dualgap.solver import certificate
from dualgap.solver.audit import verify_step
from dualgap.solver.failure_checks import require_reachable_gap
from dualgap.solver.shard import decode_shard_state
from tests.solver.problems import compute_objective, create_simulation, train_and_check_bounds

INPUTS = {
    "microseconds": lambda: generate_events(1, 1e6, False, 200),
    "duration": lambda: generate_events(1, 1e3, True, 200),
    "same rows": lambda: generate_sentinels(1, 999999999, "same rows", 200),
    "one class": lambda: generate_sentinels(1, 999999999, "one class", 200),
    "amounts": lambda: generate_amounts(1, 30, 200),
}


def solve_newton_system(root: np.ndarray, gradient: np.ndarray) -> np.ndarray:
    """Return (root^T root)^-1 gradient by Gram-Schmidt, because LAPACK has no long double."""
    basis = np.eye(root.shape[1], dtype=np.longdouble)
    for index in range(len(basis)):
        norm = np.sqrt(root[:, index] @ root[:, index])
        products = root[:, index] @ root[:, index + 1 :] / norm
        for matrix in (root, basis):
            matrix[:, index] /= norm
            matrix[:, index + 1 :] -= np.outer(matrix[:, index], products)
    return basis @ (gradient @ basis)


def solve_precisely(rows: Rows, objective: Objective) -> tuple[np.ndarray, float]:
    """Return the model from Newton's method in long double, with a vanishing smoothing."""
    count = rows.find_max_index() + 1
    design = np.c_[convert_to_csr(rows, count).toarray(), np.ones(rows.row_count)]
    design = design[:, : count + objective.fit_intercept].astype(np.longdouble)
    l1, l2 = np.outer([objective.l1, objective.l2], np.arange(design.shape[1]) < count)
    signs, shares = 2 * rows.labels - 1, rows.weights / rows.weights.sum()

    def evaluate_point(point, smoothing):
        margins, sizes = design @ point, np.hypot(point, smoothing)
        losses, slopes, curvatures = (margins - rows.labels) ** 2 / 2, margins - rows.labels, 1.0
        if objective.loss == "logistic":
            losses, slopes = np.logaddexp(0, -signs * margins), -signs * expit(-signs * margins)
            curvatures = expit(margins) * expit(-margins)
        elif objective.loss == "hinge":
            roots = np.hypot(slacks := 1 - signs * margins, smoothing)
            losses = np.maximum(slacks, 0) + smoothing**2 / (2 * (roots + abs(slacks)))
            slopes, curvatures = -signs * losses / roots, smoothing**2 / (2 * roots**3)
        value = shares @ losses + l1 @ sizes + l2 @ point**2 / 2
        gradient = (shares * slopes) @ design + l1 * point / sizes + l2 * point
        diagonal = np.diag(np.sqrt(l1 * smoothing**2 / sizes**3 + l2))
        return value, gradient, np.r_[np.sqrt(shares * curvatures)[:, None] * design, diagonal]

    point = np.zeros(design.shape[1], np.longdouble)
    for smoothing in np.logspace(0, -10, 11):
        for _ in range(100):
            value, gradient, root = evaluate_point(point, smoothing)
            step = solve_newton_system(root, gradient)
            while evaluate_point(point - step, smoothing)[0] > value:
                step /= 2
            point -= step
            if step @ gradient < 1e-19 * value:
                break
    point = np.append(point.astype(float), 0.0)
    return point[:count], point[count]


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
def test_gap_is_true_in_every_round_and_the_audit_matches(name, loss, penalty, fit_intercept):
    rows = INPUTS[name]()
    objective = create_objective(rows, loss, penalty, fit_intercept)
    optimum = compute_objective(rows, objective, *solve_precisely(rows, objective))
    simulation = create_simulation(rows, objective, worker_count=2)
    record = train_and_check_bounds(simulation, rows, optimum, 1000, max_error=1e-6)
    assert record.gap <= 1e-4
    assert optimum <= record.bounds.primal + 1e-8, "the reference solver did not converge"
    base = decode_shard_state(simulation.problem, 0, record.base[0].encode_parts())
    assert verify_step(base, simulation.shards[0], record.step)
    result, bounds = simulation.audit_state(), simulation.run_round().bounds
    assert result.mismatches == []
    assert (result.bounds.primal, result.bounds.dual) == pytest.approx(
        (bounds.primal, bounds.dual), rel=1e-10
    )


@pytest.mark.parametrize("fit_intercept", [True, False])
def test_constant_timestamp_certifies(fit_intercept):
    rows = transform_rows(0, lambda matrix: np.c_[matrix, np.full(len(matrix), 1.7e12)])
    objective = create_objective(rows, "logistic", "l1", fit_intercept)
    optimum = compute_objective(rows, objective, *solve_precisely(rows, objective))
    simulation = create_simulation(rows, objective)
    assert train_and_check_bounds(simulation, rows, optimum, 200, max_error=1e-5).gap <= 1e-4


@pytest.mark.parametrize(
    ("generate_input", "count"), [(generate_event_pairs, 20), (generate_amounts, 200)]
)
def test_many_pivots_and_large_columns_certify(generate_input, count):
    rows = generate_input(1, count)
    objective = create_objective(rows, "squared", "l2")
    simulation = create_simulation(rows, objective, worker_count=1)
    *_, record = simulation.run_rounds(150)
    primal = compute_objective(rows, objective, *simulation.get_model(record.base))
    assert simulation.best_dual <= primal <= record.bounds.primal <= simulation.best_dual + 1e-4


def test_lasso_on_prices_without_an_intercept_certifies():
    rows = generate_price_labels(2)
    objective = create_objective(rows, "squared", "l1", fit_intercept=False)
    optimum = compute_objective(rows, objective, *solve_precisely(rows, objective))
    simulation = create_simulation(rows, objective, 1, target_gap=1e-3 * optimum)
    *_, record = simulation.run_rounds(300)
    assert record.gap <= 1e-3 * optimum
    assert simulation.best_dual <= optimum <= record.bounds.primal
    assert simulation.audit_state().mismatches == []


@pytest.mark.parametrize("fit_intercept", [True, False])
@pytest.mark.parametrize(
    ("loss", "penalty"), [("squared", "l1"), ("logistic", "both"), ("hinge", "l2")]
)
def test_rounding_errors_of_nanoseconds_are_fitted_like_any_feature(loss, penalty, fit_intercept):
    rows = generate_events(1, 1e9, has_duration=True)
    objective = create_objective(rows, loss, penalty, fit_intercept)
    simulation = create_simulation(rows, objective, worker_count=2)
    # Both differences are exact. Unlike the original columns, these have accurate float64 weights.
    matrix = convert_to_csr(rows, 12).toarray()
    matrix[:, 10] = matrix[:, 10] - matrix[:, 9] - matrix[:, 11]
    reduced_rows = create_rows(matrix, rows.labels)
    weights, intercept = solve_precisely(reduced_rows, objective)
    optimum = compute_objective(reduced_rows, objective, weights, intercept)
    optimum += 2 * objective.l1 * abs(weights[10]) + 2 * objective.l2 * weights[10] ** 2
    assert train_and_check_bounds(simulation, rows, optimum, 400, max_error=5e-5).gap <= 1e-4
    assert simulation.audit_state().mismatches == []


def test_lasso_on_prices_certifies_with_a_rounded_multiple_of_a_timestamp():
    rows = generate_price_labels(1)
    milliseconds = 1.7e12 + np.random.default_rng(0).integers(3e10, size=rows.row_count)
    matrix = np.c_[convert_to_csr(rows, 10).toarray(), milliseconds, milliseconds / 3]
    rows = create_rows(matrix, rows.labels)
    objective = create_objective(rows, "squared", "l1")
    optimum = compute_objective(rows, objective, *solve_precisely(rows, objective))
    simulation = create_simulation(rows, objective, target_gap=1e-3 * optimum)
    record = train_and_check_bounds(simulation, rows, optimum, 400, max_error=1e-3 * optimum)
    assert record.gap <= 1e-3 * optimum and record.base[0].summary.export_error > 0
    assert simulation.audit_state().mismatches == []


def test_duplicate_timestamp_adds_no_error_to_the_primal_bound():
    generator = np.random.default_rng(0)
    times = generator.integers(1e6, size=200) * 1.0
    rows = create_rows(1.7e12 + np.c_[times, times], generator.normal(1e-4 * times, 30))
    objective = Objective("squared", 1e-3, 0.0, True)
    optimum = compute_objective(rows, objective, *solve_precisely(rows, objective))
    simulation = create_simulation(rows, objective)
    assert train_and_check_bounds(simulation, rows, optimum, 300).gap <= 1e-4


@pytest.mark.parametrize(("constant", "label_mean"), [(1e9, 1e4), (2024, 1e6), (1, 1e5)])
def test_constant_column_replaces_the_intercept_for_labels_far_from_zero(constant, label_mean):
    generator = np.random.default_rng(0)
    matrix = np.c_[generator.normal(size=(900, 3)), np.full(900, constant)]
    rows = create_rows(matrix, generator.normal(label_mean + matrix[:, :3] @ [20, -10, 5], 30))
    objective = Objective("squared", 0.0, 1e-6, False)
    optimum = compute_objective(rows, objective, *solve_precisely(rows, objective))
    simulation = create_simulation(rows, objective)
    assert train_and_check_bounds(simulation, rows, optimum, 200).gap <= 1e-4
    assert simulation.audit_state().mismatches == []


def test_duals_beyond_the_limit_of_the_rounding_errors_give_no_bound(monkeypatch):
    monkeypatch.setattr(certificate, "MAX_DUAL_GROWTH", 0.01)
    simulation, _, _ = create_price_regression(1e-4)
    assert all(record.bounds.dual == 0 for record in list(simulation.run_rounds(60))[2:])


def create_price_regression(relative_gap: float) -> tuple[Simulation, Rows, float]:
    matrix = convert_to_csr(generate_table(1, has_timestamps=True), 11).toarray()
    noise = np.random.default_rng(0).lognormal(0, 0.2, len(matrix))
    rows = create_rows(matrix, (0.8 * matrix[:, 3] + 3e4 * matrix[:, 4]) * noise)
    objective = create_objective(rows, "squared", "l2")
    optimum = compute_objective(rows, objective, *solve_precisely(rows, objective))
    return create_simulation(rows, objective, target_gap=relative_gap * optimum), rows, optimum


def test_regression_on_prices_certifies_a_tight_gap():
    simulation, rows, optimum = create_price_regression(1e-10)
    assert train_and_check_bounds(simulation, rows, optimum, 300).gap <= 1e-10 * optimum


def test_unreachable_gap_is_reported_once_the_model_is_accurate():
    simulation, _, optimum = create_price_regression(1e-14)
    with pytest.raises(NotCertifiedError, match="float64 rounding error of the objective"):
        for record in simulation.run_rounds(200):
            if record.bounds:
                require_reachable_gap(simulation.problem, record.bounds.primal, record.bounds.dual)
    assert record.bounds.primal <= optimum * (1 + 1e-8)


def test_l1_penalty_gives_exact_zeros_to_the_users_weights():
    rows = INPUTS["same rows"]()
    objective = Objective("logistic", 0.1, 0.0, True)
    simulation = create_simulation(rows, objective)
    assert simulation.problem.has_pivots
    *_, record = simulation.run_rounds(300)
    is_zero = abs(solve_precisely(rows, objective)[0]) < 1e-8
    assert record.gap <= 1e-4 and is_zero[:4].any()
    assert np.array_equal(simulation.get_model(record.base)[0] == 0, is_zero)


@pytest.mark.parametrize("name", ["microseconds", "one class"])
def test_warm_start_converts_the_weights_to_the_new_variables(name):
    rows = INPUTS[name]()
    objective = create_objective(rows, "logistic", "l2")
    previous = create_simulation(rows, objective, shard_count=1)
    *_, cold_record = previous.run_rounds(500)
    matrix = convert_to_csr(rows, previous.problem.feature_count).toarray()
    matrix[:, 3] += 0.125
    rows = create_rows(matrix, rows.labels)
    simulation = create_simulation(rows, objective, shard_count=1, previous=previous)
    assert simulation.problem.offsets != previous.problem.offsets
    records = list(simulation.run_rounds(500))
    assert records[-1].gap <= 1e-4 and simulation.best_dual <= cold_record.bounds.primal
    expected_weights, expected_intercept = previous.get_model(cold_record.base)
    weights, intercept = simulation.get_model(records[1].base)
    assert weights == pytest.approx(expected_weights, abs=0.02)
    changes = matrix @ (weights - expected_weights) + intercept - expected_intercept
    assert np.median(abs(changes)) < 0.05


@pytest.mark.parametrize(("density", "max_value"), [(0.02, 400), (0.02, 4000), (0.9, 255)])
def test_counts_and_pixels_have_no_profile_and_no_large_columns(density, max_value):
    generator = np.random.default_rng(0)
    matrix = generator.zipf(1.5, (2000, 200)).clip(max=max_value - np.arange(200))
    rows = create_rows(matrix * (generator.random(matrix.shape) < density), np.arange(2000) % 2)
    summary = summarize_rows(rows)
    assert summary.profile is None and summary.large_columns == ()
    problem = create_simulation(rows, create_objective(rows, "logistic", "l2")).problem
    assert (problem.large_columns, problem.offsets, problem.shard_count) == ((), (), 2)


def test_merged_profile_keeps_the_difference_of_two_columns_with_a_sentinel():
    rows = INPUTS["same rows"]()
    matrix = convert_to_csr(rows, 9).toarray()
    parts = [summarize_rows(slice_rows(rows, start, start + 7)) for start in range(0, 200, 7)]
    assert merge_summaries(parts) == merge_summaries(parts[::-1])
    factor, ranges = decode_profile(merge_summaries(parts))
    expected_norm = np.linalg.norm(matrix[:, 2] - matrix[:, 3])
    assert np.linalg.norm(factor[:, 3] - factor[:, 4]) == pytest.approx(expected_norm)
    assert ranges[1, 0, 2:].tolist() == matrix[rows.labels == 1, 2:4].min(axis=0).tolist()
