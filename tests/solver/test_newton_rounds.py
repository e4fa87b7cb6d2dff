"""Newton rounds certify what the diagonal metric cannot, with true and auditable bounds."""

from fractions import Fraction

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.hard_inputs import (
    create_objective,
    generate_amounts,
    generate_constants,
    generate_events,
    generate_partial_sentinels,
    generate_price_labels,
    generate_sentinels,
)
from benchmarks.matrices import convert_to_csr
from benchmarks.simulation import Simulation
from dualgap.data.matrices import create_rows
from dualgap.data.objective import Objective
from dualgap.errors import NotCertifiedError
from dualgap.solver import newton
from dualgap.solver.audit import verify_step
from dualgap.solver.double_double import decode_pairs
from dualgap.solver.newton_sums import decode_newton_sums
from dualgap.solver.shard import decode_shard_state
from tests.solver.problems import (
    compute_objective,
    create_simulation,
    generate_rows,
    train_and_check_bounds,
)
from tests.solver.test_ill_conditioned_columns import solve_precisely

INPUTS = {
    "overlap": lambda: generate_partial_sentinels(1, 999999999, (0.2, 0.2), 0.98, 200),
    "one class": lambda: generate_partial_sentinels(1, 1e20, (0.9, 0.0), 0.9, 200),
    "constants": lambda: generate_constants(1, 200),
    "nanoseconds": lambda: generate_events(1, 1e9, True, 200),
    "weighted": lambda: generate_rows("logistic", row_count=200, feature_count=8),
}


@pytest.fixture(autouse=True)
def start_newton_rounds_early(monkeypatch, disable_newton_rounds):
    monkeypatch.setattr(newton, "MIN_STEP_COUNT", -newton.MAX_NEWTON_COLUMN_COUNT)


def run_until_trial(loss: str = "logistic") -> Simulation:
    """Return a job whose committed model is a step of nonzero length."""
    rows = INPUTS["overlap"]()
    simulation = create_simulation(rows, create_objective(rows, loss, "both"))
    list(simulation.run_rounds(3))
    assert simulation.controller.newton_search.step_length
    return simulation


@pytest.mark.parametrize(
    ("name", "loss", "penalty", "fit_intercept"),
    [
        ("overlap", "logistic", "l1", True),
        ("overlap", "hinge", "l2", False),
        ("one class", "logistic", "l2", True),
        ("constants", "hinge", "l1", False),
        ("constants", "squared", "l1", True),
        ("nanoseconds", "logistic", "both", False),
        ("weighted", "hinge", "l1", True),
    ],
)
def test_every_round_has_true_bounds_and_passes_the_audit(name, loss, penalty, fit_intercept):
    rows = INPUTS[name]()
    objective = create_objective(rows, loss, penalty, fit_intercept)
    simulation = create_simulation(rows, objective, target_gap=1e-7, feature_count=100)
    list(simulation.run_rounds(2))
    result = simulation.audit_state()
    for record in simulation.run_rounds(300):
        primal = compute_objective(rows, objective, *simulation.get_model(record.base))
        assert simulation.best_dual <= primal <= record.bounds.primal <= primal * (1 + 1e-9)
        assert result.mismatches == []
        assert (result.bounds.primal, result.bounds.dual) == pytest.approx(
            (record.bounds.primal, record.bounds.dual), rel=1e-12
        )
        for base, shard in zip(record.base, simulation.shards, strict=True):
            stored = decode_shard_state(simulation.problem, base.shard_index, base.encode_parts())
            assert verify_step(stored, shard, record.step)
        result = simulation.audit_state()
    assert record.gap <= 1e-7
    reference = compute_objective(rows, objective, *solve_precisely(rows, objective))
    assert simulation.best_dual <= reference


def test_diverging_lasso_on_prices_certifies_at_default_settings(monkeypatch):
    monkeypatch.undo()
    rows = generate_price_labels(2)
    objective = create_objective(rows, "squared", "l1", fit_intercept=False)
    optimum = compute_objective(rows, objective, *solve_precisely(rows, objective))
    *_, record = create_simulation(rows, objective, 1, target_gap=1e-9 * optimum).run_rounds(250)
    assert record.bounds.dual <= optimum <= record.bounds.primal
    assert record.gap <= 1e-9 * optimum


def test_more_large_columns_than_a_summary_lists_certify_with_exact_zeros():
    rows = generate_amounts(1, 140, 600)
    objective = Objective("logistic", 30.0, 0.0, True)
    simulation = create_simulation(rows, objective, target_gap=1e-9)
    *_, record = simulation.run_rounds(200)
    assert record.gap <= 1e-9
    for _ in range(8):  # The slopes of large columns need a far more accurate model than the gap.
        record = simulation.run_round()
    weights, intercept = simulation.get_model(record.base)
    matrix = convert_to_csr(rows, len(weights))
    slopes = (rows.labels - 1 / (1 + np.exp(-matrix @ weights - intercept))) @ matrix / 600
    assert 10 < np.count_nonzero(weights) < 140
    assert np.array_equal(weights == 0, abs(slopes) < 0.99 * objective.l1)


