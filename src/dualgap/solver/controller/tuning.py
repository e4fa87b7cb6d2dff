"""The constants that differ between objectives. All are dimensionless.

None can make a certificate false. journal/method.md and newton-step.md record how they were chosen.
"""

import math
from dataclasses import dataclass

from dualgap.solver.controller.safeguard import Safeguard
from dualgap.solver.problem import Problem

# Logistic loss has the cycle if L1 is less than this fraction of its penalty.
_MAX_CYCLE_L1_FRACTION = 0.2
# The same for a large job, because without the cycle hessian_fraction leaves an R that grows with
# the rows. Nearer to 1, the cycle's gap stalls above the target.
_MAX_LARGE_CYCLE_L1_FRACTION = 0.9


@dataclass(frozen=True)
class Constant:
    """The values for a smooth loss with the cycle of rho.py and without it, and for hinge loss."""

    cycle: float
    smooth: float
    hinge: float

    def __get__(self, tuning: "Tuning", _: object) -> float:
        if tuning.has_cycle:
            return self.cycle
        return self.smooth if tuning.is_smooth else self.hinge


class Tuning:
    """The cycle suits jobs of a few rounds. The others rely on the Newton step from the start.

    The cycle assumes that the workers' rows are alike, so it ends with safeguard.has_oscillated.
    Without safeguard, the constants are those of the job's start.
    """

    # See rho.py. The values of rho are relative.
    rho_exponent = Constant(0.5, 0.53, 0.55)
    cold_rho = Constant(1.8, 1.8, 1.7)
    cold_thread_exponent = Constant(0.0, 0.315, 0.0)
    warm_rho = Constant(0.45, 0.12, 2.8)
    cold_fraction = Constant(0.2, 0.05, 0.2)
    # The lower limit of hessian_fraction, relative to compute_unit_fraction. It is halved at the
    # row count, because hinge loss on few rows is too far from a quadratic for the Newton step.
    min_fraction_ratio = Constant(0.0, 165.0, 55.0)
    halving_row_count = Constant(0, 0, 30_000)
    # hessian_fraction is a product of powers of the error and of F / movement.
    peak_fraction = Constant(2.2, 1.8, 0.0)
    error_exponent = Constant(0.68, 0.17, 0.0)
    residual_exponent = Constant(0.58, 0.16, 0.0)
    # The dense block's rho is a sum of multiples of rho_scale and of hessian_fraction.
    dense_rho = Constant(0.6, 1.8, 0.38)
    dense_ratio = Constant(0.12, 1.2, 1.5)
    # The fraction of the target gap that F may keep.
    residual_fraction = Constant(1.0, 0.42, 1.0)
    # The terms of the change of log(rho_scale): a constant, and a weight for each signal.
    bias = Constant(-0.082, -0.2, -0.13)
    movement_weight = Constant(0.16, 0.0, 0.14)
    curvature_weight = Constant(0.021, 0.047, 0.0)
    noise_weight = Constant(0.0, 0.0, 0.1)
    surplus_decrease = Constant(0.2, 0.67, 0.2)
    # See ProximalParameters and PassParameters. The first step has its own gain_factor.
    first_gain = Constant(1.1, 0.7, 0.82)
    gain_factor = Constant(0.71, 0.67, 0.61)
    gain_damping = Constant(0.0, 1.0, 0.0)
    dense_gain = Constant(0.71, 1.15, 0.61)
    curvature_factor = Constant(0.51, 0.53, 0.88)
    inactive_fraction = Constant(0.9, 0.9, 0.0)
    local_momentum = Constant(0.9, 0.67, 0.88)
    momentum_damping = Constant(0.6, 0.06, 2.6)
    revisit_fraction = Constant(0.0, 0.0, 1.0)
    # gain_factor and curvature_factor of a warm start's first pass (journal/first-warm-pass.md).
    warm_gain = Constant(0.7, 0.7, 0.82)
    warm_curvature_factor = Constant(0.1, 0.53, 0.88)
    # See AnchorRule. Its momenta are halved at momentum_limit of hessian_fraction.
    momentum = Constant(0.58, 0.22, 0.23)
    dense_momentum = Constant(0.6, 0.47, 0.38)
    momentum_limit = Constant(0.1, 1.0, 1.0)
    anchor_damping = Constant(0.0, 0.0, 0.65)
    # A warm start's first z overshoots by about this multiple of Signals.row_curvature.
    warm_overshoot = Constant(0.5, 0.0, 0.0)
    # See newton/shift.py. The delay counts passes, and the ridge is relative to rho_scale's term.
    newton_delay = Constant(4, 0, 1)
    newton_damping = Constant(3.0, 1.05, 1.9)
    newton_ridge = Constant(0.007, 0.075, 0.026)
    # The grid of the weights, relative to the error.
    weight_resolution = Constant(0.6, 0.3, 0.3)
    # The fractions of the target gap that the L1 margin and the held slack cost.
    margin_fraction = Constant(0.2, 0.3, 0.2)
    slack_fraction = Constant(0.48, 0.46, 0.48)

    def __init__(self, problem: Problem, safeguard: Safeguard | None = None) -> None:
        l1 = convert_l1(problem)
        self.is_smooth = problem.loss.is_smooth
        max_l1_fraction = (
            _MAX_LARGE_CYCLE_L1_FRACTION if problem.is_large else _MAX_CYCLE_L1_FRACTION
        )
        self.has_cycle = (
            self.is_smooth
            and not problem.loss.is_quadratic
            and l1 < max_l1_fraction * (l1 + problem.l2)
            and not (safeguard and safeguard.has_oscillated)
        )


def convert_l1(problem: Problem) -> float:
    """Return the l2 that has the slope of l1 at a typical weight."""
    return problem.l1 * math.sqrt(problem.curvature / problem.constant_loss)
