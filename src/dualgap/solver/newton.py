"""Newton rounds: the anchored step with a dense metric, which finishes a slow job with few columns.

A diagonal rho that the sweep fixes cannot follow rows that saturate, or columns that only the
curvature makes collinear. The metric G of newton_sums.py does, whatever the units of the columns:

    model = c + step_length * (z - c),    z = argmin_w g(w) - v.w + (w - c)^T G (w - c) / 2

Workers solve their subproblems with sigma = 0, so a line search replaces sigma's guarantee. Two
kinds of rounds alternate:

- While step_length is 0, the model is the anchor, and workers update their duals, v and G.
- Otherwise they only evaluate the model. It becomes the anchor if it lowers the smoothed objective,
  which is g(w) plus the maxima of the subproblems. If not, step_length falls.

The minimizer of that objective has a gap below barrier * row_count, and the barrier falls whenever
the anchor is near it. A round that misses any row holds the anchor, and is repeated.
"""

import math
from collections.abc import Sequence

import msgspec
import numpy as np
import xxhash
from msgspec.structs import replace

from dualgap.errors import NotCertifiedError
from dualgap.solver.arrays import Floats
from dualgap.solver.centering import restore_intercept, shift_intercept
from dualgap.solver.double_double import add_multiple, decode_pairs, sum_products
from dualgap.solver.evaluation import DUAL_SUM, LOSS_SUM
from dualgap.solver.factorization import MIN_DIAGONAL_SHARE
from dualgap.solver.fixed_point import EPSILON
from dualgap.solver.newton_basis import list_reductions
from dualgap.solver.newton_bounds import bound_repair_cost
from dualgap.solver.newton_rows import ROUNDING_COST, SMOOTHED_LOSS, SMOOTHED_SLOPE
from dualgap.solver.newton_sums import NewtonAccumulator, decode_newton_sums
from dualgap.solver.newton_system import bound_original_norms, round_iterate, solve_newton_system
from dualgap.solver.parameters import (
    MAX_NEWTON_COLUMN_COUNT,
    Metric,
    NewtonModel,
    NewtonPoint,
    NewtonSummary,
    ShardReduction,
    ShardStep,
    WorkerReport,
)
from dualgap.solver.penalty import sum_penalties
from dualgap.solver.pivots import convert_user_weights
from dualgap.solver.problem import Problem

# Newton rounds start after this many steps plus one per this many elements of G. The steps before
# them then take about as long as they do.
MIN_STEP_COUNT, _ELEMENTS_PER_STEP = 200, 1024
# The leader receives one triangle of G from every worker.
_MAX_GRAM_BYTES = 2**27
_MIN_CLASSIFICATION_GAP = 1e-11
# Per row, as multiples of the loss of the constant model and of the target gap.
_INITIAL_BARRIER, _FINAL_BARRIER = 0.001, 0.25
_BARRIER_DECAY = 0.1
# The barrier falls once a step predicts a decrease below this multiple of it.
_MAX_CENTERED_DECREASE = 10.0
_MIN_DECREASE_SHARE, _VALUE_ERROR = 1e-4, 16 * EPSILON
_KINK_SHARE, _MIN_BACKTRACKING_SHARE, _MAX_BACKTRACKING_SHARE = 0.8, 1e-12, 0.7
_STEP_GROWTH, _MIN_FIRST_LENGTH = 4.0, 0.1
# A job fails after this many steps that lower the value by less than this share of the barrier.
_PROGRESS_TIMEOUT, _MIN_PROGRESS = 50, 0.1
# As a share of the loss of the constant model.
_MAX_CONVERGED_GAP = 1e-7
_MAX_NAMED_FEATURE_COUNT, _MIN_NAMED_SHARE = 8, 1e-4


class NewtonSearch(msgspec.Struct, frozen=True):
    """The committed state. derive_model computes the last fields from those up to step_length.

    anchor is an array of double_double.py. Unless step_length is 0, sums encodes the NewtonSums of
    the committed duals, and value is the smoothed objective at the anchor. first_length is the
    step_length at which the next line search starts.

    decrease is the fall of value that its linearization predicts for a step_length of 1.
    is_resolved is false if the rounding error of G determines that step.
    """

    columns: tuple[int, ...]
    barrier: float
    anchor: bytes
    sums: bytes = b""
    step_length: float = 0.0
    value: float = 0.0
    first_length: float = 1.0
    stalled_step_count: int = 0
    point: NewtonPoint = NewtonPoint()
    model: NewtonModel = NewtonModel()
    decrease: float = 0.0
    is_resolved: bool = True


