"""Chooses both terms of rho_j = rho_scale * H_j^rho_exponent + hessian_fraction * H_j.

A large rho_j lets the duals follow the model, which reconciles the workers and reduces F. A small
one moves the weights, which reduces R. rho_scale balances the two for typical features. Frequent
ones need far more to be reconciled, which hessian_fraction gives them, and the Newton step moves
them instead. Jobs of a few rounds have a cycle, with a peak in every third step, like the shifts of
the Peaceman-Rachford method.
"""

import math

from dualgap.solver.controller.safeguard import Safeguard
from dualgap.solver.controller.signals import Signals
from dualgap.solver.controller.tuning import Tuning, convert_l1
from dualgap.solver.parameters import ShardReduction
from dualgap.solver.problem import Problem

# The first hessian_fraction of a warm start, and the limit of a low one relative to sqrt(l2 / H).
_WARM_FRACTION, _LOW_FRACTION_RATIO = 0.04, 2.0
_PENALTY_EXPONENT, _MIN_PENALTY_RATIO = 0.5, 1e-3
# With more threads, the first rho_scale of a cold start grows more slowly.
_MAX_COLD_THREAD_COUNT = 20
# Tuning.warm_rho applies up to this ratio of the starting weights' error to the target gap.
_NEAR_GAP_RATIO = 5.0
# The cycle of hessian_fraction, relative to its peak.
_CYCLE = 1.0, 0.087, 0.0
_MAX_PEAK = 2.5
# Without the cycle, hessian_fraction is halved where F is this multiple of the target gap, and
# vanishes below Tuning.residual_fraction.
_HALVING_RATIO = 15.0
# The lower limit of hessian_fraction is halved where F is below its part by this factor.
_HALVING_SURPLUS = 10.0
# A full peak requires that F fell by this factor in a cycle, or is this multiple of the movements.
_FULL_PEAK_DECREASE, _FULL_PEAK_RATIO = 16.0, 8.0
# The limits of the change of log(rho_scale). Its gain halves in _GAIN_HALF_LIFE steps, and falls
# with each stall, so that a delayed response cannot sustain an oscillation.
_MAX_DECREASE, _MAX_INCREASE, _GAIN_HALF_LIFE, _MIN_GAIN = 0.7, 0.15, 50.0, 0.3
# Beyond this imbalance rho_scale is far off, and has an additional gain that no stall reduces.
_MAX_IMBALANCE, _EXCESS_GAIN = 2.5, 0.15
_DIVERGENCE_INCREASE = 0.6
# With hinge loss, an F above this multiple of R is noise of the weights, which a larger rho
# reduces. The further factor counts up to the second value.
_MIN_NOISE_RATIO, _MAX_NOISE_RATIO = 2.0, 20.0
# An overshoot raises the objective by these fractions of F and of constant_loss, after three
# stalls.
_OVERSHOOT_FRACTION, _OVERSHOOT_LOSS_FRACTION, _MAX_OVERSHOOT_ACCELERATION = 0.25, 1e-4, 0.4
# log(rho_scale) also falls while F is below its part of the target gap. That decrease is halved at
# this row_curvature.
_SURPLUS_CURVATURE = 40.0
# Tuning.surplus_decrease with large values, where a faster one makes jobs diverge before a REPAIR.
_LARGE_VALUE_DECREASE = 0.2
# After this many steps it falls by at least this much, while F is below this fraction of the target
# gap and R is above it. Heavy-tailed columns would otherwise sustain a high row_curvature.
_LATE_STEP_COUNT, _MIN_LATE_DECREASE, _LATE_RESIDUAL_FRACTION = 200, 0.05, 0.3


