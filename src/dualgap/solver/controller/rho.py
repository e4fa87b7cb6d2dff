"""Chooses both terms of rho_j = rho_scale * H_j^rho_exponent + hessian_fraction * H_j.

A large rho_j lets the duals follow the model, which reconciles the workers and reduces F. A small
one moves the weights, which reduces R. rho_scale balances the two for typical features. Frequent
ones need far more to be reconciled, so hessian_fraction has a peak in every third step, like the
shifts of the Peaceman-Rachford method.
"""

import math
from typing import NamedTuple

from dualgap.solver.controller.safeguard import Safeguard
from dualgap.solver.controller.signals import Signals
from dualgap.solver.controller.tuning import Tuning, convert_l1
from dualgap.solver.parameters import ShardReduction
from dualgap.solver.problem import Problem

# The first step's hessian_fraction in a cold and in a warm start.
COLD_FRACTION, WARM_FRACTION = 0.2, 0.04
_PENALTY_EXPONENT, _MIN_PENALTY_RATIO = 0.5, 1e-3
# The cycle of hessian_fraction, relative to its peak.
_CYCLE = 1.0, 0.087, 0.0
_ERROR_EXPONENT, _RESIDUAL_EXPONENT, _MAX_PEAK = 0.68, 0.58, 2.5
# A full peak requires that F fell by this factor in a cycle, or is this multiple of the movements.
_FULL_PEAK_DECREASE, _FULL_PEAK_RATIO = 16.0, 8.0
# F is steady if it falls to more than this fraction in a cycle.
_FROZEN_FRACTION = 0.75
# A descent starts at this hessian_fraction, falls by this factor per step, and ends below this.
_MAX_DESCENT_FRACTION, _DESCENT_DECAY, _MIN_DESCENT_FRACTION = 100.0, 0.2, 0.003
# The limits of the change of log(rho_scale). Its gain halves in _GAIN_HALF_LIFE steps, and falls
# with each stall, so that a delayed response cannot sustain an oscillation.
_MAX_DECREASE, _MAX_INCREASE, _GAIN_HALF_LIFE, _MIN_GAIN = 0.7, 0.15, 50.0, 0.3
# Beyond this imbalance rho_scale is far off, and has an additional gain that no stall reduces.
_MAX_IMBALANCE, _EXCESS_GAIN = 2.5, 0.15
_DIVERGENCE_INCREASE = 0.6
# An overshoot raises the objective by these fractions of F and of constant_loss, after three
# stalls.
_OVERSHOOT_FRACTION, _OVERSHOOT_LOSS_FRACTION, _MAX_OVERSHOOT_ACCELERATION = 0.25, 1e-4, 0.4
# log(rho_scale) also falls by up to this much while F is below its part of the target gap. That
# decrease is halved at this row_curvature.
_SURPLUS_DECREASE, _SURPLUS_CURVATURE = 0.2, 40.0
# After this many steps it falls by at least this much, while F is below this fraction of the target
# gap and R is above it. Heavy-tailed columns would otherwise sustain a high row_curvature.
_LATE_STEP_COUNT, _MIN_LATE_DECREASE, _LATE_RESIDUAL_FRACTION = 200, 0.05, 0.3


class Descent(NamedTuple):
    """fraction is its hessian_fraction, or 0. row_residual is F at the start of the last cycle."""

    fraction: float = 0.0
    row_residual: float = 0.0


def choose_first_scale(
    problem: Problem, columns: ShardReduction, thread_count: int, is_warm: bool
) -> float:
    """Return a mean of the scale at which the rows' steps have a curvature of 1, and of that at
    which rho_j equals the penalty."""
    tuning = Tuning(problem)
    power = 1 - tuning.rho_exponent
    dense_sum = max(1, problem.dense_count) * (problem.curvature * problem.weight_sum) ** power
    row_scale = thread_count * (columns.ratio_sum + dense_sum) / problem.row_count
    ratio = _MIN_PENALTY_RATIO + (problem.l2 + convert_l1(problem)) ** power / row_scale
    scale: float = row_scale * ratio**_PENALTY_EXPONENT
    return scale * (tuning.warm_rho if is_warm else tuning.cold_rho)


def compute_min_fraction(problem: Problem, rho_scale: float) -> float:
    """Return the lower limit of hessian_fraction, which is rho_j / H_j of a column of ones.

    The first term of rho_j / H_j falls with a column's unit, and the second does not. Without the
    limit, a sparse column of large values would have far too small a rho_j for its dual steps.
    """
    if problem.method != "anchored" or not problem.has_large_sparse_values:
        return 0.0
    power = Tuning(problem).rho_exponent - 1
    return rho_scale * math.pow(problem.curvature * problem.weight_sum, power)


