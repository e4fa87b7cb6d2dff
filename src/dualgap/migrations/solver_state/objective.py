"""The loss of an old model, whose large weights on nearly equal columns may cancel in a margin."""

import numpy as np

from dualgap.migrations.solver_state.model_function import Floats, Integers
from dualgap.model.linear_model import Model
from dualgap.rows.sparse_rows import Rows
from dualgap.runtime.kernels import compile_lazy_kernel


def sum_losses(model: Model, rows: Rows) -> float:
    weights, class_labels = model.sparse_weights, model.metadata.class_labels
    margins, errors = np.full(rows.row_count, model.intercept), np.zeros(rows.row_count)
    label_factors = np.full(rows.row_count, 0.0 if class_labels else -1.0)
    for terms in (
        (np.arange(rows.row_count + 1), label_factors, rows.labels),
        (rows.binary_offsets, weights.take(rows.binary_indices), np.ones(len(rows.binary_indices))),
        (rows.valued_offsets, weights.take(rows.valued_indices), rows.values),
    ):
        _add_products(margins, errors, *(np.require(array, requirements="W") for array in terms))
    margins += errors
    if class_labels is None:
        return float(np.sum(rows.weights * margins * margins / 2))
    margins *= np.where(rows.labels == class_labels[1], 1, -1)
    is_hinge = model.metadata.objective.loss == "hinge"
    losses = np.maximum(0, 1 - margins) if is_hinge else np.logaddexp(0, -margins)
    return float(np.sum(rows.weights * losses))


@compile_lazy_kernel
def _add_products(
    sums: Floats, errors: Floats, offsets: Integers, lefts: Floats, rights: Floats
) -> None:
    """Add each row's products to sums, and their rounding errors to errors (Dekker and Knuth)."""
    for row in range(len(sums)):
        for entry in range(offsets[row], offsets[row + 1]):
            left, right = lefts[entry], rights[entry]
            left_high = left * (2.0**27 + 1) - (left * (2.0**27 + 1) - left)
            right_high = right * (2.0**27 + 1) - (right * (2.0**27 + 1) - right)
            left_low, right_low, product = left - left_high, right - right_high, left * right
            error = left_high * right_high - product + left_high * right_low + left_low * right_high
            total = sums[row] + product
            addend = total - sums[row]
            errors[row] += error + left_low * right_low
            errors[row] += (sums[row] - (total - addend)) + (product - addend)
            sums[row] = total
