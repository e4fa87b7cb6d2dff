"""The constants that differ between objectives. journal/method.md records how they were chosen.

All are dimensionless, and none can make a certificate false.
"""

import math
from typing import NamedTuple

from dualgap.solver.problem import Problem


class Tuning(NamedTuple):
    # See rho.py. The values of rho are relative.
    rho_exponent: float
    cold_rho: float
    warm_rho: float
    dense_rho: float
    peak_share: float
    # The terms of the change of log(rho_scale): a constant, and a weight for each signal.
    bias: float
    movement_weight: float
    curvature_weight: float
    residual_weight: float
    # See ProximalParameters and PassParameters. The first step has its own gain_factor.
    first_gain: float
    gain_factor: float
    curvature_factor: float
    local_momentum: float
    momentum_damping: float
    revisit_share: float
    # See AnchorRule.
    momentum: float
    dense_momentum: float
    anchor_damping: float
    # The share of the target gap that the L1 margin costs.
    margin_share: float


TUNINGS = {
    "l2": Tuning(
        rho_exponent=0.5,
        cold_rho=1.8,
        warm_rho=0.45,
        dense_rho=0.6,
        peak_share=2.2,
        bias=-0.082,
        movement_weight=0.16,
        curvature_weight=0.021,
        residual_weight=0.0,
        first_gain=1.1,
        gain_factor=0.71,
        curvature_factor=0.51,
        local_momentum=0.9,
        momentum_damping=0.6,
        revisit_share=0.0,
        momentum=0.58,
        dense_momentum=0.87,
        anchor_damping=0.0,
        margin_share=0.2,
    ),
    "l1": Tuning(
        rho_exponent=0.47,
        cold_rho=4.5,
        warm_rho=1.2,
        dense_rho=1.2,
        peak_share=8.0,
        bias=-0.16,
        movement_weight=0.013,
        curvature_weight=0.018,
        residual_weight=0.25,
        first_gain=0.76,
        gain_factor=0.61,
        curvature_factor=0.53,
        local_momentum=0.96,
        momentum_damping=0.12,
        revisit_share=0.0,
        momentum=0.15,
        dense_momentum=0.31,
        anchor_damping=0.0,
        margin_share=0.045,
    ),
    "hinge": Tuning(
        rho_exponent=0.57,
        cold_rho=1.7,
        warm_rho=2.8,
        dense_rho=0.38,
        peak_share=0.17,
        bias=-0.12,
        movement_weight=0.14,
        curvature_weight=0.0,
        residual_weight=0.0,
        first_gain=0.82,
        gain_factor=0.61,
        curvature_factor=0.86,
        local_momentum=1.0,
        momentum_damping=2.8,
        revisit_share=1.0,
        momentum=0.21,
        dense_momentum=0.3,
        anchor_damping=0.65,
        margin_share=0.2,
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
