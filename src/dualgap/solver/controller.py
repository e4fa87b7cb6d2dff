"""The leader's choices for each step: proximal weights, momentum and quantization.

No choice made here can make a certificate false; a bad one only costs rounds.
docs/algorithm.md explains each rule.
"""

import math
from collections.abc import Sequence

from msgspec.structs import replace

from dualgap.solver.anderson import end_window, is_window_complete, override_settings
from dualgap.solver.arrays import Floats
from dualgap.solver.certificate import (
    choose_dual_repair,
    choose_intercept_repair,
    choose_max_rms_dual,
    estimate_gap,
    extrapolate_gap,
)
from dualgap.solver.controller_state import ControllerState, get_acceleration, get_step_tuning
from dualgap.solver.evaluation import LOSS_SUM, ROW_RESIDUAL
from dualgap.solver.failure_checks import require_finite_values, require_progress
from dualgap.solver.intercept_feedback import choose_feedback
from dualgap.solver.mixing import Mixing, has_few_blocks, observe_mixing
from dualgap.solver.new_rows import merge_shifts
from dualgap.solver.opening import (
    estimate_worker_count,
    get_scheduled_step,
    is_opening_suitable,
    should_repeat_step,
)
from dualgap.solver.outliers import adapt_outlier_shift
from dualgap.solver.parameters import (
    AnchorMode,
    InterceptFeedback,
    ShardReduction,
    ShardStep,
    ShardSummary,
    StepParameters,
    WorkerReport,
)
from dualgap.solver.precision import (
    choose_sweep_quantum,
    convert_quantum,
    create_precision,
    refine_precision,
)
from dualgap.solver.problem import Problem
from dualgap.solver.radial_step import choose_radial_step
from dualgap.solver.rho import (
    STALLED_RHO_CHANGE,
    compute_residual_imbalance,
    compute_rho_change,
    estimate_projected_residual,
    is_finishing,
    is_row_residual_stalled,
    sum_dual_movements,
)
from dualgap.solver.safeguard import (
    Safeguard,
    adapt_safety_factor,
    detect_divergence,
    detect_instability,
    observe_processed_rows,
    observe_progress,
)
from dualgap.solver.scaling import get_tuning
from dualgap.solver.shard_settings import (
    apply_schedule,
    choose_hold_share,
    create_anchor_rule,
    create_metric,
)
from dualgap.solver.starting_fit import is_worse_than_constant, merge_fits, resolve_start
from dualgap.solver.warm_steps import limit_warm_rho_change

_MAX_RHO_RANGE = 1e12
_HESSIAN_SHARE_DECAY = 0.5
_MIN_CURVATURE_SHARE = 0.02
# A job with fewer nonzeros repeats its pass, because a round's fixed cost exceeds that of a pass.
_MIN_NONZEROS_PER_ROUND = 1_000_000
_ROW_COST_IN_NONZEROS = 20
_MAX_PASS_COUNT = 256
# With this many workers, repeated passes double the damped rounds of hinge loss.
_MIN_SINGLE_PASS_WORKER_COUNT = 16
# A flat gap with a smaller share of row residual is a drift of the weights, which needs momentum.
_MIN_UNSTABLE_RESIDUAL_SHARE = 0.03


