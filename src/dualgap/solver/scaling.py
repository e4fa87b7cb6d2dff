"""Makes the controller's constants more conservative as the row count grows.

Differences between the workers' partitions are resolved at the rate rho_j / H_j, which falls as the
square root of the row count. Import compensates with more blocks per worker, but their number is
limited. Beyond that size, rho stays larger and the local momentum has more friction
(journal/scale.md).
"""

import math

from dualgap.solver.problem import Problem
from dualgap.solver.tuning import (
    L1_LOGISTIC_TUNING,
    MIXED_L1_LOGISTIC_TUNING,
    MIXED_L2_LOGISTIC_TUNING,
    TUNINGS,
    Tuning,
)

_SMALL_ROW_COUNT, _LARGE_ROW_COUNT = 4e8, 4e9


def get_tuning(problem: Problem) -> Tuning:
    tuning = TUNINGS[problem.objective.loss]
    if problem.l1 and problem.objective.loss == "logistic":
        tuning = tuning._replace(**L1_LOGISTIC_TUNING)
    if problem.row_count <= _SMALL_ROW_COUNT:
        return tuning
    ratio = min(problem.row_count, _LARGE_ROW_COUNT) / _SMALL_ROW_COUNT
    share = math.log(ratio, _LARGE_ROW_COUNT / _SMALL_ROW_COUNT)
    return tuning._replace(
        rho_exponent=tuning.rho_exponent + 0.07 * share,
        residual_weight=tuning.residual_weight * 0.33**share,
        movement_ratio=tuning.movement_ratio * 0.47**share,
        root_friction=tuning.root_friction ** (1 - share),
    )


def get_mixed_tuning(problem: Problem) -> Tuning:
    """Return the constants of a job with one pass per round and enough blocks per worker."""
    tuning = get_tuning(problem)
    if problem.objective.loss != "logistic" or problem.row_count > _SMALL_ROW_COUNT:
        return tuning
    return tuning._replace(**(MIXED_L1_LOGISTIC_TUNING if problem.l1 else MIXED_L2_LOGISTIC_TUNING))