def is_newton_possible(problem: Problem, step_count: int) -> bool:
    """Return whether the shards must report their weights for start_search."""
    is_reachable = problem.class_labels is None or problem.target_gap >= _MIN_CLASSIFICATION_GAP
    return problem.method == "anchored" and is_reachable and step_count >= MIN_STEP_COUNT


def merge_weights(reductions: Sequence[ShardReduction], worker_count: int) -> dict[int, float]:
    """Return the weights by column. The result is empty unless the job can have Newton rounds."""
    if any(reduction.weights is None for reduction in reductions):
        return {}
    by_column = {0: 0.0} | dict(pair for part in reductions for pair in part.weights or ())
    size = len(by_column)
    is_small = size <= MAX_NEWTON_COLUMN_COUNT and 8 * size * size * worker_count <= _MAX_GRAM_BYTES
    return by_column if is_small else {}


def start_search(
    problem: Problem, step_count: int, by_column: dict[int, float], primal: float
) -> NewtonSearch | None:
    """Return None unless Newton rounds are due. primal estimates the objective of by_column."""
    if step_count < MIN_STEP_COUNT + len(by_column) ** 2 // _ELEMENTS_PER_STEP:
        return None
    columns, weights = tuple(sorted(by_column)), np.zeros(len(by_column))
    weights[0] = problem.constant_margin
    if primal < problem.constant_loss:
        weights[:] = [by_column[column] for column in columns]
        feature_weights = _expand_weights(problem, columns, weights)
        weights[0] = restore_intercept(problem, feature_weights, weights[0])
    barrier = _compute_final_barrier(problem)
    if problem.class_labels is not None:
        mean_loss = problem.constant_loss * problem.weight_sum / problem.row_count
        barrier = max(barrier, _INITIAL_BARRIER * mean_loss)
    return derive_model(problem, NewtonSearch(columns, barrier, (weights + 0j).tobytes()))


def continue_search(
    problem: Problem, search: NewtonSearch, reports: Sequence[WorkerReport], base_sums: Floats
) -> NewtonSearch:
    """Return the next state. base_sums must cover all rows."""
    iterate = decode_pairs(search.point.iterate).real
    value = float(base_sums[SMOOTHED_LOSS]) + sum_penalties(iterate[1:], problem.l1, problem.l2)
    if search.step_length:
        return derive_model(problem, _judge_trial(problem, search, value, base_sums))
    if sum(report.row_count for report in reports) < problem.row_count:
        return search
    accumulator = NewtonAccumulator(len(search.columns))
    for report in reports:
        accumulator.add_part(report.newton_sums)
    sums = accumulator.encode_total()
    return derive_model(
        problem, replace(search, sums=sums, step_length=search.first_length, value=value)
    )


def derive_model(problem: Problem, search: NewtonSearch) -> NewtonSearch:
    """The model function. Audits replay it, so it uses only IEEE arithmetic."""
    columns, iterate = search.columns, decode_pairs(search.anchor)
    weights, direction, cost = iterate.real, np.zeros_like(iterate), math.inf
    if search.step_length:
        sums = decode_newton_sums(len(columns), search.sums)
        reductions = list_reductions(problem, columns)
        step = solve_newton_system(problem, reductions, iterate, sums)
        direction = step.change
        cost = bound_repair_cost(problem, reductions, search.barrier, sums, step)
        decrease = sum_products(sums.shared, direction).real
        decrease -= _compute_penalty_change(problem, iterate.real[1:], direction.real[1:])
        error = MIN_DIAGONAL_SHARE * math.fsum(np.square(step.reduced_change.real * sums.norms))
        search = replace(search, decrease=decrease, is_resolved=error < decrease)
        add_multiple(iterate, complex(search.step_length), direction)
        weights = round_iterate(step, iterate)
    # Shards hold b' of centering.py, so the model's intercept is the one that b' gives.
    feature_weights = _expand_weights(problem, columns, weights)
    solver_weights = convert_user_weights(problem, feature_weights)
    centered_intercept = shift_intercept(problem, solver_weights, float(weights[0]))
    intercept = restore_intercept(problem, feature_weights, centered_intercept)
    values = (weights[1:] + 0.0).tolist()  # The sum has no -0.0.
    point = NewtonPoint(
        columns,
        (intercept, *values),
        iterate.tobytes(),
        direction.tobytes(),
        search.barrier,
        updates_duals=not search.step_length,
    )
    summary = NewtonSummary(cost, *map(xxhash.xxh3_128_digest, (search.anchor, point.iterate)))
    model = NewtonModel(tuple(zip(columns, (centered_intercept, *values), strict=True)), summary)
    return replace(search, point=point, model=model)


def create_newton_step(search: NewtonSearch) -> ShardStep:
    return ShardStep(Metric(), newton_model=search.model)


