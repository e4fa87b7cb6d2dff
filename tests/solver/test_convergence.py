"""Every objective certifies on hard inputs, with absent workers, and in the fallback."""

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks import round_table
from benchmarks.hard_inputs import (
    BASIC_INPUTS,
    PENALTIES,
    Case,
    count_rounds,
    create_objective,
    generate_clicks,
    transform_rows,
)
from benchmarks.matrices import convert_to_csr
from benchmarks.simulation import Simulation, generate_partitions, split_partitions
from dualgap.data.generator import GeneratorSettings
from dualgap.data.matrices import create_rows
from dualgap.data.objective import LOSSES, Objective
from dualgap.data.rows import Rows, concatenate_rows
from dualgap.errors import NotCertifiedError
from dualgap.solver import safeguard
from dualgap.solver.audit import verify_step
from dualgap.solver.model_function import compute_column_metric
from dualgap.solver.parameters import AnchorMode
from dualgap.solver.shard import decode_shard_state
from dualgap.solver.tuning import TUNINGS
from tests.solver.problems import compute_objective, create_simulation, generate_rows


def assert_certified(simulation: Simulation, rows: Rows, max_round_count: int) -> int:
    """Train, check the final bound against the rows, and return the number of rounds."""
    *_, record = simulation.run_rounds(max_round_count)
    assert record.gap <= simulation.problem.target_gap
    model = simulation.get_model(record.base)
    primal = compute_objective(rows, simulation.problem.objective, *model)
    assert simulation.best_dual <= primal <= record.bounds.primal
    return record.index


