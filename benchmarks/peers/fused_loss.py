"""A loss and gradient that read each row once, to show what L-BFGS gains from a custom kernel."""

import math

import numba
import numpy as np

from benchmarks.peers.task import Part


def compute_fused_loss(part: Part, weights: np.ndarray) -> tuple[float, np.ndarray]:
    matrix, labels = part
    # Unsigned indices remove Numba's test for negative ones.
    offsets, indices = (
        array.view(f"u{array.itemsize}") for array in (matrix.indptr, matrix.indices)
    )
    return _sum_rows(offsets, indices, matrix.data, labels, weights)


@numba.njit(nogil=True, fastmath=True, cache=True)
def _sum_rows(offsets, indices, values, labels, weights):
    loss, gradient = 0.0, np.zeros(len(weights))
    for row in range(len(labels)):
        margin = 0.0
        for entry in range(offsets[row], offsets[row + 1]):
            margin += values[entry] * weights[indices[entry]]
        margin *= labels[row]
        exponential = math.exp(-abs(margin))
        loss += math.log1p(exponential) + max(0.0, -margin)
        slope = -labels[row] * (exponential if margin > 0 else 1.0) / (1 + exponential)
        for entry in range(offsets[row], offsets[row + 1]):
            gradient[indices[entry]] += slope * values[entry]
    return loss, gradient
