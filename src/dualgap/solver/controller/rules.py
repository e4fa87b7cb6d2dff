"""Chooses the settings of each step from the signals of the last one."""

import math
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from dualgap.solver.controller import rho
from dualgap.solver.controller.precision import (
    Precision,
    choose_resolutions,
    choose_starting_quantum,
    convert_quantum,
    create_precision,
    refine_precision,
)
from dualgap.solver.controller.safeguard import Safeguard, observe_progress
from dualgap.solver.controller.signals import Signals
from dualgap.solver.controller.tuning import Tuning
from dualgap.solver.kernels.fixed_point import EPSILON
from dualgap.solver.parameters import AnchorRule, PassParameters, ProximalParameters, ShardReduction
from dualgap.solver.problem import Problem

# A job with fewer nonzeros repeats its pass, because a round's fixed cost exceeds that of a pass.
_MIN_NONZEROS_PER_ROUND, _ROW_COST_IN_NONZEROS, _MAX_PASS_COUNT = 1_000_000, 20, 256
# The acceleration down to which the dense block's rho rises.
_MIN_DENSE_ACCELERATION = 0.3
# With this many threads, a warm start's settings are midway between those for one and for many.
_MIDPOINT_THREAD_COUNT = 32
# ShardStep.start_hessian_fraction for one thread and for many, whose pass corrects less.
_START_HESSIAN_FRACTIONS = 2.0, 1.5
# The local momentum has half of its value after this many steps.
_MOMENTUM_DELAY = 1.5
# The over-relaxation of the rows' steps is halved at this Signals.row_curvature.
_HALVING_ROW_CURVATURE = 20.0
# Slack is held once it costs about Tuning.slack_fraction, and F is this much larger at most.
_HOLD_EXPONENT, _MAX_HOLD_RESIDUAL_RATIO = 5.0, 10.0
# The running average of the weights moves by _AVERAGE_SCALE / t.
_AVERAGE_SCALE, _MAX_AVERAGE_RATE = 7.0, 0.2
# Stalls raise the anchor's damping toward that average by up to this much.
_STALL_DAMPING = 1.3


class Controller(msgspec.Struct, frozen=True):
    """min_error is the smallest sum so far of F and the movement of the weights.

    cycle_residual is F at the start of the present cycle. With has_reset_weights, a warm start has
    discarded its weights, and has the settings of a cold start.
    """

    rho_scale: float = 1.0
    hessian_fraction: float = msgspec.field(default=0.0, name="hessian_share")
    cycle_residual: float = 0.0
    min_error: float = math.inf
    margin_norm: float = 0.0
    local_momentum: float = 0.0
    precision: Precision = Precision()
    safeguard: Safeguard = Safeguard()
    min_objective: float = math.inf
    has_reset_weights: bool = False


class Choice(NamedTuple):
    """rule moves the anchor at the end of a step. proximal and passes are those of the next one."""

    controller: Controller
    rule: AnchorRule
    proximal: ProximalParameters
    passes: PassParameters


class _Factors(NamedTuple):
    """hold_fraction is that of AnchorRule. limit multiplies the lower limit of hessian_fraction.

    relaxation multiplies the anchor's step. With has_warm_settings, the next pass has
    Tuning.warm_gain and Tuning.warm_curvature_factor. row_curvature is that of Signals.
    """

    hold_fraction: float = 0.0
    limit: float = 1.0
    relaxation: float = 1.0
    has_warm_settings: bool = False
    row_curvature: float = 0.0


def plan_statistics(problem: Problem) -> Choice:
    """Return the settings under which the shards measure the complete statistics."""
    proximal = ProximalParameters(
        problem.l1,
        problem.l2,
        curvature=problem.curvature,
        rho_scale=1.0,
        rho_exponent=Tuning(problem).rho_exponent,
        hessian_fraction=rho.compute_min_fraction(problem, 1.0),
    )
    passes = PassParameters(choose_starting_quantum(problem))
    return Choice(Controller(), AnchorRule(), proximal, passes)


def start_controller(
    problem: Problem, columns: ShardReduction, thread_count: int, is_warm: bool
) -> Choice:
    controller = Controller(
        rho.choose_first_scale(problem, columns, thread_count, is_warm),
        rho.choose_first_fraction(problem, is_warm),
        margin_norm=columns.margin_norm,
        precision=create_precision(problem, columns.square_sum, columns.column_count),
        has_reset_weights=problem.is_warm and not is_warm,
    )
    # With large values, a few rows dominate F, and their overshoot would cost rounds.
    factors = _Factors(has_warm_settings=is_warm and not problem.has_large_values)
    return _choose_settings(problem, controller, factors, thread_count)