def plan_step(
    problem: Problem,
    controller: ControllerState,
    summaries: Sequence[ShardSummary],
    worker_count: int,
) -> StepParameters:
    """Return the parameters of the step whose base has summaries (empty before any commit)."""
    if not summaries or not summaries[0].is_model:
        return StepParameters(
            is_sweep=True,
            reads_model=problem.is_warm,
            quantum=choose_sweep_quantum(problem),
        )
    problem = resolve_start(problem, controller.starting_fit)
    safety_factor = (
        float(max(worker_count, 1)) if problem.method == "cocoa+" else controller.safety_factor
    )
    relaxation = 1 - get_tuning(problem).curvature_factor
    pass_count = _count_passes(problem)
    is_damped_hinge = problem.objective.loss == "hinge" and controller.safeguard.damping > 0
    if is_damped_hinge and worker_count >= _MIN_SINGLE_PASS_WORKER_COUNT:
        pass_count = 1
    curvature_factor = 1 - relaxation * get_acceleration(problem, controller) / pass_count
    if step := get_scheduled_step(problem, controller.is_opening, controller.step_count):
        curvature_factor = step.curvature_factor or curvature_factor
        pass_count = max(pass_count, step.pass_count)
    return StepParameters(
        is_sweep=False,
        reads_model=True,
        quantum=convert_quantum(problem, controller.precision.quantum / max(1.0, safety_factor)),
        safety_factor=safety_factor,
        curvature_factor=curvature_factor,
        pass_count=pass_count,
        revisits_changed_rows=controller.safeguard.damping > 0,
        reports_skipped_shares=controller.is_opening
        and get_scheduled_step(problem, True, controller.step_count + 1) is not None,
        measures_subspace=controller.anderson.is_active
        and controller.step_count >= controller.anderson.window_end,
        repair=choose_dual_repair(problem, summaries),
        feedback=controller.feedback,
        outlier_shift=controller.outlier_shift * controller.safeguard.shift_share,
        new_row_shift=None if controller.is_opening else controller.new_row_shift.value,
    )


