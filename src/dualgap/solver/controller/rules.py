"""Chooses rho, the momenta and the passes of each step from the signals of the last one."""

import math
from typing import NamedTuple

import msgspec

from dualgap.solver.controller.precision import (
    Precision,
    choose_resolutions,
    choose_starting_quantum,
    convert_quantum,
    create_precision,
    refine_precision,
)
from dualgap.solver.controller.safeguard import Safeguard, is_diverging, observe_progress
from dualgap.solver.controller.signals import Signals
from dualgap.solver.controller.tuning import convert_l1, get_tuning
from dualgap.solver.parameters import AnchorRule, PassParameters, ProximalParameters, ShardReduction
from dualgap.solver.problem import Problem

# A job with fewer nonzeros repeats its pass, because a round's fixed cost exceeds that of a pass.
_MIN_NONZEROS_PER_ROUND, _ROW_COST_IN_NONZEROS, _MAX_PASS_COUNT = 1_000_000, 20, 256
CYCLE_LENGTH = 3
_MAX_DECREASE = 0.7
_MIN_LOG_RATIO, _MAX_LOG_RATIO = -3.0, 8.0
_MIN_PENALTY_RATIO = 1e-3
_MAX_DAMPING = 0.2


class Controller(msgspec.Struct, frozen=True):
    """error is the smallest sum so far of F and the movement of the weights."""

    rho_scale: float = 1.0
    error: float = math.inf
    margin_norm: float = 0.0
    precision: Precision = Precision()
    safeguard: Safeguard = Safeguard()


class Choice(NamedTuple):
    """rule moves the anchor at the end of a step. proximal and passes are those of the next one."""

    controller: Controller
    rule: AnchorRule
    proximal: ProximalParameters
    passes: PassParameters


def plan_statistics(problem: Problem) -> Choice:
    """Return the settings under which the shards measure the complete statistics."""
    tuning = get_tuning(problem)
    proximal = ProximalParameters(
        problem.l1,
        problem.l2,
        curvature=problem.curvature,
        rho_scale=1.0,
        rho_exponent=tuning.rho_exponent,
        magnitude_exponent=tuning.magnitude_exponent - tuning.rho_exponent,
    )
    passes = PassParameters(choose_starting_quantum(problem))
    return Choice(Controller(), AnchorRule(), proximal, passes)


def start_controller(
    problem: Problem, columns: ShardReduction, worker_count: int, is_warm: bool
) -> Choice:
    """A small rho_scale raises the curvature of the rows' steps, and a large one slows the weights
    that only the penalty determines. The first lies between the scales at which either matters."""
    tuning = get_tuning(problem)
    power = 1 - tuning.rho_exponent
    ratio_sum = columns.ratio_sum
    ratio_sum += max(1, problem.dense_count) * (problem.curvature * problem.weight_sum) ** power
    row_scale = ratio_sum / problem.row_count * worker_count ** (2 * tuning.worker_exponent)
    penalty_ratio = (problem.l2 + convert_l1(problem)) ** power / row_scale
    rho_scale = row_scale * (_MIN_PENALTY_RATIO + penalty_ratio) ** tuning.penalty_exponent
    controller = Controller(
        rho_scale * (tuning.warm_rho if is_warm else tuning.cold_rho),
        margin_norm=columns.margin_norm,
        precision=create_precision(problem, columns.square_sum, columns.column_count),
    )
    hessian_share = tuning.warm_share if is_warm else tuning.cold_share
    return _choose_settings(problem, controller, hessian_share, 0.0, worker_count)


def update_controller(
    problem: Problem, controller: Controller, signals: Signals, worker_count: int
) -> Choice:
    tuning, (row, feature, _) = get_tuning(problem), signals.residuals
    movement = signals.columns.movement / problem.weight_sum
    dual_movement = signals.measures.row_movement / problem.weight_sum
    rounding = signals.measures.rounding_residual / problem.weight_sum
    error, gap = max(0.0, row) + movement, max(0.0, row) + feature
    budget = tuning.slack_share * problem.target_gap * problem.weight_sum
    slack_ratio = max(signals.columns.slack_cost, 0.1 * row * problem.weight_sum) / budget
    hold_share = signals.needs_feasible_duals / max(1.0, slack_ratio) ** tuning.hold_power
    has_diverged = is_diverging(problem, controller.safeguard, row)
    change = _compute_rho_change(problem, controller, signals, hold_share)
    max_gap = min(problem.constant_loss, 4 * controller.safeguard.gap)
    if row > max(problem.target_gap, max_gap):
        change = max(change, tuning.min_recovery)
    if has_diverged:
        change = tuning.recovery
    change *= controller.safeguard.step_share
    controller = Controller(
        controller.rho_scale * math.exp(change),
        min(controller.error, error),
        signals.columns.margin_norm,
        refine_precision(problem, controller.precision, gap, error + dual_movement, rounding),
        observe_progress(problem, controller.safeguard, max(gap, error), error, has_diverged),
    )
    phase = (controller.safeguard.step_count - 1) % CYCLE_LENGTH
    peak = tuning.peak_share * (controller.error / problem.constant_loss) ** tuning.peak_exponent
    peak *= controller.safeguard.acceleration**tuning.peak_power
    floor = (
        tuning.floor_share
        * min(1.0, max(0.0, row) / problem.constant_loss) ** tuning.floor_exponent
    )
    return _choose_settings(
        problem, controller, floor + peak * (1.0, tuning.saw, 0.0)[phase], hold_share, worker_count
    )


