"""Stall detection, which selects the mode: accelerated, damped or the fallback.

Momentum, over-relaxation and the changes of rho can sustain an oscillation, so each short stall
damps them. A long stall starts the fallback, whose diminishing anchor steps provably drive the gap
to 0 (docs/algorithm.md).
"""

import math

import msgspec
from msgspec.structs import replace

from dualgap.errors import NotCertifiedError
from dualgap.solver.problem import Problem

# The objectives of this many steps precede the cancellation of the first slopes, and may rise.
_STARTING_STEP_COUNT = 2
_MIN_PROGRESS, _ACCELERATION_DECAY = 0.9, 0.7
# Each fall of the error to this fraction of its value before a stall reverts one decay.
_RECOVERY_RATIO = 0.25
# A short stall lasts a constant number of steps plus a fraction of the steps so far.
_STALL_TIMEOUT, _STALL_TIMEOUT_FRACTION = 8.0, 0.1
# A job has diverged if F exceeds these multiples of its error and of its gap. With L1 that gap is
# long about the objective, so it does not apply to a pass that has made the model worse.
_DIVERGENCE_RATIO, _DIVERGENCE_GAP_FRACTION = 4.0, 0.1
# These count the steps without progress of the gap, beyond the steps up to its last progress.
FALLBACK_TIMEOUT, FAILURE_TIMEOUT = 400, 1000
# Below this fraction of its target, an estimate of the gap is not what prevents the certificate.
_MIN_GAP_FRACTION = 0.01
_MIN_SUSPECT_VALUE, _MAX_SUSPECT_COUNT = 1000, 5


class StalledJobError(NotCertifiedError):
    """The gap has made no progress within FAILURE_TIMEOUT."""


class Safeguard(msgspec.Struct, frozen=True):
    """gap and error are the values at their last progress, which is a fall to _MIN_PROGRESS.

    gap_step is the step of the gap's last progress, and progress_step that of either value or of
    the last stall. acceleration is 1 until the first stall, and rises again once the error is below
    recovery_error. has_diverged is about the last step. omission_step is the last step whose pass
    omitted rows. has_oscillated means that a pass has made the model worse without a recent
    omission.
    """

    acceleration: float = 1.0
    step_count: int = 0
    gap: float = math.inf
    gap_step: int = 0
    error: float = math.inf
    progress_step: int = 0
    has_diverged: bool = False
    recovery_error: float = 0.0
    omission_step: int = 0
    has_oscillated: bool = False

    @property
    def step_fraction(self) -> float:
        """Falls as 1 / t in the fallback: its sum diverges, but not that of its square."""
        timeout = FALLBACK_TIMEOUT + self.gap_step
        return timeout / max(timeout, self.step_count - self.gap_step)


def observe_progress(
    problem: Problem,
    state: Safeguard,
    gap: float,
    error: float,
    row_residual: float,
    omits_rows: bool = False,
    is_worse: bool = False,
) -> Safeguard:
    """error estimates the distance from the solution, which can fall while the gap is flat.

    With is_worse, F has risen, and the objective exceeds an earlier one by the target gap.
    """
    step, gap = state.step_count + 1, max(gap, error, _MIN_GAP_FRACTION * problem.target_gap)
    if omits_rows:
        state = replace(state, omission_step=step)
    if step == 1 and problem.method != "anchored":
        # The starting duals match the starting weights, and a step has no length without rho.
        # Both estimates can therefore be about 0, and no later gap would count as progress.
        return replace(state, step_count=step)
    timeout = _STALL_TIMEOUT + _STALL_TIMEOUT_FRACTION * step
    # Without a recent omission the cause is in the rows, and the oscillation would return.
    is_transient = state.omission_step > max(0, step - timeout)
    is_oscillating = is_worse and step > _STARTING_STEP_COUNT and not is_transient
    max_residual = max(
        min(_DIVERGENCE_RATIO * state.error, max(state.error, problem.constant_loss)),
        _DIVERGENCE_GAP_FRACTION * min(state.gap, problem.constant_loss) * (not is_oscillating),
        problem.target_gap,
    )
    recovery_error = _RECOVERY_RATIO * min(error, state.error)
    state = replace(state, step_count=step, has_diverged=row_residual > max_residual)
    if gap < _MIN_PROGRESS * state.gap:
        state = replace(state, gap=gap, gap_step=step, progress_step=step)
    if error < _MIN_PROGRESS * state.error:
        state = replace(state, error=error, progress_step=step)
    if is_oscillating:
        state = replace(state, has_oscillated=True)
    if state.has_diverged or step - state.progress_step > timeout:
        acceleration = _ACCELERATION_DECAY * state.acceleration
        state = replace(state, acceleration=acceleration, error=error, progress_step=step)
        state = replace(state, recovery_error=is_transient * recovery_error)
    elif error < state.recovery_error:
        acceleration = min(1.0, state.acceleration / _ACCELERATION_DECAY)
        state = replace(state, acceleration=acceleration, recovery_error=_RECOVERY_RATIO * error)
    if step - state.gap_step > FAILURE_TIMEOUT + state.gap_step:
        raise StalledJobError(
            f"the gap has made no progress toward {problem.target_gap:g} for "
            f"{step - state.gap_step} rounds; {_describe_remedy(problem)}"
        )
    return state


def _describe_remedy(problem: Problem) -> str:
    if problem.target_gap < (error := problem.summation_error * problem.constant_loss):
        return f"the objective's float64 rounding error is up to {error:.0e}, so raise the gap"
    dense_scales = problem.scales.dense[problem.objective.fit_intercept :]
    # A value_scale is about the inverse of the column's largest value.
    pairs = sorted(zip(dense_scales, problem.dense_features, strict=True))[:_MAX_SUSPECT_COUNT]
    if features := [index for scales, index in pairs if scales[0] * _MIN_SUSPECT_VALUE < 1]:
        return (
            f"the likely cause is large values, above all in features {features}: "
            "rescale such columns, and replace sentinel values by empty cells"
        )
    return "raise the gap or the penalties"