def decide_step(
    problem: Problem,
    controller: ControllerState,
    parameters: StepParameters,
    summaries: Sequence[ShardSummary],
    reports: Sequence[WorkerReport],
    reductions: Sequence[ShardReduction],
    base_sums: Floats,
    evaluated_row_count: int,
    is_sweep_complete: bool,
    block_count: int,
) -> tuple[ControllerState, ShardStep]:
    """Return the next state and the step for every shard. Sequences are in shard order."""
    mode, hold_share, coefficients = AnchorMode.EXTRAPOLATE, 0.0, None
    is_single_pass = _count_passes(problem) == 1
    included_row_count = sum(report.row_count for report in reports)
    has_absent_workers = included_row_count < problem.row_count and not parameters.is_sweep
    if parameters.is_sweep:
        shifts = [controller.new_row_shift, *(report.new_row_shift for report in reports)]
        fit = merge_fits([controller.starting_fit, *(report.starting_fit for report in reports)])
        controller = replace(controller, new_row_shift=merge_shifts(shifts), starting_fit=fit)
        if not is_sweep_complete:
            return controller, ShardStep(metric=None)
    problem = resolve_start(problem, controller.starting_fit)
    if parameters.is_sweep:
        worker_count = estimate_worker_count(problem, reports)
        is_opening = is_single_pass and is_opening_suitable(problem, block_count, worker_count)
        is_mixed = is_single_pass and not (
            problem.large_columns or has_few_blocks(problem, block_count, worker_count)
        )
        controller = replace(controller, is_opening=is_opening, is_mixed=is_mixed)
        controller = _start_solving(problem, controller, reductions)
    else:
        require_finite_values(summaries, base_sums)
        dual_movement = sum_dual_movements(problem, controller.safeguard, parameters, reports)
        primal_movement = math.fsum(reduction.movement for reduction in reductions)
        if evaluated_row_count:
            row_residual = float(base_sums[ROW_RESIDUAL]) * problem.row_count / evaluated_row_count
            row_residual /= problem.weight_sum
            movement = (dual_movement + primal_movement) / problem.weight_sum
            gap = estimate_gap(problem, summaries, base_sums, evaluated_row_count)
            gap += estimate_projected_residual(problem, controller.safeguard, reductions)
            controller = _observe_gap(
                problem,
                controller,
                gap,
                row_residual,
                movement,
                sum(report.rounding_residual for report in reports) / problem.weight_sum,
            )
            if is_single_pass and has_few_blocks(problem, block_count, len(reports)):
                mixing = observe_mixing(
                    problem, controller.mixing, controller.safeguard, gap, row_residual
                )
            else:
                mixing = Mixing()
            controller = replace(controller, mixing=mixing)
            controller = _observe_loss(
                problem,
                controller,
                float(base_sums[LOSS_SUM]) * problem.row_count / evaluated_row_count,
            )
            if problem.has_outliers and not controller.safeguard.is_fallback:
                product_sum = float(base_sums[-1]) * problem.row_count / evaluated_row_count
                shift = adapt_outlier_shift(problem, controller.outlier_shift, product_sum)
                controller = replace(controller, outlier_shift=shift)
            window = problem, controller.anderson, controller.step_count, reductions
            if is_window_complete(*window) and not controller.safeguard.is_fallback:
                full_gap = extrapolate_gap(problem, summaries, base_sums, evaluated_row_count)
                anderson, coefficients = end_window(*window, full_gap, row_residual, movement)
                controller = replace(controller, anderson=anderson)
        require_progress(problem, controller.safeguard, controller.precision)
        if controller.anderson.is_active:
            # If the phase ends, the job continues as from a warm start.
            rho_scale = get_tuning(problem).warm_rho * controller.initial_rho_scale
            controller = replace(controller, rho_scale=rho_scale, safeguard=Safeguard())
        else:
            controller = _adapt_rho(problem, controller, reports, dual_movement, primal_movement)
        if not controller.safeguard.is_conservative:
            hold_share = choose_hold_share(problem, summaries, reductions)
        controller = replace(
            _advance_step(problem, controller, reports, has_absent_workers),
            radial_step=choose_radial_step(
                controller.radial_step,
                controller.safeguard,
                reductions,
                hold_share,
                dual_movement + primal_movement,
            ),
            safety_factor=adapt_safety_factor(
                controller.safeguard, controller.safety_factor, reports, reductions
            ),
        )
    metric = create_metric(problem, controller, reports, reductions, is_single_pass)
    if evaluated_row_count == problem.row_count and not parameters.is_sweep:
        metric = metric._replace(max_rms_dual=choose_max_rms_dual(problem, summaries, base_sums))
    rule = create_anchor_rule(problem, controller, hold_share)
    if is_single_pass:
        controller, metric, rule, mode = apply_schedule(
            problem, controller, has_absent_workers, metric, rule
        )
    if controller.anderson.is_active:
        metric, rule = override_settings(controller.anderson, metric, rule)
    feedback = InterceptFeedback()
    if controller.safeguard.acceleration == 1 and not controller.safeguard.damping:
        feedback = choose_feedback(problem, get_step_tuning(problem, controller), metric, base_sums)
    return replace(controller, feedback=feedback), ShardStep(
        metric=metric,
        mode=mode,
        rule=rule,
        resets_weights=parameters.is_sweep
        and is_worse_than_constant(problem, controller.starting_fit),
        included_share=max(1, included_row_count) / (problem.row_count * controller.safety_factor),
        repair=choose_intercept_repair(problem, *reductions[0].intercept_sums),
        coefficients=coefficients,
        snapshot_count=len(controller.anderson.row_residuals),
    )


def _advance_step(
    problem: Problem,
    controller: ControllerState,
    reports: Sequence[WorkerReport],
    has_absent_workers: bool,
) -> ControllerState:
    step = get_scheduled_step(problem, controller.is_opening, controller.step_count)
    is_rolled_back = controller.is_opening and has_absent_workers
    if is_rolled_back or (step and should_repeat_step(step, controller.repetition_count, reports)):
        return replace(controller, repetition_count=controller.repetition_count + 1)
    return replace(controller, step_count=controller.step_count + 1)