def test_shared_sentinel_of_1e15_certifies():
    rows = generate_sentinels(1, 1e15, "same rows")
    simulation = create_simulation(rows, create_objective(rows, "logistic", "l2"))
    record = train_and_check_bounds(simulation, rows, np.inf, 200)
    assert 0 <= record.gap <= 1e-4


@pytest.mark.parametrize(("loss", "sentinel"), [("logistic", 1e20), ("squared", 1e29)])
def test_shared_sentinel_beyond_float64_fails_and_names_the_features(loss, sentinel):
    rows = generate_sentinels(1, sentinel, "same rows", 200)
    simulation = create_simulation(rows, create_objective(rows, loss, "l2"))
    with pytest.raises(NotCertifiedError, match=r"indices [0-3](, [0-3])+ must cancel.*sentinel"):
        list(simulation.run_rounds(300))


def test_column_of_rows_with_negligible_weights_keeps_the_bound_true():
    matrix = np.c_[np.arange(40) % 3, np.arange(40) == 0]
    rows = create_rows(matrix, np.arange(40) % 2, np.r_[1e-25, 0.0, np.ones(38)])
    objective = Objective("logistic", 0.0, 0.01, True)
    optimum = compute_objective(rows, objective, *solve_precisely(rows, objective))
    simulation = create_simulation(rows, objective, target_gap=1e-9)
    assert train_and_check_bounds(simulation, rows, optimum, 100).gap <= 1e-9
    assert simulation.controller.newton_search.columns == (0, 1)


def test_rounds_with_absent_workers_hold_the_anchor():
    simulation = run_until_trial()
    for _ in range(4):
        search = simulation.controller.newton_search
        simulation.run_round(absent=[1])
        assert simulation.controller.newton_search == search
        assert simulation.audit_state().mismatches == []
        simulation.run_round()
    simulation.reassign_blocks(2, seed=1)
    *_, record = simulation.run_rounds(200)
    assert record.gap <= 1e-4
    assert simulation.audit_state().mismatches == []


def test_warm_start_continues_from_newton_rounds(monkeypatch):
    rows = generate_sentinels(1, 999999999, "one class", 200)
    objective = create_objective(rows, "logistic", "l2")
    previous = create_simulation(rows, objective, shard_count=1)
    *_, cold_record = previous.run_rounds(300)
    monkeypatch.undo()
    simulation = create_simulation(rows, objective, shard_count=1, previous=previous)
    assert train_and_check_bounds(simulation, rows, cold_record.bounds.primal, 400).gap <= 1e-4
    assert simulation.audit_state().mismatches == []


def test_v_is_the_exact_sum_over_the_committed_duals():
    simulation = run_until_trial("squared")
    search, unit = simulation.controller.newton_search, Fraction(simulation.problem.dual_unit)
    expected = unit * sum(
        dual * Fraction(value)
        for block_id, duals in simulation.get_duals().items()
        for dual, value in zip(
            duals.tolist(),
            convert_to_csr(simulation.blocks[block_id], 9).toarray()[:, 1],
            strict=True,
        )
    )
    shared = decode_newton_sums(len(search.columns), search.sums).shared[2]
    assert shared == complex(float(expected), float(expected - Fraction(float(expected))))


def test_audit_detects_a_changed_dual():
    simulation = run_until_trial()
    simulation.workers[0].duals[0] += 1
    assert "Newton round: v recomputed" in simulation.audit_state().mismatches[0]


@pytest.mark.parametrize(("field", "cause"), [("sums", "the metric"), ("anchor", "weights")])
def test_audit_detects_a_changed_metric_or_anchor(field, cause):
    simulation = run_until_trial()
    search = simulation.controller.newton_search
    pairs = decode_pairs(getattr(search, field))
    pairs[-1 if field == "sums" else 0] += 1e-6
    search = replace(search, **{field: pairs.tobytes()})
    simulation.controller = replace(simulation.controller, newton_search=search)
    assert any(cause in mismatch for mismatch in simulation.audit_state().mismatches)


def test_replay_rejects_an_anchor_that_is_not_the_previous_iterate():
    simulation = run_until_trial()
    first, *_, last = simulation.run_rounds(20)
    assert not verify_step(
        first.base[0], first.base[0].create_successor(first.base[0].limbs, last.step), last.step
    )


def test_lasso_with_a_column_of_magnitude_1e29_certifies():
    rows = generate_rows("squared")
    matrix = np.c_[convert_to_csr(rows, 30).toarray(), 1e29 * np.cos(np.arange(rows.row_count))]
    rows = create_rows(matrix, rows.labels)
    simulation = create_simulation(rows, Objective("squared", 1e-8, 0.0, True), target_gap=1e-9)
    assert 0 <= train_and_check_bounds(simulation, rows, np.inf, 20).gap <= 1e-9
