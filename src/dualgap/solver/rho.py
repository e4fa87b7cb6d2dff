"""Steers rho_scale. A larger rho lengthens the dual steps and shortens the primal ones.

An imbalance is a logarithm that is positive when rho should rise.
"""

import math
from collections.abc import Sequence

from dualgap.solver.controller_state import ControllerState
from dualgap.solver.parameters import ShardReduction, StepParameters, WorkerReport
from dualgap.solver.problem import Problem
from dualgap.solver.safeguard import Safeguard
from dualgap.solver.scaling import get_tuning
from dualgap.solver.tuning import Tuning

# The gain halves in this many steps, so that a delayed response cannot sustain an oscillation.
_GAIN_HALF_LIFE = 50
_MIN_RESIDUAL_LOG_RATIO, _MAX_RESIDUAL_LOG_RATIO = -3.0, 8.0
# Beyond this imbalance, rho is far too small, and it rises faster than max_increase.
_RECOVERY_IMBALANCE, _MAX_RECOVERY = 3.0, 2.0
# The change of log(rho_scale) while is_row_residual_stalled, and that function's limits.
STALLED_RHO_CHANGE = 0.5
_MIN_STALLED_L1_RATIO = 3.0
_STALLED_MOVEMENT_RATIO, _MAX_STALLED_LOSS_SHARE = 5.0, 0.05
# A damped job has the same constants for every loss. Its gain is a share of the damping, because a
# rho that follows the rotation of the iterates amplifies it.
_DAMPED_TUNING = {
    "movement_ratio": 1.5,
    "residual_weight": 0.35,
    "finish_share": 0.3,
    "finish_bias": 2.0,
}
_DAMPED_GAIN_SHARE, _MAX_DAMPED_IMBALANCE = 0.45, 3.0
_DAMPED_COLUMN_WEIGHT = 0.9
# In a rotation the movements are balanced at any rho, so a dominant row residual counts more.
_DOMINANT_LOG_RATIO, _DOMINANT_WEIGHT = 1.5, 2.0


def sum_dual_movements(
    problem: Problem,
    safeguard: Safeguard,
    parameters: StepParameters,
    reports: Sequence[WorkerReport],
) -> float:
    tuning = _get_tuning(problem, safeguard)
    row_weight, weight = 1.0, tuning.column_weight
    # The rows' movement covers only one pass.
    if parameters.revisits_changed_rows:
        row_weight, weight = 0.0, _DAMPED_COLUMN_WEIGHT
    elif parameters.pass_count > 1:
        weight = tuning.movement_ratio
    weight /= parameters.safety_factor  # The columns' movement contains its square.
    # Rounding suppresses steps. Without its term, a coarse quantum would drive rho to 0. The term
    # of the finest quantum cannot fall, so it would raise rho without limit.
    return sum(
        row_weight * report.row_movement
        + weight * report.column_movement
        + report.rounding_residual * (parameters.quantum > 1)
        for report in reports
    )


def estimate_projected_residual(
    problem: Problem, safeguard: Safeguard, reductions: Sequence[ShardReduction]
) -> float:
    """Return the feature residual of a damped job that projects its duals, in mean-loss units.

    Its dual bound is near 0 until the projection is feasible, which tells nothing about rho or
    progress. The estimate is the norm of the error of v times that of the weights. It is
    limited, or a diverging job would lower its own rho.
    """
    if not (problem.projects_duals and safeguard.damping):
        return 0.0
    movement = math.fsum(reduction.movement for reduction in reductions)
    square_norm = math.fsum(reduction.square_norm for reduction in reductions)
    return min(problem.constant_loss, math.sqrt(movement * square_norm) / problem.weight_sum)


def is_finishing(
    problem: Problem, safeguard: Safeguard, row_residual: float, feature_residual: float
) -> bool:
    """Return whether only the feature residual keeps the gap above its target."""
    max_residual = _get_tuning(problem, safeguard).finish_share * problem.target_gap
    return row_residual < min(feature_residual, max_residual)


def compute_residual_imbalance(
    problem: Problem, safeguard: Safeguard, row_residual: float, feature_residual: float
) -> float:
    """Both residuals are positive, in mean-loss units."""
    tuning = _get_tuning(problem, safeguard)
    if safeguard.damping:
        # A job keeps its best dual bound, so a larger feature residual costs nothing.
        feature_residual = min(feature_residual, safeguard.gap)
    log_ratio = math.log(row_residual) - math.log(feature_residual)
    log_ratio = min(_MAX_RESIDUAL_LOG_RATIO, max(_MIN_RESIDUAL_LOG_RATIO, log_ratio))
    bias = tuning.finish_bias * is_finishing(problem, safeguard, row_residual, feature_residual)
    if safeguard.damping:
        log_ratio += _DOMINANT_WEIGHT * max(0.0, log_ratio - _DOMINANT_LOG_RATIO)
    return tuning.residual_weight * log_ratio - bias


def compute_rho_change(
    problem: Problem, controller: ControllerState, dual_movement: float, primal_movement: float
) -> float:
    """Return the change of log(rho_scale)."""
    safeguard, residual_imbalance = controller.safeguard, controller.residual_imbalance
    tuning = _get_tuning(problem, safeguard)
    min_movement = 1e-30 * problem.constant_loss * problem.weight_sum
    imbalance = (
        math.log(dual_movement + min_movement)
        - math.log(tuning.movement_ratio * primal_movement + min_movement)
        + residual_imbalance
    )
    # The primal movement of a limit cycle grows as rho falls, which would keep rho too small.
    if safeguard.is_diverging:
        imbalance = _MAX_DAMPED_IMBALANCE
    elif safeguard.is_fallback:
        imbalance = max(imbalance, residual_imbalance)
    if safeguard.damping:
        imbalance = min(_MAX_DAMPED_IMBALANCE, max(-_MAX_DAMPED_IMBALANCE, imbalance))
        return _DAMPED_GAIN_SHARE * safeguard.damping * imbalance
    change = min(tuning.max_increase, max(-tuning.max_decrease, tuning.gain * imbalance))
    change += tuning.gain * min(_MAX_RECOVERY, max(0.0, imbalance - _RECOVERY_IMBALANCE))
    if controller.is_finishing:
        # Held slack stops the primal movement, which would raise rho and the violations of l1.
        change = min(0.0, change)
    return change * safeguard.acceleration / (1 + controller.step_count / _GAIN_HALF_LIFE)


def is_row_residual_stalled(
    problem: Problem, safeguard: Safeguard, gap: float, row_residual: float, movement: float
) -> bool:
    """A small rho freezes the workers' disagreement, which then hardly shows in the movements.

    Large errors are excluded: they rotate, and raising rho at their peak would amplify them.
    """
    # Near the target, a jump of rho would cost an L1 job its feasible duals.
    floor = problem.target_gap * (_MIN_STALLED_L1_RATIO if problem.l1 else 1.0)
    min_residual = max(floor, gap / 2, _STALLED_MOVEMENT_RATIO * movement)
    max_residual = _MAX_STALLED_LOSS_SHARE * problem.constant_loss
    return (
        safeguard.is_plateau
        and not safeguard.damping
        and min_residual < row_residual < max_residual
    )


def _get_tuning(problem: Problem, safeguard: Safeguard) -> Tuning:
    tuning = get_tuning(problem)
    return tuning._replace(**_DAMPED_TUNING) if safeguard.damping else tuning