def choose_descent(
    problem: Problem, last: Descent, step_count: int, min_error: float, signals: Signals
) -> Descent:
    """A descent starts when F is frozen: far above the movements, and steady for a cycle.

    Workers whose rows differ disagree in the mean margin, whose curvature is H_j times the row
    length. Only a rho of that size reconciles them, and an abrupt return would undo the gain.
    """
    if fraction := _DESCENT_DECAY * last.fraction:
        return Descent(fraction * (fraction > _MIN_DESCENT_FRACTION))
    if (step_count - 1) % len(_CYCLE):
        return last
    tuning, row = Tuning(problem), signals.residuals.row
    min_residual = max(
        tuning.frozen_ratio * (signals.movement + signals.dual_movement),
        tuning.residual_fraction * problem.target_gap,
        _FROZEN_FRACTION * last.row_residual,
    )
    # An F above the smallest error oscillates, which the safeguard damps.
    is_frozen = min_residual < row < min(min_error, last.row_residual)
    return Descent(_MAX_DESCENT_FRACTION * is_frozen, row)


def choose_hessian_fraction(
    problem: Problem, last: Descent, step_count: int, min_error: float, signals: Signals
) -> float:
    """The peak falls with the error, but rises if F is large while the weights hardly move.

    If the workers' rows differ, a peak also causes an error, which must not sustain the next one.
    """
    tuning, row, phase = Tuning(problem), signals.residuals.row, (step_count - 1) % len(_CYCLE)
    # The first F is that of duals which were derived from the model.
    if step_count > 1 and row < tuning.residual_fraction * problem.target_gap:
        return 0.0  # A peak reduces only F, and delays R by a step.
    peak: float = tuning.peak_fraction * (min_error / problem.constant_loss) ** _ERROR_EXPONENT
    peak *= (1 + row / signals.movement) ** _RESIDUAL_EXPONENT
    peak = min(peak, _MAX_PEAK) * _CYCLE[phase]
    if phase == 0 and step_count > 1 + len(_CYCLE) and last.row_residual:
        ratio = row / (_FULL_PEAK_RATIO * (signals.movement + signals.dual_movement))
        decrease = math.log(last.row_residual / row, _FULL_PEAK_DECREASE)
        peak *= min(1.0, max(ratio * ratio, decrease))
    return peak


def has_overshot(
    problem: Problem, safeguard: Safeguard, row_residual: float, objective_increase: float
) -> bool:
    """Tell whether a damped job's F is due to weights that are worse than earlier ones.

    Such weights move more as rho falls, so balancing the movements would drive rho to 0.
    """
    max_increase = max(
        _OVERSHOOT_LOSS_FRACTION * problem.constant_loss, _OVERSHOOT_FRACTION * row_residual
    )
    is_damped = safeguard.acceleration < _MAX_OVERSHOOT_ACCELERATION
    return is_damped and objective_increase > max_increase


def compute_scale_change(
    problem: Problem, safeguard: Safeguard, signals: Signals, hold_fraction: float
) -> float:
    """Return the change of log(rho_scale). safeguard includes the step of signals."""
    if safeguard.step_count == 1 or safeguard.step_fraction < 1:
        return 0.0
    gain = 1 / (1 + safeguard.step_count / _GAIN_HALF_LIFE)
    if safeguard.has_diverged:
        return gain * _DIVERGENCE_INCREASE
    tuning = Tuning(problem)
    # Rounding suppresses dual steps. Without its term, a coarse quantum would drive rho to 0.
    dual_movement = max(signals.dual_movement, min(signals.rounding_residual, signals.movement))
    imbalance = math.log(dual_movement / signals.movement)
    bounded = min(_MAX_IMBALANCE, max(-_MAX_IMBALANCE, imbalance))
    change = tuning.bias + tuning.movement_weight * bounded
    change += tuning.curvature_weight * math.log(signals.row_curvature)
    change = min(_MAX_INCREASE, max(-_MAX_DECREASE, change))
    change *= max(_MIN_GAIN, safeguard.acceleration)
    # Held slack stops the weights, which is no reason for a larger rho.
    excess = min(_MAX_IMBALANCE * (1 - hold_fraction), max(-_MAX_IMBALANCE, imbalance - bounded))
    # R then remains from a drift between collinear features, whose speed is inverse to rho.
    row, feature, _ = signals.residuals
    surplus = tuning.residual_fraction * min(problem.target_gap, feature) / row
    damping = 1 + (signals.row_curvature / _SURPLUS_CURVATURE) ** 2
    change -= _SURPLUS_DECREASE * min(1.0, math.log(max(1.0, surplus))) / damping
    change = gain * signals.processed_fraction * (change + _EXCESS_GAIN * excess)
    is_late = safeguard.step_count > _LATE_STEP_COUNT and tuning.is_smooth
    if is_late and row < _LATE_RESIDUAL_FRACTION * problem.target_gap < feature:
        return min(change, -_MIN_LATE_DECREASE * signals.processed_fraction)
    return change
