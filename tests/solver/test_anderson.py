"""Regressions with collinear columns certify through Anderson steps, which audits replay."""

import numpy as np
import pytest
from msgspec.structs import replace
from scipy import sparse
from scipy.optimize import lsq_linear

from benchmarks.hard_inputs import create_objective, generate_price_labels
from benchmarks.matrices import convert_to_csr
from benchmarks.simulation import Simulation
from dualgap.data.matrices import create_rows
from dualgap.data.objective import Objective
from dualgap.data.rows import Rows
from dualgap.solver import anderson
from dualgap.solver.audit import verify_step
from dualgap.solver.codecs import encode_floats
from dualgap.solver.parameters import SubspaceTerms
from dualgap.solver.shard import decode_shard_state
from dualgap.solver.subspace import minimize_in_subspace
from tests.solver.problems import compute_objective, create_simulation, train_and_check_bounds
from tests.solver.test_ill_conditioned_columns import solve_precisely


def create_price_lasso() -> tuple[Simulation, Rows, float]:
    """The columns have scattered indices, like the hashed columns of a CSV file."""
    rows = generate_price_labels(3)
    objective = create_objective(rows, "squared", "l1", fit_intercept=False)
    optimum = compute_objective(rows, objective, *solve_precisely(rows, objective))
    indices = np.random.default_rng(0).choice(5000, 10, replace=False)
    selection = sparse.csr_array((np.ones(10), (np.arange(10), indices)))
    rows = create_rows(convert_to_csr(rows, 10) @ selection, rows.labels)
    return create_simulation(rows, objective, 4, target_gap=1e-4 * optimum), rows, optimum


def create_redundant_lasso() -> tuple[Simulation, Rows, float]:
    """Two one-hot fields and a column of ones can each hold the labels' mean of 10,000."""
    generator = np.random.default_rng(0)
    fields = [np.eye(size)[generator.integers(size, size=2000)] for size in (3, 7)]
    matrix = np.column_stack([*fields, np.ones(2000), generator.random(2000)])
    rows = create_rows(matrix, generator.normal(1e4 + matrix @ generator.normal(size=12)))
    objective = Objective("squared", 1e-3, 0.0, False)
    optimum = compute_objective(rows, objective, *solve_precisely(rows, objective))
    return create_simulation(rows, objective, 4, shard_count=3), rows, optimum


def create_pivot_lasso() -> tuple[Simulation, Rows, float]:
    """Two timestamps have large opposite weights, so the l1_j of their pivot matters."""
    _, rows, _ = create_redundant_lasso()
    starts, delays = np.random.default_rng(1).integers([[3e10], [8]], size=(2, rows.row_count))
    matrix = np.c_[convert_to_csr(rows, 12).toarray(), 1.7e12 + starts, 1.7e12 + starts + delays]
    rows = create_rows(matrix, rows.labels - 9900 + 2 * delays + 1e-10 * starts)
    objective = Objective("squared", 1e-2, 0.0, False)
    optimum = compute_objective(rows, objective, *solve_precisely(rows, objective))
    return create_simulation(rows, objective, 4), rows, optimum


@pytest.mark.parametrize(
    "create_job", [create_price_lasso, create_redundant_lasso, create_pivot_lasso]
)
def test_collinear_lasso_certifies_with_true_gaps(create_job):
    simulation, rows, optimum = create_job()
    max_error = 5e-5 if simulation.problem.has_pivots else 1e-9
    record = train_and_check_bounds(simulation, rows, optimum, 250, max_error)
    assert record.gap <= simulation.problem.target_gap
    assert simulation.audit_state().mismatches == []


def test_weights_far_beyond_the_labels_stay_within_the_models_grid():
    generator = np.random.default_rng(0)
    deviations = generator.normal(size=500)
    matrix = np.c_[np.ones(500), -122.4 + 0.01 * deviations]
    rows = create_rows(matrix, generator.normal(deviations, 0.5))
    objective = Objective("squared", 1e-8, 0.0, False)
    optimum = compute_objective(rows, objective, *solve_precisely(rows, objective))
    simulation = create_simulation(rows, objective, target_gap=1e-7)
    record = train_and_check_bounds(simulation, rows, optimum, 300)
    assert record.gap <= 1e-7 and simulation.get_model(record.base)[0][0] > 1e4


def test_absent_workers_do_not_make_a_version_worse_than_the_zero_model():
    simulation, _, _ = create_price_lasso()
    simulation.run_round()
    for index in range(1, 500):
        record = simulation.run_round(absent=[index % 4] if index % 5 else [])
        if record.bounds:
            assert record.bounds.primal < simulation.problem.constant_loss
            if record.gap <= simulation.problem.target_gap:
                return
    pytest.fail("the job is uncertified after 500 rounds")


@pytest.mark.parametrize("create_job", [create_price_lasso, create_redundant_lasso])
def test_audit_replays_every_step_from_stored_states(create_job):
    simulation, _, _ = create_job()
    shift_count = 0
    for record in simulation.run_rounds(130):
        step = record.step
        for index, shards in enumerate(zip(record.base, simulation.shards, strict=True)):
            base, current = (
                decode_shard_state(simulation.problem, index, shard.encode_parts())
                for shard in shards
            )
            assert record.parameters.is_sweep or verify_step(base, current, step)
            if any(step.coefficients or ()) and np.ptp(current.history[:, 0], axis=0).any():
                shift_count += 1
                doubled = tuple(2 * coefficient for coefficient in step.coefficients)
                assert not verify_step(base, current, replace(step, coefficients=doubled))
                current.history = 2 * current.history
                assert not verify_step(base, current, step)
    assert shift_count > 5


def test_safeguard_takes_over_from_a_phase_without_progress(monkeypatch):
    monkeypatch.setattr(anderson, "_END_TIMEOUT", 60)
    monkeypatch.setattr(
        anderson, "minimize_in_subspace", lambda _, residuals: np.zeros(len(residuals) - 1)
    )
    simulation, rows, optimum = create_redundant_lasso()
    assert train_and_check_bounds(simulation, rows, optimum, 2000).gap <= 1e-4
    assert simulation.controller.anderson.has_ended
    assert not any(len(shard.history) for shard in simulation.shards)


def encode_terms(*arrays) -> list[SubspaceTerms]:
    return [SubspaceTerms(*(encode_floats(np.array(array, float).ravel()) for array in arrays))]


@pytest.mark.parametrize("seed", range(3))
def test_subspace_minimum_matches_the_solution_of_its_dual(seed):
    generator = np.random.default_rng(seed)
    gradient, l1_terms = generator.normal(0, 3, 8), generator.normal(size=(6, 9))
    offsets, matrix = l1_terms[:, 0], l1_terms[:, 1:]
    target = np.linalg.pinv(matrix) @ offsets - gradient
    expected = -gradient - lsq_linear(matrix.T, target, (-1, 1), method="bvls").x @ matrix
    result = minimize_in_subspace(encode_terms(gradient, np.eye(8), l1_terms), [1e-14] * 9)
    assert result == pytest.approx(expected, abs=1e-8)


@pytest.mark.parametrize(("row_residual", "expected"), [(1e-20, 1e9), (1e-3, 125)])
def test_step_without_curvature_ends_at_a_zero_weight_or_the_duals_error(row_residual, expected):
    terms = encode_terms([0], [[0]], [[1e9, -1]])
    assert minimize_in_subspace(terms, [row_residual] * 2) == pytest.approx([expected])
