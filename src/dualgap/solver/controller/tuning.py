"""The constants that differ between objectives. journal/method.md records how they were chosen.

All are dimensionless, and none can make a certificate false.
"""

import math
from dataclasses import dataclass

from dualgap.solver.problem import Problem


@dataclass(frozen=True)
class Constant:
    """The values for a smooth loss with only L2, for one with only L1, and for hinge loss."""

    l2: float
    l1: float
    hinge: float

    def __get__(self, tuning: "Tuning", _: object) -> float:
        smooth_value = self.l2 + tuning.l1_fraction * (self.l1 - self.l2)
        return smooth_value if tuning.is_smooth else self.hinge


class Tuning:
    """The constants of a smooth loss move from l2 to l1 with the fraction of that penalty."""

    # See rho.py. The values of rho are relative.
    rho_exponent = Constant(0.5, 0.54, 0.57)
    cold_rho = Constant(1.8, 2.8, 1.7)
    warm_rho = Constant(0.45, 0.3, 2.8)
    dense_rho = Constant(0.6, 1.8, 0.38)
    peak_fraction = Constant(2.2, 2.0, 0.17)
    # F is frozen above this multiple of the movements. With hinge loss it always exceeds them.
    frozen_ratio = Constant(8.0, 8.0, math.inf)
    # The fraction of the target gap that F may keep.
    residual_fraction = Constant(1.0, 0.49, 1.0)
    # The terms of the change of log(rho_scale): a constant, and a weight for each signal.
    bias = Constant(-0.082, -0.17, -0.12)
    movement_weight = Constant(0.16, 0.0, 0.14)
    curvature_weight = Constant(0.021, 0.049, 0.0)
    # See ProximalParameters and PassParameters. The first step has its own gain_factor.
    first_gain = Constant(1.1, 0.71, 0.82)
    gain_factor = Constant(0.71, 0.6, 0.61)
    gain_damping = Constant(0.0, 0.06, 0.0)
    dense_gain = Constant(0.71, 1.2, 0.61)
    curvature_factor = Constant(0.51, 0.66, 0.86)
    inactive_fraction = Constant(0.9, 0.9, 0.0)
    local_momentum = Constant(0.9, 0.8, 1.0)
    momentum_damping = Constant(0.6, 0.059, 2.8)
    revisit_fraction = Constant(0.0, 0.0, 1.0)
    # See AnchorRule.
    momentum = Constant(0.58, 0.12, 0.21)
    dense_momentum = Constant(0.6, 0.6, 0.3)
    anchor_damping = Constant(0.0, 0.0, 0.65)
    # The grid of the weights, relative to the error.
    weight_resolution = Constant(0.6, 0.3, 0.3)
    # The fraction of the target gap that the L1 margin costs.
    margin_fraction = Constant(0.2, 0.1, 0.2)

    def __init__(self, problem: Problem) -> None:
        self.is_smooth = problem.loss.is_smooth
        self.l1_fraction = convert_l1(problem) / (convert_l1(problem) + problem.l2)


def convert_l1(problem: Problem) -> float:
    """Return the l2 that has the slope of l1 at a typical weight."""
    return problem.l1 * math.sqrt(problem.curvature / problem.constant_loss)
