"""The sums over each block's rows that the certificate and the controller need.

LOSS_SUM             loss_i(margin_i)
DUAL_SUM             -loss_i*(-alpha'_i) of the repaired duals
DUAL_MAGNITUDE       a bound on the magnitudes of the terms of DUAL_SUM
MARGIN_SENSITIVITY   weight_i * (the margin's term count * the loss's slope)^2
ROW_RESIDUAL         loss_i + loss_i*(-alpha_i) + alpha_i * margin_i, which is nonnegative
REPAIRED_RESIDUAL    the same for the repaired duals
"""

import numpy as np

from dualgap.kernels import compile_kernel
from dualgap.solver.arrays import Floats, Integers, Matrix
from dualgap.solver.losses import LOSS_CODES, SQUARED, compute_dual_term, compute_loss
from dualgap.solver.parameters import DualRepair
from dualgap.solver.problem import Problem

LOSS_SUM, DUAL_SUM, DUAL_MAGNITUDE, MARGIN_SENSITIVITY, ROW_RESIDUAL, REPAIRED_RESIDUAL = range(6)
SUM_COUNT = 6


def compute_block_sums(
    problem: Problem,
    repair: DualRepair,
    matrix: Matrix,
    labels: Floats,
    weights: Floats,
    duals: Integers,
    margins: Floats,
    starts: Integers,
    stops: Integers,
) -> Floats:
    """Return SUM_COUNT sums for each row range starts[k]:stops[k]."""
    return _compute_block_sums(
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
        starts,
        stops,
    )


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
    for block in range(len(starts)):
        sums = block_sums[block]
        for row in range(starts[block], stops[block]):
            weight, label, margin = weights[row], labels[row] - center, margins[row] - center
            is_negative = loss != SQUARED and label < 0
            shift = repair.negative_shift if is_negative else repair.positive_shift
            shift *= np.floor(weight * limit_scale) * dual_unit / weight
            dual = duals[row] * dual_unit / weight
            repaired = repair.scale * dual + shift
            loss_value = compute_loss(loss, margins[row], labels[row])
            repaired_term = compute_dual_term(loss, repaired, label)
            magnitude, slope = abs(repaired_term), 1.0
            if loss == SQUARED:
                size = abs(dual) + abs(shift)
                magnitude, slope = size * (abs(label) + size), margins[row] - labels[row]
            term_count = 2.0 + (matrix.binary_offsets[row + 1] - matrix.binary_offsets[row])
            term_count += matrix.valued_offsets[row + 1] - matrix.valued_offsets[row]
            residual = loss_value - compute_dual_term(loss, dual, label) + dual * margin
            sums[LOSS_SUM] += weight * loss_value
            sums[DUAL_SUM] += weight * repaired_term
            sums[DUAL_MAGNITUDE] += weight * magnitude
            sums[MARGIN_SENSITIVITY] += weight * (term_count * slope) ** 2
            sums[ROW_RESIDUAL] += weight * residual
            sums[REPAIRED_RESIDUAL] += weight * (loss_value - repaired_term + repaired * margin)
    return block_sums
