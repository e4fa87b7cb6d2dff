"""Stall detection, which makes the accelerated method converge.

Momentum and the adaptation of rho can sustain an oscillation, so a short stall reduces both, and
a slow or diverging job is damped. A long stall starts the fallback, whose diminishing anchor steps
provably drive the gap to 0 (docs/algorithm.md). The best gap therefore falls by _MIN_PROGRESS
infinitely often.
"""

import math
from collections.abc import Sequence

import msgspec
from msgspec.structs import replace

from dualgap.solver.parameters import ShardReduction, WorkerReport

_MIN_PROGRESS = 0.9
_MIN_RHO_PROGRESS = 0.5
_ACCELERATION_FACTOR = 0.7
# A timeout is a constant number of steps plus a share of the steps so far.
_ACCELERATION_TIMEOUT, _ACCELERATION_TIMEOUT_SHARE = 8, 0.1
_FALLBACK_TIMEOUT, _DIMINISHING_TIMEOUT_FACTOR = 200, 4
# A shorter fallback would let the limit cycle that it has ended start again.
_FALLBACK_GAP_SHARE = 0.1
# Damping starts after this many steps, if the job has stalled never, once or more often.
_DAMPING_STEPS = 250, 100, 60
_DAMPING_SCALE, MAX_DAMPING = 10.0, 0.25
# ADMM is stable up to a relaxation of 1.618. Momentum lowers that limit.
_MAX_RELAXATION, _RELAXATION_PER_ACCELERATION = 1.55, 0.3
_DIVERGENCE_RATIO = 4.0
# Poorly mixed workers make a smooth job unstable within its first steps. Absent rows cause similar
# jumps, so this timeout applies only after _MIN_COMPLETE_STEP_COUNT steps with nearly all rows.
_INSTABILITY_TIMEOUT, _MAX_INSTABILITY_STEP = 2, 30
_MIN_COMPLETE_STEP_COUNT, _MIN_COMPLETE_SHARE = 6, 0.9
_PLATEAU_TIMEOUT = 3
_SAFETY_MARGIN, _SAFETY_DECAY = 2.0, 0.98


class Safeguard(msgspec.Struct, frozen=True):
    """acceleration multiplies every momentum, the over-relaxation and the changes of rho.

    gap, movement and rho_scale are the values at their last progress. A new minimum of rho_scale
    counts, because the gap is flat and the movement grows while rho is far too large. gap_step is
    the step of the gap's last progress, and progress_step that of any value's. Only steps with an
    estimate are counted. halved_gap and halved_step record when the gap last halved, and
    incomplete_step when a step last missed many rows. divergence_step is the last step at which
    the job diverged, or 0. The fallback runs while gap exceeds fallback_gap.
    """

    acceleration: float = 1.0
    step_count: int = 0
    gap: float = math.inf
    gap_step: int = 0
    movement: float = math.inf
    progress_step: int = 0
    rho_scale: float = math.inf
    halved_gap: float = math.inf
    halved_step: int = 0
    incomplete_step: int = 0
    divergence_step: int = 0
    fallback_gap: float = math.inf

    @property
    def is_plateau(self) -> bool:
        return self.step_count - max(self.halved_step, self.incomplete_step) >= _PLATEAU_TIMEOUT

    @property
    def damping(self) -> float:
        """See AnchorRule. Falling as 1 / t, it reaches ever slower rotations."""
        start = _DAMPING_STEPS[(self.acceleration < 1) + (self.acceleration < _ACCELERATION_FACTOR)]
        if self.step_count <= start and not self.divergence_step:
            return 0.0
        return self.step_share * min(MAX_DAMPING, _DAMPING_SCALE / self.step_count)

    @property
    def relaxation(self) -> float:
        """See AnchorRule."""
        if self.is_conservative or not self.damping:
            return self.step_share
        return _MAX_RELAXATION - _RELAXATION_PER_ACCELERATION * self.acceleration

    @property
    def step_share(self) -> float:
        """Falls as 1 / t late in a stall: its sum diverges, and that of its square does not."""
        return self._compute_stall_share(_DIMINISHING_TIMEOUT_FACTOR * self.fallback_timeout)

    @property
    def shift_share(self) -> float:
        """The shift of outliers.py biases the solution, so it vanishes during a stall."""
        return self._compute_stall_share(self.fallback_timeout)

    def _compute_stall_share(self, timeout: int) -> float:
        return timeout / max(timeout, self.step_count - self.gap_step)

    @property
    def fallback_timeout(self) -> int:
        return _FALLBACK_TIMEOUT + self.gap_step

    @property
    def is_diverging(self) -> bool:
        return 0 < self.divergence_step == self.step_count

    @property
    def is_fallback(self) -> bool:
        return self.gap > self.fallback_gap

    @property
    def is_conservative(self) -> bool:
        """Whether the next step must not lower sigma, hold slack or over-relax the anchor."""
        return self.is_fallback or self.is_diverging


