"""Centering changes the number of rounds, and neither the objective nor the exported model."""

import numpy as np
import pytest

from benchmarks.matrices import convert_to_csr
from dualgap.data.matrices import create_rows
from dualgap.data.objective import LOSSES, Objective
from dualgap.data.rows import Rows, slice_rows
from dualgap.data.summary import merge_summaries, summarize_rows
from dualgap.solver.audit import verify_step
from dualgap.solver.centering import center_rows
from dualgap.solver.problem import create_problem, limit_shard_count
from dualgap.solver.shard import decode_shard_state
from tests.solver.problems import (
    compute_objective,
    create_simulation,
    generate_rows,
    train_and_check_bounds,
)
from tests.solver.reference_solvers import compute_optimum, solve_hinge_program
from tests.solver.test_certificates import FEATURE_COUNT, PENALTIES

MEANS = np.r_[np.zeros(FEATURE_COUNT - 3), 2000.0, -122.0, 1e5]


def shift_columns(rows: Rows, means: np.ndarray) -> Rows:
    matrix = convert_to_csr(rows, FEATURE_COUNT).toarray()
    return create_rows(matrix + means, rows.labels, rows.weights)


def test_columns_are_centered_despite_missing_entries_and_ones():
    matrix = np.c_[np.arange(200) % 3, 2000.0 + np.arange(200) % 7, np.arange(200) % 2]
    matrix[[0, 8], 1] = 0, 1
    rows = create_rows(matrix, np.arange(200) % 2)
    summary = merge_summaries(
        summarize_rows(slice_rows(rows, start, stop)) for start, stop in [(0, 1), (1, 200)]
    )
    objective = Objective("logistic", 0.0, 1.0, True)
    problem = create_problem(objective, "anchored", 1e-4, summary, 3, 2, None)
    ((feature, offset),) = problem.offsets
    assert feature == 1 and offset == pytest.approx(2003, abs=0.5)
    centered = convert_to_csr(center_rows(problem, rows), 3).toarray()
    assert np.array_equal(centered, matrix - [0, offset, 0])
    assert np.array_equal(convert_to_csr(rows, 3).toarray(), matrix)
    assert limit_shard_count(True, summary, 2**20, 4) == 4
    assert limit_shard_count(False, summary, 2**20, 4) == 1
    assert limit_shard_count(False, summary, 2**25, 4) == 4


@pytest.mark.parametrize(("l1", "l2"), PENALTIES)
@pytest.mark.parametrize("loss", LOSSES)
def test_shifted_columns_have_the_optimum_of_the_original_columns(loss, l1, l2):
    original = generate_rows(loss, row_count=120, feature_count=FEATURE_COUNT)
    rows, objective = shift_columns(original, MEANS), Objective(loss, l1, l2, True)
    simulation = create_simulation(rows, objective)
    assert len(simulation.problem.offsets) == 3
    optimum = compute_optimum(original, objective)
    assert train_and_check_bounds(simulation, rows, optimum, 3000).gap <= 1e-4
    assert simulation.audit_state().mismatches == []


@pytest.mark.parametrize("fit_intercept", [True, False])
def test_ridge_matches_the_direct_solution_and_every_step_replays(fit_intercept):
    rows = shift_columns(generate_rows("squared", feature_count=FEATURE_COUNT), MEANS)
    objective = Objective("squared", 0.0, 0.01, fit_intercept)
    scales = np.sqrt(rows.weights / rows.weights.sum())
    design = np.c_[convert_to_csr(rows, FEATURE_COUNT).toarray(), np.full(400, fit_intercept)]
    solution, *_ = np.linalg.lstsq(
        np.r_[design * scales[:, None], 0.1 * np.eye(FEATURE_COUNT, FEATURE_COUNT + 1)],
        np.r_[rows.labels * scales, np.zeros(FEATURE_COUNT)],
    )
    optimum = compute_objective(rows, objective, solution[:-1], solution[-1] * fit_intercept)
    simulation = create_simulation(rows, objective, target_gap=1e-7)
    record = train_and_check_bounds(simulation, rows, optimum, 300)
    assert record.gap <= 1e-7
    assert (simulation.get_model(record.base)[1] != 0) == fit_intercept
    assert simulation.audit_state().mismatches == []
    base = decode_shard_state(simulation.problem, 0, record.base[0].encode_parts())
    assert verify_step(base, simulation.shards[0], record.step)


@pytest.mark.parametrize(("l1", "l2"), PENALTIES)
def test_hinge_gap_is_true_without_an_intercept(l1, l2):
    original = generate_rows("hinge", row_count=120, feature_count=FEATURE_COUNT)
    rows = shift_columns(original, MEANS.clip(-50, 100))
    objective = Objective("hinge", l1, l2, False)
    optimum = compute_objective(rows, objective, *solve_hinge_program(rows, objective))
    simulation = create_simulation(rows, objective)
    assert simulation.problem.is_constrained
    record = train_and_check_bounds(simulation, rows, optimum, 3000, max_error=1e-4)
    assert record.gap <= 1e-4
    assert optimum <= record.bounds.primal + 1e-6, "the reference solver did not converge"


@pytest.mark.parametrize("fit_intercept", [True, False])
@pytest.mark.parametrize(("shift", "is_warm"), [(0.0, True), (1000.0, False)])
def test_warm_start_keeps_the_offsets_unless_a_mean_moved_far(shift, is_warm, fit_intercept):
    original = generate_rows("logistic", feature_count=FEATURE_COUNT)
    objective = Objective("logistic", 0.0, 0.01, fit_intercept)
    previous = create_simulation(shift_columns(original, MEANS), objective)
    list(previous.run_rounds(300))
    rows = shift_columns(original, MEANS + shift * (MEANS != 0))
    *_, cold_record = create_simulation(rows, objective).run_rounds(300)
    simulation = create_simulation(rows, objective, previous=previous)
    assert (simulation.problem.offsets == previous.problem.offsets) == is_warm
    record = train_and_check_bounds(simulation, rows, cold_record.bounds.primal, 300, 0.1)
    assert record.gap <= 1e-4
    assert record.index <= cold_record.index * (0.7 if is_warm else 1)
    assert simulation.audit_state().mismatches == []


@pytest.mark.parametrize(("column_count", "expected_count"), [(4, 0), (20, 20)])
def test_moderate_means_are_centered_only_in_many_columns(column_count, expected_count):
    matrix = np.random.default_rng(0).normal(2, 1, (400, column_count))
    rows = create_rows(matrix, (matrix[:, 0] > 2) * 1.0)
    simulation = create_simulation(rows, Objective("hinge", 0.0, 0.01, True))
    assert len(simulation.problem.offsets) == expected_count
