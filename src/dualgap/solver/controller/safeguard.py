"""Stall detection, which selects the mode: accelerated, damped or the fallback.

Momentum and the adaptation of rho can sustain an oscillation, so each short stall reduces both and
damps the anchor. A long stall starts the fallback, whose diminishing anchor steps provably drive
the gap to 0 (docs/algorithm.md).
"""

import math

import msgspec
from msgspec.structs import replace

from dualgap.errors import NotCertifiedError
from dualgap.solver.controller.tuning import get_tuning
from dualgap.solver.problem import Problem

_MIN_PROGRESS = 0.9
# A short stall lasts a constant number of steps plus a share of the steps so far.
_STALL_TIMEOUT_SHARE = 0.1
# These count the steps without progress of the gap, beyond the steps up to its last progress.
FALLBACK_TIMEOUT, FAILURE_TIMEOUT = 500, 1500
_LISTED_COLUMN_COUNT = 5


class Safeguard(msgspec.Struct, frozen=True):
    """gap and error are the values at their last progress, which is a fall to _MIN_PROGRESS.

    gap_step is the step of the gap's last progress, and progress_step that of either value or of
    the last stall. acceleration is 1 until the first stall.
    """

    acceleration: float = 1.0
    step_count: int = 0
    gap: float = math.inf
    gap_step: int = 0
    error: float = math.inf
    progress_step: int = 0

    @property
    def step_share(self) -> float:
        """Falls as 1 / t in the fallback: its sum diverges, but not that of its square."""
        timeout = FALLBACK_TIMEOUT + self.gap_step
        return timeout / max(timeout, self.step_count - self.gap_step)


def is_diverging(problem: Problem, state: Safeguard, row_residual: float) -> bool:
    limit = max(problem.target_gap, get_tuning(problem).divergence_ratio * state.error)
    limit = max(limit, get_tuning(problem).divergence_share * min(state.gap, problem.constant_loss))
    return row_residual > min(limit, max(state.error, problem.constant_loss))


def observe_progress(
    problem: Problem, state: Safeguard, gap: float, error: float, has_diverged: bool
) -> Safeguard:
    """error estimates the distance from the solution, which can fall while the gap is flat."""
    step, tuning = state.step_count + 1, get_tuning(problem)
    state = replace(state, step_count=step)
    if gap < _MIN_PROGRESS * state.gap:
        state = replace(state, gap=gap, gap_step=step, progress_step=step)
    if error < _MIN_PROGRESS * state.error:
        state = replace(state, error=error, progress_step=step)
    if has_diverged or step - state.progress_step > tuning.timeout + _STALL_TIMEOUT_SHARE * step:
        acceleration = tuning.decay * state.acceleration
        state = replace(state, acceleration=acceleration, error=error, progress_step=step)
    if step - state.gap_step > FAILURE_TIMEOUT + state.gap_step:
        raise NotCertifiedError(
            f"the gap has stayed near {state.gap:.2g} for {step - state.gap_step} rounds, above "
            f"the target of {problem.target_gap:g}; {_describe_remedy(problem)}"
        )
    return state


def _describe_remedy(problem: Problem) -> str:
    return "raise --gap or the penalties"
