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
"""

import math
from collections.abc import Iterator, Sequence

import numpy as np

from dualgap.kernels import compile_kernel
from dualgap.solver.arrays import Bytes, Floats, Integers, Matrix
from dualgap.solver.fixed_point import EPSILON
from dualgap.solver.losses import HINGE, LOSS_CODES, SQUARED, compute_dual_term
from dualgap.solver.parameters import DualRepair, LargeColumnTerms
from dualgap.solver.problem import Problem

# The sums of a block: of d_i * slope_i^2, of d_i * x_ij^2 over all other columns, and then the
# lower triangle of G by rows. Slot 0 of G is the intercept.
_SLOPE_SUM, _OTHER_SUM, _GRAM_START = range(3)
# Subtracting this from the smallest eigenvalue of G, scaled to a unit diagonal, covers every
# rounding error in this module except that of summing over the rows.
_EIGENVALUE_MARGIN = 1e-6


def count_move_sums(problem: Problem) -> int:
    size = len(problem.large_columns) + 1
    return _GRAM_START + size * (size + 1) // 2 if problem.large_columns else 0


def assign_slots(problem: Problem, features: np.ndarray) -> Bytes:
    """Return each feature's slot in G, or 0. The result is empty if no column is large."""
    slots = np.zeros(len(features) if problem.large_columns else 0, np.uint8)
    for slot, column in enumerate(problem.large_columns, 1):
        slots[features == column.feature] = slot
    return slots


def compute_move_sums(
    problem: Problem,
    repair: DualRepair,
    matrix: Matrix,
    slots: Bytes,
    labels: Floats,
    weights: Floats,
    duals: Integers,
    starts: Integers,
    stops: Integers,
) -> Floats:
    """Return the sums of each row range starts[k]:stops[k]. slots is indexed like the columns."""
    sums = np.zeros((len(starts), count_move_sums(problem)))
    _add_move_sums(
        LOSS_CODES[problem.objective.loss],
        problem.dual_unit,
        problem.limit_scale,
        problem.constant_margin,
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

    All arguments describe the duals after the first two repairs. columns ascends by feature, and
    conjugate and max_magnitude cover all other columns.
    """
    l1, l2 = problem.l1, problem.l2
    _, shared, errors, weights = np.array([LargeColumnTerms(0, 0.0, 0.0, 0.0), *columns]).T
    targets = l2 * weights + np.clip(shared - l2 * weights, -l1, l1)
    scales = _list_scales(problem)
    gram = np.zeros((len(scales), len(scales)))
    gram[np.tri(len(scales), dtype=bool)] = sums[_GRAM_START:]
    gram += np.tril(gram, -1).T
    norms = scales * np.sqrt(gram.diagonal())
    costs = []
    for slots, length in _generate_moves(problem, gram, norms, abs(shared - targets) + errors):
        magnitudes = abs(shared) + errors + length * norms
        magnitudes[slots] = abs(targets[slots])
        other_change = length * math.sqrt(sums[_OTHER_SUM])
        row_cost = length * (math.sqrt(sums[_SLOPE_SUM]) + length / 2)
        largest = max(max_magnitude + other_change, magnitudes.max())
        # The dual terms are concave and 0 at 0, so scaling by s keeps at least s times their sum.
        costs.append(row_cost + (max(0.0, dual_sum) * (1 - l1 / largest) if largest > l1 else 0.0))
        if l2:
            other_excess = math.sqrt(2 * l2 * conjugate) + other_change
            excess = math.hypot(other_excess, *np.maximum(magnitudes - l1, 0.0))
            costs.append(row_cost + excess * excess / (2 * l2))
    return float(min(costs))


def _generate_moves(
    problem: Problem, gram: Floats, norms: Floats, distances: Floats
) -> Iterator[tuple[list[int], float]]:
    """Yield growing sets of slots whose v_j can move by distances, with a bound on the length."""
    slots = [0] if problem.has_intercept_column else []
    yield [], 0.0
    roots = np.sqrt(gram.diagonal())
    margin = _EIGENVALUE_MARGIN + 2 * len(gram) * EPSILON * problem.row_count
    for slot in (np.argsort(-norms[1:], kind="stable") + 1).tolist():
        selected = [*slots, slot]
        if not roots[selected].min() > 1e-100:
            continue
        inverse_roots = 1 / roots[selected]
        correlations = gram[selected][:, selected] * inverse_roots * inverse_roots[:, None]
        eigenvalue = np.linalg.eigvalsh(correlations)[0] - margin
        distance = math.hypot(*(distances[selected] / norms[selected]))
        has_limits = problem.class_labels is not None
        if eigenvalue > has_limits * distance * math.hypot(*inverse_roots):
            slots = selected
            yield slots, distance / math.sqrt(eigenvalue)


def _list_scales(problem: Problem) -> Floats:
    return np.array([1.0, *(column.scale for column in problem.large_columns)])


@compile_kernel()
def _add_move_sums(
    loss: int,
    dual_unit: float,
    limit_scale: float,
    label_center: float,
    repair: DualRepair,
    matrix: Matrix,
    slots: Bytes,
    scales: Floats,
    labels: Floats,
    weights: Floats,
    duals: Integers,
    starts: Integers,
    stops: Integers,
    sums: Floats,
) -> None:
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
            distance *= weight / max_entry
            sums[block, _SLOPE_SUM] += distance * slope * slope
            sums[block, _OTHER_SUM] += distance * other_sum
            index = _GRAM_START
            for slot in range(len(entries)):
                for other_slot in range(slot + 1):
                    sums[block, index] += distance * entries[slot] * entries[other_slot]
                    index += 1


@compile_kernel(forceinline=True)
def _split_row(matrix: Matrix, row: int, slots: Bytes, entries: Floats) -> float:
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
