"""The round table at a tenth of its size, and the rules that it depends on."""

import numpy as np
import pytest

from benchmarks import round_table
from benchmarks.simulation import generate_partitions, split_partitions
from dualgap.data.normalization import normalize_rows
from dualgap.data.objective import Objective
from dualgap.solver import mixing
from dualgap.solver.anchor import Anchor, move_anchor, solve_anchored_problem
from dualgap.solver.arrays import RECORD_TYPE
from dualgap.solver.audit import verify_step
from dualgap.solver.codecs import MAX_VARINT_SIZE, write_varint
from dualgap.solver.controller_state import ControllerState
from dualgap.solver.model_function import (
    compute_column_metric,
    decode_magnitude,
    encode_columns,
    encode_scales,
)
from dualgap.solver.model_transfer import apply_differences
from dualgap.solver.parameters import AnchorRule, Metric, WorkerReport
from dualgap.solver.rho import compute_rho_change
from dualgap.solver.safety_factors import choose_scale_offset, compute_safety_factor
from dualgap.solver.scaling import get_tuning
from dualgap.solver.shard import decode_shard_state
from tests.solver.problems import create_simulation, generate_rows


@pytest.mark.parametrize("case", round_table.CASES, ids=lambda case: case.name)
def test_click_job_meets_its_round_target_and_passes_the_audit(case):
    worker_count = 40
    settings = round_table.create_settings(case, 200_000)
    blocks = round_table.generate_blocks(settings, worker_count)
    simulation = round_table.create_simulation(case, blocks, worker_count)
    for record in simulation.run_rounds(case.target_round_count):
        if not record.parameters.is_sweep:
            base = decode_shard_state(simulation.problem, 0, record.base[0].encode_parts())
            assert verify_step(base, simulation.shards[0], record.step)
    assert record.gap <= round_table.TARGET_GAP
    assert simulation.audit_state().mismatches == []


def run_mixing_job(blocks_per_worker):
    """Return the round count, and whether any step used the constants for weak mixing."""
    case, worker_count = round_table.CASES[0], 50
    partitions = generate_partitions(round_table.create_settings(case, 500_000, seed=1))
    blocks = split_partitions(partitions, worker_count * blocks_per_worker)
    simulation = round_table.create_simulation(case, blocks, worker_count)
    states = [simulation.controller.mixing.is_weak for _ in simulation.run_rounds(100)]
    return len(states), any(states)


def test_weak_mixing_is_detected_and_saves_rounds(monkeypatch):
    round_count, is_detected = run_mixing_job(10)
    monkeypatch.setattr(mixing, "_MIN_STEP_COUNT", 1000)
    assert is_detected
    assert round_count < run_mixing_job(10)[0]


def test_well_mixed_job_keeps_the_default_constants():
    assert not run_mixing_job(100)[1]


@pytest.mark.parametrize("fit_intercept", [False, True])
def test_only_a_nearly_constant_column_beside_an_intercept_has_a_smaller_magnitude(fit_intercept):
    row_indices = np.arange(4096)
    matrix = np.c_[row_indices >= 0, row_indices >= 4, row_indices >= 1024].astype(float)
    rows = normalize_rows(
        np.arange(0, matrix.size + 1, 3), np.tile(range(3), 4096), matrix.ravel(), row_indices % 2
    )[0]
    objective = Objective("logistic", 0.0, 0.01, fit_intercept)
    simulation = create_simulation(rows, objective, shard_count=1)
    simulation.run_round()
    magnitudes = [decode_magnitude(code) for code in simulation.shards[0].codes]
    assert magnitudes == [1, 1, 2.0**-7 if fit_intercept else 1, 1]


def test_shrinking_weight_holds_its_slack_up_to_l1_when_rho_changes():
    metric = Metric(l1=4.0, l2=0.0, rho_scale=10.0)
    next_metric = metric._replace(rho_scale=5.0)
    codes = encode_columns(np.ones(3), np.ones(3))
    shared = np.array([5.0, 3.0, -2.0])  # The slacks are -1, 1 and 6.
    anchor = Anchor(np.ones(3), np.ones(3), np.zeros(3, np.uint8), np.empty(0))
    solution = solve_anchored_problem(metric, codes, False, shared, anchor.center)
    rule = AnchorRule(hold_share=1.0)
    anchor = move_anchor(rule, metric, next_metric, codes, False, anchor, solution)
    next_solution = solve_anchored_problem(next_metric, codes, False, shared, anchor.center)
    assert (next_solution - solution) * next_metric.rho_scale == pytest.approx([1, 0, -2])


