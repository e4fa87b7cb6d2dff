"""Ends a job that cannot be certified, with a message that names the likely cause."""

import math
from collections.abc import Sequence

import numpy as np

from dualgap.errors import NotCertifiedError
from dualgap.solver.arrays import Floats
from dualgap.solver.parameters import ShardSummary
from dualgap.solver.precision import Precision
from dualgap.solver.problem import Problem
from dualgap.solver.safeguard import Safeguard

# (row norm, steps without progress) beyond which a job with a large gap fails.
_UNSOLVED_TIMEOUTS = (1e5, 2000), (1e15, 300)
_UNSOLVED_GAP_SHARE = 0.1


def require_finite_values(summaries: Sequence[ShardSummary], base_sums: Floats) -> None:
    penalty = sum(summary.penalty for summary in summaries)
    if not (math.isfinite(penalty) and np.isfinite(base_sums).all()):
        raise NotCertifiedError(
            f"the objective is not finite (penalty={penalty}, row sums={base_sums.tolist()}); "
            "rescale the features or the labels"
        )


def require_progress(problem: Problem, safeguard: Safeguard, precision: Precision) -> None:
    """Stop early if large values leave the job without any useful bound."""
    stalled_step_count = safeguard.step_count - safeguard.gap_step
    row_norm = math.sqrt(precision.row_norm)
    if safeguard.gap > _UNSOLVED_GAP_SHARE * problem.constant_loss and any(
        row_norm > max_norm and stalled_step_count > timeout
        for max_norm, timeout in _UNSOLVED_TIMEOUTS
    ):
        raise NotCertifiedError(
            f"the gap has not improved in {stalled_step_count} rounds, and the feature values are "
            f"very large (root mean square row norm {row_norm:.1e}); rescale the largest columns, "
            "and remove sentinel values and nearly equal columns such as two timestamps"
        )
