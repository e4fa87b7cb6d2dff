"""Decides whether an evaluated model ends its job, with its own duals or with those of its pass."""

from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from dualgap.solver.certificate.bounds import Bounds, compute_bounds
from dualgap.solver.certificate.calibration import (
    MAX_UNEVALUATED_CHANGE,
    bound_calibrated_primal,
    choose_calibration,
)
from dualgap.solver.certificate.probes import bound_probed_dual
from dualgap.solver.dense.block import DenseBlock, choose_dense_repair, decode_vector
from dualgap.solver.parameters import ShardStep, StepKind
from dualgap.solver.problem import Problem
from dualgap.solver.steps import Decision, SolverState, estimate_next_residuals, summarize_model

# The gap with a pass's duals is about the estimate for its model, and rarely this much smaller.
_MAX_ESTIMATE_RATIO = 1.3
# With the same duals, a warm start's first model has about this multiple of the second one's gap,
# unless the second overshoots.
_MAX_FIRST_GAP_RATIO = 1.3


class Certificate(NamedTuple):
    """A calibrated model, the step that gives it from its base, and the bounds that certify it."""

    state: SolverState
    step: ShardStep
    bounds: Bounds


def find_certificate(
    problem: Problem,
    state: SolverState,
    step: ShardStep,
    row_sums: Sequence[float],
    best_dual: float,
    next_dual: float = 0.0,
) -> Certificate | None:
    """step gave state, whose row_sums cover all rows. best_dual is the job's best bound so far.

    The result has the better of next_dual and the model's own bound. The calibration becomes part
    of step, so that an audit replays both.
    """
    columns, _ = summarize_model(problem, state)
    bounds = compute_bounds(problem, columns, row_sums)
    primal, dual = bounds.primal, max(bounds.dual, next_dual)
    if change := choose_calibration(problem, row_sums):
        # The sum of two changes would be rounded differently.
        if step.intercept_change or abs(change) > MAX_UNEVALUATED_CHANGE:
            return None
        weights = decode_vector(state.dense.weights)
        intercept, weights[0] = weights[0], weights[0] + change
        rounded_change = float(weights[0] - intercept)
        primal = bound_calibrated_primal(problem, columns, row_sums, bounds, rounded_change)
        state = replace(state, dense=replace(state.dense, weights=weights.tobytes()))
        step = replace(step, intercept_change=change)
    # The published gap is rounded up.
    is_certified = primal - max(dual, best_dual) < problem.target_gap
    return Certificate(state, step, Bounds(primal, dual)) if is_certified else None


def calibrate_intercept(
    problem: Problem, state: SolverState, row_sums: Sequence[float]
) -> Decision:
    """Return a step of its own, for a change that find_certificate does not make."""
    change, repair = (
        choose_calibration(problem, row_sums),
        choose_dense_repair(problem, state.dense),
    )
    step = ShardStep(StepKind.CALIBRATE, state.proximal, repair=repair, intercept_change=change)
    dense = DenseBlock(problem, state.dense, state.proximal).apply_step(state.dense, step)
    return Decision(replace(state, dense=dense), step)


def bound_next_dual(problem: Problem, state: SolverState, probe_sums: Sequence[float]) -> float:
    """state is the result of a pass, and probe_sums covers all its duals."""
    columns, _ = summarize_model(problem, state)
    return bound_probed_dual(
        problem, columns, choose_dense_repair(problem, state.dense), probe_sums
    )


def is_next_dual_promising(problem: Problem, state: SolverState) -> bool:
    """Tell whether the duals of state are likely to certify the base of the pass that gave it."""
    row, feature, dense = estimate_next_residuals(problem, state)
    row = 0.0 if _follows_first_warm_pass(problem, state) else row
    return row + feature + dense <= _MAX_ESTIMATE_RATIO * problem.target_gap


def is_evaluation_promising(
    problem: Problem, state: SolverState, step: ShardStep, base_gap: float
) -> bool:
    """Tell whether the own duals of state are likely to certify it, so that it needs no pass.

    step gave state. base_gap is that of the previous model with these duals, or infinite if it is
    unknown.
    """
    overshoot = 1 / step.rule.relaxation - 1
    is_near = base_gap * (1 + overshoot**2) <= _MAX_FIRST_GAP_RATIO * problem.target_gap
    if is_near and _follows_first_warm_pass(problem, state):
        return True
    return sum(estimate_next_residuals(problem, state)) <= problem.target_gap


def _follows_first_warm_pass(problem: Problem, state: SolverState) -> bool:
    """That pass measures F for the duals of the previous job, which predicts nothing."""
    return problem.is_warm and state.controller.safeguard.step_count == 1
