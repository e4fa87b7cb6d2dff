"""The penalty g(w) = l1 * |w|_1 + (l2 / 2) * |w|^2 and its conjugate.

Sums run in index order without fastmath, so every CPU computes the same bits.
"""

import numpy as np

from dualgap.kernels import compile_kernel
from dualgap.solver.arrays import Floats


@compile_kernel(forceinline=True)
def apply_soft_threshold(value: float, threshold: float) -> float:
    return value - min(threshold, max(-threshold, value))


def shrink_values(values: Floats, thresholds: Floats | float) -> Floats:
    """Return apply_soft_threshold of each element, bit for bit."""
    return values - np.minimum(thresholds, np.maximum(-thresholds, values))


def compute_penalty(weights: Floats, l1: float, l2: float) -> float:
    magnitudes = np.abs(weights)
    return sum_products(magnitudes, l1 + 0.5 * l2 * magnitudes)


def compute_conjugate(magnitudes: Floats, l1: float, l2: float) -> float:
    """Return g*(v) for magnitudes = |v| and l2 > 0."""
    excess = np.maximum(magnitudes - l1, 0.0)
    return sum_products(excess, excess) / (2 * l2)


@compile_kernel()
def sum_products(left: Floats, right: Floats) -> float:
    total = 0.0
    for index in range(len(left)):
        total += left[index] * right[index]
    return total
