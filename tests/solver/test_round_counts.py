"""The round table at a tenth of its size, and the rules that it depends on."""

import numpy as np
import pytest

from benchmarks import round_table
from dualgap.data.objective import Objective
from dualgap.solver.anchor import Anchor, move_anchor, solve_anchored_problem
from dualgap.solver.audit import verify_step
from dualgap.solver.model_function import encode_columns, encode_scales
from dualgap.solver.parameters import AnchorRule, Metric, WorkerReport
from dualgap.solver.safety_factors import choose_scale_offset, compute_safety_factor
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
        return choose_scale_offset(problem, [report] * 4)

    assert choose_offset(row_count) == choose_scale_offset(problem, []) == 0
    assert 0 < choose_offset(10) < choose_offset(0) < problem.weight_sum / 4
