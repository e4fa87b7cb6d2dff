"""The constants of the controller. journal/method.md records how they were chosen.

All are dimensionless, and none can make a certificate false.
"""

import math
from typing import NamedTuple

from dualgap.solver.problem import Problem


class Tuning(NamedTuple):
    # See ProximalParameters and PassParameters.
    rho_exponent: float
    gain_factor: float
    curvature_factor: float
    local_momentum: float
    linear_friction: float
    # The first rho_scale of a cold and of a warm start, relative to that of balanced steps.
    cold_rho: float
    warm_rho: float
    # The dense block's rho, relative to that of a sparse column of ones.
    dense_rho: float
    # The hessian_share of the first step of a cold and of a warm start, and the cycle's peak.
    cold_share: float
    warm_share: float
    peak_share: float
    # See AnchorRule.
    momentum: float
    common_momentum: float
    dense_momentum: float
    attraction: float
    # The terms of the change of log(rho_scale): a constant, and a weight for each signal.
    bias: float
    movement_weight: float
    residual_weight: float
    curvature_weight: float
    # Experiments
    magnitude_exponent: float = 0.7
    penalty_exponent: float = 0.5
    worker_exponent: float = 0.4
    saw: float = 0.06
    peak_exponent: float = 0.5
    peak_momentum: float = 0.2
    dense_tau: float = 0.6
    common_ratio: float = 150.0
    rare_ratio: float = 0.1
    streak_length: float = 10.0
    root_friction: float = 0.15
    delay: float = 0.5
    local_delay: float = 1.5
    max_increase: float = 0.15
    margin_share: float = 0.22
    slack_share: float = 0.45
    hold_power: float = 6.0
    damping: float = 6.0
    revisit_share: float = 0.0
    damped_attraction: float = 1.0
    damped_relaxation: float = 0.4
    timeout: float = 8.0
    decay: float = 0.7
    half_life: float = 50.0
    divergence_ratio: float = 4.0
    recovery: float = 0.6
    peak_power: float = 3.0
    dense_power: float = 2.0
    min_gain: float = 0.3
    divergence_share: float = 0.1
    min_recovery: float = 0.05
    excess_gain: float = 0.15
    high_imbalance: float = 3.0
    low_imbalance: float = 2.0
    first_gain: float = 0.85
    second_gain: float = 0.7
    floor_share: float = 0.3
    floor_exponent: float = 1.0


TUNINGS = {
    "l2": Tuning(
        rho_exponent=0.5,
        gain_factor=0.67,
        curvature_factor=0.51,
        local_momentum=0.7,
        linear_friction=0.5,
        cold_rho=3.0,
        warm_rho=0.66,
        dense_rho=0.52,
        cold_share=0.14,
        warm_share=0.043,
        peak_share=6.8,
        momentum=0.69,
        common_momentum=0.97,
        dense_momentum=0.63,
        attraction=0.0,
        bias=0.044,
        movement_weight=0.22,
        residual_weight=0.068,
        curvature_weight=0.035,
        penalty_exponent=0.72,
        worker_exponent=0.44,
        saw=0.1,
        peak_exponent=0.63,
        peak_momentum=0.23,
        dense_tau=0.22,
        max_increase=0.047,
        recovery=0.8,
        floor_share=0.94,
    ),
    "l1": Tuning(
        rho_exponent=0.47,
        gain_factor=0.67,
        curvature_factor=0.53,
        local_momentum=0.96,
        linear_friction=0.16,
        cold_rho=2.8,
        warm_rho=1.0,
        dense_rho=0.63,
        cold_share=0.2,
        warm_share=0.04,
        peak_share=0.89,
        momentum=0.26,
        common_momentum=0.66,
        dense_momentum=0.52,
        attraction=0.0,
        bias=-0.11,
        movement_weight=0.03,
        residual_weight=0.0,
        curvature_weight=0.026,
        margin_share=0.052,
        slack_share=0.36,
    ),
    "hinge": Tuning(
        rho_exponent=0.57,
        gain_factor=0.65,
        curvature_factor=0.87,
        local_momentum=1.0,
        linear_friction=2.0,
        cold_rho=1.5,
        warm_rho=2.0,
        dense_rho=0.44,
        cold_share=0.3,
        warm_share=0.04,
        peak_share=0.19,
        momentum=0.22,
        common_momentum=0.49,
        dense_momentum=0.53,
        attraction=0.65,
        bias=-0.12,
        movement_weight=0.075,
        residual_weight=0.07,
        curvature_weight=0.0,
        rare_ratio=0.038,
        revisit_share=1.0,
    ),
}


def convert_l1(problem: Problem) -> float:
    """Return the l2 that has the slope of l1 at a typical weight."""
    return problem.l1 * math.sqrt(problem.curvature / problem.constant_loss)


def get_tuning(problem: Problem) -> Tuning:
    """The constants of a smooth loss move from "l2" to "l1" with the share of that penalty."""
    if problem.objective.loss == "hinge":
        return TUNINGS["hinge"]
    share = convert_l1(problem) / (convert_l1(problem) + problem.l2)
    pairs = zip(TUNINGS["l2"], TUNINGS["l1"], strict=True)
    return Tuning(*(first + share * (second - first) for first, second in pairs))
