"""True bounds on the objective, from sums over blocks and summaries of shards.

    P(w) = sum_i loss_i(x_i.w) + g(w)        D(alpha) = sum_i -loss_i*(-alpha_i) - g*(v)

D(alpha) <= P* for every feasible alpha. Stored duals become feasible in two linear steps:

1. An intercept requires sum_i alpha_i = 0. The duals move along a direction whose column sums
   the sweep has computed, so each shard knows v' of the repaired duals.
2. With l2 = 0, g* is finite only if max|v'_j| <= l1, so all duals are scaled down until it is.

large_columns.py adds a third step for columns with very large values.

The feasible point is defined in exact arithmetic. Every computed term differs from its exact value
by at most the error that is added to the primal bound or subtracted from the dual bound.
"""

import math
from collections.abc import Sequence
from functools import partial

import msgspec
import numpy as np

from dualgap.kernels import compile_kernel
from dualgap.solver.arrays import Floats, Integers
from dualgap.solver.centering import VirtualRowSums, compute_offset_norm
from dualgap.solver.column_norms import bound_column_norms, bound_square_error
from dualgap.solver.evaluation import (
    DUAL_MAGNITUDE,
    DUAL_SUM,
    LOSS_SUM,
    MARGIN_SENSITIVITY,
    REPAIRED_RESIDUAL,
    ROW_RESIDUAL,
    SUM_COUNT,
)
from dualgap.solver.fixed_point import EPSILON, PRODUCT_ERROR
from dualgap.solver.large_columns import bound_dual_cost, linearize_conjugate
from dualgap.solver.parameters import MAX_DUAL_GROWTH, DualRepair, LargeColumnTerms, ShardSummary
from dualgap.solver.penalty import compute_conjugate, compute_penalty
from dualgap.solver.pivots import restore_weights
from dualgap.solver.problem import Problem
from dualgap.solver.retained_positions import RetainedPositions
from dualgap.solver.sweep import ColumnStatistics

# A bound, in multiples of EPSILON, on the error of one classification row's loss or dual term that
# is not relative to the term. The entropy's slope reaches log(1 / EPSILON) = 36 near its ends.
_ROW_ERROR = 256


class Bounds(msgspec.Struct, frozen=True):
    """primal >= P(w) and 0 <= dual <= P*, in mean-loss units."""

    primal: float
    dual: float


def choose_intercept_repair(
    problem: Problem, dual_sum: float, positive_sum: float, negative_sum: float
) -> DualRepair:
    """Return the repair that makes the duals sum to 0. The arguments are the intercept's sums."""
    # This repair would multiply the tiny duals of outliers. large_columns.py replaces it.
    if dual_sum == 0 or problem.has_outliers:
        return DualRepair()
    # Projected duals use it only once it is cheap. It lets the duals that are 0 move too.
    max_cheap_sum = (1 - problem.max_dual_scale) * problem.weight_sum / 2
    if problem.projects_duals and abs(dual_sum) > max_cheap_sum:
        return DualRepair()
    if problem.class_labels is None:
        return DualRepair(1.0, -dual_sum / positive_sum, 0.0)
    # A convex combination with the feasible point that has the lighter class at its limit and
    # the heavier class at 0.
    if dual_sum > 0:
        share = dual_sum / (dual_sum + negative_sum)
        return DualRepair(1 - share, 0.0, -share)
    share = dual_sum / (dual_sum - positive_sum)
    return DualRepair(1 - share, share, 0.0)