def list_hard_cases() -> list[Case]:
    """Pair every input with every loss, every penalty and both values of each other setting."""
    return [
        Case(
            name,
            loss,
            penalty=list(PENALTIES)[(index + offset + is_single_pass) % 3],
            fit_intercept=(index + offset) % 2 == is_single_pass,
            is_weighted=(index // 2 + offset) % 2 == 1,
            is_single_pass=is_single_pass,
        )
        for index, name in enumerate(BASIC_INPUTS)
        for offset, loss in enumerate(LOSSES)
        for is_single_pass in (False, True)
    ]


@pytest.mark.parametrize("case", list_hard_cases(), ids=lambda case: "-".join(map(str, case)))
def test_hard_input_certifies(case):
    assert count_rounds(case, 5000) <= 5000


@pytest.mark.parametrize("scale", [1, 10, 1000])
def test_separable_rows_certify(scale):
    matrix = convert_to_csr(generate_rows("logistic"), 30) * scale
    rows = create_rows(matrix, (matrix @ np.linspace(-1, 1, 30) > 0).astype(float))
    assert_certified(create_simulation(rows, create_objective(rows, "logistic", "l2")), rows, 1000)


@pytest.mark.usefixtures("single_pass")
@pytest.mark.parametrize("loss", LOSSES)
def test_job_certifies_while_workers_are_absent_or_lost(loss):
    rows = generate_clicks(8000, 100)
    simulation = create_simulation(rows, create_objective(rows, loss, "both"), 10, target_gap=1e-3)
    generator = np.random.default_rng(0)
    for _ in range(60):
        simulation.run_round(absent=generator.choice(10, 3, replace=False).tolist())
    assert simulation.run_round().bounds.primal < simulation.problem.constant_loss
    simulation.reassign_blocks(7, seed=1)
    assert_certified(simulation, rows, 500)


@pytest.mark.usefixtures("single_pass")
def test_excluded_update_leaves_no_momentum():
    rows = generate_clicks(2000, 60)
    duals = []
    for is_attempted in (True, False):
        simulation = create_simulation(rows, create_objective(rows, "logistic", "l2"))
        *_, record = simulation.run_rounds(8)
        worker = simulation.workers[0]
        worker.pull_model(simulation.shards)
        if is_attempted:
            worker.local.run_step(record.parameters, worker.duals, None, 0, lambda _: False)
        simulation.run_round(absent=[0])
        simulation.run_round()
        duals.append(worker.duals)
    assert np.array_equal(*duals)


@pytest.mark.parametrize(
    ("loss", "penalty"), [("logistic", "l2"), ("squared", "l1"), ("hinge", "both")]
)
@pytest.mark.usefixtures("single_pass")
def test_fallback_alone_certifies_and_passes_the_audit(monkeypatch, loss, penalty):
    monkeypatch.setattr(
        safeguard.Safeguard, "is_fallback", property(lambda state: state.step_count > 6)
    )
    monkeypatch.setattr(
        safeguard.Safeguard,
        "step_share",
        property(lambda state: 20 / max(20, state.step_count + 14)),
    )
    rows = generate_rows(loss)
    # With 3 workers, one pass solves each anchored problem of the squared loss.
    worker_count = 24 if loss == "squared" else 3
    objective = create_objective(rows, loss, penalty)
    simulation = create_simulation(rows, objective, worker_count, target_gap=1e-3)
    for record in simulation.run_rounds(5000):
        if not record.parameters.is_sweep:
            assert verify_step(record.base[0], simulation.shards[0], record.step)
    assert record.gap <= 1e-3
    assert record.step.rule.relaxation < 1 and record.step.rule.base_momentum == 0
    assert simulation.audit_state().mismatches == []


@pytest.mark.parametrize("mode", [AnchorMode.HOLD, AnchorMode.MOVE_TO_BASE])
def test_anchor_modes_of_earlier_releases_replay(mode):
    rows = generate_rows("hinge")
    simulation = create_simulation(rows, create_objective(rows, "hinge", "l2"))
    *_, record = simulation.run_rounds(5)
    base, step = record.base[0], replace(record.step, mode=mode)
    successor = base.create_successor(simulation.shards[0].limbs, step)
    expected = base.anchor.center if mode == AnchorMode.HOLD else base.weights
    assert np.array_equal(successor.anchor.center, expected)
    assert verify_step(base, successor, step)


@pytest.mark.usefixtures("single_pass")
def test_damped_steps_replay_from_stored_states():
    rows = generate_rows("hinge")
    simulation = create_simulation(rows, create_objective(rows, "hinge", "l1"), target_gap=1e-7)
    for record in simulation.run_rounds(260):
        if not record.parameters.is_sweep:
            base = decode_shard_state(simulation.problem, 0, record.base[0].encode_parts())
            assert verify_step(base, simulation.shards[0], record.step)
    assert record.step.rule.damping > 0 and len(base.anchor.average) > 0
    assert simulation.audit_state().mismatches == []


@pytest.mark.parametrize(("processed_share", "is_reduced"), [(1.0, True), (0.7, False)])
def test_early_growth_reduces_acceleration_unless_rows_were_absent(processed_share, is_reduced):
    state = safeguard.Safeguard()
    for step in range(8):
        state = safeguard.observe_progress(state, 0.4**step, 0.4**step, 1.0)
    assert not state.is_plateau
    for gap in (0.01, 0.02, 0.03):
        state = safeguard.observe_progress(state, gap, gap, 1.0)
        state = safeguard.detect_instability(state, gap, gap)
        state = safeguard.observe_processed_rows(state, processed_share)
    assert (state.acceleration < 1) == state.is_plateau == is_reduced


def test_stall_reduces_acceleration_then_starts_the_fallback_until_the_gap_improves():
    state = safeguard.Safeguard()
    for step in range(100):
        state = safeguard.observe_progress(state, 0.95**step, 1.0, 1.0)
    assert state.acceleration == 1 and not state.is_fallback
    gap_step = state.gap_step
    while state.step_count < 4500:
        state = safeguard.observe_progress(state, 0.95**100, 1.0, 1.0)
        assert state.is_fallback == (state.step_count > 200 + 2 * gap_step)
    assert state.acceleration < 0.01
    assert state.relaxation == 4 * (200 + gap_step) / (4500 - gap_step)
    assert safeguard.adapt_safety_factor(state, 0.5, [], []) == 1
    state = safeguard.observe_progress(state, 0.95**104, 1.0, 1.0)
    assert state.is_fallback and state.relaxation == 1
    state = safeguard.observe_progress(state, 0.95**150, 1.0, 1.0)
    assert not state.is_fallback and state.relaxation > 1


@pytest.mark.parametrize(
    ("changes", "row_residual", "is_diverging"),
    [
        ({}, 0.05, True),
        ({}, 0.03, False),
        ({"gap": 100.0}, 0.6, True),
        ({"gap": 100.0}, 0.4, False),
        ({"acceleration": 1.0}, 0.6, False),
        ({"incomplete_step": 18}, 0.6, False),
    ],
)
def test_divergence_starts_the_damping_at_once(changes, row_residual, is_diverging):
    state = replace(safeguard.Safeguard(acceleration=0.7, step_count=20, gap=0.01), **changes)
    state = safeguard.detect_divergence(state, row_residual, constant_loss=0.5)
    assert state.is_conservative == is_diverging
    state = safeguard.observe_progress(state, 0.001, 1.0, 1.0)
    assert (state.damping > 0) == is_diverging and not state.is_conservative


@pytest.mark.usefixtures("single_pass")
def test_model_of_unmixed_rows_is_better_than_the_constant_one_from_round_40():
    rows = concatenate_rows(generate_partitions(GeneratorSettings(50_000, 600, 40)))
    objective = Objective("logistic", 0.0, 10 / rows.row_count, True)
    simulation = create_simulation(rows, objective, 40, is_mixed=False)
    for record in simulation.run_rounds(100):
        assert record.index < 40 or record.bounds.primal < simulation.problem.constant_loss
    assert record.gap <= 1e-4


@pytest.mark.usefixtures("single_pass")
def test_hinge_loss_certifies_a_small_gap():
    rows = generate_rows("hinge")
    simulation = create_simulation(rows, create_objective(rows, "hinge", "l2"), target_gap=1e-9)
    assert_certified(simulation, rows, 1500)


def test_outlier_residuals_are_not_a_divergence():
    generator = np.random.default_rng(1)
    matrix = generator.normal(size=(1400, 7))
    margins = matrix @ np.r_[1.5, generator.normal(size=6)] + generator.logistic(size=1400)
    matrix[(generator.random(1400) < 0.02) & (margins < 0), 0] = 1e15
    rows = create_rows(matrix, (margins > 0) * 1.0)
    objective = Objective("logistic", 0.0, 10 / rows.row_count, True)
    assert_certified(Simulation(split_partitions([rows], 48), objective, 3), rows, 800)


def test_revisits_keep_the_duals_feasible_and_raise_the_dual_objective():
    rows = generate_rows("hinge")
    simulation = create_simulation(rows, create_objective(rows, "hinge", "l2"), 1, shard_count=1)
    *_, record = simulation.run_rounds(10)
    (worker,), (shard,), problem = simulation.workers, simulation.shards, simulation.problem
    worker.pull_model(simulation.shards)
    matrix = np.c_[np.ones(rows.row_count), convert_to_csr(rows, 30).toarray()]
    columns = [
        compute_column_metric(shard.metric, code, not index)
        for index, code in enumerate(shard.codes)
    ]
    rho, strength = np.array([(column.rho, column.strength) for column in columns]).T
    values = []
    for pass_count in (1, 4):
        parameters = replace(
            record.parameters,
            pass_count=pass_count,
            revisits_changed_rows=pass_count > 1,
            uses_local_momentum=False,
        )
        duals = worker.local.run_step(parameters, worker.duals, None, 0, lambda _: False).duals
        assert np.count_nonzero(duals != worker.duals) < 64, "a batch must span several revisits"
        magnitudes = duals * (2 * rows.labels - 1) * problem.dual_unit
        assert (magnitudes >= 0).all() and (magnitudes <= rows.weights).all()
        shifted = problem.dual_unit * duals @ matrix + rho * shard.anchor.center
        values.append(magnitudes.sum() - (shifted**2 / strength).sum() / 2)
    assert values[1] > values[0]


def test_slow_progress_is_not_a_limit_cycle():
    state = safeguard.Safeguard()
    for step in range(1, 10_000):
        state = safeguard.observe_progress(state, 1 / max(step, 50), 1.0, 1.0)
    assert state.acceleration < 1 and not state.is_fallback


@pytest.mark.parametrize("worker_count", [1, 4])
def test_job_in_a_limit_cycle_certifies(worker_count):
    case = Case(
        "uncentered columns",
        "hinge",
        "l1",
        fit_intercept=False,
        is_weighted=True,
        worker_count=worker_count,
        is_single_pass=True,
        seed=1001,
    )
    assert count_rounds(case, 1200) <= 1200


@pytest.mark.usefixtures("single_pass")
@pytest.mark.parametrize("factor", [1e-4, 1e4, 1e7])
@pytest.mark.parametrize("loss", LOSSES)
def test_controller_recovers_from_a_wrong_initial_rho(monkeypatch, loss, factor):
    tuning = TUNINGS[loss]
    monkeypatch.setitem(TUNINGS, loss, tuning._replace(initial_rho=factor * tuning.initial_rho))
    rows = generate_rows(loss)
    assert_certified(create_simulation(rows, create_objective(rows, loss, "l2")), rows, 1000)


def test_main_job_takes_few_rounds_and_a_warm_start_far_fewer():
    case, worker_count = round_table.CASES[0], 40
    settings = round_table.create_settings(case, 200_000, partition_count=96)
    old_blocks, new_blocks = round_table.generate_windows(settings, worker_count)
    cold = round_table.create_simulation(case, old_blocks, worker_count)
    assert round_table.count_rounds(cold) <= case.target_round_count
    warm = round_table.create_simulation(case, new_blocks, worker_count, previous=cold)
    assert round_table.count_rounds(warm) <= 0.7 * cold.round_count


def test_column_of_magnitude_1e20_certifies(single_pass):
    rows = transform_rows(0, lambda matrix: np.c_[matrix, 1e20 * np.cos(np.arange(len(matrix)))])
    assert_certified(create_simulation(rows, create_objective(rows, "logistic", "l2")), rows, 300)


def test_unsolvable_column_is_reported_instead_of_running_to_the_round_limit(single_pass):
    rows = transform_rows(0, lambda matrix: np.c_[matrix, 1e28 * np.cos(np.arange(len(matrix)))])
    simulation = create_simulation(rows, create_objective(rows, "logistic", "l2"))
    with pytest.raises(NotCertifiedError, match=r"features \[30\] are too large.*rescale"):
        list(simulation.run_rounds(2000))


def test_subnormal_weight_is_harmless():
    rows = generate_rows("squared")
    rows.weights[0] = 5e-324
    assert_certified(create_simulation(rows, create_objective(rows, "squared", "l2")), rows, 200)
