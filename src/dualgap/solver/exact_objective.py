"""The loss of a model from compensated margins, which stay accurate where large terms cancel."""

from dualgap.kernels import compile_kernel
from dualgap.solver.arrays import Floats, Matrix
from dualgap.solver.compensated_sums import add_product
from dualgap.solver.losses import SQUARED, compute_loss


@compile_kernel()
def sum_exact_losses(
    loss: int,
    matrix: Matrix,
    labels: Floats,
    row_weights: Floats,
    weights: Floats,
    intercept: float,
) -> float:
    total = 0.0
    for row, label in enumerate(labels):
        shift = label if loss == SQUARED else 0.0
        margin, error = add_product(intercept, 0.0, -shift, 1.0)
        for entry in range(matrix.binary_offsets[row], matrix.binary_offsets[row + 1]):
            margin, error = add_product(margin, error, weights[matrix.binary_indices[entry]], 1.0)
        for entry in range(matrix.valued_offsets[row], matrix.valued_offsets[row + 1]):
            weight, value = weights[matrix.valued_indices[entry]], matrix.values[entry]
            margin, error = add_product(margin, error, weight, value)
        total += row_weights[row] * compute_loss(loss, margin + error, label - shift)
    return total
