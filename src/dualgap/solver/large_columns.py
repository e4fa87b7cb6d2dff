"""A third dual repair, which makes the certificate independent of the unit of large columns.

g* needs v_j to an absolute accuracy, which for prices or timestamps is near the limit of float64.
But a tiny move of the duals changes such a v_j by any required amount. The move is never computed:
it is enough to prove that it exists and to bound its cost.

Let h_i hold row i's entries in the intercept and the large columns, each divided by the column's
scale. Let d_i be the distance of alpha_i from its limits, divided by max(1, max|h_i|), and let
G = sum_i d_i h_i h_i^T. The move d_i * h_i.t with t = G^-1 r changes those columns' scaled sums by
exactly r. With length^2 = r.t = sum_i d_i (h_i.t)^2, by the Cauchy-Schwarz inequality:

- the duals stay feasible if |t|_1 <= 1;
- v_j of any other column changes by at most length * sqrt(sum_i d_i x_ij^2);
- the dual terms fall by at most length * sqrt(sum_i d_i slope_i^2) + length^2 / 2.

The columns are the transformed ones of centering.py. With Problem.moves_dual_sum, the move also
makes the duals sum to 0. With Problem.projects_duals, the move of dual_projection.py replaces it.
"""

import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from dualgap.kernels import compile_inline_kernel, compile_kernel
from dualgap.solver.arrays import Floats, Integers, Matrix, Slots
from dualgap.solver.dual_projection import generate_projections
from dualgap.solver.fixed_point import EPSILON, PRODUCT_ERROR
from dualgap.solver.losses import HINGE, LOSS_CODES, SQUARED, compute_dual_term
from dualgap.solver.parameters import DualRepair, LargeColumnTerms
from dualgap.solver.pivots import list_pivot_terms
from dualgap.solver.problem import Problem

# The sums over the rows: of d_i * slope_i^2, of d_i * x_ij^2 over all other columns, and then the
# lower triangle of G by rows. Slot 0 of G is the intercept. A job with outliers appends the sum of
# |alpha_i| times the row's size.
_SLOPE_SUM, _OTHER_SUM, _GRAM_START = range(3)
# With a unit diagonal and k slots, the products in G, its factorization and a forward substitution
# are together exact for a matrix within this multiple of k^2 * EPSILON.
_ELIMINATION_ERROR = 32
# This covers the rounding errors of the explicit inverse of the factor.
_INVERSE_FACTOR = 1.25
_MIN_PIVOT_TERM_COUNT = 16
# A slack below this share of l1 does not lower a column's priority in dual_projection.py.
_MIN_SLACK_SHARE = 1e-3


class _Move(NamedTuple):
    """The columns in slots reach their targets, and the others change by changes within errors.

    other_change bounds the norm of the change of all unlisted columns.
    """

    slots: Sequence[int]
    changes: Floats
    errors: Floats
    row_cost: float
    other_change: float = 0.0


def count_move_sums(problem: Problem) -> int:
    size = len(problem.large_columns) + 1 + problem.projects_duals
    return _GRAM_START + size * (size + 1) // 2 + problem.has_outliers if size > 1 else 0


def assign_slots(problem: Problem, features: np.ndarray) -> Slots:
    """Return each feature's slot in G, or 0. The result is empty if no column is large."""
    slots = np.zeros(len(features) if problem.large_columns else 0, np.uint16)
    for slot, column in enumerate(problem.large_columns, 1):
        slots[features == column.feature] = slot
    return slots


def compute_move_sums(
    problem: Problem,
    repair: DualRepair,
    matrix: Matrix,
    slots: Slots,
    labels: Floats,
    weights: Floats,
    duals: Integers,
    starts: Integers,
    stops: Integers,
) -> Floats:
    """Return the total of the row ranges starts[k]:stops[k]. slots is indexed like the columns."""
    sums = np.zeros(count_move_sums(problem))
    _add_move_sums(
        LOSS_CODES[problem.objective.loss],
        problem.dual_unit,
        problem.limit_scale,
        problem.constant_margin,
        problem.projects_duals * problem.row_count / problem.weight_sum,
        repair,
        matrix,
        slots,
        _list_scales(problem),
        labels,
        weights,
        duals,
        starts,
        stops,
        sums,
    )
    return sums


