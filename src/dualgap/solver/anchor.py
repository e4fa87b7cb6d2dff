"""The anchor step: a proximal point step with momentum that restarts per feature.

Audits replay it, so it uses only elementwise IEEE arithmetic.
"""

from typing import NamedTuple

from dualgap.solver.arrays import Floats
from dualgap.solver.parameters import ShardStep


class Anchor(NamedTuple):
    """center is c of the model function. solution is the previous step's unquantized weights."""

    center: Floats
    solution: Floats


def move_anchor(anchor: Anchor, solution: Floats, step: ShardStep) -> Anchor:
    """Return the next anchor. solution combines the new v with the old center and metric."""
    change = solution - anchor.solution
    keeps_direction = (solution - anchor.center) * change > 0
    return Anchor(solution + step.momentum * change * keeps_direction, solution)
