"""The projected duals exist, and certify hinge loss on many large columns in few rounds."""

import decimal
from decimal import Decimal

import numpy as np
import pytest

from benchmarks.hard_inputs import Case, count_rounds, create_objective, generate_amounts
from benchmarks.matrices import convert_to_csr
from dualgap.client.audits import is_dual_confirmed
from dualgap.solver.certificate import Bounds
from dualgap.solver.dual_projection import generate_projections
from dualgap.solver.fixed_point import EPSILON
from dualgap.solver.pivots import solve_decimal_system
from tests.solver.problems import compute_objective, create_simulation, train_and_check_bounds
from tests.solver.test_large_columns import solve_standardized

convert_to_decimals = np.vectorize(Decimal, otypes=[object])


def test_exact_move_is_feasible_and_within_the_reported_errors():
    slot_counts = set()
    for seed in range(300):
        generator = np.random.default_rng(seed)
        row_count = generator.integers(3, 12)
        entries = generator.normal(size=(row_count, 7))
        entries[:, 3] = entries[:, 1] + 10 ** generator.uniform(-12, 0) * entries[:, 3]
        entries *= 10 ** generator.uniform(-6, 6, 7)
        distances = 10 ** generator.uniform(-2, 0, (row_count, 1))
        gram = entries.T @ (distances**2 * entries)
        requests = generator.normal(0, 10 ** generator.uniform(-8, 0), 7) * gram.diagonal() ** 0.5
        errors = abs(requests) * 10 ** generator.uniform(-18, -1)
        for slots, changes, change_errors in generate_projections(
            gram, (row_count + 64) * EPSILON, np.arange(6), requests, errors
        ):
            slot_counts.add(len(slots))
            with decimal.localcontext(prec=80):
                # A move divided by its row's distance is feasible from -1 to 1.
                scaled = convert_to_decimals(distances) * convert_to_decimals(entries)
                deviations = errors * generator.choice([-1, 1], 7)
                targets = convert_to_decimals(requests) + convert_to_decimals(deviations)
                selected = scaled[:, slots]
                move = selected @ solve_decimal_system(selected.T @ selected, targets[slots])
                assert max(abs(move)) <= 1
                assert all(abs(move @ scaled - convert_to_decimals(changes)) <= change_errors)
    assert slot_counts == set(range(7))


@pytest.mark.parametrize(
    ("column_count", "feature_count", "fit_intercept", "max_round_count"),
    [(60, 0, True, 600), (60, 0, False, 600), (8, 200, True, 1000)],
)
def test_l1_hinge_on_large_columns_has_true_bounds(
    column_count, feature_count, fit_intercept, max_round_count
):
    rows = generate_amounts(0, column_count)
    objective = create_objective(rows, "hinge", "l1", fit_intercept)
    matrix = convert_to_csr(rows, rows.find_max_index() + 1).toarray()
    optimum = compute_objective(rows, objective, *solve_standardized(matrix, rows, objective))
    simulation = create_simulation(rows, objective, feature_count=feature_count)
    assert simulation.problem.projects_duals == (feature_count == 0)
    for record in simulation.run_rounds(max_round_count):
        assert record.bounds is None or record.bounds.dual <= optimum
    assert record.gap <= 1e-4
    result = simulation.audit_state()
    assert result.mismatches == []
    expected = train_and_check_bounds(simulation, rows, optimum, 1).bounds.dual
    assert result.bounds.dual == pytest.approx(expected, rel=1e-10)


def test_constant_columns_without_an_intercept_do_not_diverge():
    case = Case("constant columns and one-hot fields", "hinge", "both", False, False, 16, True, 555)
    assert count_rounds(case, 500) <= 500


@pytest.mark.parametrize(
    ("loss", "primal", "excess", "expected"),
    [
        ("hinge", 0.5001, 1e-9, True),
        ("hinge", 0.5001, 1e-7, False),
        ("hinge", 1e9, 1e-5, False),
        ("logistic", 0.5001, 1e-9, False),
        ("logistic", 0.5001, -0.1, True),
    ],
)
def test_audit_tolerates_only_the_rounding_of_a_projection(loss, primal, excess, expected):
    rows = generate_amounts(0, 5, 100)
    problem = create_simulation(rows, create_objective(rows, loss, "l2")).problem
    assert is_dual_confirmed(problem, 0.5 + excess, Bounds(primal, 0.5)) == expected
