"""Decides whether a job can start warm: every rule that makes a warm start cold is here.

Before the sweep, the previous job's shards and columns must be compatible with the new ones.

The sweep then measures how well the previous model fits the job's rows. The small rho of a warm
start assumes that most duals and weights are nearly optimal. After a change of dataset, or of a
column's unit, they are not. Such a job continues as a cold one, without another sweep.

Any weights and any feasible duals are a valid start, so these choices affect only rounds.
"""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from dualgap.kernels import compile_kernel
from dualgap.solver.arrays import Flags, Floats
from dualgap.solver.losses import LOSS_CODES, compute_loss
from dualgap.solver.parameters import StartingFit
from dualgap.solver.problem import Problem

_MAX_NEW_WEIGHT_SHARE = 0.6
# Limits on the previous model's loss, relative to the constant model's. The first lets a job keep a
# nearly constant model. The second allows for the noise of one worker's few new rows.
_MAX_LOSS_RATIO, _MAX_WORKER_LOSS_RATIO = 1.01, 2.0


def plan_warm_start(problem: Problem, previous: Problem | None) -> Problem:
    """Return problem as a warm start from previous, or unchanged if the two are incompatible."""
    if previous is None:
        return problem
    is_compatible = (
        previous.shard_count == problem.shard_count
        and previous.feature_count <= problem.feature_count
        and _can_convert_intercept(problem, previous)
        # The previous weight of a new outlier column ignores the sign that the outliers require.
        and _find_outlier_features(problem) <= _find_outlier_features(previous)
    )
    return replace(problem, previous_dual_unit=previous.dual_unit) if is_compatible else problem


def measure_fit(
    problem: Problem, margins: Floats, labels: Floats, weights: Floats, is_new: Flags
) -> tuple[StartingFit, bool]:
    """Return the fit on the given rows, and whether margins give usable duals for new rows."""
    loss = LOSS_CODES[problem.objective.loss]
    loss_sum = _sum_losses(loss, margins, labels, weights)
    fit = StartingFit(loss_sum, float(weights.sum(where=is_new)))
    weight_sum = float(weights.sum())
    is_mostly_new = _is_mostly_new(fit, weight_sum)
    if problem.objective.loss == "hinge":
        # Duals that start at the wrong limit are slower than duals of 0.
        max_loss_sum = _MAX_WORKER_LOSS_RATIO * problem.constant_loss * weight_sum
        return fit, not is_mostly_new and loss_sum <= max_loss_sum
    constant_margins = np.full(len(margins), problem.constant_margin)
    constant_sum = _sum_losses(loss, constant_margins, labels, weights)
    max_ratio = _MAX_LOSS_RATIO if is_mostly_new else _MAX_WORKER_LOSS_RATIO
    return fit, loss_sum <= max_ratio * constant_sum


def merge_fits(fits: Sequence[StartingFit]) -> StartingFit:
    return StartingFit(*map(sum, zip(*fits, strict=True)))


def is_worse_than_constant(problem: Problem, fit: StartingFit) -> bool:
    """fit covers all rows. If so, the job starts from the constant model."""
    max_loss = _MAX_LOSS_RATIO * problem.constant_loss + problem.target_gap
    return fit.loss_sum > max_loss * problem.weight_sum


def resolve_start(problem: Problem, fit: StartingFit) -> Problem:
    """Return problem as the controller must see it once the sweep is complete."""
    is_cold = _is_mostly_new(fit, problem.weight_sum) or is_worse_than_constant(problem, fit)
    return convert_to_cold(problem) if is_cold else problem


def convert_to_cold(problem: Problem) -> Problem:
    return replace(problem, previous_dual_unit=None)


def _can_convert_intercept(problem: Problem, previous: Problem) -> bool:
    """Other offsets change the intercept by a sum over features, which needs a single shard."""
    return previous.offsets == problem.offsets or (
        problem.shard_count == 1 and (previous.has_pivots or previous.has_outliers)
    )


def _find_outlier_features(problem: Problem) -> set[int]:
    return {column.feature for column in problem.large_columns if column.outlier_limit}


def _is_mostly_new(fit: StartingFit, weight_sum: float) -> bool:
    return fit.new_weight_sum > _MAX_NEW_WEIGHT_SHARE * weight_sum


@compile_kernel()
def _sum_losses(loss: int, margins: Floats, labels: Floats, weights: Floats) -> float:
    losses = np.empty(len(margins))  # Without the sum, this loop vectorizes.
    for row in range(len(margins)):
        losses[row] = weights[row] * compute_loss(loss, margins[row], labels[row])
    return float(losses.sum())