def summarize_shard(
    problem: Problem,
    shard_index: int,
    retained: RetainedPositions,
    repair: DualRepair,
    statistics: ColumnStatistics,
    virtual_sums: VirtualRowSums,
    weights: Floats,
    max_rms_dual: float,
) -> ShardSummary:
    """weights are those that workers evaluate."""
    shared, virtual_row_error, _, solution = virtual_sums
    if problem.is_constrained:
        sums = shared[0], statistics.positive_sums[0], statistics.negative_sums[0]
        repair = choose_intercept_repair(problem, *map(float, sums))
    # v and the class sums each have a fixed-point error per row, and floating-point errors relative
    # to sum_i |alpha_i * x_ij|, which the Cauchy-Schwarz inequality bounds.
    fixed_error = 2 * problem.row_count * problem.product_scales.resolution * problem.dual_unit
    max_dual = max_rms_dual or problem.max_rms_dual or problem.dual_unit * problem.limit_scale
    norm_error = PRODUCT_ERROR * max_dual * math.sqrt(problem.weight_sum)
    columns = problem.locate_large_columns(shard_index)
    large_elements = retained.find_elements(columns)
    features = [column.feature for column in columns.values()]
    virtual_errors = {
        feature: virtual_row_error * abs(offset) for feature, offset in problem.offsets
    }
    large_errors = np.array([virtual_errors.pop(feature, 0.0) for feature in features])
    fixed_error += max(virtual_errors.values(), default=0.0)
    by_element = dict(zip(large_elements.tolist(), columns.values(), strict=True))
    bound_norms = partial(bound_column_norms, problem, by_element, statistics.square_sums, weights)
    user_weights, large_shared = restore_weights(solution, weights), np.empty(len(columns))
    penalty, conjugate, max_magnitude, product, repaired_product, margin_norm, nonzero_count = (
        _sum_column_terms(
            problem.l1,
            problem.l2,
            bound_square_error(problem),
            fixed_error,
            norm_error,
            shard_index == 0,
            repair,
            statistics,
            shared,
            weights,
            user_weights,
            np.append(large_elements, -1),
            bound_norms(large_elements, EPSILON * weights[large_elements]),
            large_shared,
        )
    )
    large_errors += fixed_error + norm_error * bound_norms(large_elements, np.zeros(len(columns)))
    subgradients, export_error = np.zeros(len(columns)), 0.0
    if solution is not None:
        elements = solution.elements
        subgradients = np.equal.outer(large_elements, elements) @ solution.subgradients
        # The model function rounds the solver's weights, and the exported model does not.
        errors = solution.solver_weights - weights[elements]
        margin_norm += math.fsum(abs(errors) * bound_norms(elements, errors)) / EPSILON
        errors = solution.export_errors
        export_error = math.fsum(abs(errors) * bound_norms(elements, errors))
        weights = weights.copy()
        weights[elements] = solution.solver_weights + errors
    fields = large_shared, large_errors, user_weights[large_elements], subgradients
    terms = [*map(LargeColumnTerms, features, *(field.tolist() for field in fields))]
    moves_dual_sum = problem.moves_dual_sum and repair == DualRepair()
    if moves_dual_sum and problem.has_intercept_column and shard_index == 0:
        dual_sum = float(shared[0])
        terms.append(
            LargeColumnTerms(-1, dual_sum, virtual_row_error + EPSILON * abs(dual_sum), 0.0)
        )
    return ShardSummary(
        is_model=True,
        repair=repair,
        penalty=penalty,
        conjugate=conjugate,
        max_magnitude=max_magnitude,
        product=product,
        repaired_product=repaired_product,
        margin_norm=margin_norm + compute_offset_norm(problem, shard_index, retained, weights),
        nonzero_count=nonzero_count,
        large_columns=tuple(terms),
        max_rms_dual=max_rms_dual,
        export_error=export_error,
    )


@compile_kernel()
def _sum_column_terms(
    l1: float,
    l2: float,
    square_error: float,
    fixed_error: float,
    norm_error: float,
    has_intercept: bool,
    repair: DualRepair,
    statistics: ColumnStatistics,
    shared: Floats,
    weights: Floats,
    user_weights: Floats,
    large_positions: Integers,
    large_norms: Floats,
    large_shared: Floats,
) -> tuple[float, float, float, float, float, float, int]:
    """Sum in index order without fastmath, so that every CPU computes the same bits.

    large_positions ends with -1. large_shared receives v' of those columns.
    """
    penalty = conjugate = max_magnitude = product = repaired_product = margin_norm = 0.0
    nonzero_count = large_count = 0
    for position in range(len(weights)):
        weight = weights[position]
        is_large = position == large_positions[large_count]
        norm = math.sqrt(statistics.square_sums[position] + square_error)
        if is_large:
            norm = large_norms[large_count]
        product += shared[position] * weight
        margin_norm += abs(weight) * norm
        if has_intercept and position == 0:
            continue
        repaired = (
            repair.scale * shared[position]
            + repair.positive_shift * statistics.positive_sums[position]
            + repair.negative_shift * statistics.negative_sums[position]
        )
        error = fixed_error + norm_error * norm
        penalty += compute_penalty(user_weights[position], l1, l2)
        if is_large:
            large_shared[large_count] = repaired
            large_count += 1
        else:
            magnitude = abs(repaired) + error
            conjugate += compute_conjugate(magnitude, l1, l2) if l2 else 0.0
            max_magnitude = max(max_magnitude, magnitude)
        repaired_product += repaired * weight
        nonzero_count += weight != 0
    return penalty, conjugate, max_magnitude, product, repaired_product, margin_norm, nonzero_count