def bound_dual_cost(
    problem: Problem,
    columns: Sequence[LargeColumnTerms],
    sums: Floats,
    dual_sum: float,
    conjugate: float,
    max_magnitude: float,
) -> float:
    """Return a cost such that some feasible point has D >= dual_sum - cost.

    All arguments describe the duals after the first two repairs. columns is indexed by slot, and
    conjugate and max_magnitude cover all other columns.
    """
    l1, l2 = problem.l1, problem.l2
    _, shared, errors, weights, subgradients = np.array(columns).T
    coefficients = _list_coefficients(problem)
    pivots = np.flatnonzero(coefficients.any(axis=1))
    pivot_error = 2 * max(_MIN_PIVOT_TERM_COUNT, len(pivots)) * EPSILON
    scales = _list_scales(problem)
    if problem.has_outliers:
        errors[1:] += PRODUCT_ERROR * sums[-1] * scales[1 : len(errors)]
    # Now shared is v of an original column, provided that its pivots reach their targets.
    errors += pivot_error * abs(subgradients) @ abs(coefficients)
    shared += subgradients @ coefficients
    targets = l2 * weights + np.clip(shared - l2 * weights, -l1, l1)
    targets[0], targets[pivots] = 0.0, subgradients[pivots]
    gram = np.zeros((len(scales), len(scales)))
    gram[np.tri(len(scales), dtype=bool)] = sums[_GRAM_START : len(sums) - problem.has_outliers]
    gram += np.tril(gram, -1).T
    costs = []
    if problem.projects_duals:
        slacks = l1 - abs(targets - l2 * weights)
        slacks[pivots] = 0.0
        moves = _generate_projected_moves(problem, gram, targets - shared, errors, slacks)
    else:
        moves = _generate_bounded_moves(problem, gram, targets - shared, errors, sums)
    for slots, changes, move_errors, row_cost, other_change in moves:
        magnitudes = abs(shared + changes) + errors + move_errors
        misses = abs(shared + changes - targets) + errors + move_errors
        magnitudes[slots], misses[slots] = abs(targets[slots]), 0.0
        # A pivot that misses its target changes its reduced columns, which may be pivots too.
        for _ in pivots:
            misses = (1 + pivot_error) * misses[pivots] @ abs(coefficients[pivots])
            if not misses.any():
                break
            magnitudes += misses
        largest = max(max_magnitude + other_change, magnitudes.max())
        # The dual terms are concave and 0 at 0, so scaling by s keeps at least s times their sum.
        lost_share = 1 - l1 / largest if largest > l1 else 0.0
        costs.append(row_cost + lost_share * max(0.0, dual_sum - row_cost))
        if l2:
            other_excess = math.sqrt(2 * l2 * conjugate) + other_change
            excess = math.hypot(other_excess, *np.maximum(magnitudes - l1, 0.0))
            costs.append(row_cost + excess * excess / (2 * l2))
    return float(min(costs, default=abs(dual_sum)))  # Duals of 0 are feasible, with D = 0.


def linearize_conjugate(problem: Problem, columns: Sequence[LargeColumnTerms]) -> float:
    """Return v.w - g(w) over columns, which equals their g*(v) at the optimum."""
    _, shared, _, weights, _ = np.array(columns).T
    penalty = abs(weights) @ (problem.l1 + problem.l2 * abs(weights) / 2)
    if problem.has_pivots:
        weights = np.linalg.solve(np.eye(len(weights)) - _list_coefficients(problem), weights)
    return float(shared @ weights - penalty)


