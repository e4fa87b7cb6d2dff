"""The leader's part of a job: it plans each step, and decides it from the reports.

state = create_solver_state(...)
while not certified:
    parameters = plan_step(problem, state)          # Workers run it, and shards sum the updates.
    decision = decide_step(problem, state, ...)     # Shards apply decision.step.
    state = complete_step(problem, decision, the shards' summaries)
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from dualgap.errors import NotCertifiedError
from dualgap.solver.certificate.bounds import choose_dual_scale, merge_column_summaries
from dualgap.solver.certificate.calibration import compute_intercept_change
from dualgap.solver.certificate.probes import list_probes
from dualgap.solver.certificate.row_sums import (
    LOSS_SUM,
    REPAIRED_RESIDUAL,
    ROW_RESIDUAL,
    SUM_COUNT,
    WEIGHT_SUM,
)
from dualgap.solver.controller.precision import choose_anchor_resolution
from dualgap.solver.controller.rules import (
    Controller,
    choose_start_fraction,
    count_passes,
    plan_statistics,
    start_controller,
    update_controller,
)
from dualgap.solver.controller.signals import Residuals, Signals
from dualgap.solver.dense.algebra import merge_factors
from dualgap.solver.dense.block import (
    DenseBlock,
    DenseRepair,
    DenseState,
    choose_dense_repair,
    create_dense_state,
    decode_matrix,
    decode_sums,
    decode_vector,
    set_tolerances,
    summarize_block,
)
from dualgap.solver.dense.metric import MetricSchedule, update_metric
from dualgap.solver.kernels.arrays import Floats, Integers
from dualgap.solver.method.frequent_columns import select_frequent_features
from dualgap.solver.newton.shift import NewtonSolver
from dualgap.solver.parameters import (
    ColumnSummary,
    DenseParameters,
    DualRepair,
    PassMeasures,
    PassParameters,
    PendingSlopes,
    ProximalParameters,
    ShardReduction,
    ShardStep,
    ShardSums,
    StepKind,
    StepParameters,
    WorkerReport,
)
from dualgap.solver.problem import Problem
from dualgap.solver.step_log import log_pass

# Workers sum at the probes once the estimated gap is below this multiple of its target, and in a
# warm start's first passes, whose estimates are for the previous job's duals.
_PROBE_RATIO, _PROBED_WARM_PASS_COUNT = 4.0, 3
# Workers prepare a REPAIR step once the rest of the gap is below this multiple of its target.
_REPAIR_PREPARATION_RATIO = 8.0
# A REPAIR step is repeated, which removes its rounding errors, if its cost fell to this fraction.
_MIN_REPAIR_PROGRESS = 0.1
# After a repair that did not certify, the next waits for this fraction of the steps so far.
_REPAIR_INTERVAL_RATIO = 10
# Starting weights whose loss on the new rows exceeds this multiple of a constant's are discarded.
_MAX_STARTING_LOSS_RATIO = 1.5
# The curvature of logistic loss can rise by a factor of e if a margin changes by this much.
_MAX_START_CHANGE = 1.0
# Keeps the signals positive, relative to their typical size.
_MIN_SIGNAL_FRACTION = 1e-30


class SolverState(msgspec.Struct, frozen=True):
    """All of a job's state outside its shards and duals.

    kind, proximal and passes are of the next step, and next_repair_step is the first step count at
    which it may be a REPAIR. sparse_summary covers all shards. row_residuals has the last two F.
    starting_sums and constant_loss_sum add up the reports of the statistics so far, and
    thread_count is the largest number of threads in one of their steps. frequent_features has the
    ascending uint32 of method/frequent_columns.py.
    """

    kind: StepKind
    proximal: ProximalParameters
    passes: PassParameters
    controller: Controller
    dense: DenseState
    sparse_summary: ColumnSummary | None = None
    row_residuals: tuple[float, float] = math.inf, math.inf
    starting_sums: tuple[float, ...] = (0.0,) * SUM_COUNT
    thread_count: int = 1
    repair: DenseRepair = DenseRepair()
    next_repair_step: int = 0
    metric: MetricSchedule = MetricSchedule()
    constant_loss_sum: float = 0.0
    frequent_features: bytes = b""

    @property
    def is_model(self) -> bool:
        return self.kind != StepKind.STATISTICS


class Decision(NamedTuple):
    """state lacks the summary of the shards."""

    state: SolverState
    step: ShardStep


def create_solver_state(
    problem: Problem, dense_weights: Floats | None = None, previous: SolverState | None = None
) -> SolverState:
    """A warm start has dense_weights, and with problem.keeps_sums also the previous job's state."""
    choice = plan_statistics(problem)
    dense = create_dense_state(problem, dense_weights, previous.dense if previous else None)
    metric = MetricSchedule(is_inherited=problem.keeps_sums and bool(problem.dense_features))
    return SolverState(
        StepKind.STATISTICS, choice.proximal, choice.passes, choice.controller, dense, metric=metric
    )


