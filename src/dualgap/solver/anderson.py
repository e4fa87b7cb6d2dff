"""Anderson acceleration of the anchor, for slow jobs with squared loss.

Collinear columns give directions with little or no curvature, along which weights drift at a speed
proportional to 1 / rho. A rho small enough for that drift freezes the duals, which then no longer
report the curvature, so the weights overshoot. This phase instead holds rho_j near H_j, where the
duals follow the weights within a few steps. After each window of steps, it moves the anchor to the
minimum of the objective over the affine hull of the last windows' models (subspace.py).

Workers run their usual passes. A job has at most one phase, which ends unless the gap keeps
halving, so the convergence argument of safeguard.py still applies.
"""

import math
from collections.abc import Sequence

import msgspec
from msgspec.structs import replace

from dualgap.solver.parameters import AnchorRule, Metric, ShardReduction
from dualgap.solver.problem import Problem
from dualgap.solver.subspace import minimize_in_subspace

_WINDOW_LENGTH, _FIRST_WINDOW_END, _MAX_SNAPSHOT_COUNT = 6, 18, 12
# The history and the leader's work grow with the number of nonempty columns.
_MAX_COLUMN_COUNT = 2**14
# The phase starts once the gap has not halved for a timeout, unless the error falls quickly.
_MIN_START_TIMEOUT, _MAX_NARROW_COLUMN_COUNT, _FAST_ERROR_DECAY = 12, 256, 0.1
# The gap of a wide lasso can be flat for 40 steps, and then reach its target in 20 more.
_MIN_WIDE_START_STEP = 100
# The gap of a lasso with a tiny l1 equals the objective until the last few steps.
_END_TIMEOUT = 400
# rho_j / H_j follows the ratio of the row residual to the movement.
_FIRST_SHARE, _MIN_SHARE, _MAX_SHARE = 0.6, 0.3, 30.0
_RESIDUAL_RATIO, _SHARE_GAIN, _MIN_SHARE_FACTOR, _MAX_SHARE_FACTOR = 1.5, 0.4, 0.8, 2.0
_LOCAL_MOMENTUM, _ANCHOR_MOMENTUM = 0.7, 0.3
# Rounding the margins leaves an error of about this share of the constant model's loss.
_MIN_ERROR_SHARE = 1e-30


class Anderson(msgspec.Struct, frozen=True):
    """window_end is the step from which the next evaluated base ends the window.

    gap and gap_step record when the gap last halved. error is the sum of the row residual and the
    movement after the last window. row_residuals has one entry per snapshot, in sum-loss units.
    """

    window_end: int = _FIRST_WINDOW_END
    gap: float = math.inf
    gap_step: int = 0
    error: float = math.inf
    row_residuals: tuple[float, ...] = ()
    hessian_share: float = _FIRST_SHARE
    has_ended: bool = False

    @property
    def is_active(self) -> bool:
        return bool(self.row_residuals)


def is_window_complete(
    problem: Problem, state: Anderson, step_count: int, reductions: Sequence[ShardReduction]
) -> bool:
    """H_j only estimates the curvature of the other losses, so they have no windows."""
    return (
        (problem.objective.loss, problem.method) == ("squared", "anchored")
        and not state.has_ended
        and step_count >= state.window_end
        and _count_columns(reductions) <= _MAX_COLUMN_COUNT
    )


def end_window(
    problem: Problem,
    state: Anderson,
    step_count: int,
    reductions: Sequence[ShardReduction],
    gap: float,
    row_residual: float,
    movement: float,
) -> tuple[Anderson, tuple[float, ...] | None]:
    """Return the next state and ShardStep.coefficients. The estimates are in mean-loss units."""
    min_error = _MIN_ERROR_SHARE * problem.constant_loss
    row_residual, movement = max(row_residual, min_error), max(movement, min_error)
    is_fast = row_residual + movement < _FAST_ERROR_DECAY * state.error
    state = replace(state, window_end=step_count + _WINDOW_LENGTH, error=row_residual + movement)
    if min_error < gap < state.gap / 2:
        state = replace(state, gap=gap, gap_step=step_count)
    stalled_step_count = step_count - state.gap_step
    if not state.is_active:
        if is_fast or stalled_step_count < _choose_start_timeout(problem, state, reductions):
            return state, None
    elif row_residual > problem.constant_loss or stalled_step_count > _END_TIMEOUT:
        return Anderson(has_ended=True), None
    factor = (row_residual / (_RESIDUAL_RATIO * movement)) ** _SHARE_GAIN
    share = state.hessian_share * min(_MAX_SHARE_FACTOR, max(_MIN_SHARE_FACTOR, factor))
    residuals = (*state.row_residuals, row_residual * problem.weight_sum)
    terms = [reduction.subspace for reduction in reductions if reduction.subspace]
    return replace(
        state,
        row_residuals=residuals[-_MAX_SNAPSHOT_COUNT:],
        hessian_share=min(_MAX_SHARE, max(_MIN_SHARE, share)),
    ), tuple(minimize_in_subspace(terms, residuals).tolist())


def override_settings(
    state: Anderson, metric: Metric, rule: AnchorRule
) -> tuple[Metric, AnchorRule]:
    """Return the settings of a step of the phase."""
    return metric._replace(
        rho_scale=0.0,
        hessian_share=state.hessian_share,
        intercept_factor=1.0,
        local_momentum=_LOCAL_MOMENTUM,
    ), AnchorRule(
        base_momentum=_ANCHOR_MOMENTUM,
        intercept_momentum=_ANCHOR_MOMENTUM,
        hold_share=rule.hold_share,
    )


def _count_columns(reductions: Sequence[ShardReduction]) -> int:
    return sum(reduction.columns.column_count for reduction in reductions)


def _choose_start_timeout(
    problem: Problem, state: Anderson, reductions: Sequence[ShardReduction]
) -> int:
    # The cost of many large columns keeps the gap flat while a job converges normally.
    timeout = max(_MIN_START_TIMEOUT, len(problem.large_columns))
    if _count_columns(reductions) <= _MAX_NARROW_COLUMN_COUNT:
        return timeout
    # A wide lasso has an irregular gap, and drifts in more directions than the history holds.
    return max(timeout + state.gap_step - _FIRST_WINDOW_END, _MIN_WIDE_START_STEP - state.gap_step)