def choose_first_scale(
    problem: Problem, columns: ShardReduction, thread_count: int, is_warm: bool
) -> float:
    """Return a mean of the scale at which the rows' steps have a curvature of 1, and of that at
    which rho_j equals the penalty.

    A warm start near the solution skips the rounds in which a cold job lowers it. Further away, so
    small a rho would make the weights noisy.
    """
    tuning = Tuning(problem)
    power = 1 - tuning.rho_exponent
    dense_sum = max(1, problem.dense_count) * (problem.curvature * problem.weight_sum) ** power
    row_scale = thread_count * (columns.ratio_sum + dense_sum) / problem.row_count
    ratio = _MIN_PENALTY_RATIO + (problem.l2 + convert_l1(problem)) ** power / row_scale
    scale: float = row_scale * ratio**_PENALTY_EXPONENT
    reduction = math.pow(
        min(1.0, _MAX_COLD_THREAD_COUNT / thread_count), tuning.cold_thread_exponent
    )
    cold_rho = tuning.cold_rho * reduction
    if not is_warm:
        return scale * cold_rho
    distance = columns.movement / (_NEAR_GAP_RATIO * problem.target_gap * problem.weight_sum)
    return scale * max(tuning.warm_rho, min(cold_rho, tuning.warm_rho * distance))


def choose_first_fraction(problem: Problem, is_warm: bool) -> float:
    tuning = Tuning(problem)
    if not is_warm:
        return tuning.cold_fraction
    return _limit_low_fraction(problem, _WARM_FRACTION) if tuning.has_cycle else _WARM_FRACTION


def _limit_low_fraction(problem: Problem, fraction: float) -> float:
    """A pass that reduces the error by e leaves R of up to fraction^2 * e * H / l2.

    Outside the peaks, that must not delay the certificate, however many rows the job has.
    """
    hessian = problem.curvature * problem.weight_sum
    return min(fraction, _LOW_FRACTION_RATIO * math.sqrt(problem.l2 / hessian))


def compute_unit_fraction(problem: Problem, rho_scale: float) -> float:
    """Return the first term of rho_j / H_j for a column of ones."""
    power = Tuning(problem).rho_exponent - 1
    return rho_scale * math.pow(problem.curvature * problem.weight_sum, power)


def compute_min_fraction(problem: Problem, rho_scale: float) -> float:
    """Return a term of hessian_fraction for sparse columns of large values.

    The first term of rho_j / H_j falls with a column's unit, and the second does not. Without this
    term, such a column would have far too small a rho_j for its dual steps.
    """
    is_needed = problem.method == "anchored" and problem.has_large_sparse_values
    return is_needed * compute_unit_fraction(problem, rho_scale)


def compute_limit_factor(problem: Problem, safeguard: Safeguard, row_residual: float) -> float:
    """Return the factor of the lower limit of hessian_fraction.

    That limit reduces F, but raises the errors of v in the frequent features, which grow with the
    rows. The first F is that of duals which were derived from the model.
    """
    surplus = Tuning(problem, safeguard).residual_fraction * problem.target_gap / row_residual
    is_reduced = problem.is_large and safeguard.step_count > 1
    return 1 / (1 + surplus / _HALVING_SURPLUS) if is_reduced else 1.0


def record_cycle_residual(last_residual: float, step_count: int, signals: Signals) -> float:
    """Return F at the start of the present cycle."""
    return last_residual if (step_count - 1) % len(_CYCLE) else signals.residuals.row