def get_dense_model(problem: Problem, state: SolverState) -> tuple[float, list[tuple[int, float]]]:
    """Return the intercept, and the weight of each dense feature."""
    weights = [0.0, *decode_vector(state.dense.weights).tolist()][problem.objective.fit_intercept :]
    return weights[0], list(zip(problem.dense_features, weights[1:], strict=True))


def select_dense_weights(
    problem: Problem, intercept: float, features: Integers, weights: Floats
) -> Floats:
    """Return the weights of the dense block, given those of a model's features."""
    is_dense = np.isin(features, problem.dense_features)
    pairs = dict(zip(features[is_dense].tolist(), weights[is_dense].tolist(), strict=True))
    values = [pairs.get(feature, 0.0) for feature in problem.dense_features]
    return np.array([intercept] * problem.objective.fit_intercept + values, np.float64)


def summarize_model(problem: Problem, state: SolverState) -> tuple[ColumnSummary, ColumnSummary]:
    """Return the summary of all columns, and the one that a REPAIR step would give."""
    assert state.sparse_summary is not None
    dense = summarize_block(problem, state.dense)
    true, repaired = (merge_column_summaries([state.sparse_summary, item]) for item in dense)
    return true, repaired


def choose_dual_repair(problem: Problem, state: SolverState) -> DualRepair:
    """Return both repair steps of certificate/bounds.py combined."""
    scale, _ = choose_dual_scale(problem, summarize_model(problem, state)[0])
    return DualRepair(*(scale * field for field in choose_dense_repair(problem, state.dense)))


def plan_step(
    problem: Problem, state: SolverState, newton: NewtonSolver | None = None
) -> StepParameters:
    if not state.is_model:
        dense = DenseParameters(state.dense.weights)
        return StepParameters(state.kind, state.proximal, dense, state.passes)
    parameters = _plan_pass(problem, state)
    if newton and state.kind == StepKind.SOLVE:
        fraction = newton.plan_sample(state.controller.safeguard)
        parameters = replace(parameters, sample_fraction=fraction)
    is_near = sum(estimate_next_residuals(problem, state)) <= _PROBE_RATIO * problem.target_gap
    is_early = problem.is_warm and state.controller.safeguard.step_count < _PROBED_WARM_PASS_COUNT
    if is_near or is_early or state.kind == StepKind.REPAIR:
        return replace(parameters, probes=list_probes(problem))
    return parameters


def _plan_pass(problem: Problem, state: SolverState) -> StepParameters:
    repair = choose_dual_repair(problem, state)
    dense = DenseBlock(problem, state.dense, state.proximal).create_parameters()
    parameters = StepParameters(
        state.kind,
        state.proximal,
        dense,
        state.passes,
        repair,
        frequent_features=state.frequent_features,
    )
    if state.kind == StepKind.REPAIR:
        dense = replace(
            dense, direction=state.repair.direction, integer_repair=state.repair.integer_repair
        )
        return replace(parameters, dense=dense, passes=PassParameters(), measures_gram=True)
    if state.metric.is_inherited:
        return replace(parameters, resets_metric=True)
    row, feature, rest = estimate_next_residuals(problem, replace(state, repair=DenseRepair()))
    is_near = row + feature < _REPAIR_PREPARATION_RATIO * problem.target_gap
    measures_gram = is_near and rest > problem.target_gap
    measures_gram |= state.metric.is_due(problem, state.controller.safeguard)
    return replace(parameters, measures_gram=measures_gram)


def estimate_residuals(problem: Problem, state: SolverState, row_residual: float) -> Residuals:
    """row_residual is that of the stored duals, in mean-loss units."""
    true, repaired = (
        _estimate_feature_residual(problem, item) for item in summarize_model(problem, state)
    )
    repaired += state.repair.cost
    return Residuals(row_residual, min(true, repaired), max(0.0, true - repaired))


def estimate_next_residuals(problem: Problem, state: SolverState) -> Residuals:
    """Estimate those of state before any pass, assuming that F falls as in the step before."""
    older, last = state.row_residuals
    return estimate_residuals(problem, state, last**2 / older if last < older < math.inf else last)


def estimate_gap(problem: Problem, state: SolverState, row_sums: Sequence[float]) -> float:
    """Estimate the gap from some rows. Only their residuals are extrapolated. They are nonnegative
    and sum to less than the gap, so the sampling error is relative to the gap."""
    columns, _ = summarize_model(problem, state)
    scale, conjugate = choose_dual_scale(problem, columns)
    feature_residual = (conjugate + columns.penalty - scale * columns.product) / problem.weight_sum
    return row_sums[REPAIRED_RESIDUAL] / row_sums[WEIGHT_SUM] + feature_residual


