"""The setup sweep: starting duals, and the four column sums that a job needs.

    channel    column sum
    SHARED     v_j = sum_i alpha_i * x_ij
    POSITIVE   sum_i limit_i * x_ij over rows that are not in the negative class
    NEGATIVE   the same over the negative class
    SQUARE     sum_i limit_i * x_ij^2 over valued entries; the class sums cover the binary ones.
               Its binary limb holds sum_i limit_i over valued entries

limit_i, the largest |alpha_i|, is proportional to the row's weight. The class sums give v of the
repaired duals (see DualRepair) without another exchange.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from dualgap.kernels import compile_kernel
from dualgap.solver.arrays import Floats, Integers, Matrix
from dualgap.solver.fixed_point import (
    BINARY_LIMB,
    add_binary_entries,
    add_valued_entries,
    combine_limbs,
    combine_valued_limbs,
)
from dualgap.solver.losses import LOSS_CODES, compute_dual_limits, compute_matching_dual
from dualgap.solver.problem import Problem

SHARED_CHANNEL, POSITIVE_CHANNEL, NEGATIVE_CHANNEL, SQUARE_CHANNEL = range(4)
CHANNEL_COUNT = 4
UNSET_DUAL = -(2**62)  # Outside every limit, and its difference from a dual fits an int64.


class ColumnStatistics(NamedTuple):
    """The class sums in units of alpha, and sums of weight_i * x_ij^2 (S_j) and of weight_i."""

    positive_sums: Floats
    negative_sums: Floats
    square_sums: Floats
    weight_sums: Floats


def convert_labels(problem: Problem, labels: Floats) -> Floats:
    """Return -1 and +1 for classification, and labels unchanged for regression."""
    if problem.class_labels is None:
        return labels
    return np.where(labels == problem.class_labels[1], 1.0, -1.0)


def compute_dual_range(problem: Problem, labels: Floats, weights: Floats) -> tuple[Floats, Floats]:
    """Return the smallest and the largest integer dual of each row."""
    loss = LOSS_CODES[problem.objective.loss]
    return _compute_dual_range(loss, labels, weights, problem.limit_scale)


@compile_kernel()
def _compute_dual_range(
    loss: int, labels: Floats, weights: Floats, limit_scale: float
) -> tuple[Floats, Floats]:
    lower, upper = np.empty(len(labels)), np.empty(len(labels))
    for row in range(len(labels)):
        lower[row], upper[row] = compute_dual_limits(loss, labels[row], weights[row], limit_scale)
    return lower, upper


def create_starting_duals(
    problem: Problem,
    quantum: int,
    stored: Integers,
    margins: Floats,
    labels: Floats,
    weights: Floats,
) -> Integers:
    """Convert the warm-start job's duals, and derive the unset ones from margins."""
    loss = problem.objective.loss
    if problem.previous_dual_unit is None and (problem.method == "cocoa+" or loss == "hinge"):
        return np.zeros(len(stored), np.int64)
    is_warm = problem.previous_dual_unit is not None
    return _create_duals(
        LOSS_CODES[loss],
        problem.dual_unit,
        problem.limit_scale,
        (problem.previous_dual_unit or 0.0) / problem.dual_unit,
        float(quantum),
        stored.astype(np.int64) if is_warm else np.full(len(stored), UNSET_DUAL),
        margins,
        labels,
        weights,
    )


@compile_kernel()
def _create_duals(
    loss: int,
    dual_unit: float,
    limit_scale: float,
    stored_scale: float,
    quantum: float,
    duals: Integers,
    margins: Floats,
    labels: Floats,
    weights: Floats,
) -> Integers:
    for row in range(len(duals)):
        if duals[row] == UNSET_DUAL:
            alpha = weights[row] * compute_matching_dual(loss, margins[row], labels[row])
            dual = np.rint(alpha / (dual_unit * quantum)) * quantum
        else:
            dual = duals[row] * stored_scale
        lower, upper = compute_dual_limits(loss, labels[row], weights[row], limit_scale)
        duals[row] = min(upper, max(lower, dual))
    return duals


def generate_coefficients(
    problem: Problem, duals: Integers, labels: Floats, weights: Floats
) -> Iterator[Integers]:
    """Yield the rows' coefficients for each channel in order."""
    yield duals
    limits = (weights * problem.limit_scale).astype(np.int64)
    is_negative = (labels < 0) & (problem.class_labels is not None)
    yield limits * ~is_negative
    yield limits * is_negative
    yield np.ceil(weights * problem.limit_scale).astype(np.int64)


def add_channel(
    problem: Problem,
    channel: int,
    matrix: Matrix,
    coefficients: Integers,
    binary_sums: Integers,
    valued_sums: Integers,
) -> None:
    if channel == SQUARE_CHANNEL:
        add_valued_entries(matrix, coefficients, problem.square_scales, True, valued_sums)
        pattern = matrix._replace(
            binary_offsets=matrix.valued_offsets,
            binary_indices=matrix.valued_indices,
            intercept_index=-1,
        )
        add_binary_entries(pattern, coefficients, binary_sums)
    else:
        add_binary_entries(matrix, coefficients, binary_sums)
        add_valued_entries(matrix, coefficients, problem.product_scales, False, valued_sums)


def convert_column_sums(problem: Problem, limbs: Integers) -> Floats:
    """Return the sums of a channel other than SQUARE, in units of alpha."""
    return combine_limbs(limbs, problem.product_scales) * problem.dual_unit


def compute_statistics(problem: Problem, limbs: Integers) -> ColumnStatistics:
    """limbs has shape (CHANNEL_COUNT, LIMB_COUNT, shard_size)."""
    binary_sums = limbs[POSITIVE_CHANNEL, BINARY_LIMB] + limbs[NEGATIVE_CHANNEL, BINARY_LIMB]
    square_sums = binary_sums + combine_valued_limbs(limbs[SQUARE_CHANNEL], problem.square_scales)
    return ColumnStatistics(
        convert_column_sums(problem, limbs[POSITIVE_CHANNEL]),
        convert_column_sums(problem, limbs[NEGATIVE_CHANNEL]),
        square_sums / problem.limit_scale,
        (binary_sums + limbs[SQUARE_CHANNEL, BINARY_LIMB]) / problem.limit_scale,
    )
