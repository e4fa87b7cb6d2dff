"""Chooses rho, the momenta and the passes of each step from the signals of the last one."""

import math
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from dualgap.solver.controller.precision import (
    Precision,
    choose_resolutions,
    choose_starting_quantum,
    convert_quantum,
    create_precision,
    refine_precision,
)
from dualgap.solver.controller.signals import Signals
from dualgap.solver.parameters import AnchorRule, PassParameters, ProximalParameters, ShardReduction
from dualgap.solver.problem import Problem

# A job with fewer nonzeros repeats its pass, because a round's fixed cost exceeds that of a pass.
_MIN_NONZEROS_PER_ROUND, _ROW_COST_IN_NONZEROS, _MAX_PASS_COUNT = 1_000_000, 20, 256


class Controller(msgspec.Struct, frozen=True):
    step_count: int = 0
    rho_scale: float = 1.0
    margin_norm: float = 0.0
    precision: Precision = Precision()


class Choice(NamedTuple):
    """rule moves the anchor at the end of a step. proximal and passes are those of the next one."""

    controller: Controller
    rule: AnchorRule
    proximal: ProximalParameters
    passes: PassParameters


def plan_statistics(problem: Problem) -> Choice:
    """Return the settings under which the shards measure the complete statistics."""
    proximal = ProximalParameters(problem.l1, problem.l2, 0.0, problem.curvature, 1.0, 0.5, 0.5)
    return Choice(
        Controller(), AnchorRule(), proximal, PassParameters(choose_starting_quantum(problem))
    )


def start_controller(problem: Problem, columns: ShardReduction, worker_count: int) -> Choice:
    rho_scale = (
        100
        * max(1.0, columns.ratio_sum)
        / math.sqrt(max(1, columns.column_count) * problem.row_count)
    )
    precision = create_precision(problem, columns.square_sum, columns.column_count)
    return _choose_settings(
        problem,
        Controller(0, rho_scale * (0.2 if problem.is_warm else 1), columns.margin_norm, precision),
        0.0,
        worker_count,
    )


def update_controller(
    problem: Problem, controller: Controller, signals: Signals, worker_count: int
) -> Choice:
    tiny = 1e-16 * problem.constant_loss
    row, feature = max(tiny, signals.residuals.row), max(tiny, signals.residuals.feature)
    dual_movement = signals.measures.row_movement / problem.weight_sum + tiny
    movement = signals.columns.movement / problem.weight_sum + tiny
    imbalance = math.log(dual_movement / movement) + 0.4 * min(8, max(-3, math.log(row / feature)))
    change = min(0.2, max(-0.7, 0.2 * imbalance)) / (1 + controller.step_count / 50)
    rounding = signals.measures.rounding_residual / problem.weight_sum
    precision = refine_precision(
        problem, controller.precision, row + feature, row + movement + dual_movement, rounding
    )
    budget = 0.4 * problem.target_gap * problem.weight_sum
    hold_share = (
        signals.needs_feasible_duals * (budget / max(budget, signals.columns.slack_cost)) ** 3
    )
    controller = Controller(
        controller.step_count + 1,
        controller.rho_scale * math.exp(change),
        signals.columns.margin_norm,
        precision,
    )
    return _choose_settings(problem, controller, hold_share, worker_count)


def _choose_settings(
    problem: Problem, controller: Controller, hold_share: float, worker_count: int
) -> Choice:
    cost = problem.nonzero_count + _ROW_COST_IN_NONZEROS * problem.row_count
    pass_count = min(_MAX_PASS_COUNT, max(1, _MIN_NONZEROS_PER_ROUND // cost))
    passes = PassParameters(
        convert_quantum(problem, controller.precision.quantum), 1 - 0.3 / pass_count, pass_count
    )
    weight_resolution, drift_resolution = choose_resolutions(problem, controller.precision)
    proximal = plan_statistics(problem).proximal._replace(
        weight_resolution=weight_resolution, drift_resolution=drift_resolution
    )
    if problem.method == "cocoa+":
        # |w|_1 <= constant_loss / l1, so this l2 moves the optimum by less than the target gap.
        l2 = (
            problem.l2
            or problem.target_gap * (problem.l1 / problem.constant_loss) ** 2 / problem.weight_sum
        )
        proximal = proximal._replace(
            l2=l2, rho_scale=0.0, intercept_rho=l2, sigma=float(worker_count)
        )
        return Choice(
            controller,
            AnchorRule(),
            proximal,
            replace(passes, quantum=max(1, passes.quantum >> worker_count.bit_length() + 4)),
        )
    ramp = controller.step_count / (controller.step_count + 2)
    proximal = proximal._replace(
        l1_margin=0.4 * problem.target_gap * problem.weight_sum / controller.margin_norm
        if controller.margin_norm
        else 0.0,
        rho_scale=controller.rho_scale,
        dense_share=0.3 * controller.rho_scale / math.sqrt(problem.curvature * problem.weight_sum),
        local_momentum=0.7 * ramp,
        linear_friction=0.37,
        root_friction=0.17,
        dense_momentum=0.7 * ramp,
    )
    return Choice(
        controller,
        AnchorRule(0.3 * ramp, 0.3 * ramp, 10.0, 0.3 * ramp, hold_share),
        proximal,
        passes,
    )