def estimate_objective(problem: Problem, state: SolverState, row_sums: Floats) -> float:
    penalty = summarize_model(problem, state)[0].penalty / problem.weight_sum
    return float(row_sums[LOSS_SUM] / row_sums[WEIGHT_SUM]) + penalty


def compute_absent_fraction(
    problem: Problem, parameters: StepParameters, reports: Sequence[WorkerReport]
) -> float:
    row_count = sum(report.row_count * report.slope_fraction for report in reports)
    if parameters.is_statistics or row_count == problem.row_count:
        return 0.0
    weight_sum = math.fsum(report.weight_sum * report.slope_fraction for report in reports)
    return max(0.0, 1 - weight_sum / problem.weight_sum)


def decide_step(
    problem: Problem,
    state: SolverState,
    parameters: StepParameters,
    reports: Sequence[WorkerReport],
    shard_sums: Sequence[ShardSums],
    is_statistics_complete: bool,
    pending: PendingSlopes | None = None,
    newton: NewtonSolver | None = None,
) -> Decision:
    """pending is that of ShardStep."""
    block = DenseBlock(problem, state.dense, state.proximal)
    dense = block.add_reports(reports, state.kind)
    reductions = [item.reduction for item in shard_sums]
    frequent = [item.frequent_columns for item in shard_sums]
    absent_fraction = compute_absent_fraction(problem, parameters, reports)
    row_sums = sum((np.array(report.row_sums) for report in reports), np.zeros(SUM_COUNT))
    step = ShardStep(state.kind, state.proximal, absent_fraction=absent_fraction, pending=pending)
    if not np.isfinite(row_sums).all():
        raise NotCertifiedError(
            f"the objective is not finite (row sums={row_sums.tolist()}); "
            "rescale the features or the labels"
        )
    last_safeguard = state.controller.safeguard
    choice, thread_count = None, sum(report.thread_count for report in reports)
    if state.kind == StepKind.STATISTICS:
        row_sums += state.starting_sums
        loss_sum = state.constant_loss_sum + sum(report.constant_loss_sum for report in reports)
        thread_count = max(state.thread_count, thread_count)
        state = replace(
            state,
            starting_sums=tuple(row_sums.tolist()),
            thread_count=thread_count,
            constant_loss_sum=loss_sum,
        )
        if not is_statistics_complete:
            return Decision(replace(state, dense=dense), replace(step, proximal=None))
        row_count = sum(report.processed_row_count for report in reports)
        if row_count == problem.row_count and not problem.keeps_sums:
            dense = set_tolerances(problem, dense, reports)
        elif problem.solution_norms is not None:
            state = replace(state, metric=MetricSchedule(is_inherited=True))
        # On rows of one class, the constant model's loss can be 0.
        loss_sum = max(loss_sum, problem.constant_loss * row_sums[WEIGHT_SUM])
        max_loss = _MAX_STARTING_LOSS_RATIO * loss_sum
        step = replace(step, resets_weights=problem.is_warm and bool(row_sums[LOSS_SUM] > max_loss))
        is_warm = problem.is_warm and not step.resets_weights
        if is_warm and problem.objective.has_probabilities and not problem.l1:
            fraction = choose_start_fraction(thread_count)
            step = replace(
                step, start_hessian_fraction=fraction, max_start_change=_MAX_START_CHANGE
            )
        choice = start_controller(problem, _sum_reductions(reductions), thread_count, is_warm)
        state = replace(state, frequent_features=select_frequent_features(frequent))
    elif state.kind == StepKind.SOLVE:
        columns = _sum_reductions([*reductions, block.reduce_updates(dense, step)])
        signals = _create_signals(problem, state, reports, columns, row_sums)
        log_pass(problem, state.proximal, signals.residuals, reports, frequent)
        choice = update_controller(problem, state.controller, signals, thread_count)
        state = replace(state, row_residuals=(state.row_residuals[1], signals.residuals.row))
    elif sum(report.processed_row_count for report in reports) == problem.row_count:
        # A REPAIR step keeps the weights, so its row sums give their best intercept.
        step = replace(step, intercept_change=compute_intercept_change(problem, row_sums.tolist()))
    if choice is not None:
        step = replace(step, proximal=choice.proximal, rule=choice.rule)
        state = replace(
            state, proximal=choice.proximal, passes=choice.passes, controller=choice.controller
        )
    resolution = choose_anchor_resolution(state.controller.safeguard.step_fraction)
    step = replace(step, anchor_resolution=resolution)
    if newton and state.kind == StepKind.SOLVE and newton.is_active(last_safeguard):
        safeguard = state.controller.safeguard
        shift = newton.compute_shift(safeguard, step, reports, frequent, block, dense)
        step = replace(step, shift=shift)
    dense = block.apply_step(dense, step)
    if parameters.dense.integer_repair is not None:
        # Otherwise choose_dense_repair would cancel one column's error, and restore the others'.
        dense = replace(
            dense, subgradient=decode_sums(problem, dense).compute_dual_aggregate().tobytes()
        )
    step = replace(step, repair=choose_dense_repair(problem, dense))
    state = replace(state, dense=dense)
    if state.kind == StepKind.STATISTICS:
        return Decision(state, step)
    factor = None
    if sum(item.row_count for item in reports) == problem.row_count:
        matrices = (decode_matrix(report.dense_matrix) for report in reports)
        if parameters.resets_metric:
            updated = replace(dense, factor=merge_factors(matrices).tobytes())
            updated = set_tolerances(problem, updated, reports)
            state = replace(state, metric=MetricSchedule(), dense=updated)
        elif parameters.measures_gram:
            factor = merge_factors(matrices)
    step_count = state.controller.safeguard.step_count
    if factor is not None and state.metric.is_due(problem, state.controller.safeguard):
        objective = estimate_objective(problem, state, row_sums)
        metric, updated = update_metric(problem, state.metric, step_count, objective, dense, factor)
        state = replace(state, metric=metric, dense=updated)
    repair = block.find_repair(dense, factor)
    is_last = parameters.dense.integer_repair is not None
    has_stalled = is_last or repair.cost >= _MIN_REPAIR_PROGRESS * state.repair.cost
    if state.kind == StepKind.REPAIR and has_stalled:
        repair = replace(repair, direction=b"")
        keys = [report.block_key for report in reports if report.block_key is not None]
        if keys and not is_last:
            integer_repair = block.find_integer_repair(dense, keys[step_count % len(keys)])
            if integer_repair is not None:
                repair = DenseRepair(bytes(8 * problem.dense_count), repair.cost, integer_repair)
        state = replace(state, next_repair_step=step_count + step_count // _REPAIR_INTERVAL_RATIO)
    return Decision(replace(state, repair=repair), step)


def complete_step(
    problem: Problem, decision: Decision, summaries: Sequence[ColumnSummary | None]
) -> SolverState:
    """Return the next state, given the summary of each shard after decision.step."""
    if decision.step.proximal is None:
        return decision.state
    summary = merge_column_summaries([item for item in summaries if item is not None])
    state = replace(decision.state, kind=StepKind.SOLVE, sparse_summary=summary)
    is_due = state.controller.safeguard.step_count >= state.next_repair_step
    if state.repair.direction and (is_due or state.repair.integer_repair is not None):
        row, feature, dense = estimate_next_residuals(problem, state)
        if row + feature < problem.target_gap < row + feature + dense:
            return replace(state, kind=StepKind.REPAIR)
    return state


def _sum_reductions(reductions: Sequence[ShardReduction]) -> ShardReduction:
    return ShardReduction(*map(math.fsum, zip(*reductions, strict=True)))


def _estimate_feature_residual(problem: Problem, columns: ColumnSummary) -> float:
    """Include the rise of F that scaling the duals causes."""
    scale, conjugate = choose_dual_scale(problem, columns)
    residual = (conjugate + columns.penalty - scale * columns.product) / problem.weight_sum
    return max(0.0, residual) + (1 - scale) ** 2 * problem.constant_loss


def _create_signals(
    problem: Problem,
    state: SolverState,
    reports: Sequence[WorkerReport],
    columns: ShardReduction,
    row_sums: Floats,
) -> Signals:
    measures = PassMeasures(*map(math.fsum, zip(*(item.measures for item in reports), strict=True)))
    row_count = sum(report.processed_row_count for report in reports)
    floor = _MIN_SIGNAL_FRACTION * problem.constant_loss
    weight_sum = max(float(row_sums[WEIGHT_SUM]), 1e-300)
    row_residual = float(row_sums[ROW_RESIDUAL]) / weight_sum
    _, conjugate = choose_dual_scale(problem, summarize_model(problem, state)[1])
    return Signals(
        estimate_residuals(problem, state, max(floor, row_residual)),
        floor + columns.movement / problem.weight_sum,
        floor + measures.row_movement / problem.weight_sum,
        max(0.0, measures.rounding_residual) / problem.weight_sum,
        _MIN_SIGNAL_FRACTION + measures.row_curvature / (weight_sum * count_passes(problem)),
        row_count / problem.row_count,
        columns.margin_norm,
        columns.slack_cost / problem.weight_sum if problem.l1 and not conjugate else math.inf,
        estimate_objective(problem, state, row_sums) if row_count == problem.row_count else None,
        state.row_residuals[1],
    )