def update_controller(
    problem: Problem, controller: Controller, signals: Signals, thread_count: int
) -> Choice:
    if controller.has_reset_weights:
        problem = replace(problem, is_warm=False)
    row, feature, _ = signals.residuals
    gap, error = row + feature, row + signals.movement
    omits_rows = signals.processed_fraction < 1
    min_objective, increase = controller.min_objective, 0.0
    if signals.objective is not None:
        min_objective = min(min_objective, signals.objective)
        increase = signals.objective - min_objective
    is_worse = increase > problem.target_gap and row > signals.last_row_residual
    is_worse &= problem.loss.is_smooth  # With hinge loss, both fluctuate in any job.
    safeguard = observe_progress(
        problem, controller.safeguard, gap, error, row, omits_rows, is_worse
    )
    cost = max(signals.slack_cost, row / _MAX_HOLD_RESIDUAL_RATIO)
    tuning = Tuning(problem, safeguard)
    hold_fraction = min(1.0, tuning.slack_fraction * problem.target_gap / cost) ** _HOLD_EXPONENT
    change = rho.compute_scale_change(
        problem, safeguard, signals, hold_fraction, count_passes(problem)
    )
    if rho.has_overshot(problem, safeguard, row, increase):
        change = max(0.0, change)
    step = safeguard.step_count
    min_error = min(controller.min_error, error)
    # At a small rho, a wider margin raises the next norm by a multiple, so both would oscillate.
    margin_norm = max(signals.margin_norm, controller.margin_norm * (error < problem.target_gap))
    # The rounding error of F must not stop the refinement of the grids.
    error = max(0.0, row - EPSILON * problem.constant_loss)
    error += signals.movement + signals.dual_movement
    controller = Controller(
        controller.rho_scale * math.exp(change),
        rho.choose_hessian_fraction(
            problem, controller.cycle_residual, safeguard, min_error, signals
        ),
        rho.record_cycle_residual(controller.cycle_residual, step, signals),
        min_error,
        margin_norm,
        tuning.local_momentum * step / (step + _MOMENTUM_DELAY),
        refine_precision(problem, controller.precision, gap, error, signals.rounding_residual),
        safeguard,
        min_objective,
        controller.has_reset_weights,
    )
    # The curvature shortens the rows' steps, so local models overshoot until the slopes cancel.
    # An anchor at their mean would give the next pass as large an R as this one had.
    is_first = problem.is_warm and step == 1 and not problem.has_large_values
    overshoot = tuning.warm_overshoot * signals.row_curvature if is_first else 0.0
    limit = rho.compute_limit_factor(problem, safeguard, row)
    factors = _Factors(
        hold_fraction, limit, 1 / (1 + overshoot), row_curvature=signals.row_curvature
    )
    return _choose_settings(problem, controller, factors, thread_count)


