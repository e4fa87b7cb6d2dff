"""The sums over each block's rows that the certificate and the controller need.

LOSS_SUM             loss_i(margin_i)
DUAL_SUM             -loss_i*(-alpha'_i) of the repaired duals
DUAL_MAGNITUDE       a bound on the magnitudes of the terms of DUAL_SUM
MARGIN_SENSITIVITY   weight_i * (the margin's term count * the loss's slope)^2
ROW_RESIDUAL         loss_i + loss_i*(-alpha_i) + alpha_i * margin_i, which is nonnegative
REPAIRED_RESIDUAL    the same for the repaired duals
DUAL_ERROR           -loss_i'(margin_i) - alpha_i
CURVATURE_SUM        loss_i''(margin_i)

Both residuals discount the rows of outliers.py. The sums of large_columns.py follow, if the job has
such columns.
"""

from functools import partial
from typing import NamedTuple

import numpy as np

from dualgap.kernels import compile_kernel
from dualgap.solver.arrays import Floats, Integers, Matrix, Slots
from dualgap.solver.large_columns import compute_move_sums, count_move_sums
from dualgap.solver.losses import (
    LOSS_CODES,
    SQUARED,
    compute_derivatives,
    compute_dual_term,
    compute_loss,
)
from dualgap.solver.outliers import bound_margin_errors
from dualgap.solver.parameters import DualRepair
from dualgap.solver.problem import Problem
from dualgap.solver.vectors import sum_elements

LOSS_SUM, DUAL_SUM, DUAL_MAGNITUDE, MARGIN_SENSITIVITY, ROW_RESIDUAL, REPAIRED_RESIDUAL = range(6)
DUAL_ERROR, CURVATURE_SUM = 6, 7
SUM_COUNT = 8
_BATCH_SIZE = 64
# Beyond this size of its outliers, a row's residual counts only logarithmically.
_MAX_OUTLIER_SIZE = 100.0


def count_sums(problem: Problem) -> int:
    return SUM_COUNT + count_move_sums(problem)


class BlockSums(NamedTuple):
    """The sums of large_columns.py grow quadratically, so moves holds only their total."""

    by_block: Floats
    moves: Floats

    def compute_total(self) -> Floats:
        return np.append(self.by_block.sum(axis=0), self.moves)


def encode_block_sums(sums: BlockSums) -> bytes:
    return sums.by_block.tobytes() + sums.moves.tobytes()


def compute_block_sums(
    problem: Problem,
    repair: DualRepair,
    matrix: Matrix,
    large_slots: Slots,
    slot_weights: Floats,
    outlier_sizes: Floats,
    labels: Floats,
    weights: Floats,
    duals: Integers,
    margins: Floats,
    starts: Integers,
    stops: Integers,
) -> BlockSums:
    """Return the sums of the row ranges starts[k]:stops[k]. slot_weights are of the model."""
    if problem.has_outliers:
        margins = margins - labels * bound_margin_errors(problem, matrix, large_slots, slot_weights)
    sum_ranges = partial(
        _compute_block_sums,
        LOSS_CODES[problem.objective.loss],
        problem.dual_unit,
        problem.limit_scale,
        # Repaired duals sum to 0, so subtracting a constant from the labels leaves D unchanged.
        # It avoids cancellation when the labels are far from 0.
        problem.constant_margin if problem.class_labels is None else 0.0,
        repair,
        matrix,
        labels,
        weights,
        duals,
        margins,
    )
    sums = sum_ranges(starts, stops)
    if problem.has_outliers:
        rows = np.flatnonzero(outlier_sizes > _MAX_OUTLIER_SIZE)
        residuals = [ROW_RESIDUAL, REPAIRED_RESIDUAL]
        excess = sum_ranges(rows, rows + 1)[:, residuals]
        excess *= 1 - _MAX_OUTLIER_SIZE / outlier_sizes[rows, None]
        for block_sums, start, stop in zip(sums, starts, stops, strict=True):
            totals = excess[slice(*rows.searchsorted([start, stop]))].sum(axis=0).clip(0.0)
            unit = (
                problem.target_gap * problem.weight_sum * max(1, stop - start) / problem.row_count
            )
            block_sums[residuals] -= totals - unit * np.log1p(totals / unit)
    if not problem.large_columns:
        return BlockSums(sums, np.zeros(0))
    move_sums = compute_move_sums(
        problem, repair, matrix, large_slots, labels, weights, duals, starts, stops
    )
    if problem.has_outliers:
        products = abs(duals) * problem.dual_unit * outlier_sizes
        move_sums[-1] = sum(products[block].sum() for block in map(slice, starts, stops))
    return BlockSums(sums, move_sums)


