"""Stall detection, which makes the accelerated method converge.

Momentum and the adaptation of rho can sustain an oscillation, so a short stall reduces both, and
a slow job is damped. Repeated stalls indicate a limit cycle: the job then uses the full sigma,
holds no slack, and adapts rho to the residuals only. A long stall starts the fallback, the proximal
point method, which provably drives the gap to 0 and runs until the gap has improved. The best gap
therefore falls by _MIN_PROGRESS infinitely often.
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
_FALLBACK_TIMEOUT, _FALLBACK_TIMEOUT_SHARE = 1000, 0.75
# Damping starts after this many steps, if the job has stalled never, once or more often.
_DAMPING_STEPS = 250, 100, 60
_DAMPING_SCALE = 10.0
# Poorly mixed workers make a smooth job unstable within its first steps. Absent rows cause similar
# jumps, so this timeout applies only after _MIN_COMPLETE_STEP_COUNT steps with nearly all rows.
_INSTABILITY_TIMEOUT, _MAX_INSTABILITY_STEP = 2, 30
_MIN_COMPLETE_STEP_COUNT, _MIN_COMPLETE_SHARE = 6, 0.9
_PLATEAU_TIMEOUT = 3
# A job is in a limit cycle once it has run this many steps and has stalled 10 times.
_MIN_CYCLE_STEP_COUNT, _MAX_CYCLE_ACCELERATION = 750, 0.03
_SAFETY_MARGIN, _SAFETY_DECAY = 2.0, 0.98


class Safeguard(msgspec.Struct, frozen=True):
    """acceleration multiplies every momentum, the over-relaxation and the changes of rho.

    gap, movement and rho_scale are the values at their last progress. A new minimum of rho_scale
    counts, because the gap is flat and the movement grows while rho is far too large. gap_step is
    the step of the gap's last progress, and progress_step that of any value's. Only steps with an
    estimate are counted. halved_gap and halved_step record when the gap last halved, and
    incomplete_step when a step last missed many rows.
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

    @property
    def is_plateau(self) -> bool:
        return self.step_count - max(self.halved_step, self.incomplete_step) >= _PLATEAU_TIMEOUT

    @property
    def damping(self) -> float:
        """See AnchorRule. Falling as 1 / t, it reaches ever slower rotations."""
        start = _DAMPING_STEPS[(self.acceleration < 1) + (self.acceleration < _ACCELERATION_FACTOR)]
        return _DAMPING_SCALE / self.step_count if self.step_count > start else 0.0

    @property
    def is_cycling(self) -> bool:
        """Stays true, because restoring the settings that caused a limit cycle restarts it."""
        return (
            self.step_count > _MIN_CYCLE_STEP_COUNT and self.acceleration < _MAX_CYCLE_ACCELERATION
        )

    @property
    def is_fallback(self) -> bool:
        timeout = _FALLBACK_TIMEOUT + _FALLBACK_TIMEOUT_SHARE * self.step_count
        return self.step_count - self.gap_step > timeout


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
    return state


def observe_processed_rows(state: Safeguard, share: float) -> Safeguard:
    return (
        state if share >= _MIN_COMPLETE_SHARE else replace(state, incomplete_step=state.step_count)
    )


def detect_instability(state: Safeguard, gap: float, movement: float) -> Safeguard:
    """Reduce the acceleration once if the values grow early. Follows observe_progress."""
    is_unstable = (
        state.acceleration == 1
        and state.incomplete_step + _MIN_COMPLETE_STEP_COUNT
        < state.step_count
        <= _MAX_INSTABILITY_STEP
        and state.step_count - state.progress_step >= _INSTABILITY_TIMEOUT
        and (gap > state.gap or movement > state.movement)
    )
    return _reduce_acceleration(state, movement) if is_unstable else state


def adapt_safety_factor(
    state: Safeguard,
    factor: float,
    reports: Sequence[WorkerReport],
    reductions: Sequence[ShardReduction],
) -> float:
    """Return the next safety_factor, a multiple of the one that this step would have needed.

    sigma assumes parallel updates. When few rows still move, the updates are nearly orthogonal.
    """
    if not state.damping or state.is_cycling or state.is_fallback:
        return 1.0
    bound = sum(report.column_movement for report in reports) / factor**2
    if not bound > 0:
        return factor
    required = math.fsum(reduction.shared_movement for reduction in reductions) / bound
    return min(1.0, max(_SAFETY_MARGIN * required, _SAFETY_DECAY * factor, 1 / len(reports)))


def _reduce_acceleration(state: Safeguard, movement: float) -> Safeguard:
    acceleration = _ACCELERATION_FACTOR * state.acceleration
    return replace(
        state, acceleration=acceleration, movement=movement, progress_step=state.step_count
    )