def _compute_rho_change(
    problem: Problem, controller: Controller, signals: Signals, hold_share: float
) -> float:
    """Return the change of log(rho_scale). A larger rho lengthens the dual steps, which reduces F,
    and shortens those of the weights, which reduces R."""
    tuning, safeguard, measures = get_tuning(problem), controller.safeguard, signals.measures

    def compute_log_ratio(numerator: float, denominator: float) -> float:
        floor = 1e-30 * problem.constant_loss
        ratio = math.log(max(floor, numerator) / max(floor, denominator))
        return min(_MAX_LOG_RATIO, max(_MIN_LOG_RATIO, ratio))

    # Rounding suppresses dual steps. Without its term, a coarse quantum would drive rho to 0.
    dual_movement = (measures.row_movement + measures.rounding_residual) / problem.weight_sum
    movement = signals.columns.movement / problem.weight_sum
    curvature = measures.row_curvature / (problem.row_count * _count_passes(problem))
    change = (
        tuning.bias
        + tuning.movement_weight * compute_log_ratio(dual_movement, movement)
        + tuning.residual_weight * compute_log_ratio(*signals.residuals[:2])
        + tuning.curvature_weight * compute_log_ratio(curvature, signals.processed_share)
    )
    # The gain falls, so that a delayed response cannot sustain an oscillation.
    change = min(tuning.max_increase, max(-_MAX_DECREASE, change))
    change *= max(tuning.min_gain, safeguard.acceleration) / (
        1 + safeguard.step_count / tuning.half_life
    )
    floor = 1e-30 * problem.constant_loss
    imbalance = math.log((dual_movement + floor) / (movement + floor))
    change += (
        tuning.excess_gain
        * min(3.0, max(0.0, imbalance - tuning.high_imbalance))
        * (1 - hold_share)
    )
    change -= tuning.excess_gain * min(3.0, max(0.0, -imbalance - tuning.low_imbalance))
    return change * signals.processed_share * (safeguard.step_count > 0)


def _count_passes(problem: Problem) -> int:
    cost = problem.nonzero_count + _ROW_COST_IN_NONZEROS * problem.row_count
    return min(_MAX_PASS_COUNT, max(1, _MIN_NONZEROS_PER_ROUND // cost))


def _choose_settings(
    problem: Problem,
    controller: Controller,
    hessian_share: float,
    hold_share: float,
    worker_count: int,
) -> Choice:
    tuning, safeguard, pass_count = (
        get_tuning(problem),
        controller.safeguard,
        _count_passes(problem),
    )
    weight_resolution, drift_resolution = choose_resolutions(problem, controller.precision)
    proximal = plan_statistics(problem).proximal._replace(
        weight_resolution=weight_resolution, drift_resolution=drift_resolution
    )
    quantum = convert_quantum(problem, controller.precision.quantum)
    if problem.method == "cocoa+":
        # |w|_1 <= constant_loss / l1, so this l2 moves the optimum by less than the target gap.
        min_l2 = problem.target_gap * (problem.l1 / problem.constant_loss) ** 2 / problem.weight_sum
        l2 = problem.l2 or min_l2
        proximal = proximal._replace(
            l2=l2, rho_scale=0.0, intercept_rho=l2, sigma=float(worker_count)
        )
        quantum = max(1, quantum >> worker_count.bit_length() + 4)
        return Choice(controller, AnchorRule(), proximal, PassParameters(quantum, 1.0, pass_count))

    step, step_share = safeguard.step_count, safeguard.step_share
    acceleration = safeguard.acceleration * (step_share == 1)
    damped_share = (1 - safeguard.acceleration) * (step_share == 1)
    hessian_share *= step_share == 1
    gain_factor = tuning.gain_factor if step else tuning.first_gain
    if step == 1:
        gain_factor = tuning.second_gain
    margin = tuning.margin_share * step_share * problem.target_gap * problem.weight_sum
    dense_ratio = (problem.curvature * problem.weight_sum) ** (tuning.rho_exponent - 1)
    dense_ratio /= max(0.3, safeguard.acceleration) ** tuning.dense_power
    dense_share = (
        tuning.dense_rho * controller.rho_scale * dense_ratio + tuning.dense_tau * hessian_share
    )
    proximal = proximal._replace(
        l1_margin=margin / controller.margin_norm if controller.margin_norm else 0.0,
        rho_scale=controller.rho_scale,
        hessian_share=hessian_share,
        dense_share=dense_share,
        gain_factor=1 - acceleration * (1 - gain_factor),
        local_momentum=acceleration * tuning.local_momentum * step / (step + tuning.local_delay),
        linear_friction=tuning.linear_friction,
        root_friction=tuning.root_friction,
    )
    ramp = acceleration * step / (step + tuning.delay)
    if step % CYCLE_LENGTH == 1:
        ramp *= 1 - (1 - tuning.peak_momentum) * min(1.0, 10 * hessian_share)
    rule = AnchorRule(
        momentum=ramp * tuning.momentum,
        streak_length=tuning.streak_length,
        common_momentum=ramp * tuning.common_momentum,
        common_ratio=tuning.common_ratio,
        dense_momentum=ramp * tuning.dense_momentum,
        hold_share=hold_share * (step_share == 1),
        damping=min(_MAX_DAMPING, tuning.damping / (step + 1)),
        attraction=acceleration * tuning.attraction + damped_share * tuning.damped_attraction,
        rare_ratio=acceleration * tuning.rare_ratio,
        relaxation=step_share + damped_share * tuning.damped_relaxation,
    )
    curvature_factor = 1 - acceleration * (1 - tuning.curvature_factor) / pass_count
    passes = PassParameters(quantum, curvature_factor, pass_count, tuning.revisit_share)
    return Choice(controller, rule, proximal, passes)