def choose_hessian_fraction(
    problem: Problem,
    cycle_residual: float,
    safeguard: Safeguard,
    min_error: float,
    signals: Signals,
) -> float:
    """It falls with the error, but rises if F is large while the weights hardly move.

    If the workers' rows differ, a peak also causes an error, which must not sustain the next one.
    """
    tuning, step_count = Tuning(problem, safeguard), safeguard.step_count
    row, phase = signals.residuals.row, (step_count - 1) % len(_CYCLE)
    peak: float = (
        tuning.peak_fraction * (min_error / problem.constant_loss) ** tuning.error_exponent
    )
    peak *= (1 + row / signals.movement) ** tuning.residual_exponent
    if tuning.has_cycle and problem.is_warm:
        # The low rho_scale of a warm start turns the R that a peak leaves into a larger F.
        peak = _limit_low_fraction(problem, peak)
    # The first F is that of duals which were derived from the model.
    if step_count == 1:
        return min(peak, _MAX_PEAK)
    if not tuning.has_cycle:
        ratio = problem.target_gap / row
        peak /= (1 + _HALVING_RATIO * ratio) * (1 + (tuning.residual_fraction * ratio) ** 2)
        return min(peak, _MAX_PEAK)
    next_row = row * min(1.0, row / signals.last_row_residual)
    if next_row < tuning.residual_fraction * problem.target_gap:
        return 0.0  # A peak reduces only F, and delays R by a step.
    peak = min(peak, _MAX_PEAK) * _CYCLE[phase]
    if phase:
        return _limit_low_fraction(problem, peak)
    if step_count > 1 + len(_CYCLE) and cycle_residual:
        ratio = row / (_FULL_PEAK_RATIO * (signals.movement + signals.dual_movement))
        decrease = math.log(cycle_residual / row, _FULL_PEAK_DECREASE)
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
    problem: Problem, safeguard: Safeguard, signals: Signals, hold_fraction: float, pass_count: int
) -> float:
    """Return the change of log(rho_scale). safeguard includes the step of signals."""
    if safeguard.step_count == 1 or safeguard.step_fraction < 1:
        return 0.0
    gain = 1 / (1 + safeguard.step_count / _GAIN_HALF_LIFE)
    if safeguard.has_diverged:
        return gain * _DIVERGENCE_INCREASE
    tuning = Tuning(problem, safeguard)
    # Rounding suppresses dual steps. Without its term, a coarse quantum would drive rho to 0.
    dual_movement = max(signals.dual_movement, min(signals.rounding_residual, signals.movement))
    imbalance = math.log(dual_movement / signals.movement)
    bounded = min(_MAX_IMBALANCE, max(-_MAX_IMBALANCE, imbalance))
    change = tuning.bias + tuning.movement_weight * bounded
    change += tuning.curvature_weight * math.log(signals.row_curvature)
    row, feature, _ = signals.residuals
    # With held slack, F must fit into the rest of the target gap. A smaller rho would freeze it.
    if row > (1 - tuning.margin_fraction - tuning.slack_fraction) * problem.target_gap:
        change, hold_fraction = max(change, change * (1 - hold_fraction)), 0.0
    # With large values, a few misclassified rows dominate F. A larger rho delays their correction.
    # Repeated passes leave no noise, so the term would only raise rho until the weights freeze.
    if pass_count == 1 and not problem.has_large_values:
        excess_ratio = row / max(row / _MAX_NOISE_RATIO, _MIN_NOISE_RATIO * feature)
        change += tuning.noise_weight * math.log(max(1.0, excess_ratio))
    change = min(_MAX_INCREASE, max(-_MAX_DECREASE, change))
    change *= max(_MIN_GAIN, safeguard.acceleration)
    # Held slack stops the weights, which is no reason for a larger rho once F fits.
    excess = min(_MAX_IMBALANCE * (1 - hold_fraction), max(-_MAX_IMBALANCE, imbalance - bounded))
    # R then remains from a drift between collinear features, whose speed is inverse to rho.
    surplus = tuning.residual_fraction * min(problem.target_gap, feature) / row
    damping = 1 + (signals.row_curvature / _SURPLUS_CURVATURE) ** 2
    decrease = _LARGE_VALUE_DECREASE if problem.has_large_values else tuning.surplus_decrease
    change -= decrease * min(1.0, math.log(max(1.0, surplus))) / damping
    change = gain * signals.processed_fraction * (change + _EXCESS_GAIN * excess)
    is_late = safeguard.step_count > _LATE_STEP_COUNT and tuning.is_smooth
    if is_late and row < _LATE_RESIDUAL_FRACTION * problem.target_gap < feature:
        return min(change, -_MIN_LATE_DECREASE * signals.processed_fraction)
    return change
