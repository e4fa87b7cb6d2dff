"""Ends a job that cannot be certified, with a message that names the likely cause."""

import math
from collections.abc import Sequence

import numpy as np

from dualgap.errors import NotCertifiedError
from dualgap.solver.arrays import Floats
from dualgap.solver.certificate import discount_cost
from dualgap.solver.parameters import ShardSummary
from dualgap.solver.precision import Precision
from dualgap.solver.problem import Problem
from dualgap.solver.safeguard import Safeguard

# (ratio of a column's largest entry to its scale, steps without progress) beyond which a job fails,
# because float64 weights and duals are too coarse for both: with a large gap, and with any gap.
_UNSOLVED_LIMITS, _UNRESOLVED_LIMITS = (1e16, 300), (1e14, 2000)
# Beyond this value, the profile can lose the difference of two columns, and with it their scale.
_MAX_RESOLVED_VALUE = 1e19
_UNSOLVED_GAP_SHARE = 0.1
_MAX_LISTED_FEATURE_COUNT = 10
# A job with an unreachable target runs until its gap is this share of the objective, or this
# multiple of the summation error, so that its last model is accurate.
_FINAL_GAP_SHARE, _FINAL_ERROR_RATIO = 1e-8, 10
# Iterates whose error is below this share of the constant model's loss cannot improve.
_CONVERGED_ERROR_SHARE, _CONVERGED_TIMEOUT = 1e-15, 400


def require_finite_values(summaries: Sequence[ShardSummary], base_sums: Floats) -> None:
    penalty = sum(summary.penalty for summary in summaries)
    if not (math.isfinite(penalty) and np.isfinite(base_sums).all()):
        raise NotCertifiedError(
            f"the objective is not finite (penalty={penalty}, row sums={base_sums.tolist()}); "
            "rescale the features or the labels"
        )


def require_reachable_gap(problem: Problem, primal: float, dual: float) -> None:
    """The gap is absolute, so for labels such as prices the default is below the rounding error."""
    min_gap = problem.summation_error * dual
    is_final = primal - dual < max(_FINAL_GAP_SHARE * dual, _FINAL_ERROR_RATIO * min_gap)
    if problem.objective.loss == "squared" and problem.target_gap < min_gap and is_final:
        raise NotCertifiedError(
            f"the float64 rounding error of the objective exceeds {min_gap:.1e}, "
            f"so gap={problem.target_gap:g} is unreachable"
        )


def require_progress(problem: Problem, safeguard: Safeguard, precision: Precision) -> None:
    """Stop early if large values or rounding errors keep the bound from improving."""
    stalled_step_count = safeguard.step_count - safeguard.gap_step
    # safeguard.gap discounts the cost of large columns.
    is_unsolved = safeguard.gap > discount_cost(
        problem, _UNSOLVED_GAP_SHARE * problem.constant_loss
    )
    for max_ratio, timeout in [_UNRESOLVED_LIMITS, _UNSOLVED_LIMITS][: 1 + is_unsolved]:
        if stalled_step_count > timeout and (features := _find_wide_ranges(problem, max_ratio)):
            raise NotCertifiedError(
                f"the gap has not improved in {stalled_step_count} rounds, and the values of "
                f"features {features[:_MAX_LISTED_FEATURE_COUNT]} are too large for the precision "
                "of the solver; replace sentinel values by empty cells, or rescale those columns"
            )
    if (
        problem.objective.loss == "squared"
        and precision.error < _CONVERGED_ERROR_SHARE * problem.constant_loss
        and stalled_step_count > _CONVERGED_TIMEOUT
    ):
        raise NotCertifiedError(
            f"the model has converged, but float64 rounding errors have kept the gap above "
            f"{problem.target_gap:g} for {stalled_step_count} rounds; raise the gap or the penalty"
        )


def _find_wide_ranges(problem: Problem, max_ratio: float) -> list[int]:
    features = set()
    for column in problem.large_columns:
        max_value = column.term_sum or problem.max_ordinary_value / column.factor
        if max_value > min(_MAX_RESOLVED_VALUE, max_ratio * column.scale):
            features |= {column.feature, *dict(column.pivots)}
    return sorted(features)
