"""Derives the metric and the anchor rule of the next step from the controller's state."""

import math
from collections.abc import Sequence

from msgspec.structs import replace

from dualgap.solver.certificate import needs_feasible_duals
from dualgap.solver.controller_state import ControllerState, get_acceleration, get_step_tuning
from dualgap.solver.model_function import MAGNITUDE_RANGE
from dualgap.solver.opening import MAX_REPETITION_COUNT, ScheduledStep, get_scheduled_step
from dualgap.solver.parameters import (
    AnchorMode,
    AnchorRule,
    Metric,
    ShardReduction,
    ShardSummary,
    WorkerReport,
)
from dualgap.solver.precision import choose_min_resolution, choose_resolutions
from dualgap.solver.problem import Problem
from dualgap.solver.safeguard import MAX_DAMPING, Safeguard
from dualgap.solver.safety_factors import choose_scale_offset
from dualgap.solver.scaling import get_tuning
from dualgap.solver.warm_steps import adapt_warm_step, get_scale_offset_share, has_new_rows

_HOLD_EXPONENT = 3
_COMMON_RAMP_STEP_COUNT = 7
# The share of the steps so far keeps a slow rotation from counting as a drift.
_DRIFT_STREAK, _DRIFT_STREAK_SHARE = 40, 0.2
# Until the safeguard damps all features, a loss with rare_attraction damps the rare ones.
# A schedule is the last undamped step, the damping times the step count, and the largest damping.
# A warm start with new rows begins in the tail of a cold one, so it is damped earlier and less.
_COLD_RARE_SCHEDULE, _WARM_RARE_SCHEDULE = (10, 14.0, 0.5), (3, 6.0, 0.2)
# Hinge loss has no curvature that would damp a rotation, so a damped job attracts its anchor more.
# That slows every drift, which momentum compensates.
_HINGE_ATTRACTION, _MIN_HINGE_MOMENTUM = 2.0, 0.3


def choose_hold_share(
    problem: Problem, summaries: Sequence[ShardSummary], reductions: Sequence[ShardReduction]
) -> float:
    """Hold all slack once its cost fits into the target gap, and almost none long before."""
    if problem.projects_duals or not needs_feasible_duals(problem, summaries):
        return 0.0
    budget = get_tuning(problem).slack_share * problem.target_gap * problem.weight_sum
    cost = math.fsum(reduction.slack_cost for reduction in reductions)
    return (budget / max(budget, cost)) ** _HOLD_EXPONENT


def create_anchor_rule(
    problem: Problem, controller: ControllerState, hold_share: float
) -> AnchorRule:
    if problem.method == "cocoa+":
        return AnchorRule()
    tuning = get_step_tuning(problem, controller)
    acceleration = get_acceleration(problem, controller) * _compute_ramp(
        controller, tuning.anchor_delay
    )
    damping, rare_attraction = controller.safeguard.damping, 0.0
    schedule = _WARM_RARE_SCHEDULE if has_new_rows(problem, controller) else _COLD_RARE_SCHEDULE
    last_undamped_step, damping_scale, max_rare_damping = schedule
    if tuning.rare_attraction and not damping and controller.step_count > last_undamped_step:
        damping = min(max_rare_damping, damping_scale / controller.step_count)
        rare_attraction = tuning.rare_attraction
    base_momentum, attraction = acceleration * tuning.base_momentum, 1.0
    if controller.safeguard.damping and problem.objective.loss == "hinge":
        attraction = min(_HINGE_ATTRACTION, MAX_DAMPING / damping)
        if not controller.safeguard.is_conservative:
            base_momentum = max(base_momentum, _MIN_HINGE_MOMENTUM)
    # Without restarts a momentum is less stable, so the first stall ends the common one.
    is_accelerated = get_acceleration(problem, controller) == 1 and not controller.safeguard.damping
    common_share = min(1.0, max(0, controller.step_count - 1) / _COMMON_RAMP_STEP_COUNT)
    return AnchorRule(
        initial_damping=tuning.initial_damping,
        base_momentum=base_momentum,
        streak_momentum=acceleration * tuning.streak_momentum,
        streak_length=tuning.streak_length,
        streak_friction=tuning.streak_friction,
        growth_momentum=acceleration * tuning.growth_momentum * (problem.l1 > 0),
        intercept_momentum=acceleration * tuning.intercept_momentum,
        restart_momentum=tuning.restart_momentum * is_accelerated,
        common_momentum=tuning.common_momentum * common_share,
        common_ratio=tuning.common_ratio * controller.friction_factor * is_accelerated,
        hold_share=hold_share,
        damping=damping,
        relaxation=controller.safeguard.relaxation,
        rare_attraction=rare_attraction,
        attraction=attraction,
        scale=controller.radial_step.scale,
        drift_streak=(_DRIFT_STREAK + _DRIFT_STREAK_SHARE * controller.step_count)
        * (controller.safeguard.step_share == 1),
    )


