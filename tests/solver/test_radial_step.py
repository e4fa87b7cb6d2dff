"""The step along the weights, and the other rules of slow hinge jobs."""

import pytest
from msgspec.structs import replace

from benchmarks.hard_inputs import Case, count_rounds, create_case_simulation
from dualgap.solver.audit import verify_step
from dualgap.solver.controller_state import ControllerState
from dualgap.solver.parameters import (
    ColumnTotals,
    ShardReduction,
    StartingFit,
    StepParameters,
    WorkerReport,
)
from dualgap.solver.radial_step import RadialStep, choose_radial_step
from dualgap.solver.rho import sum_dual_movements
from dualgap.solver.safeguard import Safeguard
from dualgap.solver.shard_settings import create_anchor_rule

SEPARABLE_INPUT = "separable rows scaled by 1000"
DAMPED = Safeguard(step_count=500, gap_step=490)


def choose_scale(safeguard: Safeguard, slope: float, hold_share=0.0, square_norm=1e3) -> float:
    reduction = ShardReduction(
        ColumnTotals(1, 1, 1),
        (0, 0, 0),
        slack_cost=2.0,
        radial_slope=slope,
        square_norm=square_norm,
    )
    return choose_radial_step(RadialStep(0.0, 1.0), safeguard, [reduction], hold_share, 1e9).scale


def test_scale_follows_the_slope_up_to_the_damping():
    assert 1 < choose_scale(DAMPED, 0.01) < choose_scale(DAMPED, 100.0) == 1 + DAMPED.damping
    assert choose_scale(DAMPED, -100.0) == 1 - DAMPED.damping


def test_curvature_near_that_of_rho_needs_no_scale():
    assert choose_scale(DAMPED, 1.0, square_norm=5.0) == 1


def test_held_slack_does_not_shrink_the_weights():
    assert choose_scale(DAMPED, -2.0, hold_share=1.0) == 1


@pytest.mark.parametrize("step_count", [20, 5000])
def test_undamped_and_diminishing_steps_are_not_scaled(step_count):
    assert choose_scale(Safeguard(step_count=step_count), 1.0) == 1


@pytest.mark.parametrize(
    "case",
    [
        Case(SEPARABLE_INPUT, "hinge", "l1", is_single_pass=True, seed=10),
        Case(SEPARABLE_INPUT, "hinge", "both", worker_count=16, seed=31337),
    ],
)
def test_separable_rows_certify_in_few_rounds(case):
    assert count_rounds(case, 1500) <= 1500


def test_scaled_steps_replay():
    simulation, _ = create_case_simulation(Case(SEPARABLE_INPUT, "hinge", "l1", seed=10))
    scales = []
    for record in simulation.run_rounds(300):
        if record.step.rule.scale != 1:
            assert verify_step(record.base[0], simulation.shards[0], record.step)
            scales.append(record.step.rule.scale)
    assert max(scales) > 1.01


def test_rounding_residual_of_the_finest_quantum_is_no_movement():
    simulation, _ = create_case_simulation(Case(SEPARABLE_INPUT, "hinge", "l1"))
    reports = [WorkerReport(600, 600, rounding_residual=1.0)]
    movements = [
        sum_dual_movements(simulation.problem, DAMPED, StepParameters(False, True, size), reports)
        for size in (1, 2)
    ]
    assert movements == [0, 1]


@pytest.mark.parametrize(
    ("previous_dual_unit", "new_weight_sum", "expected"),
    [(None, 0.0, False), (1.0, 0.0, False), (1.0, 20.0, True)],
)
def test_only_a_warm_start_with_new_rows_is_damped_early(
    previous_dual_unit, new_weight_sum, expected
):
    simulation, _ = create_case_simulation(Case(SEPARABLE_INPUT, "hinge", "l2"))
    problem = replace(simulation.problem, previous_dual_unit=previous_dual_unit)
    controller = ControllerState(step_count=5, starting_fit=StartingFit(0.0, new_weight_sum))
    assert (create_anchor_rule(problem, controller, 0.0).damping > 0) == expected
