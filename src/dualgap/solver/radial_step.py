"""A damped job's extra step along its weights, which multiplies the whole anchor.

On nearly separable rows, large weights cancel to margins near 1 in the few rows whose duals still
change. The curvature along the weights is then thousands of times smaller than a diagonal rho
assumes, and the weights would take thousands of steps to reach their norm.

The slope along the weights z is sum_j rho_j * (z_j - c_j) * z_j. By the Cauchy-Schwarz inequality,
its squared change in a step, divided by the step's movement, is at most the curvature. The bound
becomes tight if this step starts an oscillation, so a decaying maximum of it is a safe estimate.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

from dualgap.solver.parameters import ShardReduction
from dualgap.solver.safeguard import Safeguard

_NEWTON_SHARE = 0.1
# In each step, the curvature estimate loses this multiple of the damping.
_DECAY_SHARE = 0.5
# The movement includes columns whose weight is 0, which weakens the bound. So the estimate also
# grows whenever the slope changes its sign, as long as the step is in use.
_REVERSAL_FACTOR = 1.1


class RadialStep(NamedTuple):
    """scale is that of the next AnchorRule."""

    slope: float = 0.0
    curvature: float = 0.0
    scale: float = 1.0


def choose_radial_step(
    previous: RadialStep,
    safeguard: Safeguard,
    reductions: Sequence[ShardReduction],
    hold_share: float,
    movement: float,
) -> RadialStep:
    """movement is the sum of the dual and the primal one. Held slack is no part of the slope."""
    slope = math.fsum(part.radial_slope + hold_share * part.slack_cost for part in reductions)
    change, damping = slope - previous.slope, safeguard.damping
    if not (damping and movement):
        return RadialStep(slope, previous.curvature)
    curvature = max(change * change / movement, (1 - _DECAY_SHARE * damping) * previous.curvature)
    if slope * previous.slope < 0 and previous.scale != 1:
        curvature *= _REVERSAL_FACTOR
    # The ordinary anchor step already scales the weights by slope / square_norm.
    square_norm = math.fsum(part.square_norm for part in reductions)
    is_longer = previous.curvature > 0 and curvature < _NEWTON_SHARE * square_norm
    # The convergence proof of the diminishing steps does not cover this step.
    if not is_longer or safeguard.is_diverging or safeguard.step_share < 1:
        return RadialStep(slope, curvature)
    step = (slope + change) * (_NEWTON_SHARE / curvature - 1 / square_norm)
    return RadialStep(slope, curvature, 1 + min(damping, max(-damping, step)))
