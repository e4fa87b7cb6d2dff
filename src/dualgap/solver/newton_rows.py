"""The local subproblem of a Newton round (see newton.py), and the evaluation of its base.

With sigma = 0, the subproblem separates by row. For the iterate's margin m_i, alpha_i maximizes

    -loss_i*(-alpha_i) - alpha_i * m_i + barrier * log(4 * a_i * (1 - a_i)),

where a_i is alpha_i as a share of its limit. Squared loss has neither limits nor a barrier.

The dual of a row with a sentinel can be far below Problem.dual_unit. A small dual is therefore
stored as the leading bits of its float64, with the sign that no feasible integer dual of its class
has. The v of the shards and a warm start both clip such a dual to 0.

The block sums are those of evaluation.py, except for three that only the controller would use:

SMOOTHED_LOSS   the maximum of the subproblem
SMOOTHED_SLOPE  its derivative along NewtonPoint.direction
ROUNDING_COST   loss_i at the float64 weights minus loss_i at the iterate
"""

import math
from typing import NamedTuple

import numpy as np

from dualgap.kernels import compile_kernel
from dualgap.solver.arrays import Floats, Integers, Matrix
from dualgap.solver.double_double import (
    PAIR_EPSILON,
    Pairs,
    add_multiple,
    add_pairs,
    decode_pairs,
)
from dualgap.solver.evaluation import (
    CURVATURE_SUM,
    DUAL_ERROR,
    DUAL_MAGNITUDE,
    DUAL_SUM,
    LOSS_SUM,
    REPAIRED_RESIDUAL,
    ROW_RESIDUAL,
    SUM_COUNT,
    count_sums,
)
from dualgap.solver.fixed_point import EPSILON
from dualgap.solver.intrinsics import cast_to_bits, cast_to_float
from dualgap.solver.losses import (
    HINGE,
    LOGISTIC,
    LOSS_CODES,
    SQUARED,
    compute_dual_term,
    compute_loss,
)
from dualgap.solver.newton_basis import Reductions, list_reductions
from dualgap.solver.parameters import NewtonPoint
from dualgap.solver.problem import Problem
from dualgap.solver.sweep import compute_dual_range

SMOOTHED_LOSS, SMOOTHED_SLOPE, ROUNDING_COST = ROW_RESIDUAL, DUAL_ERROR, CURVATURE_SUM
_MAX_LOGIT_ITERATIONS = 100
_MIN_DUAL_SHARE, _MAX_BARRIER_RATIO = 1e-100, 1e100
# A dual below this many units is stored without the last bits of its float64.
_MIN_INTEGER_DUAL, _DROPPED_BIT_COUNT = 2.0**20, 22


class NewtonRows(NamedTuple):
    """Rows with their original values. slots maps an index of matrix to one of NewtonPoint, or -1.

    The moved duals sum to 0, so subtracting label_center from the labels leaves D unchanged.
    """

    matrix: Matrix
    slots: Integers
    reductions: Reductions
    labels: Floats
    weights: Floats
    loss: int
    has_intercept: bool
    label_center: float
    dual_unit: float
    limit_scale: float
    barrier: float


def create_newton_rows(
    problem: Problem,
    point: NewtonPoint,
    matrix: Matrix,
    slots: Integers,
    labels: Floats,
    weights: Floats,
) -> NewtonRows:
    return NewtonRows(
        matrix,
        slots,
        list_reductions(problem, point.columns),
        labels,
        weights,
        LOSS_CODES[problem.objective.loss],
        problem.objective.fit_intercept,
        problem.constant_margin if problem.class_labels is None else 0.0,
        problem.dual_unit,
        problem.limit_scale,
        point.barrier,
    )


def find_newton_slots(point: NewtonPoint, features: np.ndarray) -> Integers:
    listed, columns = np.array(point.columns), features.astype(np.int64) + 1
    slots = np.minimum(listed.searchsorted(columns), len(listed) - 1)
    return np.where(listed[slots] == columns, slots, -1)


def clip_duals(problem: Problem, rows: NewtonRows, duals: Integers) -> Integers:
    """Return the integer duals that the v of the shards sums."""
    return np.clip(duals, *compute_dual_range(problem, rows.labels, rows.weights)).astype(np.int64)


def solve_rows(
    problem: Problem,
    point: NewtonPoint,
    rows: NewtonRows,
    duals: Integers,
    starts: Integers,
    stops: Integers,
) -> tuple[Floats, Integers]:
    """Return the block sums of each row range starts[k]:stops[k], and the new duals."""
    sums, new_duals = np.zeros((len(starts), count_sums(problem))), duals.astype(np.int64)
    vectors = [point.weights, decode_pairs(point.iterate), decode_pairs(point.direction)]
    _solve_rows(rows, np.array(vectors).T.copy(), starts, stops, new_duals, sums)
    return sums, new_duals