def _count_passes(problem: Problem) -> int:
    cost = problem.nonzero_count + _ROW_COST_IN_NONZEROS * problem.row_count
    return min(_MAX_PASS_COUNT, max(1, _MIN_NONZEROS_PER_ROUND // cost))


def _start_solving(
    problem: Problem, controller: ControllerState, reductions: Sequence[ShardReduction]
) -> ControllerState:
    tuning = get_step_tuning(problem, controller)
    totals = [reduction.columns for reduction in reductions]
    column_count = max(1, sum(total.column_count for total in totals))
    ratio_sum = math.fsum(total.ratio_sum for total in totals) or 1.0
    initial = tuning.initial_rho * ratio_sum / math.sqrt(column_count * problem.row_count)
    rho_ratio = tuning.warm_rho if problem.is_warm else tuning.cold_rho
    hessian_share = 0.0 if problem.is_warm or controller.is_opening else tuning.cold_hessian_share
    return replace(
        controller,
        rho_scale=rho_ratio * initial,
        initial_rho_scale=initial,
        hessian_share=hessian_share,
        precision=create_precision(problem, math.fsum(total.square_sum for total in totals)),
    )


def _observe_gap(
    problem: Problem,
    controller: ControllerState,
    gap: float,
    row_residual: float,
    movement: float,
    rounding_residual: float,
) -> ControllerState:
    """Record the estimates for the base. All arguments are in mean-loss units."""
    min_gap = 1e-16 * problem.constant_loss
    gap, row_residual = max(gap, min_gap), max(row_residual, min_gap)
    # A far too large rho leaves almost no row residual. Any other fall of rho is no progress.
    is_rho_large = row_residual < min(movement, problem.constant_loss)
    rho_scale = controller.rho_scale if is_rho_large else math.inf
    safeguard = observe_progress(controller.safeguard, gap, movement, rho_scale)
    # The row residual of hinge loss is linear in the error, so it is always large and slow.
    is_smooth = problem.objective.loss != "hinge"
    min_residual = _MIN_UNSTABLE_RESIDUAL_SHARE * min(gap, problem.constant_loss)
    if is_smooth and row_residual > max(problem.target_gap, min_residual):
        safeguard = detect_instability(safeguard, gap, movement)
    safeguard = detect_divergence(safeguard, row_residual, problem.constant_loss)
    residuals = row_residual, max(gap - row_residual, min_gap)
    return replace(
        controller,
        is_residual_stalled=is_smooth
        and is_row_residual_stalled(problem, safeguard, gap, row_residual, movement),
        is_finishing=is_finishing(problem, controller.safeguard, *residuals),
        residual_imbalance=compute_residual_imbalance(problem, controller.safeguard, *residuals),
        precision=refine_precision(
            problem,
            controller.precision,
            gap,
            row_residual + movement,
            rounding_residual,
            movement if controller.safeguard.damping else math.inf,
        ),
        safeguard=safeguard,
    )


def _observe_loss(
    problem: Problem, controller: ControllerState, loss_sum: float
) -> ControllerState:
    """The curvature of the logistic loss falls with the loss once rows are well separated."""
    if problem.objective.loss != "logistic":
        return controller
    share = max(_MIN_CURVATURE_SHARE, 2 * loss_sum / (problem.constant_loss * problem.weight_sum))
    return replace(controller, friction_factor=max(controller.friction_factor, 1 / share))


def _adapt_rho(
    problem: Problem,
    controller: ControllerState,
    reports: Sequence[WorkerReport],
    dual_movement: float,
    primal_movement: float,
) -> ControllerState:
    change = compute_rho_change(problem, controller, dual_movement, primal_movement)
    change = limit_warm_rho_change(problem, controller, change)
    if controller.is_residual_stalled:
        change = STALLED_RHO_CHANGE
    # Rows that missed this step converge only slowly once rho is small, so wait for them.
    share = sum(report.processed_row_count for report in reports) / problem.row_count
    change *= share**4
    hessian_share = controller.hessian_share * _HESSIAN_SHARE_DECAY ** (share**4)
    ratio = controller.rho_scale * math.exp(change) / controller.initial_rho_scale
    ratio = min(_MAX_RHO_RANGE, max(1 / _MAX_RHO_RANGE, ratio))
    return replace(
        controller,
        rho_scale=ratio * controller.initial_rho_scale,
        hessian_share=0.0 if controller.safeguard.damping else hessian_share,
        safeguard=observe_processed_rows(controller.safeguard, share),
    )