def choose_dual_repair(problem: Problem, summaries: Sequence[ShardSummary]) -> DualRepair:
    """Return both repair steps combined."""
    scale, _ = _choose_dual_scale(problem, summaries)
    return DualRepair(*(scale * field for field in summaries[0].repair))


def needs_feasible_duals(problem: Problem, summaries: Sequence[ShardSummary]) -> bool:
    """Return whether the bound relies on max|v'_j| <= l1, because l2 is 0 or too small to help."""
    return problem.l1 > 0 and _choose_dual_scale(problem, summaries)[1] == 0


def _choose_dual_scale(problem: Problem, summaries: Sequence[ShardSummary]) -> tuple[float, float]:
    """Return the scale of the second repair step, and an upper bound on g* after it."""
    conjugate = math.fsum(summary.conjugate for summary in summaries)
    max_magnitude = max(summary.max_magnitude for summary in summaries) * (1 + 4 * EPSILON)
    if max_magnitude * problem.max_dual_scale <= problem.l1:
        return problem.max_dual_scale, 0.0
    scale = problem.l1 / max_magnitude
    product = math.fsum(summary.repaired_product for summary in summaries)
    constant_loss_sum = problem.constant_loss * problem.weight_sum
    scaling_cost = (1 - scale) * abs(product) + (1 - scale) ** 2 * constant_loss_sum
    if problem.l2 == 0 or (scale > 0 and scaling_cost < conjugate):
        return scale, 0.0
    return problem.max_dual_scale, conjugate


def _bound_conjugate(
    problem: Problem, summaries: Sequence[ShardSummary], sums: Floats
) -> tuple[float, float]:
    """Return _choose_dual_scale, with the cost of the large columns added to g*."""
    scale, conjugate = _choose_dual_scale(problem, summaries)
    if not problem.large_columns:
        return scale, conjugate
    columns = _list_large_columns(summaries, scale)
    max_magnitude = scale * max(summary.max_magnitude for summary in summaries)
    return scale, bound_dual_cost(
        problem, columns, sums[SUM_COUNT:], sums[DUAL_SUM], conjugate, max_magnitude
    )


def _list_large_columns(summaries: Sequence[ShardSummary], scale: float) -> list[LargeColumnTerms]:
    """The intercept is first, as feature -1. Its v is 0 unless a summary lists it."""
    columns = [LargeColumnTerms(-1, 0.0, 0.0, 0.0)] + [
        column._replace(shared=scale * column.shared, subgradient=scale * column.subgradient)
        for summary in summaries
        for column in summary.large_columns
    ]
    return sorted({column.feature: column for column in columns}.values())


def bound_loss_error(problem: Problem, summaries: Sequence[ShardSummary], sums: Floats) -> float:
    """Bound how far the loss of the exported model's exact margins exceeds sums[LOSS_SUM]."""
    margin_error = EPSILON * math.fsum(summary.margin_norm for summary in summaries)
    # A product with a weight of 0 adds no rounding error to a margin.
    term_count = sum(summary.nonzero_count for summary in summaries) + 2
    loss_error = (
        margin_error * math.sqrt(sums[MARGIN_SENSITIVITY]) + (margin_error * term_count) ** 2
    )
    export_error = math.fsum(summary.export_error for summary in summaries)
    slope_sum = problem.weight_sum if problem.class_labels else 2 * (sums[LOSS_SUM] + loss_error)
    return float(loss_error + export_error * (math.sqrt(slope_sum) + export_error))


def compute_bounds(problem: Problem, summaries: Sequence[ShardSummary], sums: Floats) -> Bounds:
    """Return true bounds. sums must cover every block exactly once."""
    _, conjugate = _bound_conjugate(problem, summaries, sums)
    penalty = math.fsum(summary.penalty for summary in summaries)
    relative_error = problem.summation_error
    row_error = 0.0 if problem.class_labels is None else _ROW_ERROR * EPSILON * problem.weight_sum
    loss_error = bound_loss_error(problem, summaries, sums)
    primal = (sums[LOSS_SUM] + penalty + loss_error) * (1 + relative_error) + row_error
    dual_error = relative_error * (sums[DUAL_MAGNITUDE] + conjugate) + row_error
    dual = float(sums[DUAL_SUM] - conjugate - dual_error) / problem.weight_sum
    max_rms_dual = summaries[0].max_rms_dual or problem.max_rms_dual
    if max_rms_dual and _bound_rms_dual(problem, summaries, sums) > max_rms_dual:
        dual = 0.0  # The summaries may understate the rounding errors of v.
    return Bounds(float(primal) / problem.weight_sum, dual if 0 < dual < math.inf else 0.0)