@pytest.mark.parametrize("value", [2.0**-20, 1.0, 2.0**20])
def test_safety_factor_falls_only_for_rare_features_in_any_unit(value):
    def compute_factor(row_count, offset):
        counts = np.array([float(row_count)])
        (code,) = encode_columns(counts * value**2, counts)
        (local_code,) = encode_scales(counts * value**2 / 64, rounds_up=False)
        return compute_safety_factor(code, local_code, offset)

    assert compute_factor(64, 0.0) == 64
    assert compute_factor(64, 8.0) == 8
    assert compute_factor(2**20, 8.0) == pytest.approx(64, rel=1e-3)


def test_scale_offset_is_zero_if_all_duals_change_and_bounded_if_none_does():
    rows = generate_rows("hinge")
    problem = create_simulation(rows, Objective("hinge", 0.0, 0.01, True)).problem
    row_count = rows.row_count // 4

    def choose_offset(changed_row_count):
        report = WorkerReport(row_count, row_count, changed_row_count=changed_row_count)
        return choose_scale_offset(problem, get_tuning(problem), [report] * 4)

    assert choose_offset(row_count) == choose_scale_offset(problem, get_tuning(problem), []) == 0
    assert 0 < choose_offset(10) < choose_offset(0) < problem.weight_sum / 4


def compute_continued_share(row_count, scale_offset):
    """Return the share of its last offset that one of 64 workers adds again as its slope."""
    metric = Metric(local_momentum=0.5, scale_offset=scale_offset, min_resolution=1e-3)
    counts = np.array([float(row_count)])
    codes = encode_columns(counts, counts), encode_scales(counts / 64, rounds_up=False)
    records = np.zeros(1, RECORD_TYPE)
    records["slope"] = 1.0
    content = np.zeros(2 * MAX_VARINT_SIZE, np.uint8)
    size = write_varint(content, write_varint(content, 0, 0), 1)  # 1 encodes a drift of 0.
    flags = False, True, True, False, True
    indices = np.zeros(1, np.uint32)
    assert apply_differences(content, metric, *flags, *codes, indices, records) == size
    return -records["slope"][0] / records["gain"][0]


def test_local_momentum_does_not_amplify_the_last_change_with_a_smaller_safety_factor():
    assert compute_continued_share(64, 0.0) == pytest.approx(0.5)
    assert compute_continued_share(2**20, 8.0) == pytest.approx(0.5, rel=1e-3)
    assert compute_continued_share(64, 8.0) == pytest.approx(1.0)


def test_l1_margins_are_proportional_to_the_column_norms_and_cost_a_share_of_the_target_gap():
    simulation = create_simulation(
        generate_rows("squared"), Objective("squared", 0.01, 0.0, True), shard_count=1
    )
    *_, record = simulation.run_rounds(1000)
    problem, (shard,) = simulation.problem, record.base
    columns = [compute_column_metric(shard.metric, code, False) for code in shard.codes[1:]]
    margins = np.array([problem.l1 - column.l1 for column in columns])
    ratios = margins / np.sqrt(shard.statistics.columns.square_sums[1:])
    assert ratios == pytest.approx(ratios[0], rel=1e-3)
    cost = margins @ abs(shard.weights[1:]) / problem.weight_sum
    assert cost == pytest.approx(get_tuning(problem).margin_share * problem.target_gap, rel=0.01)


@pytest.mark.parametrize("is_finishing", [False, True])
def test_rho_does_not_rise_once_only_the_feature_residual_remains(is_finishing):
    objective = Objective("squared", 0.01, 0.0, True)
    problem = create_simulation(generate_rows("squared"), objective).problem
    controller = ControllerState(is_finishing=is_finishing)
    assert compute_rho_change(problem, controller, 1.0, 100.0) < 0
    assert (compute_rho_change(problem, controller, 100.0, 1.0) > 0) != is_finishing