def observe_progress(state: Safeguard, gap: float, movement: float, rho_scale: float) -> Safeguard:
    step = state.step_count + 1
    state = replace(state, step_count=step)
    if gap < _MIN_PROGRESS * state.gap:
        state = replace(state, gap=gap, gap_step=step, progress_step=step)
    if gap < state.halved_gap / 2:
        state = replace(state, halved_gap=gap, halved_step=step)
    if movement < _MIN_PROGRESS * state.movement:
        state = replace(state, movement=movement, progress_step=step)
    if rho_scale < _MIN_RHO_PROGRESS * state.rho_scale:
        state = replace(state, rho_scale=rho_scale, progress_step=step)
    if step - state.progress_step > _ACCELERATION_TIMEOUT + _ACCELERATION_TIMEOUT_SHARE * step:
        state = _reduce_acceleration(state, movement)
    if step - state.gap_step > state.fallback_timeout:
        state = replace(state, fallback_gap=_FALLBACK_GAP_SHARE * state.gap)
    return state


def observe_processed_rows(state: Safeguard, share: float) -> Safeguard:
    return (
        state if share >= _MIN_COMPLETE_SHARE else replace(state, incomplete_step=state.step_count)
    )


def detect_instability(state: Safeguard, gap: float, movement: float) -> Safeguard:
    """Reduce the acceleration once if the values grow early. Follows observe_progress."""
    is_unstable = (
        state.acceleration == 1
        and _has_complete_steps(state)
        and state.step_count <= _MAX_INSTABILITY_STEP
        and state.step_count - state.progress_step >= _INSTABILITY_TIMEOUT
        and (gap > state.gap or movement > state.movement)
    )
    return _reduce_acceleration(state, movement) if is_unstable else state


def detect_divergence(state: Safeguard, row_residual: float, constant_loss: float) -> Safeguard:
    """Record whether a job that has stalled is worse than the constant model, or far from its best.

    The row residual is the signal, because a larger rho reduces it. Follows observe_progress.
    """
    max_residual = min(_DIVERGENCE_RATIO * state.gap, constant_loss)
    if state.acceleration == 1 or row_residual <= max_residual or not _has_complete_steps(state):
        return state
    acceleration = min(state.acceleration, _ACCELERATION_FACTOR**2)
    return replace(state, divergence_step=state.step_count, acceleration=acceleration)


def adapt_safety_factor(
    state: Safeguard,
    factor: float,
    reports: Sequence[WorkerReport],
    reductions: Sequence[ShardReduction],
) -> float:
    """Return the next safety_factor, a multiple of the one that this step would have needed.

    sigma assumes parallel updates. When few rows still move, the updates are nearly orthogonal.
    """
    if not state.damping or state.step_share < 1:
        return 1.0
    bound = sum(report.column_movement for report in reports) / factor**2
    if not bound > 0:
        return factor
    required = math.fsum(reduction.shared_movement for reduction in reductions) / bound
    # A factor that falls and rises can sustain a limit cycle.
    decay = 1.0 if state.is_conservative else _SAFETY_DECAY
    return min(1.0, max(_SAFETY_MARGIN * required, decay * factor, 1 / len(reports)))


def _has_complete_steps(state: Safeguard) -> bool:
    return state.step_count > state.incomplete_step + _MIN_COMPLETE_STEP_COUNT


def _reduce_acceleration(state: Safeguard, movement: float) -> Safeguard:
    acceleration = _ACCELERATION_FACTOR * state.acceleration
    return replace(
        state, acceleration=acceleration, movement=movement, progress_step=state.step_count
    )