def choose_max_rms_dual(problem: Problem, summaries: Sequence[ShardSummary], sums: Floats) -> float:
    """Return that of the next model. sums must cover every block exactly once.

    The limit of Problem is proportional to the labels, which without an intercept can be far larger
    than the residuals. The error of v_j that follows from it is then multiplied by a large weight.
    """
    if problem.objective.loss != "squared":
        return 0.0
    return MAX_DUAL_GROWTH * _bound_rms_dual(problem, summaries, sums)


def _bound_rms_dual(problem: Problem, summaries: Sequence[ShardSummary], sums: Floats) -> float:
    """Bound the root mean square of |alpha_i| + |shift_i|, per unit of weight, for squared loss."""
    shift = abs(summaries[0].repair.positive_shift) * problem.dual_unit * problem.limit_scale
    loss, residual, magnitude = sums[[LOSS_SUM, ROW_RESIDUAL, DUAL_MAGNITUDE]] / problem.weight_sum
    # A dual differs from its label minus its margin by sqrt(2 * row residual).
    return min(math.sqrt(2 * loss) + math.sqrt(2 * residual) + shift, math.sqrt(magnitude))


def extrapolate_gap(
    problem: Problem, summaries: Sequence[ShardSummary], sums: Floats, evaluated_row_count: int
) -> float:
    """Estimate P(w) - D from some blocks, without the floor of 0 on D.

    Only the rows' residuals are extrapolated. They are nonnegative and sum to less than the gap,
    so the sampling error is relative to the gap, not to the objective.
    """
    extrapolated_sums = sums * (problem.row_count / evaluated_row_count)
    scale, conjugate = _bound_conjugate(problem, summaries, extrapolated_sums)
    row_residual = _extrapolate_row_residual(problem, sums, evaluated_row_count)
    feature_residual = conjugate + _sum_primal_terms(summaries, scale)
    return (row_residual + feature_residual) / problem.weight_sum


def _extrapolate_row_residual(problem: Problem, sums: Floats, evaluated_row_count: int) -> float:
    return float(sums[REPAIRED_RESIDUAL]) * problem.row_count / evaluated_row_count


def _sum_primal_terms(summaries: Sequence[ShardSummary], scale: float) -> float:
    """Return g(w) - scale * v'.w, the feature residual without its conjugate."""
    return math.fsum(summary.penalty - scale * summary.repaired_product for summary in summaries)


def estimate_gap(
    problem: Problem, summaries: Sequence[ShardSummary], sums: Floats, evaluated_row_count: int
) -> float:
    """Return the gap that steers the controller, which discounts the cost of the large columns.

    That cost is linear in their error, and the rest of the gap is quadratic. In full, it would
    lower rho long before the rows have converged, and freeze them.
    """
    gap = extrapolate_gap(problem, summaries, sums, evaluated_row_count)
    if not problem.large_columns:
        return gap
    scale, residual = _choose_dual_scale(problem, summaries)
    residual += _extrapolate_row_residual(problem, sums, evaluated_row_count)
    residual += _sum_primal_terms(summaries, scale)
    residual += linearize_conjugate(problem, _list_large_columns(summaries, scale))
    residual = max(0.0, residual / problem.weight_sum)  # Huge terms can cancel to below 0.
    return residual + discount_cost(problem, max(0.0, gap - residual))


def discount_cost(problem: Problem, cost: float) -> float:
    return problem.target_gap * math.log1p(cost / problem.target_gap)


def estimate_bounds(
    problem: Problem, summaries: Sequence[ShardSummary], sums: Floats, evaluated_row_count: int
) -> Bounds:
    """Estimate the bounds from some blocks. Their difference is far more accurate than either."""
    if evaluated_row_count == 0:
        return Bounds(problem.constant_loss, 0.0)
    loss_sum = float(sums[LOSS_SUM]) * problem.row_count / evaluated_row_count
    primal = (loss_sum + math.fsum(summary.penalty for summary in summaries)) / problem.weight_sum
    gap = extrapolate_gap(problem, summaries, sums, evaluated_row_count)
    return Bounds(primal, max(0.0, primal - gap))