def _list_coefficients(problem: Problem) -> Floats:
    """Return the matrix C of centering.py, indexed by slot."""
    slots = {column.feature: slot for slot, column in enumerate(problem.large_columns, 1)}
    coefficients = np.zeros((len(slots) + 1, len(slots) + 1))
    for feature, pivot, coefficient in list_pivot_terms(problem):
        coefficients[slots[pivot], slots[feature]] = coefficient
    return coefficients


def _generate_projected_moves(
    problem: Problem, gram: Floats, changes: Floats, errors: Floats, slacks: Floats
) -> Iterator[_Move]:
    """A column may miss its target by its slack at no cost."""
    if not (changes[0] or errors[0]):
        yield _Move([], 0 * changes, 0 * errors, 0.0)
    scales = _list_scales(problem) * (problem.weight_sum / problem.row_count)
    norms = (scales * np.sqrt(gram.diagonal()))[:-1]
    risks = norms / np.maximum(_MIN_SLACK_SHARE * problem.l1 or 1.0, slacks)
    order = np.argsort(-risks[1:], kind="stable") + 1
    order = order[(norms + errors > slacks)[order]]  # No feasible move exceeds a column's norm.
    if problem.has_intercept_column:
        order = np.append(0, order)
    requests = np.append(changes, 0.0) / scales, np.append(errors, 0.0) / scales
    for slots, *results in generate_projections(gram, problem.summation_error, order, *requests):
        if 0 in slots or not problem.has_intercept_column:
            changes, errors = results * scales
            yield _Move(slots.tolist(), changes[:-1], errors[:-1], errors[-1] - changes[-1])


def _generate_bounded_moves(
    problem: Problem, gram: Floats, changes: Floats, errors: Floats, sums: Floats
) -> Iterator[_Move]:
    scales = _list_scales(problem)
    norms = scales * np.sqrt(gram.diagonal())
    for slots, length in _generate_lengths(problem, gram, norms, changes / scales, errors / scales):
        row_cost = length * (math.sqrt(sums[_SLOPE_SUM]) + length / 2)
        other_change = length * math.sqrt(sums[_OTHER_SUM])
        yield _Move(slots, 0 * changes, length * norms, row_cost, other_change)


def _generate_lengths(
    problem: Problem, gram: Floats, norms: Floats, changes: Floats, errors: Floats
) -> Iterator[tuple[list[int], float]]:
    """Yield growing sets of slots that can move by any r within errors of changes, and the length.

    With a unit diagonal, G exceeds L L^T = G - margin * I, so |L^-1 r| bounds the length, and t
    differs from (L L^T)^-1 r by at most the share 2 * margin * trace((L L^T)^-1) of its norm.
    """
    if not (changes[0] or errors[0]):
        yield [], 0.0
    count = len(gram)
    margin = count * EPSILON * (2 * problem.row_count + _ELIMINATION_ERROR * count)
    inverse_roots = 1 / np.sqrt(np.maximum(gram.diagonal(), 1e-200))
    lower_gram = gram * inverse_roots * inverse_roots[:, None] - margin * np.eye(count)
    errors = errors * inverse_roots
    table = np.c_[lower_gram, np.eye(count), changes * inverse_roots]
    # Row s of reduced is that of L^-1 times table, for each s in slots.
    reduced, solution = np.zeros_like(table), np.zeros(count)
    slots: list[int] = []
    trace = square_length = 0.0
    order = (np.argsort(-norms[1:], kind="stable") + 1).tolist()
    for slot in [0] * problem.has_intercept_column + order:
        remainder = table[slot] - reduced[:, slot].copy() @ reduced
        row = remainder[count:-1]
        if not row @ row < remainder[slot] * (1 / margin - trace):
            if slot == 0:
                return
            continue
        reduced[slot] = remainder / math.sqrt(remainder[slot])
        row, change = reduced[slot, count:-1], reduced[slot, -1]
        slots = [*slots, slot]
        trace += row @ row
        square_length += (abs(change) + _INVERSE_FACTOR * abs(row) @ errors) ** 2
        solution += change * row
        error = trace * (2 * margin * np.linalg.norm(solution) + np.linalg.norm(errors[slots]))
        size = abs(solution) @ inverse_roots + error * np.linalg.norm(inverse_roots[slots])
        if _INVERSE_FACTOR * size <= 1 or problem.class_labels is None:
            yield slots, math.sqrt(square_length)