def _judge_trial(
    problem: Problem, search: NewtonSearch, value: float, base_sums: Floats
) -> NewtonSearch:
    """Move the anchor to the base, whose smoothed objective is value, or shorten the step."""
    has_progress = search.is_resolved and value < search.value - _MIN_PROGRESS * search.barrier
    stalled_step_count = 0 if has_progress else search.stalled_step_count + 1
    if stalled_step_count > _PROGRESS_TIMEOUT:
        raise NotCertifiedError(_describe_failure(problem, search, base_sums))
    tolerance = _VALUE_ERROR * (abs(search.value) + bool(problem.class_labels) * problem.weight_sum)
    min_decrease = _MIN_DECREASE_SHARE * search.step_length * search.decrease
    if not value <= search.value - min_decrease + tolerance:
        step_length = _shorten_step(problem, search, value, base_sums[SMOOTHED_SLOPE])
        return replace(search, step_length=step_length, stalled_step_count=stalled_step_count)
    barrier = search.barrier
    if search.decrease < _MAX_CENTERED_DECREASE * barrier:
        barrier = max(_BARRIER_DECAY * barrier, _compute_final_barrier(problem))
    # Where the barrier dominates, the next step is too long by the ratio of the two barriers.
    first_length = max(_MIN_FIRST_LENGTH, _STEP_GROWTH * search.step_length)
    return NewtonSearch(
        search.columns,
        barrier,
        search.point.iterate,
        first_length=min(first_length, barrier / search.barrier),
        stalled_step_count=stalled_step_count,
    )


def _shorten_step(problem: Problem, search: NewtonSearch, value: float, slope: float) -> float:
    """Stop short of the intersection of the tangents at both ends of the rejected step.

    A row with a sentinel puts a kink there, which may be at 1e-9 of the step.
    """
    weights = np.array(search.point.weights[1:])
    direction = decode_pairs(search.point.direction).real[1:]
    slope = float(slope + (problem.l1 * np.sign(weights) + problem.l2 * weights) @ direction)
    share = _MAX_BACKTRACKING_SHARE
    if slope + search.decrease > 0:
        mean_slope = (value - search.value) / search.step_length
        share = min(share, _KINK_SHARE * (slope - mean_slope) / (slope + search.decrease))
    return search.step_length * max(_MIN_BACKTRACKING_SHARE, share)


def _compute_penalty_change(problem: Problem, weights: Floats, changes: Floats) -> float:
    """Return g(weights + changes) - g(weights) without cancellation."""
    keeps_sign = abs(changes) < abs(weights)
    growth = np.where(keeps_sign, np.sign(weights) * changes, abs(weights + changes) - abs(weights))
    return math.fsum(problem.l1 * growth + problem.l2 * changes * (weights + changes / 2))


def _compute_final_barrier(problem: Problem) -> float:
    return _FINAL_BARRIER * problem.target_gap * problem.weight_sum / problem.row_count


def _expand_weights(problem: Problem, columns: Sequence[int], weights: Floats) -> Floats:
    """Return the weights by feature."""
    expanded = np.zeros(problem.feature_count + 1)
    expanded[list(columns)] = weights
    return expanded[1:]


def _describe_failure(problem: Problem, search: NewtonSearch, base_sums: Floats) -> str:
    is_rounding_costly = 2 * base_sums[ROUNDING_COST] > problem.target_gap * problem.weight_sum
    gap = base_sums[LOSS_SUM] - base_sums[DUAL_SUM] + search.model.summary.repair_cost
    gap += sum_penalties(np.array(search.point.weights[1:]), problem.l1, problem.l2)
    if gap < _MAX_CONVERGED_GAP * problem.constant_loss * problem.weight_sum:
        return (
            f"the model has converged, but float64 rounding errors keep the gap above "
            f"{problem.target_gap:g}; raise the gap or the penalty"
        )
    vector = search.point.iterate if is_rounding_costly else search.point.direction
    sums = decode_newton_sums(len(search.columns), search.sums)
    norms = bound_original_norms(list_reductions(problem, search.columns), sums)
    sizes = (abs(decode_pairs(vector).real) * norms)[1:]
    indices = np.flatnonzero(sizes >= _MIN_NAMED_SHARE * sizes.max())[:_MAX_NAMED_FEATURE_COUNT]
    features = ", ".join(str(search.columns[index + 1] - 1) for index in indices)
    mean_cost = base_sums[ROUNDING_COST] / problem.weight_sum
    detail = f" (rounding them adds {mean_cost:.1e} to the objective)" * bool(is_rounding_costly)
    return (
        f"the very large values of the features with the indices {features} must cancel more "
        f"accurately than float64 weights allow{detail}, so the gap stays above "
        f"{problem.target_gap:g}; replace sentinel values by empty cells"
    )