@compile_kernel()
def _solve_rows(
    rows: NewtonRows,
    vectors: Pairs,
    starts: Integers,
    stops: Integers,
    duals: Integers,
    sums: Floats,
) -> None:
    loss = rows.loss
    entries, slots = np.empty(len(vectors)), np.empty(len(vectors), np.int64)
    products, terms = np.empty(3, np.complex128), np.zeros(SUM_COUNT)
    for block in range(len(starts)):
        totals = np.zeros(SUM_COUNT, np.complex128)
        for row in range(starts[block], stops[block]):
            weight, label = rows.weights[row], rows.labels[row]
            if weight == 0:
                continue
            # Subtracting the label before rounding keeps small residuals accurate.
            products[0] = -label if loss == SQUARED else 0.0
            products[1] = 0.0 if loss == LOGISTIC else -label
            products[2], magnitude, count = 0, abs(label), load_row(rows, row, entries, slots)
            for slot in slots[:count]:
                add_multiple(products, complex(entries[slot]), vectors[slot])
                magnitude += abs(entries[slot] * vectors[slot, 0].real)
            model_margin, margin = products[0].real, products[1].real
            error = (count + 2) * PAIR_EPSILON * magnitude + 2 * EPSILON * abs(model_margin)
            dual, centered = decode_dual(rows, row, duals[row]) / weight, label - rows.label_center
            terms[DUAL_SUM] = terms[DUAL_MAGNITUDE] = compute_dual_term(loss, dual, centered)
            if loss == SQUARED:
                terms[DUAL_MAGNITUDE] = abs(dual) * (abs(centered) + abs(dual))
                terms[LOSS_SUM] = (abs(model_margin) + error) ** 2 / 2
                terms[SMOOTHED_LOSS] = iterate_loss = margin * margin / 2
                dual = -margin
            else:
                terms[LOSS_SUM] = compute_loss(loss, model_margin - label * error, label)
                barrier = min(rows.barrier / weight, _MAX_BARRIER_RATIO)
                share, terms[SMOOTHED_LOSS] = _solve_barrier_row(loss, label * margin, barrier)
                dual = label * share
                iterate_loss = compute_loss(loss, margin + label * (loss == HINGE), label)
            terms[REPAIRED_RESIDUAL] = terms[LOSS_SUM] - terms[DUAL_SUM]
            terms[SMOOTHED_SLOPE] = -dual * products[2].real
            terms[ROUNDING_COST] = terms[LOSS_SUM] - iterate_loss
            for index in range(SUM_COUNT):
                totals[index] = add_pairs(totals[index], complex(weight * terms[index]))
            duals[row] = _encode_dual(rows, row, dual)
        for index in range(SUM_COUNT):
            sums[block, index] = totals[index].real


@compile_kernel(_nrt=False)
def load_row(rows: NewtonRows, row: int, entries: Floats, slots: Integers) -> int:
    """Set entries by slot, list the nonzero ones in slots, and return their number."""
    matrix = rows.matrix
    entries[:] = 0.0
    for entry in range(matrix.binary_offsets[row], matrix.binary_offsets[row + 1]):
        entries[max(0, rows.slots[matrix.binary_indices[entry]])] = 1.0
    for entry in range(matrix.valued_offsets[row], matrix.valued_offsets[row + 1]):
        entries[max(0, rows.slots[matrix.valued_indices[entry]])] = matrix.values[entry]
    entries[0], count = rows.has_intercept, 0
    for slot in range(len(entries)):
        slots[count] = slot
        count += entries[slot] != 0
    return count


@compile_kernel(_nrt=False)
def decode_dual(rows: NewtonRows, row: int, stored: int) -> float:
    """Return alpha_i exactly."""
    label: float = rows.labels[row]
    if rows.loss != SQUARED and stored * label < 0:
        return label * cast_to_float(abs(stored) << _DROPPED_BIT_COUNT)
    return stored * rows.dual_unit


@compile_kernel(_nrt=False)
def _encode_dual(rows: NewtonRows, row: int, dual: float) -> int:
    """dual is per unit of row weight. Rounding toward 0 keeps it feasible."""
    weight = rows.weights[row]
    units = weight * dual / rows.dual_unit
    if rows.loss != SQUARED and abs(units) < _MIN_INTEGER_DUAL:
        return -int(rows.labels[row]) * (cast_to_bits(abs(weight * dual)) >> _DROPPED_BIT_COUNT)
    return int(min(weight * rows.limit_scale, max(-weight * rows.limit_scale, units)))


@compile_kernel()
def _solve_barrier_row(loss: int, margin: float, barrier: float) -> tuple[float, float]:
    """Return a_i and the maximum for a positive row of weight 1.

    For hinge loss, margin is m_i - 1, and z = logit(a_i) solves 2 * barrier * sinh(z) = -margin.
    For logistic loss, margin is m_i, and z is added to the left side.
    """
    if loss == HINGE:
        logit = math.asinh(-margin / (2 * barrier))
    else:
        # The equation is convex in |z|, so Newton's method descends from this upper bound.
        logit = min(abs(margin), math.asinh(abs(margin) / (2 * barrier)))
        for _ in range(_MAX_LOGIT_ITERATIONS):
            excess = logit + 2 * barrier * math.sinh(logit) - abs(margin)
            change = excess / (1 + 2 * barrier * math.cosh(logit))
            logit -= change
            if not change * change > EPSILON:
                break
        logit = math.copysign(logit, -margin)
    share = min(1 - EPSILON, max(_MIN_DUAL_SHARE, 1 / (1 + math.exp(-logit))))
    value = (loss == LOGISTIC) * compute_dual_term(loss, share, 1.0) - share * margin
    return share, value + barrier * math.log(4 * share * (1 - share))