def _list_scales(problem: Problem) -> Floats:
    """With projects_duals, the last slot is the label's."""
    return np.append(problem.list_slot_scales(), [1.0] * problem.projects_duals)


@compile_kernel()
def _add_move_sums(
    loss: int,
    dual_unit: float,
    limit_scale: float,
    label_center: float,
    projection_scale: float,
    repair: DualRepair,
    matrix: Matrix,
    slots: Slots,
    scales: Floats,
    labels: Floats,
    weights: Floats,
    duals: Integers,
    starts: Integers,
    stops: Integers,
    sums: Floats,
) -> None:
    """projection_scale multiplies each p_i of dual_projection.py, and is 0 in other jobs."""
    entries = np.empty(len(scales))
    for block in range(len(starts)):
        for row in range(starts[block], stops[block]):
            weight, label = weights[row], labels[row]
            is_negative = label < 0 and loss != SQUARED
            shift = repair.negative_shift if is_negative else repair.positive_shift
            dual = repair.scale * duals[row] + shift * np.floor(weight * limit_scale)
            dual *= min(dual_unit / weight, 1e300)
            if loss == SQUARED:
                distance, slope = 1.0, label - label_center - dual
            else:
                distance = min(dual * label, 1.0 - dual * label) - 16 * EPSILON
                if distance <= 0.0:
                    continue
                # The entropy is concave and nonnegative, so it falls no faster than this chord.
                slope = 1.0 if loss == HINGE else compute_dual_term(loss, dual, label) / distance
            other_sum = _split_row(matrix, row, slots, entries)
            max_entry = 1.0
            for slot in range(len(entries)):
                entries[slot] /= scales[slot]
                max_entry = max(max_entry, abs(entries[slot]))
            if projection_scale:
                entries[-1], distance = label, (distance * weight * projection_scale) ** 2
            else:
                distance *= weight / max_entry
            sums[_SLOPE_SUM] += distance * slope * slope
            sums[_OTHER_SUM] += distance * other_sum
            _add_outer_product(entries, distance, sums[_GRAM_START:])


@compile_inline_kernel
def _add_outer_product(entries: Floats, factor: float, triangle: Floats) -> None:
    """Unsigned indices need no wraparound check, so the inner loop vectorizes."""
    for slot in range(len(entries)):
        product, start = factor * entries[slot], slot * (slot + 1) // 2
        for other_slot in range(slot + 1 if product else 0):
            triangle[np.uint64(start + other_slot)] += product * entries[np.uint64(other_slot)]


@compile_kernel(forceinline=True)
def _split_row(matrix: Matrix, row: int, slots: Slots, entries: Floats) -> float:
    """Set entries by slot, and return the sum of the squares of the row's other entries."""
    entries[:] = other_sum = 0.0
    for entry in range(matrix.binary_offsets[row], matrix.binary_offsets[row + 1]):
        slot = slots[matrix.binary_indices[entry]]
        entries[slot] = 1.0
        other_sum += slot == 0
    for entry in range(matrix.valued_offsets[row], matrix.valued_offsets[row + 1]):
        slot, value = slots[matrix.valued_indices[entry]], matrix.values[entry]
        entries[slot] = value
        other_sum += value * value * (slot == 0)
    entries[0] = matrix.intercept_index >= 0
    return other_sum
