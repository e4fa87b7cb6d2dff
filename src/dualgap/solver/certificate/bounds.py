"""True bounds on the objective, from sums over rows and summaries of columns.

    P(w) = sum_i loss_i(x_i.w) + g(w)        D(alpha) = sum_i -loss_i*(-alpha_i) - g*(v)

D(alpha) <= P* for every feasible alpha. Stored duals become feasible in two linear steps:

1. An intercept requires sum_i alpha_i = 0. The duals move toward their limits, whose column sums
   are among the statistics, so each shard knows v' of the repaired duals.
2. With l2 = 0, g* is finite only if max|v'_j| <= l1, so all duals are scaled down until it is.

With squared loss, columns of large values also have the tolerances of dense/tolerances.py.

The feasible point is defined in exact arithmetic. Every computed term differs from its exact value
by at most the error that is added to the primal bound or subtracted from the dual bound.
"""

import math
from collections.abc import Sequence

import msgspec
import numpy as np

from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.certificate.row_sums import (
    DUAL_MAGNITUDE,
    DUAL_SUM,
    LOSS_SUM,
    MARGIN_SENSITIVITY,
)
from dualgap.solver.kernels.arrays import Floats
from dualgap.solver.kernels.fixed_point import EPSILON
from dualgap.solver.method.column_sums import ColumnSums
from dualgap.solver.method.penalty import compute_conjugate, compute_penalty
from dualgap.solver.parameters import ColumnSummary, DualRepair
from dualgap.solver.problem import Problem


class Bounds(msgspec.Struct, frozen=True):
    """primal >= P(w) and 0 <= dual <= P*, in mean-loss units."""

    primal: float
    dual: float


def summarize_columns(
    sums: ColumnSums,
    repair: DualRepair,
    weights: Floats,
    unpenalized_count: int = 0,
    tolerances: bytes = b"",
) -> ColumnSummary:
    """The first unpenalized_count columns, the intercept or none, have v' = 0."""
    penalties = sums.problem.l1, sums.problem.l2
    dual_aggregate, errors = sums.repair_dual_aggregate(repair)
    if tolerances:
        errors -= np.frombuffer(tolerances)
    arrays = dual_aggregate, errors, sums.bound_norms(), weights
    summary = ColumnSummary(*sum_column_terms(*penalties, unpenalized_count, *arrays))
    is_counted = sums.problem.sketched_column_count > 0  # An audit reproduces stored summaries.
    return summary._replace(column_count=float(len(weights) * is_counted))


@compile_kernel()
def sum_column_terms(
    l1: float,
    l2: float,
    unpenalized_count: int,
    dual_aggregate: Floats,
    errors: Floats,
    norms: Floats,
    weights: Floats,
) -> tuple[float, float, float, float, float, float]:
    """Return the terms of ColumnSummary, summed in order, so that every CPU gets the same bits."""
    penalty = conjugate = max_magnitude = product = margin_norm = nonzero_count = 0.0
    for index in range(len(weights)):
        margin_norm += abs(weights[index]) * norms[index]
        nonzero_count += weights[index] != 0
        if index >= unpenalized_count:
            magnitude = max(abs(dual_aggregate[index]) + errors[index], 0.0)
            penalty += compute_penalty(weights[index], l1, l2)
            conjugate += compute_conjugate(magnitude, l1, l2) if l2 else 0.0
            max_magnitude = max(max_magnitude, magnitude)
            product += dual_aggregate[index] * weights[index]
    return penalty, conjugate, max_magnitude, product, margin_norm, nonzero_count


def merge_column_summaries(summaries: Sequence[ColumnSummary]) -> ColumnSummary:
    total = ColumnSummary(*map(math.fsum, zip(*summaries, strict=True)))
    return total._replace(max_magnitude=max(summary.max_magnitude for summary in summaries))


def choose_dual_scale(problem: Problem, columns: ColumnSummary) -> tuple[float, float]:
    """Return the scale of the second repair step, and an upper bound on g* after it."""
    max_magnitude = columns.max_magnitude * (1 + 4 * EPSILON)
    if max_magnitude <= problem.l1:
        return 1.0, 0.0
    scale = problem.l1 / max_magnitude
    constant_loss_sum = problem.constant_loss * problem.weight_sum
    scaling_cost = (1 - scale) * abs(columns.product) + (1 - scale) ** 2 * constant_loss_sum
    if problem.l2 == 0 or (scale > 0 and scaling_cost < columns.conjugate):
        return scale, 0.0
    return 1.0, columns.conjugate


def estimate_rounding_error(problem: Problem, constant_loss: float) -> float:
    """Return what compute_bounds adds to the gap of a model near the best constant one."""
    term_count = problem.nonzero_count / problem.row_count + problem.dense_count + 2
    margin_error = EPSILON * (abs(problem.constant_margin) + problem.max_base_margin) * term_count
    loss_error = margin_error * (margin_error + problem.loss.estimate_slope(constant_loss))
    row_error = 2 * problem.loss.row_error * EPSILON
    return problem.summation_error * constant_loss + loss_error + row_error


def compute_bounds(problem: Problem, columns: ColumnSummary, row_sums: Sequence[float]) -> Bounds:
    """Return true bounds. columns must cover every column, and row_sums every row exactly once."""
    _, conjugate = choose_dual_scale(problem, columns)
    row_error = problem.loss.row_error * EPSILON * problem.weight_sum
    base_margin_norm = problem.max_base_margin * math.sqrt(problem.weight_sum)
    margin_error = EPSILON * (columns.margin_norm + base_margin_norm)
    # A product with a weight of 0 adds no rounding error to a margin.
    loss_error = margin_error * math.sqrt(row_sums[MARGIN_SENSITIVITY])
    loss_error += (margin_error * (columns.nonzero_count + 2)) ** 2
    summation_error = problem.bound_summation_error(columns.column_count)
    primal = (row_sums[LOSS_SUM] + columns.penalty + loss_error) * (1 + summation_error)
    dual_error = summation_error * (row_sums[DUAL_MAGNITUDE] + conjugate) + row_error
    dual = float(row_sums[DUAL_SUM] - conjugate - dual_error) / problem.weight_sum
    dual -= problem.tolerance_cost
    primal = float(primal + row_error) / problem.weight_sum
    return Bounds(primal, dual if 0 < dual < math.inf else 0.0)