def count_passes(problem: Problem) -> int:
    cost = problem.nonzero_count + _ROW_COST_IN_NONZEROS * problem.row_count
    return min(_MAX_PASS_COUNT, max(1, _MIN_NONZEROS_PER_ROUND // cost))


def choose_start_fraction(thread_count: int) -> float:
    """Return rho_j / H_j of the Newton step that gives a warm start's first model."""
    return _interpolate_setting(*_START_HESSIAN_FRACTIONS, thread_count)


def _interpolate_setting(for_one_thread: float, for_many: float, thread_count: int) -> float:
    fraction = thread_count / (thread_count + _MIDPOINT_THREAD_COUNT)
    return for_one_thread + fraction * (for_many - for_one_thread)


def _choose_settings(
    problem: Problem, controller: Controller, factors: _Factors, thread_count: int
) -> Choice:
    weight_resolution, drift_resolution = choose_resolutions(problem, controller.precision)
    proximal = plan_statistics(problem).proximal._replace(
        weight_resolution=weight_resolution, drift_resolution=drift_resolution
    )
    quantum = convert_quantum(problem, controller.precision.quantum)
    if problem.has_large_sparse_values:
        quantum = 1  # No REPAIR step removes the rounding errors of those columns.
    if problem.method == "anchored":
        return _choose_anchored_settings(
            problem, controller, factors, proximal, quantum, thread_count
        )
    # |w|_1 <= constant_loss / l1, so this l2 moves the optimum by less than the target gap.
    l2 = problem.l2 or (
        problem.target_gap * (problem.l1 / problem.constant_loss) ** 2 / problem.weight_sum
    )
    proximal = proximal._replace(l2=l2, rho_scale=0.0, intercept_rho=l2, sigma=float(thread_count))
    quantum = max(1, quantum >> thread_count.bit_length() + 4)
    passes = PassParameters(quantum, pass_count=count_passes(problem))
    return Choice(controller, AnchorRule(), proximal, passes)


def _choose_anchored_settings(
    problem: Problem,
    controller: Controller,
    factors: _Factors,
    proximal: ProximalParameters,
    quantum: int,
    thread_count: int,
) -> Choice:
    tuning, safeguard = Tuning(problem, controller.safeguard), controller.safeguard
    step, step_fraction = safeguard.step_count, safeguard.step_fraction
    # The fallback has none of the heuristics that these factors multiply.
    enabled = float(step_fraction == 1)
    acceleration = enabled * safeguard.acceleration
    # A varying hessian_fraction can sustain an oscillation, so stalls shrink it first.
    hessian_fraction = acceleration**3 * controller.hessian_fraction
    # A large rho would turn the anchor's momentum into a large change of v.
    momentum_fraction = acceleration / (1 + (hessian_fraction / tuning.momentum_limit) ** 2)
    momentum_fraction *= factors.relaxation
    unit_fraction = rho.compute_unit_fraction(problem, controller.rho_scale)
    min_ratio = tuning.min_fraction_ratio / (1 + tuning.halving_row_count / problem.row_count)
    hessian_fraction += acceleration * factors.limit * min_ratio * unit_fraction
    dense_fraction = (
        tuning.dense_rho * unit_fraction / max(_MIN_DENSE_ACCELERATION, acceleration) ** 2
    )
    gain, dense_gain = (tuning.gain_factor, tuning.dense_gain) if step else (tuning.first_gain,) * 2
    if factors.has_warm_settings:
        # That reduces the noise of many local models, but makes z overshoot a single one.
        gain = _interpolate_setting(gain, tuning.warm_gain, thread_count)
    margin = tuning.margin_fraction * step_fraction * problem.target_gap * problem.weight_sum
    proximal = proximal._replace(
        l1_margin=margin / controller.margin_norm if controller.margin_norm else 0.0,
        rho_scale=controller.rho_scale,
        hessian_fraction=hessian_fraction + rho.compute_min_fraction(problem, controller.rho_scale),
        dense_fraction=dense_fraction + tuning.dense_ratio * hessian_fraction,
        gain_factor=1 + acceleration * (gain - 1),
        gain_damping=tuning.gain_damping,
        dense_gain_factor=1 + acceleration * (dense_gain - 1),
        local_momentum=acceleration * controller.local_momentum,
        momentum_damping=tuning.momentum_damping,
    )
    rule = AnchorRule(
        momentum=momentum_fraction * tuning.momentum,
        dense_momentum=momentum_fraction * tuning.dense_momentum,
        hold_fraction=enabled * factors.hold_fraction,
        average_rate=min(_MAX_AVERAGE_RATE, _AVERAGE_SCALE / (step + 1)),
        damping=enabled * (tuning.anchor_damping + _STALL_DAMPING * (1 - acceleration)),
        relaxation=step_fraction * factors.relaxation,
    )
    pass_count = count_passes(problem)
    min_factor = (
        tuning.warm_curvature_factor if factors.has_warm_settings else tuning.curvature_factor
    )
    # Where rho dominates a step's curvature, the anchor step repeats its overshoot, which grows.
    # A large job leaves that to the safeguard, because its last violations need the long steps.
    row_curvature = factors.row_curvature * (tuning.is_smooth and not problem.is_large)
    divisor = pass_count * (1 + row_curvature / _HALVING_ROW_CURVATURE)
    curvature_factor = 1 + acceleration * (min_factor - 1) / divisor
    inactive_fraction = acceleration * tuning.inactive_fraction
    # Each revisit decodes whole tiles, which in a large job costs more than the rounds it saves.
    revisit_fraction = 0.0 if problem.is_large else tuning.revisit_fraction
    passes = PassParameters(
        quantum, curvature_factor, pass_count, revisit_fraction, inactive_fraction
    )
    return Choice(controller, rule, proximal, passes)