def create_metric(
    problem: Problem,
    controller: ControllerState,
    reports: Sequence[WorkerReport],
    reductions: Sequence[ShardReduction],
    is_single_pass: bool,
) -> Metric:
    if problem.method == "cocoa+":
        # |w|_1 <= constant_loss / l1, so this l2 moves the optimum by less than the target gap.
        l2 = problem.l2 or (
            problem.target_gap * (problem.l1 / problem.constant_loss) ** 2 / problem.weight_sum
        )
        return Metric(l1=problem.l1, l2=l2, min_intercept_rho=l2)
    tuning = get_step_tuning(problem, controller)
    norm_margin = 0.0
    margin_norm = math.fsum(reduction.margin_norm for reduction in reductions)
    if margin_norm:
        norm_margin = tuning.margin_share * problem.target_gap * problem.weight_sum / margin_norm
        norm_margin *= controller.safeguard.step_share
    scale_offset = 0.0
    if controller.step_count and is_single_pass and not controller.safeguard.damping:
        scale_offset = get_acceleration(problem, controller) * choose_scale_offset(
            problem, tuning, reports
        )
        scale_offset *= get_scale_offset_share(problem, controller)
    primal_resolution, dual_resolution = choose_resolutions(problem, controller.precision)
    if controller.safeguard.damping and problem.objective.loss == "hinge":
        # Rounding the weights raises this loss by a term that is linear in the grid's spacing.
        primal_resolution *= math.sqrt(controller.precision.error)
    return Metric(
        l1=problem.l1,
        l2=problem.l2,
        norm_margin=norm_margin,
        curvature=problem.curvature,
        rho_scale=controller.rho_scale,
        rho_exponent=tuning.rho_exponent,
        magnitude_exponent=tuning.magnitude_exponent,
        magnitude_range=MAGNITUDE_RANGE,
        intercept_factor=1.0 if controller.safeguard.damping else tuning.intercept_factor,
        min_intercept_rho=0.0,
        primal_resolution=primal_resolution,
        dual_resolution=dual_resolution,
        min_resolution=choose_min_resolution(problem, margin_norm),
        local_momentum=get_acceleration(problem, controller)
        * _compute_ramp(controller, tuning.local_delay),
        linear_friction=tuning.linear_friction * controller.friction_factor,
        root_friction=tuning.root_friction * math.sqrt(controller.friction_factor),
        is_initial=float(controller.step_count == 0),
        scale_offset=scale_offset,
        hessian_share=controller.hessian_share,
        min_marked_share=problem.min_offset_share,
    )


def apply_schedule(
    problem: Problem,
    controller: ControllerState,
    has_absent_workers: bool,
    metric: Metric,
    rule: AnchorRule,
) -> tuple[ControllerState, Metric, AnchorRule, AnchorMode]:
    """Override the adaptive choices if opening.py schedules the next step."""
    step = get_scheduled_step(problem, controller.is_opening, controller.step_count)
    mode = AnchorMode.EXTRAPOLATE
    if step and problem.is_warm:
        metric, rule = adapt_warm_step(problem, controller, step, metric, rule)
    if controller.is_opening:
        is_opening = step is not None and controller.repetition_count <= MAX_REPETITION_COUNT
        controller = replace(controller, is_opening=is_opening)
        if has_absent_workers:
            # The missing rows' share of v, divided by a far smaller rho, would ruin the weights.
            mode = AnchorMode.ROLL_BACK
            step = step if is_opening else ScheduledStep(get_tuning(problem).warm_rho, 0.0)
        elif step:
            mode = AnchorMode.RESTART
        if step:
            # The gap of these steps does not fall steadily, which the safeguard takes for a stall.
            controller = replace(controller, safeguard=Safeguard())
            metric = metric._replace(local_momentum=0.0, is_initial=1.0)
    if step:
        controller = replace(controller, rho_scale=step.rho_ratio * controller.initial_rho_scale)
        metric = metric._replace(rho_scale=controller.rho_scale, hessian_share=step.hessian_share)
        # The weaker damping of get_mixed_tuning relies on a large cold_hessian_share.
        rule = rule._replace(initial_damping=get_tuning(problem).initial_damping)
    return controller, metric, rule, mode


def _compute_ramp(controller: ControllerState, delay: float) -> float:
    """Early steps are large corrections that do not repeat, so momentum must not continue them."""
    step_count = controller.step_count - 1
    return step_count / (step_count + delay) if step_count > 0 else 0.0