@compile_kernel()
def _compute_block_sums(
    loss: int,
    dual_unit: float,
    limit_scale: float,
    center: float,
    repair: DualRepair,
    matrix: Matrix,
    labels: Floats,
    weights: Floats,
    duals: Integers,
    margins: Floats,
    starts: Integers,
    stops: Integers,
) -> Floats:
    block_sums = np.zeros((len(starts), SUM_COUNT))
    # Computing a batch of terms vectorizes. A fixed order of additions keeps the sums reproducible.
    terms = np.empty(SUM_COUNT * _BATCH_SIZE)
    binary_offsets, valued_offsets = matrix.binary_offsets, matrix.valued_offsets
    scale, positive_shift, negative_shift = repair
    if loss == SQUARED:
        negative_shift = positive_shift
    for block in range(len(starts)):
        for start in range(starts[block], stops[block], _BATCH_SIZE):
            count = min(_BATCH_SIZE, stops[block] - start)
            for index in range(count):
                row, next_row = np.uint64(start + index), np.uint64(start + index + 1)
                weight, label, margin = weights[row], labels[row], margins[row]
                # The quotient overflows only for a weight so small that the row's dual is 0.
                dual_scale = min(dual_unit / weight, 1e300)
                dual = duals[row] * dual_scale
                term_count = (binary_offsets[next_row] - binary_offsets[row]) + (
                    valued_offsets[next_row] - valued_offsets[row]
                )
                shift = negative_shift if label < 0 else positive_shift
                shift *= np.floor(weight * limit_scale) * dual_scale
                repaired = scale * dual + shift
                loss_value = compute_loss(loss, margin, label)
                derivative, curvature = compute_derivatives(loss, margin, label)
                dual_term = compute_dual_term(loss, dual, label - center)
                repaired_term = compute_dual_term(loss, repaired, label - center)
                magnitude, slope = abs(repaired_term), 1.0
                if loss == SQUARED:
                    size = abs(dual) + abs(shift)
                    magnitude, slope = size * (abs(label - center) + size), margin - label
                sensitivity = (term_count + 2.0) * slope
                residual = loss_value - dual_term + dual * (margin - center)
                repaired_residual = loss_value - repaired_term + repaired * (margin - center)
                if loss == SQUARED:
                    # The terms above cancel, which hides a small residual if the labels are large.
                    residual = compute_loss(loss, dual, label - margin)
                terms[LOSS_SUM * _BATCH_SIZE + index] = weight * loss_value
                terms[DUAL_SUM * _BATCH_SIZE + index] = weight * repaired_term
                terms[DUAL_MAGNITUDE * _BATCH_SIZE + index] = weight * magnitude
                terms[MARGIN_SENSITIVITY * _BATCH_SIZE + index] = weight * sensitivity * sensitivity
                terms[ROW_RESIDUAL * _BATCH_SIZE + index] = weight * residual
                terms[REPAIRED_RESIDUAL * _BATCH_SIZE + index] = weight * repaired_residual
                terms[DUAL_ERROR * _BATCH_SIZE + index] = -weight * (derivative + dual)
                terms[CURVATURE_SUM * _BATCH_SIZE + index] = weight * curvature
            for sum_index in range(SUM_COUNT):
                block_sums[block, sum_index] += sum_elements(terms, sum_index * _BATCH_SIZE, count)
    return block_sums
