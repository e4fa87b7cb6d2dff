"""The loss of a model from double-double margins, which stay accurate where large terms cancel."""

from dualgap.kernels import compile_kernel
from dualgap.solver.arrays import Floats, Matrix
from dualgap.solver.double_double import add_pairs, multiply_pairs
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
        margin = add_pairs(complex(intercept), complex(-shift))
        for entry in range(matrix.binary_offsets[row], matrix.binary_offsets[row + 1]):
            margin = add_pairs(margin, complex(weights[matrix.binary_indices[entry]]))
        for entry in range(matrix.valued_offsets[row], matrix.valued_offsets[row + 1]):
            weight, value = weights[matrix.valued_indices[entry]], matrix.values[entry]
            margin = add_pairs(margin, multiply_pairs(complex(weight), complex(value)))
        total += row_weights[row] * compute_loss(loss, margin.real, label - shift)
    return total
